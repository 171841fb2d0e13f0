package io.seqstore.node.search;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.seqstore.common.Json;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.search.aggregation.AggregationResults;
import io.seqstore.search.aggregation.RenderContext;
import io.seqstore.search.execution.QueryResult;
import io.seqstore.search.execution.SearchSource;
import io.seqstore.search.query.sort.DocumentPositions;
import io.seqstore.search.query.sort.SortValueWriter;
import io.seqstore.search.task.SearchTask;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;

/** The merged outcome of a search, or of one page of a scroll. */
public final class SearchResult {
    private final SearchSource source;
    private final List<IndexMetadata> indices;
    private final DocumentPositions positions;
    private final AggregationExecutor aggregationExecutor;
    private final SearchTask task;
    private final long startNanos = System.nanoTime();
    private boolean isUnconfirmed;
    final QueryResult queryResult;
    List<ShardFailure> failures = List.of();
    List<BytesRef> renderedHits = List.of();

    /** The shards that were not asked because they cannot match. They count as successful and skipped. */
    int omittedShardCount;

    @Nullable
    SortValueWriter sortValueWriter;

    @Nullable
    String scrollId;

    @Nullable
    String pointInTimeId;

    SearchResult(
            SearchSource source,
            List<IndexMetadata> indices,
            DocumentPositions positions,
            QueryResult queryResult,
            AggregationExecutor aggregationExecutor,
            SearchTask task) {
        this.aggregationExecutor = aggregationExecutor;
        this.task = task;
        this.source = source;
        this.indices = indices;
        this.positions = positions;
        this.queryResult = queryResult;
    }

    /** If {@code isUnconfirmed}, the indices that the search may have omitted are reported as one failed shard. Returns this. */
    public SearchResult markUnconfirmed(boolean isUnconfirmed) {
        this.isUnconfirmed = isUnconfirmed;
        return this;
    }

    /** Returns the searched shards by shard index. */
    List<ShardId> getShards() {
        return positions.shards();
    }

    public long getTotalHits() {
        return queryResult.getTotalHits();
    }

    public AggregationResults getAggregations() {
        return queryResult.getAggregations();
    }

    /** Runs work on the merged results as a job of the search if they are large. Blocks. */
    public void runFinalComputation(IORunnable computation) throws IOException {
        aggregationExecutor.renderResult(computation);
    }

    /** Returns each hit as a JSON object, without its sort values. */
    public List<BytesRef> getRenderedHits() {
        return renderedHits;
    }

    /** Writes the fields of a {@code _search} response. */
    public void renderFields(JsonGenerator generator, boolean typedKeys, boolean totalAsNumber) throws IOException {
        if (scrollId != null) {
            generator.writeStringField("_scroll_id", scrollId);
        }
        if (pointInTimeId != null) {
            generator.writeStringField("pit_id", pointInTimeId);
        }
        generator.writeNumberField("took", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        generator.writeBooleanField("timed_out", failures.stream().anyMatch(ShardFailure::isTimeout));
        if (source.terminateAfter() > 0) {
            generator.writeBooleanField("terminated_early", queryResult.isTerminatedEarly());
        }
        renderShards(generator);
        generator.writeObjectFieldStart("hits");
        long total = Math.min(getTotalHits(), source.totalHitsLimit());
        if (totalAsNumber) {
            generator.writeNumberField("total", total);
        } else if (total >= 0) {
            generator.writeObjectFieldStart("total");
            generator.writeNumberField("value", total);
            generator.writeStringField("relation", total < getTotalHits() ? "gte" : "eq");
            generator.writeEndObject();
        }
        generator.writeFieldName("max_score");
        if (queryResult.getHits().isEmpty()
                || !(source.trackScores() || source.order().startsWithRelevance())) {
            generator.writeNull();
        } else {
            generator.writeNumber(queryResult.getMaxScore());
        }
        generator.writeArrayFieldStart("hits");
        for (int index = 0; index < renderedHits.size(); index++) {
            requireNonNull(sortValueWriter)
                    .writeHit(queryResult.getHits().get(source.from() + index), renderedHits.get(index), generator);
        }
        generator.writeEndArray();
        generator.writeEndObject();
        if (!source.aggregations().isEmpty()) {
            generator.writeObjectFieldStart("aggregations");
            aggregationExecutor.renderResult(() -> queryResult
                    .getAggregations()
                    .renderResponseFields(
                            new RenderContext(generator, typedKeys, queryResult.getFieldTypes(), positions, task)));
            generator.writeEndObject();
        }
    }

    /** Writes the fields that say what the result omits: {@code warnings} and {@code _shards}. */
    public void renderShards(JsonGenerator generator) throws IOException {
        List<String> warnings = queryResult.getFieldTypes().listWarnings();
        if (!warnings.isEmpty()) {
            generator.writeObjectField("warnings", warnings);
        }
        int shardCount = positions.shards().size() + omittedShardCount;
        generator.writeObjectFieldStart("_shards");
        int unknownCount = isUnconfirmed ? 1 : 0;
        generator.writeNumberField("total", shardCount + unknownCount);
        generator.writeNumberField("successful", shardCount - failures.size());
        generator.writeNumberField("skipped", queryResult.getSkippedShardCount() + omittedShardCount);
        generator.writeNumberField("failed", failures.size() + unknownCount);
        if (!failures.isEmpty() || isUnconfirmed) {
            Map<Long, String> indexNames =
                    indices.stream().collect(Collectors.toMap(IndexMetadata::indexId, IndexMetadata::name));
            ArrayNode entries = Json.MAPPER.createArrayNode();
            for (ShardFailure failure : failures) {
                ShardId shardId = failure.target().shardId();
                entries.addObject()
                        .put("shard", shardId.shardNumber())
                        .put("index", indexNames.get(shardId.indexId()))
                        .put("node", failure.nodeName())
                        .putObject("reason")
                        .put("type", failure.error().getType())
                        .put("reason", failure.error().getReason());
            }
            if (isUnconfirmed) {
                entries.addObject()
                        .put("shard", -1)
                        .putObject("reason")
                        .put("type", "master_not_discovered_exception")
                        .put(
                                "reason",
                                "no controller quorum confirmed which indices and alias filters the request selects");
            }
            generator.writeObjectField("failures", entries);
        }
        generator.writeEndObject();
    }
}
