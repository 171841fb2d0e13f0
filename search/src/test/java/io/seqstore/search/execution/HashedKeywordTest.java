package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.StoreException;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.TestIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A keyword that the index keeps only as hashes must answer as its twin does, whose {@code null_value} prevents hashing. */
class HashedKeywordTest extends LocalSearchTestBase {
    private static final int DOCUMENT_COUNT = 10_000;
    private static final String MAPPING = """
            {"properties": {"other": {"type": "keyword", "copy_to": ["a.id", "a.twin"]}, "a": {"properties": {
              "id": {"type": "keyword", "ignore_above": 60},
              "twin": {"type": "keyword", "ignore_above": 60, "null_value": "%s"}}}}}""".formatted("n".repeat(61));

    static final List<String> PATTERNS = List.of(
            "{'prefix':{'FIELD':'-1'}}",
            "{'wildcard':{'FIELD':'*'}}",
            "{'wildcard':{'FIELD':'true'}}",
            "{'wildcard':{'FIELD':'*😀?/é'}}",
            "{'regexp':{'FIELD':'[12]f.*[0-3]'}}",
            "{'fuzzy':{'FIELD':'tree'}}",
            "{'range':{'FIELD':{'gt':'1c','lte':'20'}}}",
            "{'bool':{'must_not':{'wildcard':{'FIELD':'*ab*'}},'filter':{'terms':{'number':[5,900,901,7000]}}}}");

    private final Random random = new Random(1);
    private final List<String> values = new ArrayList<>();
    private TestIndex shard;

    @BeforeEach
    void createShard() throws IOException {
        shard = new TestIndex(directory, MAPPING);
        shards.add(shard);
    }

    @Test
    void readsFewSourcesUnlessItSortsOrAggregates() throws IOException {
        addDocuments(DOCUMENT_COUNT);
        shard.getHistory().setMaxBatchOperationCount(1);
        assertThat(countSourceReads("{'query':{'term':{'FIELD':'" + values.get(7) + "'}}}"))
                .as("the sources of a few groups")
                .isBetween(1, 4 * 128);
        assertThat(countSourceReads("{'query':{'term':{'FIELD':'absent'}}}")).isZero();
        assertThat(countSourceReads("{'query':{'exists':{'field':'FIELD'}}}")).isZero();
        assertThat(countSourceReads("{'query':{'prefix':{'FIELD':'q'}}}")).isZero();
        assertThat(countSourceReads("{'query':{'wildcard':{'FIELD':'*zebra*'}}}"))
                .isZero();
        assertThat(
                        countSourceReads(
                                "{'query':{'bool':{'filter':[{'wildcard':{'FIELD':'*ab*'}},{'range':{'number':{'lt':100}}}]}}}"))
                .isBetween(50, 300);
        assertThat(countSourceReads("{'query':{'range':{'number':{'lt':0}}},'sort':['FIELD']}"))
                .isZero();
        assertThat(countSourceReads("{'sort':['FIELD']}")).isBetween(DOCUMENT_COUNT * 9 / 10, DOCUMENT_COUNT);
        assertThat(countSourceReads("{'aggs':{'result':{'cardinality':{'field':'FIELD'}}}}"))
                .isZero();
    }

    @Test
    void restoresAFieldThatPatternsKeepScanning() throws IOException {
        addDocuments(DOCUMENT_COUNT);
        List<Boolean> readsSources = new ArrayList<>();
        for (String infix : List.of("a0", "a1", "a2", "a3", "a4")) {
            readsSources.add(countSourceReads("{'query':{'wildcard':{'FIELD':'*" + infix + "*'}}}") > 0);
        }
        assertThat(readsSources).containsExactly(true, true, true, true, false);
    }

    @ParameterizedTest
    @FieldSource("PATTERNS")
    void matchesPatternsByScanningSources(String query) throws IOException {
        addDocuments(DOCUMENT_COUNT);
        assertThat(countSourceReads("{'track_total_hits':true,'query':" + query + "}"))
                .isPositive();
    }

