package io.seqstore.search.index.format;

import static io.seqstore.search.index.format.TokenHashes.GROUP_SHIFT;
import static io.seqstore.search.index.format.TokenHashes.HASH_BITS;

import com.carrotsearch.hppc.LongArrayList;
import io.seqstore.common.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.PriorityQueue;
import java.util.function.LongUnaryOperator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import org.apache.lucene.util.StringHelper;

/**
 * Writes the rare tokens of a text field as {@link TokenHashes}. They are numbers and identifiers, whose terms would repeat the
 * sources, and take most of the field's space and of the time to write it (journal/700-hashed-tokens.md).
 */
public final class TokenHashWriter {
    /** A lookup reads a page of the sources per occurrence, and a more frequent term has postings that are no larger. */
    public static final int MAX_OCCURRENCE_COUNT = 7;

    /** In a smaller segment, which is likely to be merged, too many tokens look rare. */
    public static final int MIN_DOCUMENT_COUNT = 65_536;

    /** Well below the length at which the analyzer splits a token. */
    public static final int MAX_TOKEN_BYTES = 192;

    /** Hashing makes some patterns scan the sources, so it needs one occurrence in this many documents. */
    private static final int MIN_OCCURRENCE_DIVISOR = 16;

    /** Tokens such as base64 have a shape each. Listing those would make every pattern scan, so they keep their terms. */
    private static final int MIN_SHAPE_TOKEN_COUNT = 32;

    private static final int MAX_SHAPE_COUNT = 512;
    private static final int SLOT_BITS = 12;

    // The bits of an entry that RadixSort sorts by.
    private static final int HASH_SHIFT = Long.SIZE - 1 - HASH_BITS;
    private static final int ENTRY_GROUP_SHIFT = 20;
    private static final int GROUP_MASK = (1 << (HASH_SHIFT - ENTRY_GROUP_SHIFT)) - 1;

    private final int segmentDocumentCount;
    private final int groupCount;
    private final BytesRefHash shapes = new BytesRefHash();
    private final BytesRef shape = new BytesRef(new byte[MAX_TOKEN_BYTES]);

    // A direct-mapped table of the shapes that are not listed yet. Another shape lowers the count of a slot, and takes
    // it at 0.
    private final int[] slotHashes = new int[1 << SLOT_BITS];
    private final byte[] slotCounts = new byte[1 << SLOT_BITS];

    private final List<Input> inputs = new ArrayList<>();
    private final LongArrayList gramEntries = new LongArrayList();
    private int groupLength = 1 << GROUP_SHIFT;
    private long occurrenceCount;

    public TokenHashWriter(int segmentDocumentCount) {
        this.segmentDocumentCount = segmentDocumentCount;
        groupCount = TokenHashes.countGroups(segmentDocumentCount);
    }

    public static boolean supportsSegment(int segmentDocumentCount) {
        return segmentDocumentCount >= MIN_DOCUMENT_COUNT && segmentDocumentCount >>> GROUP_SHIFT <= GROUP_MASK;
    }

    /** Returns the entry of an occurrence of an admitted token, and keeps those of its grams. */
    public long addOccurrence(byte[] bytes, int offset, int length, int hash, int document) {
        TokenShapes.forEachGram(bytes, offset, length, gram -> gramEntries.add(createEntry(gram, document)));
        return createEntry(hash, document);
    }

    private static long createEntry(int hash, int document) {
        return (long) hash << HASH_SHIFT | (long) (document >>> GROUP_SHIFT) << ENTRY_GROUP_SHIFT;
    }

    /** Returns whether a rare token with a digit may be hashed. The answer for one token can change from false to true. */
    public boolean admitToken(byte[] bytes, int offset, int length) {
        if (length > MAX_TOKEN_BYTES) {
            return false;
        }
        shape.length = TokenShapes.computeShape(bytes, offset, length, shape.bytes);
        if (shapes.find(shape) >= 0) {
            return true;
        }
        if (shape.length > TokenShapes.MAX_SHAPE_BYTES || shapes.size() >= MAX_SHAPE_COUNT || isDottedName(shape)) {
            return false;
        }
        int hash = StringHelper.murmurhash3_x86_32(shape, 0);
        int slot = hash >>> (Integer.SIZE - SLOT_BITS);
        slotHashes[slot] = slotCounts[slot] == 0 ? hash : slotHashes[slot];
        slotCounts[slot] += (byte) (slotHashes[slot] == hash ? 1 : -1);
        if (slotCounts[slot] < MIN_SHAPE_TOKEN_COUNT) {
            return false;
        }
        slotCounts[slot] = 0;
        shapes.add(shape);
        return true;
    }

