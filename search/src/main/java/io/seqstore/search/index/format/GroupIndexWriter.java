package io.seqstore.search.index.format;

import java.io.IOException;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;

/**
 * Inverts a column of ordinals: it lists the groups of consecutive values in which each ordinal occurs. A search finds the
 * values by a scan of those groups. A common ordinal then takes almost no space, and a rare one 6 bits less than a posting.
 */
final class GroupIndexWriter {
    /** A shorter column is scanned in about the time of a lookup. */
    static final int MIN_VALUE_COUNT = 2048;

    /** Bounds the heap. A larger index takes several passes over the column. */
    private static final int MAX_BUFFERED_GROUPS = 1 << 21;

    private final SortedListWriter list;
    private final OrdinalSource source;
    private final int[] valueCounts;
    private final int groupShift;
    private final int groupCount;

    // The buffered groups of the ordinal firstOrdinal + n end at ends[n], and are preceded by a slot with -1.
    private int firstOrdinal;
    private int[] ends = IntsRef.EMPTY_INTS;
    private int[] groups = IntsRef.EMPTY_INTS;
    private int valueIndex;

    private GroupIndexWriter(
            SegmentOutput output, OrdinalSource source, int[] valueCounts, int valueCount, int groupShift) {
        list = new SortedListWriter(output);
        this.source = source;
        this.valueCounts = valueCounts;
        this.groupShift = groupShift;
        groupCount = Math.ceilDiv(valueCount, 1 << groupShift);
    }

    /** {@code valueCounts} has the number of values of each of {@code ordinalCount} ordinals, or 0 to omit it. */
    static FieldEntry.GroupIndex writeIndex(
            SegmentOutput output,
            OrdinalSource source,
            int[] valueCounts,
            int ordinalCount,
            int valueCount,
            int groupShift)
            throws IOException {
        if (valueCount < MIN_VALUE_COUNT || ordinalCount == 1) {
            return FieldEntry.GroupIndex.NONE;
        }
        GroupIndexWriter writer = new GroupIndexWriter(output, source, valueCounts, valueCount, groupShift);
        while (writer.firstOrdinal < ordinalCount) {
            writer.writeNextOrdinals(ordinalCount);
        }
        return new FieldEntry.GroupIndex(writer.list.finishList(), groupShift);
    }

    private void writeNextOrdinals(int ordinalCount) throws IOException {
        int count = 0;
        int slotCount = 0;
        while (firstOrdinal + count < ordinalCount && slotCount < MAX_BUFFERED_GROUPS) {
            slotCount += getSlotCount(firstOrdinal + count++);
        }
        groups = ArrayUtil.growNoCopy(groups, slotCount);
        ends = new int[count];
        for (int index = 0, start = 0; index < count; start += getSlotCount(firstOrdinal + index++)) {
            groups[start] = -1;
            ends[index] = valueCounts[firstOrdinal + index] == 0 ? -1 : start;
        }
        valueIndex = 0;
        source.forEachBlock(this::collectGroups);
        for (int index = 0, start = 0; index < count; start += getSlotCount(firstOrdinal + index++)) {
            long base = (long) (firstOrdinal + index) * groupCount;
            for (int slot = start + 1; slot <= ends[index]; slot++) {
                list.addValue(base + groups[slot]);
            }
        }
        firstOrdinal += count;
    }

    private int getSlotCount(int ordinal) {
        return 1 + Math.min(groupCount, valueCounts[ordinal]);
    }

    private void collectGroups(int[] ordinals, int count) {
        // The values that repeat their predecessor within a group are dropped without a branch, 64 at a time.
        int groupMask = (1 << groupShift) - 1;
        for (int start = 0; start < count; start += Long.SIZE) {
            long changes = 1;
            int end = Math.min(count, start + Long.SIZE);
            for (int index = start + 1; index < end; index++) {
                int change =
                        (ordinals[index] ^ ordinals[index - 1]) | ((((valueIndex + index) & groupMask) - 1) >>> 31);
                changes |= (long) (-change >>> 31) << index;
            }
            for (; changes != 0; changes &= changes - 1) {
                int index = start + Long.numberOfTrailingZeros(changes);
                addGroup(ordinals[index] - firstOrdinal, (valueIndex + index) >>> groupShift);
            }
        }
        valueIndex += count;
    }

    private void addGroup(int relativeOrdinal, int group) {
        if (relativeOrdinal >= 0 && relativeOrdinal < ends.length && ends[relativeOrdinal] >= 0) {
            int end = ends[relativeOrdinal];
            end += (groups[end] - group) >>> 31;
            groups[end] = group;
            ends[relativeOrdinal] = end;
        }
    }
}
