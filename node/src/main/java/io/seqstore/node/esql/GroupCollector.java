package io.seqstore.node.esql;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** Computes the aggregates of a {@link Step.Stats} for each group. */
final class GroupCollector implements Collector {
    private static final int STATE_BYTES = 64;

    private final Step.Stats stats;
    private final Evaluation evaluation;
    final GroupTable table;

    private final List<Step.Accumulation> accumulations;

    /** By accumulation and group. */
    private final AggregateState[][] states;

    private final int[] groups = new int[Page.CAPACITY];
    private long[] rowCounts = new long[0];
    private int groupCount;

    GroupCollector(Step.Stats stats, Evaluation evaluation) {
        this.stats = stats;
        this.evaluation = evaluation;
        table = new GroupTable(stats.keys(), evaluation);
        accumulations = stats.listAccumulations();
        states = new AggregateState[accumulations.size()][0];
        createStates();
    }

    @Override
    public boolean isComplete() {
        return false;
    }

    private void createStates() {
        int newCount = table.getGroupCount();
        if (newCount == groupCount) {
            return;
        }
        evaluation.reserveRetainedBytes((newCount - groupCount) * (16 + (long) STATE_BYTES * states.length));
        rowCounts = ArrayUtil.grow(rowCounts, newCount);
        for (int index = 0; index < states.length; index++) {
            states[index] = ArrayUtil.grow(states[index], newCount);
            for (int group = groupCount; group < newCount; group++) {
                states[index][group] = accumulations.get(index).kind().createState();
                evaluation.reserveRetainedBytes(states[index][group].estimateInitialBytes());
            }
        }
        groupCount = newCount;
    }

    /** Counts rows that were not read. The step must count only rows. */
    void addRowCount(@Nullable Object[] keys, long rowCount) {
        int group = table.addGroup(keys);
        createStates();
        rowCounts[group] += rowCount;
    }

    @Override
    public void addPage(Page page) {
        if (stats.keys().isEmpty()) {
            rowCounts[0] += page.rowCount;
        } else {
            table.assignGroups(stats.keys().stream().map(page::getBlock).toList(), groups);
            createStates();
            for (int row = 0; row < page.rowCount; row++) {
                rowCounts[groups[row]]++;
            }
        }
        for (int index = 0; index < states.length; index++) {
            Step.Accumulation accumulation = accumulations.get(index);
            if (accumulation.condition() == null) {
                addValues(accumulation.input().evaluate(page), groups, states[index]);
                continue;
            }
            int[] rows = accumulation.condition().evaluate(page).listTrueRows();
            if (rows.length > 0) {
                CellBlock values = accumulation.input().evaluate(page.selectRows(rows));
                addValues(values, Arrays.stream(rows).map(row -> groups[row]).toArray(), states[index]);
            }
        }
    }

    private void addValues(CellBlock block, int[] rowGroups, AggregateState[] groupStates) {
        evaluation.reserveRetainedBytes(
                stats.keys().isEmpty()
                        ? groupStates[0].addValues(block, 0, block.getStart(block.rowCount))
                        : groupStates[0].addRows(block, rowGroups, groupStates));
    }

    @Override
    public void writeTo(WireWriter writer) {
        writer.writeVarInt(groupCount);
        for (int group = 0; group < groupCount; group++) {
            table.writeGroup(group, writer);
            writer.writeVarLong(rowCounts[group]);
            for (AggregateState[] groupStates : states) {
                groupStates[group].writeTo(writer);
            }
        }
    }

    @Override
    public void mergeFrom(WireReader reader) {
        for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
            int group = table.readGroup(reader);
            createStates();
            rowCounts[group] += reader.readVarLong();
            for (AggregateState[] groupStates : states) {
                evaluation.reserveRetainedBytes(groupStates[group].mergeFrom(reader));
            }
        }
    }

    @Override
    public void emitPages(Consumer<Page> consumer) {
        List<Variable> outputs = Stream.concat(
                        stats.keys().stream(), stats.aggregates().stream().map(Step.Aggregate::output))
                .toList();
        int[] stateIndexes = stats.aggregates().stream()
                .mapToInt(aggregate ->
                        aggregate.accumulation() == null ? -1 : accumulations.indexOf(aggregate.accumulation()))
                .toArray();
        Page.forEachPage(outputs, groupCount, group -> computeRow(group, stateIndexes), evaluation, consumer);
    }

    private @Nullable Object[] computeRow(int group, int[] stateIndexes) {
        @Nullable
        Object[] cells = new Object[stats.keys().size() + stats.aggregates().size()];
        table.copyKeys(group, cells);
        for (int index = 0; index < stateIndexes.length; index++) {
            Step.Aggregate aggregate = stats.aggregates().get(index);
            try {
                cells[stats.keys().size() + index] = stateIndexes[index] < 0
                        ? (Object) rowCounts[group]
                        : aggregate.finisher().apply(states[stateIndexes[index]][group]);
            } catch (ArithmeticException e) {
                evaluation.recordFailure(aggregate.location(), e.getMessage());
            }
        }
        return cells;
    }
}
