package io.seqstore.node.esql;

import static java.util.Objects.requireNonNull;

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
    private final GroupTable table;

    /** The aggregates that need a state, and their states by group. */
    private final List<Step.Aggregate> aggregates;

    private final AggregateState[][] states;
    private final int[] groups = new int[Page.CAPACITY];
    private long[] rowCounts = new long[0];
    private int groupCount;

    GroupCollector(Step.Stats stats, Evaluation evaluation) {
        this.stats = stats;
        this.evaluation = evaluation;
        table = new GroupTable(stats.keys(), evaluation);
        aggregates = stats.aggregates().stream()
                .filter(aggregate -> !aggregate.isRowCount())
                .toList();
        states = new AggregateState[aggregates.size()][0];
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
                states[index][group] = aggregates.get(index).stateFactory().get();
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
            Step.Aggregate aggregate = aggregates.get(index);
            if (aggregate.condition() == null) {
                addValues(requireNonNull(aggregate.input()).evaluate(page), groups, states[index]);
                continue;
            }
            int[] rows = aggregate.condition().evaluate(page).listTrueRows();
            if (rows.length > 0) {
                addValues(
                        requireNonNull(aggregate.input()).evaluate(page.selectRows(rows)),
                        Arrays.stream(rows).map(row -> groups[row]).toArray(),
                        states[index]);
            }
        }
    }

    private void addValues(Block block, int[] rowGroups, AggregateState[] groupStates) {
        long addedBytes = 0;
        if (stats.keys().isEmpty()) {
            addedBytes = groupStates[0].addValues(block, 0, block.getStart(block.rowCount));
        } else {
            for (int row = 0; row < block.rowCount; row++) {
                addedBytes += groupStates[rowGroups[row]].addValues(block, block.getStart(row), block.getEnd(row));
            }
        }
        evaluation.reserveRetainedBytes(addedBytes);
    }

    @Override
    public void writeTo(WireWriter writer) {
        @Nullable Object[] keys = new Object[stats.keys().size()];
        writer.writeVarInt(groupCount);
        for (int group = 0; group < groupCount; group++) {
            table.copyKeys(group, keys);
            for (int index = 0; index < keys.length; index++) {
                stats.keys().get(index).type().writeCell(keys[index], writer);
            }
            writer.writeVarLong(rowCounts[group]);
            for (AggregateState[] groupStates : states) {
                groupStates[group].writeTo(writer);
            }
        }
    }

    @Override
    public void mergeFrom(WireReader reader) {
        for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
            int group = table.addGroup(RowCollector.readCells(stats.keys(), reader));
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
        Page.forEachPage(outputs, groupCount, this::computeRow, evaluation, consumer);
    }

    private @Nullable Object[] computeRow(int group) {
        @Nullable
        Object[] cells = new Object[stats.keys().size() + stats.aggregates().size()];
        table.copyKeys(group, cells);
        int position = stats.keys().size();
        int stateIndex = 0;
        for (Step.Aggregate aggregate : stats.aggregates()) {
            try {
                cells[position] = aggregate.isRowCount()
                        ? (Object) rowCounts[group]
                        : states[stateIndex++][group].computeResult();
            } catch (ArithmeticException e) {
                evaluation.recordFailure(aggregate.location(), e.getMessage());
            }
            position++;
        }
        return cells;
    }
}