    /** Addresses, host names and versions keep their terms: users search them by prefix, which would scan the sources. */
    private static boolean isDottedName(BytesRef shape) {
        int dotCount = 0;
        for (int index = 0; index < shape.length; index++) {
            dotCount += shape.bytes[index] == '.' ? 1 : 0;
        }
        return dotCount > 1;
    }

    /** Returns whether the admitted tokens, with {@code count} occurrences, are worth hashing. */
    public static boolean isWorthwhile(long count, int segmentDocumentCount) {
        return count >= segmentDocumentCount / MIN_OCCURRENCE_DIVISOR;
    }

    /** Adds the hashed tokens of a merge input without deletions. Its groups shift, so those of the output become longer. */
    void addInput(MergeInput input) {
        FieldEntry.HashedTokens tokens = Objects.requireNonNull(input.field().hashedTokens());
        TokenHashes hashes = new TokenHashes(input.segment(), input.field());
        hashes.readShapes().forEach(shapes::add);
        int base = input.documentMap().base();
        groupLength = Math.max(groupLength, tokens.groupLength() + (base & ((1 << GROUP_SHIFT) - 1)));
        occurrenceCount += tokens.occurrenceCount();
        SortedListCursor cursor = hashes.openList();
        int inputGroupCount = hashes.getGroupCount();
        inputs.add(new Input(previous -> {
            long entry = previous < 0 ? cursor.advance(0) : cursor.readNextValue();
            long hash = entry / inputGroupCount;
            return entry == SortedListCursor.END
                    ? entry
                    : hash * groupCount + (entry - hash * inputGroupCount) + (base >>> GROUP_SHIFT);
        }));
    }

    /** Writes the inputs and {@code count} entries, one per occurrence. It overwrites both arrays. */
    public FieldEntry.HashedTokens writeHashes(SegmentWriter writer, long[] entries, int count, long[] scratch)
            throws IOException {
        RadixSort.sortEntries(entries, 0, count, scratch);
        RadixSort.sortEntries(gramEntries.buffer, 0, gramEntries.size(), new long[gramEntries.size()]);
        PrimitiveIterator.OfLong grams =
                Arrays.stream(gramEntries.buffer, 0, gramEntries.size()).iterator();
        inputs.add(new Input(_ -> grams.hasNext() ? convertEntry(grams.nextLong()) : SortedListCursor.END));
        PriorityQueue<Input> queue = new PriorityQueue<>(Comparator.comparingLong(input -> input.value));
        queue.addAll(inputs);
        SortedListWriter list = new SortedListWriter(writer.output);
        long previous = -1;
        for (int index = 0; index <= count; index++) {
            long value = index == count ? SortedListCursor.END : convertEntry(entries[index]);
            while (!queue.isEmpty() && queue.element().value < value) {
                Input input = queue.remove();
                previous = addDistinct(list, previous, input.value);
                input.value = input.successors.applyAsLong(input.value);
                queue.add(input);
            }
            previous = index == count ? previous : addDistinct(list, previous, value);
        }
        FieldEntry.SortedList written = list.finishList();
        int shapesOffset = writer.output.getOffset();
        WireWriter buffer = writer.output.buffer.writeVarInt(shapes.size());
        for (int id = 0; id < shapes.size(); id++) {
            buffer.writeByteArray(BytesRef.deepCopyOf(shapes.get(id, new BytesRef())).bytes);
        }
        return new FieldEntry.HashedTokens(
                written,
                shapesOffset,
                writer.output.getOffset() - shapesOffset,
                segmentDocumentCount,
                groupLength,
                occurrenceCount + count);
    }

    private long convertEntry(long entry) {
        return (entry >>> HASH_SHIFT) * groupCount + ((entry >>> ENTRY_GROUP_SHIFT) & GROUP_MASK);
    }

    private static long addDistinct(SortedListWriter list, long previous, long value) throws IOException {
        if (value != previous) {
            list.addValue(value);
        }
        return value;
    }

    /** The ascending values of the grams or of a merge input, with the groups of the output. */
    private static final class Input {
        final LongUnaryOperator successors;
        long value;

        Input(LongUnaryOperator successors) {
            this.successors = successors;
            value = successors.applyAsLong(-1);
        }
    }
}
