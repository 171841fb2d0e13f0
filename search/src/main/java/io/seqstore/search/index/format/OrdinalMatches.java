package io.seqstore.search.index.format;

import static io.seqstore.search.index.format.ColumnReader.GROUP_SHIFT;

import java.lang.ref.SoftReference;
import org.apache.lucene.search.AbstractDocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Iterates the documents whose column has an ordinal of a set. It scans the column until that has cost a part of what reading
 * the group index would, and then reads the index. A search that needs few of many matches therefore never reads it.
 */
public final class OrdinalMatches extends AbstractDocIdSetIterator {
    // The work with the index that takes as long as the scan of one group of 64 values.
    private static final int INDEX_ENTRIES_PER_SCAN = 24;
    private static final int CLEARED_BITS_PER_SCAN = 16 << 10;
    private static final int LOOKUPS_PER_SCAN = 2;

    /** A search that needs all matches loses this part, and one that needs few of them at most the inverse. */
    private static final int SCANNED_COST_DIVISOR = 8;

    private static final int MAX_GROUPS_PER_SCANNED_MATCH = 2;

    private final SegmentData segment;
    private final FieldEntry.GroupIndex index;
    private final ColumnReader values;

    /** Null if the field is dense. */
    private final @Nullable ColumnReader documents;

    private final int valueCount;
    private final int groupCount;
    private final int indexGroupCount;
    private final long cost;
    private final int initialOrdinalCount;

    /** The stored ordinals to match, which are keys if the column has a mapping. */
    private OrdinalSet ordinals;

    private long remainingScanCount;

    /** The index's groups that have a match, once they are read. A query with many terms can go on by scanning if the heap is short. */
    private SoftReference<@Nullable FixedBitSet> candidatesReference = new SoftReference<>(null);

    // The current value, and the matches in its group from that value on.
    private int valueIndex = -1;
    private int group = -1;
    private long matches;

    /** {@code cost} is about the number of matches. */
    public OrdinalMatches(SegmentData segment, FieldEntry field, OrdinalSet ordinals, long cost) {
        this.segment = segment;
        this.cost = cost;
        index = field.groupIndex();
        values = new ColumnReader(segment, field.values());
        documents = field.isDense() ? null : new ColumnReader(segment, field.documents());
        valueCount = field.values().valueCount();
        groupCount = Math.ceilDiv(valueCount, 1 << GROUP_SHIFT);
        indexGroupCount = Math.ceilDiv(valueCount, 1 << index.groupShift());
        OrdinalSet stored = findStoredOrdinals(ordinals);
        // No value has the ordinal -1.
        this.ordinals = stored == null ? OrdinalSet.ofOrdinal(-1) : stored;
        initialOrdinalCount = this.ordinals.size();
        remainingScanCount = stored == null ? Long.MAX_VALUE : estimateScanCount(cost);
    }

    /** After the current document, it may skip those without one of {@code subset}, which is null if it is empty. */
    void narrowOrdinals(@Nullable OrdinalSet subset) {
        OrdinalSet stored = subset == null ? null : findStoredOrdinals(subset);
        if (stored == null) {
            setCandidates(new FixedBitSet(indexGroupCount));
            return;
        }
        long matchCount = cost * stored.size() / initialOrdinalCount;
        ordinals = stored;
        candidatesReference.clear();
        remainingScanCount = estimateScanCount(matchCount);
    }

    private @Nullable OrdinalSet findStoredOrdinals(OrdinalSet fieldOrdinals) {
        return values.mapping == null ? fieldOrdinals : values.mapping.findKeys(fieldOrdinals);
    }

    /** Returns the number of groups to scan before reading the index. */
    private long estimateScanCount(long matchCount) {
        long indexCost = ordinals.size() / LOOKUPS_PER_SCAN
                + Math.min(matchCount, (long) ordinals.size() * indexGroupCount) / INDEX_ENTRIES_PER_SCAN
                + indexGroupCount / CLEARED_BITS_PER_SCAN;
        return index.list().valueCount() == 0 || indexCost >= groupCount
                ? Long.MAX_VALUE
                : indexCost / SCANNED_COST_DIVISOR;
    }

    /** Returns the ordinal that the current document matches with. */
    int getOrdinal() {
        return (int) values.getValue(valueIndex);
    }

    @Override
    public int nextDoc() {
        if (documents != null || matches == 0) {
            return advance(doc + 1);
        }
        matches &= matches - 1;
        return moveToMatch();
    }

