package io.seqstore.node.esql;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.search.aggregation.AggregationContext;
import io.seqstore.search.aggregation.Aggregations;
import io.seqstore.search.aggregation.RenderContext;
import io.seqstore.search.aggregation.ShardAggregator;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.SegmentMatches;
import io.seqstore.search.query.parse.QueryParser;
import io.seqstore.search.value.ValueColumn;
import io.seqstore.search.value.ValueSource;
import io.seqstore.search.value.ValueType;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.jspecify.annotations.Nullable;

/**
 * Counts the matches by one keyword or by fixed time buckets with the aggregations of a search, which can use the counts of
 * terms and blocks without reading values. It takes only segments in which every document has exactly one value. Not thread-safe.
 */
final class KeyCounter implements SegmentShortcut {
    /** More terms cost less in a scan, which does not copy them from one table to another. */
    static final int MAX_TERM_COUNT = 4096;

    private final DataType type;
    private final ValueColumn column;
    private final ShardAggregator aggregator;

    /** 0 for a keyword. */
    private final long bucketMillis;

    private long minimumMillis = Long.MAX_VALUE;
    private long maximumMillis = Long.MIN_VALUE;

    private KeyCounter(Field field, long bucketMillis, AggregationContext context) throws IOException {
        QueryContext shard = context.getShard();
        this.type = field.type();
        this.bucketMillis = bucketMillis;
        column = new ValueColumn(ValueSource.resolve(shard, field.indexedName(), ValueType.STRING));
        ObjectNode body = Json.MAPPER.createObjectNode();
        ObjectNode options = body.putObject("aggs")
                .putObject("keys")
                .putObject(bucketMillis == 0 ? "terms" : "date_histogram")
                .put("field", field.indexedName());
        if (bucketMillis == 0) {
            options.put("size", Integer.MAX_VALUE);
        } else {
            options.put("fixed_interval", bucketMillis + "ms");
        }
        aggregator = new ShardAggregator(
                Aggregations.parse(new JsonFields("search", body), new QueryParser(shard.getNowMillis())),
                _ -> MatchAllDocsQuery.INSTANCE,
                shard,
                0,
                0,
                context.getDocumentLoader());
    }

    /** Returns null unless {@code plan} does nothing else on the shards. */
    static @Nullable KeyCounter createIfApplicable(Plan plan, AggregationContext context) throws IOException {
        if (!(plan.steps.getFirst() instanceof Step.Expansion key
                && plan.steps.get(1) instanceof Step.Stats stats
                && stats.keys().equals(List.of(key.output()))
                && stats.countsOnlyRows())) {
            return null;
        }
        if (Variable.resolveDefinition(key.input()) instanceof Call call
                && call.name().equals("date_trunc")
                && Literal.findValue(call.arguments().getLast()) instanceof Long millis) {
            Field date = Variable.findField(call.arguments().getFirst());
            return date != null && date.hasExactIndex() ? new KeyCounter(date, millis, context) : null;
        }
        Field field = Variable.findField(key.input());
        boolean hasAllTerms = field != null
                && !field.type().isEncoded()
                && !field.indexedName().isEmpty()
                && (field.hasExactIndex()
                        || !context.getShard().getView().getFields().hasIgnoredValues(field.indexedName()));
        return field != null && hasAllTerms ? new KeyCounter(field, 0, context) : null;
    }

    @Override
    public boolean tryCollectSegment(SegmentMatches matches, GroupCollector collector) throws IOException {
        column.openSegment(matches.getSegment());
        if (!column.isDense()
                || column.getOrdinalCount() > MAX_TERM_COUNT
                || (bucketMillis > 0 && !tryExtendRange(column.getSkipper()))) {
            return false;
        }
        aggregator.collectSegment(matches);
        return true;
    }

    /** A histogram has a limit on its buckets. */
    private boolean tryExtendRange(@Nullable DocValuesSkipper bounds) {
        if (bounds == null) {
            return false;
        }
        long minimum = Math.min(minimumMillis, type.toInstant(bounds.minValue()).toEpochMilli());
        long maximum = Math.max(maximumMillis, type.toInstant(bounds.maxValue()).toEpochMilli());
        if (((double) maximum - (double) minimum) / bucketMillis + 2 > RenderContext.MAX_BUCKET_COUNT) {
            return false;
        }
        minimumMillis = minimum;
        maximumMillis = maximum;
        return true;
    }

    @Override
    public void finishCollection(GroupCollector collector) throws IOException {
        aggregator
                .buildResults()
                .forEachBucket((key, count) -> collector.addRowCount(
                        new Object[] {
                            bucketMillis == 0
                                    ? type.decodeTerm(key.bytes())
                                    : (Object) type.fromInstant(Instant.ofEpochMilli(key.number()))
                        },
                        count));
    }
}
