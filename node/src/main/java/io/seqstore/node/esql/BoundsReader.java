package io.seqstore.node.esql;

import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.SegmentMatches;
import io.seqstore.search.value.ValueColumn;
import io.seqstore.search.value.ValueSource;
import io.seqstore.search.value.ValueType;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.index.DocValuesSkipper;
import org.jspecify.annotations.Nullable;

/** Takes minimums and maximums from the stored bounds of a segment in which every document matches. Not thread-safe. */
final class BoundsReader implements SegmentShortcut {
    private final Map<Variable, ValueColumn> columns;
    private final Evaluation evaluation;

    private BoundsReader(Map<Variable, ValueColumn> columns, Evaluation evaluation) {
        this.columns = columns;
        this.evaluation = evaluation;
    }

    /** Returns null unless {@code plan} does nothing else on the shards. */
    static @Nullable BoundsReader createIfApplicable(Plan plan, QueryContext context, Evaluation evaluation) {
        if (!(plan.steps.getFirst() instanceof Step.Stats stats)) {
            return null;
        }
        Map<Variable, ValueColumn> columns = new HashMap<>();
        for (Step.Aggregate aggregate : stats.aggregates()) {
            Step.Accumulation accumulation = aggregate.accumulation();
            if (accumulation == null
                    || accumulation.condition() != null
                    || !Set.of("min", "max").contains(aggregate.name())
                    || !(accumulation.input() instanceof Variable input
                            && input.field != null
                            && input.field.hasExactIndex()
                            && input.type().isEncoded())) {
                return null;
            }
            String name = input.field.name();
            columns.computeIfAbsent(input, _ -> new ValueColumn(ValueSource.resolve(context, name, ValueType.LONG)));
        }
        return new BoundsReader(columns, evaluation);
    }

    @Override
    public boolean tryCollectSegment(SegmentMatches matches, GroupCollector collector) throws IOException {
        if (!matches.isWholeSegment()) {
            return false;
        }
        Page extremes = new Page(evaluation, 2);
        for (Map.Entry<Variable, ValueColumn> entry : columns.entrySet()) {
            entry.getValue().openSegment(matches.getSegment());
            DocValuesSkipper bounds = entry.getValue().getSkipper();
            if (bounds == null) {
                return false;
            }
            extremes.setBlock(
                    entry.getKey(),
                    CellBlock.ofNumbers(
                            entry.getKey().type(), 2, null, new long[] {bounds.minValue(), bounds.maxValue()}, null));
        }
        collector.addPage(extremes);
        return true;
    }
}
