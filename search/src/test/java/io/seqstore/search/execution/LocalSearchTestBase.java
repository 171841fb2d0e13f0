package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Json;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MappingVersion;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.aggregation.RenderContext;
import io.seqstore.search.fetch.RawJson;
import io.seqstore.search.fetch.StoredDocument;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.TestIndex;
import io.seqstore.search.query.sort.DocumentPositions;
import io.seqstore.search.query.sort.Hit;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.FieldTypes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Runs the query phase on shards in this process. Requests and documents use single quotes. */
abstract class LocalSearchTestBase {
    static final long BUDGET_BYTES = 10 << 20;

    @TempDir
    Path directory;

    final List<TestIndex> shards = new ArrayList<>();
    final SearchTask.Budget budget = new SearchTask.Budget(BUDGET_BYTES);

    int nodeCount = 1;
    TestSlices slices = new TestSlices(0);
    boolean hasPreviousRelease;
    IndexMetadata indexMetadata = createIndexMetadata(Map.of());

    static IndexMetadata createIndexMetadata(Map<String, String> settings) {
        return new IndexMetadata(1, "logs", 0, IndexSettings.parse(settings), List.of(new MappingVersion("{}", 1000)));
    }

    @AfterEach
    void closeShards() throws IOException {
        for (TestIndex shard : shards) {
            shard.close();
        }
        assertThat(budget.getReservedBytes()).isZero();
    }

    TestIndex addShard(String... documents) throws IOException {
        TestIndex shard = new TestIndex(directory.resolve("shard-" + shards.size()), "{}");
        shards.add(shard);
        for (int index = 0; index < documents.length; index++) {
            shard.index("id-" + index, documents[index].replace('\'', '"'));
        }
        return shard;
    }

    QueryResult runSearch(String body) throws IOException {
        return runSearch(body, new SearchTask(budget, Duration.ofMinutes(1)));
    }

    QueryResult runSearch(String body, SearchTask task) throws IOException {
        try (task) {
            return runSearch(body, new FieldTypes(), task);
        }
    }

    private QueryResult runSearch(String body, FieldTypes knownTypes, SearchTask task) throws IOException {
        SearchSource source = SearchSource.parse(Json.MAPPER.readTree(body.replace('\'', '"')), 0);
        List<QueryPhase> phases = Stream.generate(
                        () -> new QueryPhase(source, new SearchState(knownTypes, null, Integer.MAX_VALUE), task))
                .limit(nodeCount)
                .toList();
        if (hasPreviousRelease) {
            phases.forEach(QueryPhase::assumePreviousRelease);
        }
        for (int index = 0; index < shards.size(); index++) {
            try (SearchView view = shards.get(index).acquireView()) {
                slices.searchShard(
                        phases.get(index % nodeCount),
                        index,
                        view,
                        indexMetadata,
                        LocalSearchTestBase::createDocuments);
            }
        }
        QueryResult result = phases.getFirst().getResult();
        for (QueryPhase phase : phases.subList(1, nodeCount)) {
            WireWriter response = new WireWriter();
            phase.getResult().writeTo(response);
            result.mergeFrom(response.toReader(), task);
        }
        if (result.getFieldTypes().hasWrongAssumption()) {
            return runSearch(body, result.getFieldTypes().copyFormats(), task);
        }
        result.getFieldErrors().throwFirstError();
        return result;
    }

    JsonNode runAggregation(String query, String aggregation) throws IOException {
        return renderAggregations(runSearch("{'size':0,'query':" + query + ",'aggs':{'result':" + aggregation + "}}"))
                .get("result");
    }

    static JsonNode renderAggregations(QueryResult result) throws IOException {
        try (SearchTask task = new SearchTask(new SearchTask.Budget(BUDGET_BYTES), Duration.ofMinutes(1))) {
            DocumentPositions positions = new DocumentPositions(List.of(), false);
            return Json.MAPPER.readTree(RawJson.renderObject(
                    task,
                    generator -> result.getAggregations()
                            .renderResponseFields(
                                    new RenderContext(generator, false, result.getFieldTypes(), positions, task))));
        }
    }

    Map<String, Long> countBuckets(String query, String aggregation) throws IOException {
        return runAggregation(query, aggregation)
                .get("buckets")
                .valueStream()
                .collect(Collectors.toMap(
                        bucket -> bucket.get("key").asText(),
                        bucket -> bucket.get("doc_count").asLong()));
    }

    /** Returns the total, the aggregations, and the hits with their exact scores. */
    static String describeResult(QueryResult result) throws IOException {
        return result.getTotalHits() + " " + renderAggregations(result) + describeHits(result);
    }

    static String describeHits(QueryResult result) {
        return HexFormat.of()
                .formatHex(new WireWriter()
                        .writeCollection(result.getHits(), Hit::writeTo)
                        .toByteArray());
    }

    /** Returns documents without a source. */
    static List<StoredDocument> createDocuments(long[] seqNos) {
        return Arrays.stream(seqNos)
                .mapToObj(seqNo -> new StoredDocument(
                        new Operation(
                                seqNo,
                                OperationType.INDEX,
                                "id",
                                null,
                                1,
                                Operation.NO_SEQ_NO,
                                RequestId.generate(0, new Random(seqNo), 0, 1),
                                0),
                        1,
                        new byte[] {'{', '}'}))
                .toList();
    }
}