    @Test
    void answersAfterDeletionsCompactionAndMerges() throws IOException {
        addDocuments(DOCUMENT_COUNT);
        addDocuments(300);
        for (int number = 0; number < values.size(); number += 1 + random.nextInt(40)) {
            shard.delete("id-" + number);
        }
        shard.acquireView().close();
        shard.getHistory().compactHistory();
        assertThat(compareSearches()).isPositive();

        shard.mergeSegments();
        shard.getHistory().takeFieldReadCount();
        assertThat(compareSearches()).isPositive();
    }

    @Test
    void hashesSmallSegmentsWhenTheyAreMerged() throws IOException {
        addDocuments(DOCUMENT_COUNT / 2);
        addDocuments(DOCUMENT_COUNT / 2);
        assertThat(compareSearches()).isZero();

        shard.mergeSegments();
        assertThat(compareSearches()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'other':'copied'}",
                "{'a':{'id':['x','y'],'twin':['x','y']}}",
                "{'a':{'id':['x','x'],'twin':['x','x']}}",
                "{'a':{'id':'x','twin':'x'},'a.id':'x','a.twin':'x'}",
                "{'a':{'id':['x','LONG'],'twin':['x','LONG']}}",
                "{'a':{'id':['LONG','x'],'twin':['LONG','x']}}"
            })
    void restoresTermsInAMergeWithValuesThatCannotBeHashed(String document) throws IOException {
        addDocuments(DOCUMENT_COUNT);
        shard.delete("id-3");
        shard.index("special", document.replace("LONG", "1".repeat(70)).replace('\'', '"'));
        shard.acquireView().close();
        shard.getHistory().compactHistory();
        shard.mergeSegments();
        assertThat(shard.getHistory().takeFieldReadCount()).isPositive();
        assertThat(compareSearches()).isZero();
    }

    @Test
    void findsEveryValueAfterAMergeHasShiftedTheGroups() throws IOException {
        addDocuments(77);
        addDocuments(DOCUMENT_COUNT);
        addDocuments(DOCUMENT_COUNT);
        shard.mergeSegments();
        assertThat(shard.getHistory().takeFieldReadCount())
                .as("sources that the merge read")
                .isZero();
        for (int start : new int[] {0, DOCUMENT_COUNT - 50, 2 * DOCUMENT_COUNT - 200}) {
            for (String value : values.subList(start, start + 200)) {
                countSourceReads("{'query':{'term':{'FIELD':'" + value + "'}}}");
            }
        }
    }

    @Test
    void keepsTheTermsOfAFieldWithACommonValue() throws IOException {
        for (int number = 0; number < 100; number++) {
            shard.index("common-" + number, "{\"a\":{\"id\":\"common\",\"twin\":\"common\"}}");
        }
        addDocuments(DOCUMENT_COUNT);
        assertThat(compareSearches()).isZero();
    }

    @Test
    void failsIfTheSourceOfALiveDocumentIsGone() throws IOException {
        addDocuments(DOCUMENT_COUNT);
        try (SearchView view = shard.acquireView()) {
            shard.delete("id-7");
            shard.getHistory().compactHistory();
            Query query = view.getField("a.id").newTermQuery(new BytesRef(values.get(7)));
            assertThatThrownBy(() -> view.getSearcher().count(query))
                    .isInstanceOf(StoreException.class)
                    .hasMessageContaining("history has no value");
        }
    }

    @Test
    void deletesTheRestoredValuesWithTheirSegment() throws IOException {
        addDocuments(DOCUMENT_COUNT);
        assertThat(countSourceReads("{'sort':['FIELD']}")).isPositive();
        assertThat(listRestoredFiles()).hasSize(1);

        shard.delete("id-7");
        shard.acquireView().close();
        shard.mergeSegments();
        assertThat(listRestoredFiles()).isEmpty();
    }

    @Test
    void detectsLaterDamageOfTheRestoredValues() throws IOException {
        addDocuments(DOCUMENT_COUNT);
        assertThat(countSourceReads("{'sort':['FIELD']}")).isPositive();
        try (FileChannel file = FileChannel.open(listRestoredFiles().getFirst(), StandardOpenOption.WRITE)) {
            file.write(ByteBuffer.wrap(new byte[] {1, 2, 3, 4}), 8);
        }
        assertThatThrownBy(() -> runSearch("{'sort':['a.id']}")).isInstanceOf(CorruptDataException.class);
    }

    private List<Path> listRestoredFiles() throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(file -> file.toString().endsWith(".restored")).toList();
        }
    }

    /** Adds one segment. The values after the first ten have every spelling that JSON allows. */
    private void addDocuments(int count) {
        for (int remaining = count; remaining > 0; remaining--) {
            int number = values.size();
            String value = number > 10 && random.nextInt(20) == 0
                    ? values.get(random.nextInt(number))
                    : "%d%016x%016x".formatted(random.nextInt(3), random.nextLong(), random.nextLong());
            values.add(value);
            String json = switch (number <= 10 ? -1 : random.nextInt(60)) {
                case 0 -> "'" + value + "\\u00e9\\n\\ud83d\\ude00\\ud800\\/é'";
                case 1 -> "[null, '" + value + "']";
                case 2 -> "['" + "2".repeat(70) + "', '" + "3".repeat(70) + "']";
                case 3 -> "'" + "4".repeat(70) + "'";
                case 4 -> "[-" + number + ".50e1, null]";
                case 5 -> random.nextInt(10) == 0 ? "true" : random.nextInt(10) == 0 ? "''" : "[]";
                default -> "'" + value + "'";
            };
            String fields = switch (random.nextInt(20)) {
                case 0 -> "'a.id' : %s, 'a.twin' : %s";
                case 1 -> "'\\u0061':[{'i\\u0064':%s},{'twin':%s}]";
                default -> "'a':{'id':%s,'twin':%s}";
            };
            shard.index(
                    "id-" + number,
                    ("{'number':" + number + "," + fields.formatted(json, json) + "}").replace('\'', '"'));
        }
        shard.acquireView().close();
    }

    /** Runs the queries before and after the field is restored, and returns the number of sources read. */
    private int compareSearches() throws IOException {
        List<String> queries = new ArrayList<>(List.of(
                "{'exists':{'field':'FIELD'}}",
                "{'term':{'FIELD':'true'}}",
                "{'term':{'FIELD':''}}",
                "{'terms':{'FIELD':['copied','x','common']}}",
                "{'regexp':{'FIELD':'#'}}",
                "{'terms':{'FIELD':['" + String.join("','", values.subList(0, 500)) + "']}}"));
        queries.addAll(PATTERNS);
        for (String value : values.subList(20, 24)) {
            queries.add("{'term':{'FIELD':'" + value + "'}}");
        }
        List<String> searches = queries.stream()
                .map(query -> "{'track_total_hits':true,'query':" + query + "}")
                .toList();
        int readCount = 0;
        for (String search : Stream.of(
                        searches,
                        List.of(
                                "{'size':300,'sort':[{'FIELD':'desc'}]}",
                                "{'size':300,'sort':['FIELD'],'search_after':['1']}",
                                "{'aggs':{'result':{'terms':{'field':'FIELD','size':50,'missing':'none'}}}}",
                                "{'query':{'range':{'number':{'lt':900}}},'aggs':{'result':{'cardinality':{'field':'FIELD'}}}}"),
                        searches)
                .flatMap(List::stream)
                .toList()) {
            readCount += countSourceReads(search);
        }
        return readCount;
    }

    /** Also compares the result with that for the twin. */
    private int countSourceReads(String search) throws IOException {
        String expected = describeResult(runSearch(search.replace("FIELD", "a.twin")));
        assertThat(shard.getHistory().takeFieldReadCount()).isZero();
        assertThat(describeResult(runSearch(search.replace("FIELD", "a.id"))))
                .as(search)
                .isEqualTo(expected);
        return shard.getHistory().takeFieldReadCount();
    }
}
