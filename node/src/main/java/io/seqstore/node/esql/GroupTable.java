package io.seqstore.node.esql;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Numbers the distinct combinations of keys densely from 0. Without keys there is always the one group 0. Not thread-safe. */
final class GroupTable {
    private static final int ENTRY_BYTES = 40;

    private final Evaluation evaluation;
    private final List<KeyTable> keyTables;

    /** Table {@code n} numbers the pairs of a combination of the first {@code n + 1} keys and a value of the next. */
    private final List<NumberTable> pairTables;

    private final int[] keyIds = new int[Page.CAPACITY];

    GroupTable(List<Variable> keys, Evaluation evaluation) {
        this.evaluation = evaluation;
        keyTables = keys.stream().map(key -> new KeyTable(key.type())).toList();
        pairTables = keys.stream().skip(1).map(_ -> new NumberTable()).toList();
    }

    int getGroupCount() {
        return keyTables.isEmpty()
                ? 1
                : pairTables.isEmpty()
                        ? keyTables.getFirst().values.size()
                        : pairTables.getLast().numbers.size();
    }

    /** Sets the group of each row. {@code keys} have at most one value per row. */
    void assignGroups(List<Block> keys, int[] groups) {
        for (int index = 0; index < keys.size(); index++) {
            keyTables.get(index).assignIds(keys.get(index), index == 0 ? groups : keyIds);
            if (index > 0) {
                NumberTable pairs = pairTables.get(index - 1);
                for (int row = 0; row < keys.get(index).rowCount; row++) {
                    groups[row] = pairs.addPair(groups[row], keyIds[row]);
                }
            }
        }
    }

    int addGroup(@Nullable Object[] keys) {
        int group = 0;
        for (int index = 0; index < keys.length; index++) {
            int id = keyTables.get(index).addValue(keys[index]);
            group = index == 0 ? id : pairTables.get(index - 1).addPair(group, id);
        }
        return group;
    }

    /** Writes the keys of {@code group} to the start of {@code cells}. */
    void copyKeys(int group, @Nullable Object[] cells) {
        int prefix = group;
        for (int index = keyTables.size() - 1; index >= 0; index--) {
            long pair = index == 0 ? prefix : pairTables.get(index - 1).numbers.get(prefix);
            cells[index] = keyTables.get(index).values.get((int) pair);
            prefix = (int) (pair >>> Integer.SIZE);
        }
    }

    private final class NumberTable {
        private final LongIntHashMap idsByNumber = new LongIntHashMap();
        private final LongArrayList numbers = new LongArrayList();

        int addPair(int prefix, int id) {
            long pair = (long) prefix << Integer.SIZE | id;
            int pairId = idsByNumber.getOrDefault(pair, -1);
            if (pairId < 0) {
                evaluation.reserveRetainedBytes(ENTRY_BYTES);
                pairId = numbers.size();
                idsByNumber.put(pair, pairId);
                numbers.add(pair);
            }
            return pairId;
        }
    }

    /** Numbers the values of one key, null included. */
    private final class KeyTable {
        private final DataType type;
        private final List<@Nullable Object> values = new ArrayList<>();
        private final LongIntHashMap idsByNumber = new LongIntHashMap();
        private final Map<@Nullable Object, Integer> idsByObject = new HashMap<>();
        private @Nullable TermDictionary dictionary;

        /** The id plus one of each ordinal of {@link #dictionary}; 0 if it has not occurred. */
        private int[] idsByOrdinal = new int[0];

        KeyTable(DataType type) {
            this.type = type;
        }

        void assignIds(Block block, int[] ids) {
            if (block.dictionary != null && !block.dictionary.equals(dictionary)) {
                dictionary = block.dictionary;
                evaluation.reserveRetainedBytes(4L * (dictionary.getOrdinalCount() - idsByOrdinal.length));
                idsByOrdinal = new int[dictionary.getOrdinalCount()];
            }
            for (int row = 0; row < block.rowCount; row++) {
                int index = block.getStart(row);
                if (block.getValueCount(row) == 0) {
                    ids[row] = addValue(null);
                } else if (block.dictionary != null) {
                    int ordinal = (int) block.numbers[index];
                    if (idsByOrdinal[ordinal] == 0) {
                        idsByOrdinal[ordinal] = addValue(block.dictionary.readTerm(ordinal)) + 1;
                    }
                    ids[row] = idsByOrdinal[ordinal] - 1;
                } else if (type.isEncoded()) {
                    ids[row] = addNumber(block.numbers[index]);
                } else {
                    ids[row] = addValue(block.getValue(index));
                }
            }
        }

        private int addNumber(long number) {
            int id = idsByNumber.getOrDefault(number, -1);
            if (id < 0) {
                Object value = type.decodeValue(number);
                // -0.0 belongs to the group of 0.0.
                id = type.encodeValue(value) == number ? appendValue(value) : addValue(value);
                idsByNumber.put(number, id);
            }
            return id;
        }

        int addValue(@Nullable Object value) {
            return value != null && type.isEncoded()
                    ? addNumber(type.encodeValue(value))
                    : idsByObject.computeIfAbsent(value, this::appendValue);
        }

        private int appendValue(@Nullable Object value) {
            evaluation.reserveRetainedBytes(ENTRY_BYTES + Cells.estimateBytes(value));
            values.add(value);
            return values.size() - 1;
        }
    }
}
