package io.seqstore.columnar;

import com.carrotsearch.hppc.LongIntHashMap;
import io.seqstore.columnar.SourceSplitter.Shape;
import io.seqstore.common.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Turns shapes into skeletons, by inlining the columns whose values change together. Sources start in one group per shape.
 * A column is inlined if the group determines its value. A key column, such as a pod's name, splits the groups if the columns
 * that it determines save more than the added skeletons cost.
 */
final class SkeletonPlanner {
    private static final int MAX_INLINED_BYTES = 2 << 20;
    private static final int MAX_KEY_TRIALS = 12;

    /** The compressed size of a skeleton that differs from an earlier one in few values. */
    private static final int SKELETON_COST_BITS = 64;

    private final SourceSplitter splitter;
    private final List<ValueColumn> columns;
    private final boolean[] inlined;
    private final int[] skeletonIds;
    private final List<Integer> firstSourceIndexes = new ArrayList<>();
    private final int[] skeletonLengths;

    /** A partition of the sources. Ids are below {@code idLimit}, and {@code groupCount} of them are in use. */
    private record Grouping(int[] groupIds, int idLimit, int groupCount) {}

    SkeletonPlanner(SourceSplitter splitter) {
        this.splitter = splitter;
        columns = splitter.getColumns();
        inlined = new boolean[columns.size()];
        Grouping grouping = inlineColumns();
        skeletonIds = grouping.groupIds;
        int[] skeletonIdsByGroup = new int[grouping.idLimit];
        Arrays.fill(skeletonIdsByGroup, -1);
        for (int sourceIndex = 0; sourceIndex < skeletonIds.length; sourceIndex++) {
            int groupId = skeletonIds[sourceIndex];
            if (skeletonIdsByGroup[groupId] < 0) {
                skeletonIdsByGroup[groupId] = firstSourceIndexes.size();
                firstSourceIndexes.add(sourceIndex);
            }
            skeletonIds[sourceIndex] = skeletonIdsByGroup[groupId];
        }
        skeletonLengths = new int[firstSourceIndexes.size()];
    }

    int getSkeletonId(int sourceIndex) {
        return skeletonIds[sourceIndex];
    }

    /** Returns the bytes of a source that are in columns. Requires {@link #writeSkeletons}. */
    int getValueBytes(int sourceIndex) {
        return splitter.getSourceLength(sourceIndex) - skeletonLengths[skeletonIds[sourceIndex]];
    }

    /** Writes the skeletons, and returns the columns that their slots refer to. The first is that of the rows. */
    List<ValueColumn> writeSkeletons(Directory.Writer directory) {
        List<ValueColumn> storedColumns = new ArrayList<>();
        int[] storedIds = new int[columns.size()];
        for (int id = 0; id < columns.size(); id++) {
            storedIds[id] = storedColumns.size();
            if (!inlined[id] && (id == SourceSplitter.ROW_ID || columns.get(id).getValueCount() > 0)) {
                storedColumns.add(columns.get(id));
            }
        }
        directory.structure().writeVarInt(skeletonLengths.length);
        for (int skeletonId = 0; skeletonId < skeletonLengths.length; skeletonId++) {
            skeletonLengths[skeletonId] = writeSkeleton(firstSourceIndexes.get(skeletonId), storedIds, directory);
        }
        return storedColumns;
    }

    /** Returns the length of the skeleton without its placeholders. */
    private int writeSkeleton(int sourceIndex, int[] storedIds, Directory.Writer directory) {
        Shape shape = splitter.getShape(sourceIndex);
        WireWriter text = directory.text();
        int slotCount = 0;
        for (int columnId : shape.slotColumns()) {
            slotCount += inlined[columnId] ? 0 : 1;
        }
        directory.structure().writeVarInt(slotCount);
        int skeletonStart = text.getLength();
        int literalStart = skeletonStart;
        int shapeOffset = 0;
        for (int slot = 0; slot < shape.slotColumns().length; slot++) {
            text.writeRawBytes(shape.text(), shapeOffset, shape.slotOffsets()[slot] - shapeOffset);
            shapeOffset = shape.slotOffsets()[slot] + Skeleton.PLACEHOLDER.length;
            int columnId = shape.slotColumns()[slot];
            if (inlined[columnId]) {
                ByteTable entries = columns.get(columnId).getEntries();
                int id = columns.get(columnId).findEntryId(sourceIndex);
                text.writeRawBytes(entries.getBytes(), entries.getStart(id), entries.getEnd(id) - entries.getStart(id));
            } else {
                directory
                        .structure()
                        .writeVarInt(text.getLength() - literalStart)
                        .writeVarInt(storedIds[columnId]);
                literalStart = text.writeRawBytes(Skeleton.PLACEHOLDER, 0, Skeleton.PLACEHOLDER.length)
                        .getLength();
            }
        }
        text.writeRawBytes(shape.text(), shapeOffset, shape.text().length - shapeOffset);
        directory.structure().writeVarInt(text.getLength() - literalStart);
        return text.getLength() - skeletonStart - slotCount * Skeleton.PLACEHOLDER.length;
    }

