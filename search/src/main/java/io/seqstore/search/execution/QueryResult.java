package io.seqstore.search.execution;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.aggregation.AggregationResults;
import io.seqstore.search.query.FieldErrors;
import io.seqstore.search.query.TailQuery;
import io.seqstore.search.query.sort.Hit;
import io.seqstore.search.query.sort.HitList;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.FieldTypes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The outcome of the query phase on one shard, or merged over several. Not thread-safe. */
public final class QueryResult {
    private final SearchSource source;
    private final AggregationResults aggregations;
    List<Hit> hits = List.of();
    long totalHits;
    float maxScore;
    int skippedShardCount;
    boolean isTerminatedEarly;
    final Map<Integer, Long> viewSeqNos = new HashMap<>();
    private final FieldErrors fieldErrors;
    private final FieldTypes fieldTypes;

    public QueryResult(SearchSource source) {
        this(source, source.aggregations().createResults(), new FieldErrors(), new FieldTypes());
    }

    QueryResult(SearchSource source, AggregationResults aggregations, FieldErrors fieldErrors, FieldTypes fieldTypes) {
        this.fieldTypes = fieldTypes;
        this.fieldErrors = fieldErrors;
        this.source = source;
        this.aggregations = aggregations;
    }

    /** Returns the first {@code from + size} hits, in order. */
    public List<Hit> getHits() {
        return hits;
    }

    /** Returns the number of matches; above the request's limit it is a lower bound. */
    public long getTotalHits() {
        return totalHits;
    }

    public void setTotalHits(long count) {
        totalHits = count;
    }

    public float getMaxScore() {
        return maxScore;
    }

    public int getSkippedShardCount() {
        return skippedShardCount;
    }

    public boolean isTerminatedEarly() {
        return isTerminatedEarly;
    }

    /** Returns the last sequence number of each view by its shard index, if the query is a {@link TailQuery}. */
    public Map<Integer, Long> getViewSeqNos() {
        return viewSeqNos;
    }

    public AggregationResults getAggregations() {
        return aggregations;
    }

    public FieldErrors getFieldErrors() {
        return fieldErrors;
    }

    public FieldTypes getFieldTypes() {
        return fieldTypes;
    }

    public void writeTo(WireWriter writer) {
        writer.writeVarLong(totalHits)
                .writeDouble(maxScore)
                .writeVarInt(skippedShardCount)
                .writeBoolean(isTerminatedEarly);
        fieldErrors.writeTo(writer);
        fieldTypes.writeTo(writer);
        if (source.query() instanceof TailQuery) {
            writer.writeCollection(
                    viewSeqNos.entrySet(),
                    (entry, output) -> output.writeVarInt(entry.getKey()).writeLong(entry.getValue()));
        }
        aggregations.writeTo(writer.writeCollection(hits, Hit::writeTo));
    }

    public void mergeFrom(WireReader reader, SearchTask task) {
        totalHits += reader.readVarLong();
        maxScore = Math.max(maxScore, (float) reader.readDouble());
        skippedShardCount += reader.readVarInt();
        isTerminatedEarly |= reader.readBoolean();
        fieldErrors.mergeFrom(reader);
        fieldTypes.mergeFrom(reader);
        fieldTypes.reserveMergedBytes(task);
        if (source.query() instanceof TailQuery) {
            for (int count = reader.readVarInt(); count > 0; count--) {
                viewSeqNos.put(reader.readVarInt(), reader.readLong());
            }
        }
        List<Hit> mergedHits = HitList.mergeHits(
                hits, reader.readList(Hit::readFrom).iterator(), source.order(), source.getWindowSize());
        if (mergedHits.size() > hits.size()) {
            task.reserveBytes(
                    (mergedHits.size() - hits.size()) * mergedHits.getFirst().estimateHeapBytes());
        }
        hits = mergedHits;
        aggregations.mergeFrom(reader, task);
    }
}
