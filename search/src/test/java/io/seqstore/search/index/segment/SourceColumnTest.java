package io.seqstore.search.index.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.TestIndex;
import io.seqstore.search.index.document.RandomShapes;
import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.FieldLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A merge may hash any single-valued field with a source path, so the sources must have exactly the values of each such field. */
final class SourceColumnTest {
    private static final int SEED_COUNT = Integer.getInteger("seedCount", 300);

    @TempDir
    Path directory;

    @Test
    void readsTheIndexedValuesOfRandomShapesAndMappings() throws IOException {
        int fieldCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Random random = new Random(seed * 7919L);
            RandomShapes shapes = new RandomShapes(random);
            String mapping = shapes.createMapping();
            try (TestIndex index = new TestIndex(directory.resolve("seed-" + seed), mapping)) {
                for (int segment = 0; segment < 8; segment++) {
                    // A field of few distinct documents is often single-valued. Repeating them binds their columns.
                    List<String> sources = Stream.generate(shapes::createDocument)
                            .limit(1 + random.nextInt(2))
                            .toList();
                    for (int number = random.nextBoolean() ? 2 : 16; number > 0; number--) {
                        index.index(segment + "-" + number, sources.get(number % sources.size()));
                    }
                    try (SearchView view = index.acquireView()) {
                        LeafReaderContext last = view.getReader().leaves().getLast();
                        fieldCount += verifyFields((SegmentLeaf) last.reader(), mapping + " " + sources);
                    }
                }
            }
        }
        assertThat(fieldCount).isGreaterThan(SEED_COUNT);
    }

    /** Returns the number of fields that could be hashed. */
    private static int verifyFields(SegmentLeaf leaf, String description) throws IOException {
        List<FieldEntry> fields = leaf.segment.getFields().entries().values().stream()
                .filter(field -> field.sourcePathLength() > 0 && field.isSingleValued())
                .toList();
        for (FieldEntry field : fields) {
            List<String> values = new ArrayList<>();
            assertThatCode(() -> new SourceColumn(leaf, field).readRange(0, leaf.maxDoc(), null, list -> {
                        for (int index = 0; index < list.count; index++) {
                            values.add(describeValue(list.owners[index], list.getValue(index)));
                        }
                    }))
                    .as("%s in %s", field.name(), description)
                    .doesNotThrowAnyException();
            assertThat(values).as("%s in %s", field.name(), description).hasSize(field.documentCount());
            if (field.layout() == FieldLayout.KEYWORD) {
                assertThat(values).as("%s in %s", field.name(), description).isEqualTo(listKeywords(leaf, field));
            }
        }
        return fields.size();
    }

    private static List<String> listKeywords(SegmentLeaf leaf, FieldEntry field) throws IOException {
        List<String> values = new ArrayList<>();
        SortedSetDocValues ordinals = DocValues.getSortedSet(leaf, field.name());
        while (ordinals.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
            values.add(describeValue(ordinals.docID(), ordinals.lookupOrd(ordinals.nextOrd())));
        }
        return values;
    }

    private static String describeValue(int document, BytesRef value) {
        return document + "=" + value.utf8ToString();
    }
}
