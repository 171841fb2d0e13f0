package io.seqstore.node.esql;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Numbers the distinct combinations of keys densely from 0. Without keys there is always the one group 0. Not thread-safe. */
final class GroupTable {
    private static final int ENTRY_BYTES = 40;

    private final Evaluation evaluation;
    final List<KeyTable> keyTables;

    /** Table {@code n} numbers the pairs of a combination of the first {@code n + 1} keys and a value of the next. */
    private final List<PairTable> pairTables;

    private final int[] keyIds;

    GroupTable(List<Variable> keys, Evaluation evaluation) {
        this.evaluation = evaluation;
        keyTables = keys.stream()
                .map(key -> KeyTable.create(key.type(), evaluation))
                .toList();
        keyIds = new int[keys.size() > 1 ? Page.CAPACITY : 0];
        pairTables = keys.stream().skip(1).map(_ -> new PairTable()).toList();
    }

    int getGroupCount() {
        return keyTables.isEmpty()
                ? 1
                : pairTables.isEmpty()
                        ? keyTables.getFirst().getSize()
                        : pairTables.getLast().numbers.size();
    }

    /** Sets the group of each row. {@code keys} have at most one value per row. */
    void assignGroups(List<CellBlock> keys, int[] groups) {
        for (int index = 0; index < keys.size(); index++) {
            keyTables.get(index).assignIds(keys.get(index), index == 0 ? groups : keyIds);
            if (index > 0) {
                PairTable pairs = pairTables.get(index - 1);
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

    int readGroup(WireReader reader) {
        int group = 0;
        for (int index = 0; index < keyTables.size(); index++) {
            int id = keyTables.get(index).readKey(reader);
            group = index == 0 ? id : pairTables.get(index - 1).addPair(group, id);
        }
        return group;
    }

    void writeGroup(int group, WireWriter writer) {
        for (int index = 0; index < keyTables.size(); index++) {
            keyTables.get(index).writeKey(getKeyId(group, index), writer);
        }
    }

    /** Writes the keys of {@code group} to the start of {@code cells}. */
    void copyKeys(int group, @Nullable Object[] cells) {
        for (int index = 0; index < keyTables.size(); index++) {
            cells[index] = keyTables.get(index).getValue(getKeyId(group, index));
        }
    }

    private int getKeyId(int group, int keyIndex) {
        int prefix = group;
        for (int index = keyTables.size() - 1; index > keyIndex; index--) {
            prefix = (int) (pairTables.get(index - 1).numbers.get(prefix) >>> Integer.SIZE);
        }
        return keyIndex == 0
                ? prefix
                : (int) pairTables.get(keyIndex - 1).numbers.get(prefix);
    }

    private final class PairTable {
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
}
