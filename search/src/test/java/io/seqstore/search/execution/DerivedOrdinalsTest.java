package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.TestIndex;
import io.seqstore.search.index.segment.SegmentLeaf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fields that share the ordinals of a key must answer as they do in segments that are too small for keys. */
class DerivedOrdinalsTest extends LocalSearchTestBase {
    private static final int DOCUMENT_COUNT = 12_000;
    private static final int SMALL_SEGMENT_SIZE = 2_000;

    private static final List<String> QUERIES = List.of(
            "{'term':{'team.keyword':'team 3'}}",
            "{'terms':{'image.keyword':['web server 1','web server 17','absent']}}",
            "{'range':{'image.keyword':{'gt':'web server 2','lte':'web server 4'}}}",
            "{'wildcard':{'team.keyword':'*1*'}}",
            "{'match':{'pod':'17 x5'}}",
            "{'match':{'image':'server 4'}}",
            "{'match_phrase':{'image':'server 12'}}",
            "{'bool':{'filter':{'term':{'level.keyword':'warn'}},'must':{'match':{'team':'2'}}}}",
            "{'query_string':{'query':'3'}}");

    private static final List<String> SEARCHES = List.of(
            "{'size':200,'sort':[{'team.keyword':'desc'},'image.keyword']}",
            "{'size':200,'sort':['image.keyword'],'search_after':['web server 3']}",
            "{'aggs':{'result':{'terms':{'field':'team.keyword'},'aggs':{'images':{'cardinality':{'field':'image.keyword'}}}}}}",
            "{'query':{'match':{'level':'warn'}},'aggs':{'result':{'terms':{'field':'image.keyword','size':100}}}}");

    @ParameterizedTest
    @CsvSource({"1, 20, 0", "2, 1, 0", "3, 20, 5", "4, 700, 0"})
    void answersAsIndependentColumns(int seed, int meanRunLength, int absenceInterval) throws IOException {
        List<String> documents = createDocuments(new Random(seed), meanRunLength, absenceInterval);
        TestIndex small = createShard("small", documents, SMALL_SEGMENT_SIZE);
        TestIndex large = createShard("large", documents, DOCUMENT_COUNT);
        List<String> expected = runSearches(small);
        assertThat(runSearches(large)).isEqualTo(expected);
        small.mergeSegments();
        assertThat(runSearches(small)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {DOCUMENT_COUNT, SMALL_SEGMENT_SIZE})
    void storesNoValuesOfFieldsThatAKeyDetermines(int segmentSize) throws IOException {
        List<String> documents = createDocuments(new Random(1), 8, 0);
        List<String> keyDocuments = documents.stream()
                .map(document -> document.replaceAll(",\"(team|image)\":\"[^\"]*\"", ""))
                .toList();
        // Each of the four further fields would take about a quarter of a byte per document for its values and group
        // index.
        assertThat(measureBytes(createShard("all", documents, segmentSize))
                        - measureBytes(createShard("keys", keyDocuments, segmentSize)))
                .isBetween(1L, DOCUMENT_COUNT / 3L);
    }

    private static List<String> createDocuments(Random random, int meanRunLength, int absenceInterval) {
        List<String> documents = new ArrayList<>();
        int pod = 0;
        for (int number = 0; number < DOCUMENT_COUNT; number++) {
            pod = random.nextInt(meanRunLength) == 0 ? random.nextInt(meanRunLength > 100 ? 4 : 120) : pod;
            String fields = absenceInterval > 0 && random.nextInt(absenceInterval) == 0
                    ? ""
                    : ",'team':'team %d','pod':'pod %d x%d','image':'web server %d'"
                            .formatted(pod * 7 % 11, pod, pod % 9, pod * 13 % 40);
            documents.add(("{'level':'" + (random.nextInt(9) == 0 ? "warn" : "info") + "'" + fields + "}")
                    .replace('\'', '"'));
        }
        return documents;
    }

    private TestIndex createShard(String name, List<String> documents, int segmentSize) throws IOException {
        TestIndex shard = new TestIndex(directory.resolve(name), "{}");
        shards.add(shard);
        for (int number = 0; number < documents.size(); number++) {
            shard.index("id-" + number, documents.get(number));
            if ((number + 1) % segmentSize == 0) {
                shard.acquireView().close();
            }
        }
        return shard;
    }

    private List<String> runSearches(TestIndex shard) throws IOException {
        List<TestIndex> allShards = List.copyOf(shards);
        shards.retainAll(List.of(shard));
        List<String> results = new ArrayList<>();
        for (String search : SEARCHES) {
            results.add(search + describeResult(runSearch(search)));
        }
        for (String query : QUERIES) {
            results.add(query + describeResult(runSearch("{'size':40,'track_total_hits':true,'query':" + query + "}")));
            results.add(query
                    + describeResult(runSearch("{'size':40,'track_total_hits':false,'query':" + query + "}"))
                            .split(" ", 2)[1]);
        }
        shards.clear();
        shards.addAll(allShards);
        return results;
    }

    private static long measureBytes(TestIndex shard) throws IOException {
        shard.mergeSegments();
        try (SearchView view = shard.acquireView()) {
            assertThat(view.getReader().leaves()).hasSize(1);
            return ((SegmentLeaf) view.getReader().leaves().getFirst().reader()).getSizeBytes();
        }
    }
}
