package io.seqstore.common.column;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds dictionary columns that another one determines, as a pod's name does its labels. They need no ordinals of their own. */
final class KeyColumns {
    /** Bounds the comparisons per column. */
    private static final int MAX_CANDIDATE_COUNT = 16;

    private KeyColumns() {}

    /** Value {@code i} has the ordinal {@code ordinalsByKey[k]}, where {@code k} is that of value {@code i} of the key column. */
    @SuppressWarnings("ArrayRecordComponent") // It is only passed to the writer.
    record Dependency(int keyColumn, int[] ordinalsByKey) {}

    /** Returns the dependency of each of {@code columns}, or null. A key column has none. */
    static @Nullable Dependency[] findDependencies(Column[] columns) {
        List<Integer> order = new ArrayList<>();
        for (int index = 0; index < columns.length; index++) {
            if (columns[index].getType() == ValueEncoding.DICTIONARY
                    && columns[index].getStrings().getCount() > 1) {
                order.add(index);
            }
        }
        order.sort(Comparator.<Integer>comparingInt(index -> columns[index].getValueCount())
                .thenComparingInt(index -> -columns[index].getStrings().getCount()));
        @Nullable Dependency[] dependencies = new Dependency[columns.length];
        List<Integer> keys = new ArrayList<>();
        for (int index : order) {
            if (!keys.isEmpty() && columns[keys.getFirst()].getValueCount() != columns[index].getValueCount()) {
                keys.clear();
            }
            for (int position = keys.size() - 1;
                    position >= Math.max(0, keys.size() - MAX_CANDIDATE_COUNT) && dependencies[index] == null;
                    position--) {
                dependencies[index] = findDependency(columns[keys.get(position)], keys.get(position), columns[index]);
            }
            if (dependencies[index] == null) {
                keys.add(index);
            }
        }
        return dependencies;
    }

    private static @Nullable Dependency findDependency(Column key, int keyColumn, Column column) {
        int[] keyOrdinals = key.getOrdinals();
        int[] ordinals = column.getOrdinals();
        int[] mapping = new int[key.getStrings().getCount()];
        Arrays.fill(mapping, -1);
        for (int index = 0; index < ordinals.length; index++) {
            int mapped = mapping[keyOrdinals[index]];
            if (mapped != ordinals[index]) {
                if (mapped >= 0) {
                    return null;
                }
                mapping[keyOrdinals[index]] = ordinals[index];
            }
        }
        return new Dependency(keyColumn, mapping);
    }
}
