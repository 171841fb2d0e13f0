package io.seqstore.search.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.seqstore.common.CorruptDataException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedPageTest {
    private static final String TERM = "zebrafinch";

    @TempDir
    Path directory;

    @Test
    void refusesAPageThatWasDamagedAfterThePreviousSearchOfTheView() throws IOException {
        MemoryOperationSource history = new MemoryOperationSource("{\"properties\":{\"name\":{\"type\":\"keyword\"}}}");
        try (ShardIndex index = new ShardIndex(directory, history, new IndexResources(1 << 20, Runnable::run))) {
            index.indexOperations(history.appendOperation("id", "{\"name\":\"" + TERM + "\"}"));
            index.commit();
            try (SearchView view = index.acquireView()) {
                assertThat(countMatches(view)).isOne();

                damageTerm();

                assertThatThrownBy(() -> countMatches(view)).isInstanceOf(CorruptDataException.class);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void decodesVerifiedValuesWhileTheFileIsDamaged(boolean truncates) throws IOException {
        MemoryOperationSource history = new MemoryOperationSource("{\"properties\":{\"size\":{\"type\":\"long\"}}}");
        long[] expectedValues = new Random(1).longs(4000, 0, 1L << 55).toArray();
        long lastSeqNo = 0;
        for (long value : expectedValues) {
            lastSeqNo = history.appendOperation("id" + value, "{\"size\":" + value + "}");
        }
        try (ShardIndex index = new ShardIndex(directory, history, new IndexResources(64 << 20, Runnable::run))) {
            index.indexOperations(lastSeqNo);
            index.commit();
            try (SearchView view = index.acquireView()) {
                List<long[]> results = new ArrayList<>();
                ThrowingCallable search = () -> view.runGuarded(() -> {
                    results.add(readValues(view));
                    try (RandomAccessFile file =
                            new RandomAccessFile(findSegment().toFile(), "rw")) {
                        if (truncates) {
                            file.setLength(0);
                        } else {
                            file.seek(12_000);
                            file.write(new byte[100]);
                        }
                    }
                    results.add(readValues(view));
                });
                // The second read may fail, but must not return other values.
                assertThat(catchThrowable(search))
                        .satisfiesAnyOf(
                                failure -> assertThat(failure).isNull(),
                                failure -> assertThat(failure).isInstanceOf(CorruptDataException.class));
                assertThat(results).isNotEmpty().allMatch(values -> Arrays.equals(values, expectedValues));

                assertThatThrownBy(() -> view.runGuarded(() -> readValues(view)))
                        .isInstanceOf(CorruptDataException.class);
            }
        }
    }

    private static long[] readValues(SearchView view) throws IOException {
        LeafReader leaf = view.getReader().leaves().getFirst().reader();
        SortedNumericDocValues column = view.getField("size").getNumericValues(leaf);
        long[] values = new long[leaf.maxDoc()];
        while (column.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
            values[column.docID()] = column.nextValue();
        }
        return values;
    }

    private static int countMatches(SearchView view) throws IOException {
        AtomicInteger count = new AtomicInteger();
        view.runGuarded(
                () -> count.set(view.getSearcher().count(view.getField("name").newTermQuery(new BytesRef(TERM)))));
        return count.get();
    }

    private void damageTerm() throws IOException {
        Path segment = findSegment();
        try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
            file.seek(Files.readString(segment, ISO_8859_1).indexOf(TERM) + 2L);
            file.write('c');
        }
    }

    private Path findSegment() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(".search"))
                    .findAny()
                    .orElseThrow();
        }
    }
}