    @Override
    public int advance(int target) {
        if (doc == NO_MORE_DOCS) {
            return doc;
        }
        int start = documents == null ? target : documents.findCeilingIndex(valueIndex + 1, target);
        if (start >>> GROUP_SHIFT != group) {
            loadGroup(start >>> GROUP_SHIFT);
        }
        matches &= start >>> GROUP_SHIFT == group ? -1L << start : -1L;
        return moveToMatch();
    }

    @Override
    public void intoBitSet(int upTo, FixedBitSet bitSet, int offset) {
        if (documents == null && doc < upTo) {
            int end = Math.min(upTo, valueCount);
            FixedBitSet exactMatches = index.groupShift() == 0 ? candidatesReference.get() : null;
            if (exactMatches != null) {
                FixedBitSet.orRange(exactMatches, doc, bitSet, doc - offset, end - doc);
                advance(end);
            } else if (isDenseEnoughToScan()) {
                scanIntoBitSet(end, bitSet, offset);
            }
        }
        while (doc < upTo) {
            int length = Math.min(upTo, Math.min(valueCount, (group + 1) << GROUP_SHIFT)) - doc;
            if (documents != null || matches == Long.lowestOneBit(matches)) {
                bitSet.set(doc - offset);
                nextDoc();
            } else {
                bitSet.orMask(doc - offset, (matches >>> doc) & SegmentInput.getMask(length), length);
                advance(doc + length);
            }
        }
    }

    /** With matches in a large part of the groups, only an index of single documents can save work. */
    private boolean isDenseEnoughToScan() {
        return ordinals.size() == initialOrdinalCount
                && cost >= groupCount / MAX_GROUPS_PER_SCANNED_MATCH
                && (index.groupShift() > 0 || index.list().valueCount() == 0);
    }

    /** Matches a block of a dense field at a time, from the current document to before {@code end}. */
    private void scanIntoBitSet(int end, FixedBitSet bitSet, int offset) {
        FixedBitSet blockMatches = new FixedBitSet(ColumnReader.BLOCK_SIZE);
        for (int start = doc, blockEnd; start < end; start = blockEnd) {
            blockEnd = Math.min(end, (start | (ColumnReader.BLOCK_SIZE - 1)) + 1);
            values.matchGroups(
                    start >>> GROUP_SHIFT, Math.ceilDiv(blockEnd, Long.SIZE), ordinals, blockMatches.getBits());
            FixedBitSet.orRange(blockMatches, start & (Long.SIZE - 1), bitSet, start - offset, blockEnd - start);
        }
        advance(end);
    }

    @Override
    public long cost() {
        return cost;
    }

    private int moveToMatch() {
        while (matches == 0 && group < groupCount) {
            loadGroup(group + 1);
        }
        if (matches == 0) {
            doc = NO_MORE_DOCS;
            return doc;
        }
        valueIndex = (group << GROUP_SHIFT) + Long.numberOfTrailingZeros(matches);
        doc = documents == null ? valueIndex : (int) documents.getValue(valueIndex);
        return doc;
    }

    /** Moves to the first group from {@code firstGroup} that may have a match. */
    private void loadGroup(int firstGroup) {
        group = firstGroup;
        if (group < groupCount && remainingScanCount-- <= 0) {
            setCandidates(readCandidates());
        }
        FixedBitSet candidates = candidatesReference.get();
        boolean exact = index.groupShift() == 0;
        if (group < groupCount && candidates != null) {
            group = exact ? candidates.nextSetBit(group << GROUP_SHIFT) >>> GROUP_SHIFT : candidates.nextSetBit(group);
        }
        if (group >= groupCount) {
            matches = 0;
        } else {
            matches = exact && candidates != null ? candidates.getBits()[group] : values.matchGroup(group, ordinals);
        }
    }

    private void setCandidates(FixedBitSet candidates) {
        candidatesReference = new SoftReference<>(candidates);
        remainingScanCount = Long.MAX_VALUE;
    }

    private FixedBitSet readCandidates() {
        FixedBitSet groups = new FixedBitSet(indexGroupCount);
        SortedListCursor cursor = new SortedListCursor(segment, index.list());
        for (int ordinal = ordinals.minimum();
                ordinal <= ordinals.maximum();
                ordinal = ordinals.findNextOrdinal(ordinal)) {
            cursor.collectRange((long) ordinal * indexGroupCount, groups);
        }
        return groups;
    }
}