    private Grouping inlineColumns() {
        int shapeCount = splitter.getShapes().size();
        int[] shapeIds = new int[splitter.getSourceCount()];
        Arrays.setAll(shapeIds, sourceIndex -> splitter.getShape(sourceIndex).id());
        Grouping grouping = new Grouping(shapeIds, shapeCount, shapeCount);
        List<Integer> candidates = new ArrayList<>(IntStream.range(SourceSplitter.ROW_ID + 1, columns.size())
                .filter(id -> columns.get(id).getValueCount() > 0)
                .filter(id -> 2 * countEntries(id) <= columns.get(id).getValueCount())
                .boxed()
                .sorted(Comparator.comparingInt(id -> -countEntries(id)))
                .toList());
        tryInlining(grouping, 0, candidates);
        for (int trial = 0; trial < MAX_KEY_TRIALS && candidates.size() > 1; trial++) {
            int keyId = candidates.getFirst();
            Grouping split = splitGroups(grouping, columns.get(keyId));
            long addedGroups = (long) split.groupCount - grouping.groupCount;
            if (tryInlining(split, addedGroups * SKELETON_COST_BITS + estimateSavedBits(keyId, split), candidates)) {
                grouping = split;
            }
            candidates.removeIf(id -> id == keyId);
        }
        return grouping;
    }

    /** Inlines the candidates that {@code grouping} determines, if they save {@code costBits} and fit the limit. */
    private boolean tryInlining(Grouping grouping, long costBits, List<Integer> candidates) {
        int[] entryIdsByGroup = new int[grouping.idLimit];
        List<Integer> determined = candidates.stream()
                .filter(id -> isDetermined(columns.get(id), grouping.groupIds, entryIdsByGroup))
                .toList();
        if (determined.stream().mapToLong(id -> estimateSavedBits(id, grouping)).sum() < costBits) {
            return false;
        }
        determined.forEach(id -> inlined[id] = true);
        if (computeSkeletonBytes(grouping) > MAX_INLINED_BYTES) {
            determined.forEach(id -> inlined[id] = false);
            return false;
        }
        candidates.removeIf(id -> inlined[id]);
        return true;
    }

    private long computeSkeletonBytes(Grouping grouping) {
        boolean[] visited = new boolean[grouping.idLimit];
        long byteCount = 0;
        for (int sourceIndex = 0; sourceIndex < grouping.groupIds.length; sourceIndex++) {
            if (!visited[grouping.groupIds[sourceIndex]]) {
                visited[grouping.groupIds[sourceIndex]] = true;
                Shape shape = splitter.getShape(sourceIndex);
                byteCount += shape.text().length;
                for (int columnId : shape.slotColumns()) {
                    if (inlined[columnId]) {
                        ValueColumn column = columns.get(columnId);
                        int id = column.findEntryId(sourceIndex);
                        byteCount += column.getEntries().getEnd(id)
                                - column.getEntries().getStart(id);
                    }
                }
            }
        }
        return byteCount;
    }

    /** Returns the cost of the column's choices, less that of storing one per group. */
    private long estimateSavedBits(int columnId, Grouping grouping) {
        long savedChoices = Math.max(0, columns.get(columnId).getValueCount() - grouping.groupCount);
        return savedChoices * Words.countBits(countEntries(columnId) - 1) / 2;
    }

    private int countEntries(int columnId) {
        return columns.get(columnId).getEntries().getSize();
    }

    private static boolean isDetermined(ValueColumn column, int[] groupIds, int[] entryIdsByGroup) {
        if (column.getEntries().getSize() == 1) {
            return true;
        }
        Arrays.fill(entryIdsByGroup, -1);
        for (int valueIndex = 0; valueIndex < column.getValueCount(); valueIndex++) {
            int groupId = groupIds[column.getSourceIndex(valueIndex)];
            if (entryIdsByGroup[groupId] != column.getEntryId(valueIndex)) {
                if (entryIdsByGroup[groupId] >= 0) {
                    return false;
                }
                entryIdsByGroup[groupId] = column.getEntryId(valueIndex);
            }
        }
        return true;
    }

    /** The sources of a group have one shape, so all or none of them have a value in {@code key}. */
    private static Grouping splitGroups(Grouping grouping, ValueColumn key) {
        int[] groupIds = grouping.groupIds.clone();
        boolean[] isSplit = new boolean[grouping.idLimit];
        int splitCount = 0;
        LongIntHashMap idsByPair = new LongIntHashMap(key.getEntries().getSize());
        for (int valueIndex = 0; valueIndex < key.getValueCount(); valueIndex++) {
            int sourceIndex = key.getSourceIndex(valueIndex);
            int groupId = grouping.groupIds[sourceIndex];
            long pair = (long) groupId << Integer.SIZE | key.getEntryId(valueIndex);
            int slot = idsByPair.indexOf(pair);
            if (idsByPair.indexExists(slot)) {
                groupIds[sourceIndex] = idsByPair.indexGet(slot);
            } else {
                groupIds[sourceIndex] = grouping.idLimit + idsByPair.size();
                idsByPair.indexInsert(slot, pair, groupIds[sourceIndex]);
                splitCount += isSplit[groupId] ? 0 : 1;
                isSplit[groupId] = true;
            }
        }
        return new Grouping(
                groupIds, grouping.idLimit + idsByPair.size(), grouping.groupCount + idsByPair.size() - splitCount);
    }
}
