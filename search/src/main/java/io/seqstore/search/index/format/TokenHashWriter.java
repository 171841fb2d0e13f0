package io.seqstore.search.index.format;

import static io.seqstore.search.index.format.HashGroups.GROUP_SHIFT;
import static io.seqstore.search.index.format.TokenHashes.HASH_BITS;

import com.carrotsearch.hppc.LongArrayList;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.column.bytes.ByteTable;
import io.seqstore.common.column.bytes.Words;
import io.seqstore.common.wire.LittleEndian;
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

/**
 * Writes the rare tokens of a text field as {@link TokenHashes}. They are numbers and identifiers, whose terms would repeat the
 * sources, and take most of the field's space and of the time to write it (journal/700-hashed-tokens.md).
 */
public final class TokenHashWriter {
    /** What {@link #admitToken} returns for a token that keeps its term. */
    public static final int NOT_ADMITTED = -1;

    /** A more frequent term has postings that are no larger. */
    private static final int MAX_OCCURRENCE_COUNT = 7;

    /** A lookup reads a page of the sources per occurrence, so a hashed token occurs at most once in this many documents. */
    private static final int MIN_DOCUMENTS_PER_OCCURRENCE = 8192;

    /** In a smaller segment, which is likely to be merged, too many tokens look rare. */
    public static final int MIN_DOCUMENT_COUNT = 2 * MIN_DOCUMENTS_PER_OCCURRENCE;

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
    private final ByteTable shapes = new ByteTable();
    private final TokenShapes scanner = new TokenShapes();

    /** A direct-mapped cache of the short ones of {@link #shapes}. */
    private final long[] listedWords = new long[1 << Byte.SIZE];

    // A direct-mapped table of the shapes that are not listed yet. Another shape lowers the count of a slot, and takes
    // it at 0.
    private final int[] slotHashes = new int[1 << SLOT_BITS];
    private final byte[] slotCounts = new byte[1 << SLOT_BITS];

    private final List<Input> inputs = new ArrayList<>();
    private final LongArrayList gramEntries = new LongArrayList();
    private int groupLength = HashGroups.INITIAL_LENGTH;
    private long occurrenceCount;

    public TokenHashWriter(int segmentDocumentCount) {
        this.segmentDocumentCount = segmentDocumentCount;
        groupCount = HashGroups.countGroups(segmentDocumentCount);
    }

    public static boolean supportsSegment(int segmentDocumentCount) {
        return FaultPoints.allowsShortcuts()
                && segmentDocumentCount >= MIN_DOCUMENT_COUNT
                && segmentDocumentCount >>> GROUP_SHIFT <= GROUP_MASK;
    }

    /** Returns the most occurrences with which a token is rare. */
    public static int getMaxOccurrenceCount(int segmentDocumentCount) {
        return Math.min(MAX_OCCURRENCE_COUNT, segmentDocumentCount / MIN_DOCUMENTS_PER_OCCURRENCE);
    }

    /** Returns the entry of an occurrence of a token for which {@link #admitToken} returned {@code code}, and keeps those of its grams. */
    public long addOccurrence(byte[] bytes, int offset, int length, int code, int document) {
        if ((code & 1) != 0) {
            addGrams(bytes, offset, length, document);
        }
        return createEntry(code >>> 1, document);
    }

    private void addGrams(byte[] bytes, int offset, int length, int document) {
        scanner.scanToken(bytes, offset, length);
        for (long grams = scanner.findGrams(); grams != 0; grams &= grams - 1) {
            int start = offset + Long.numberOfTrailingZeros(grams);
            gramEntries.add(createEntry(TokenHashes.computeHash(bytes, start, TokenShapes.GRAM_LENGTH), document));
        }
    }

    private static long createEntry(int hash, int document) {
        return (long) hash << HASH_SHIFT | (long) (document >>> GROUP_SHIFT) << ENTRY_GROUP_SHIFT;
    }

    /**
     * Returns a code of at most 25 bits if the rare, padded token with {@code hash} may be hashed, and otherwise {@link #NOT_ADMITTED}. A
     * token that was not admitted may be later.
     */
    public int admitToken(byte[] bytes, int offset, int length, int hash) {
        if (length > TokenShapes.MAX_TOKEN_BYTES || !scanner.scanToken(bytes, offset, length)) {
            return NOT_ADMITTED;
        }
        int shapeLength = scanner.computeShape(bytes, offset, length);
        return isShapeListed(shapeLength) || admitShape(shapeLength)
                ? hash << 1 | (Long.signum(scanner.findGrams()) & 1)
                : NOT_ADMITTED;
    }

    /** Most shapes are shorter than a word, which then identifies them: no shape has a zero byte. */
    private boolean isShapeListed(int shapeLength) {
        long word = LittleEndian.getLong(scanner.shape, 0);
        int slot = (int) ((word * Words.HASH_MULTIPLIER) >>> (Long.SIZE - Byte.SIZE));
        if (shapeLength < Long.BYTES && listedWords[slot] == word) {
            return true;
        }
        boolean isListed = shapes.findEntry(0, scanner.shape, 0, shapeLength) >= 0;
        if (isListed && shapeLength < Long.BYTES) {
            listedWords[slot] = word;
        }
        return isListed;
    }

    /** Counts a token of the scanner's shape, which {@link #shapes} has just not found, and lists the shape once it has enough. */
    private boolean admitShape(int shapeLength) {
        if (shapes.getSize() >= MAX_SHAPE_COUNT || isDottedName(scanner.shape, shapeLength)) {
            return false;
        }
        int hash = TokenHashes.computeHash(scanner.shape, 0, shapeLength);
        int slot = hash >>> (HASH_BITS - SLOT_BITS);
        slotHashes[slot] = slotCounts[slot] == 0 ? hash : slotHashes[slot];
        slotCounts[slot] += (byte) (slotHashes[slot] == hash ? 1 : -1);
        if (slotCounts[slot] < MIN_SHAPE_TOKEN_COUNT) {
            return false;
        }
        slotCounts[slot] = 0;
        shapes.insertEntry(scanner.shape, 0, shapeLength);
        return true;
    }

    /** Addresses, host names and versions keep their terms: users search them by prefix, which would scan the sources. */
    private static boolean isDottedName(byte[] shape, int length) {
        int dotCount = 0;
        for (int index = 0; index < length; index++) {
            dotCount += shape[index] == '.' ? 1 : 0;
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
        for (BytesRef shape : hashes.readShapes()) {
            System.arraycopy(shape.bytes, shape.offset, scanner.shape, 0, shape.length);
            shapes.internEntry(0, scanner.shape, 0, shape.length);
        }
        int base = input.documentMap().base();
        groupLength = Math.max(groupLength, HashGroups.getShiftedLength(tokens.groupLength(), base));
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

    /**
     * Writes the inputs and {@code count} entries, one per occurrence. It overwrites both arrays.
     *
     * @param isInDocumentOrder whether the occurrences were added in that order, which halves the passes of the sort
     */
    public FieldEntry.HashedTokens writeHashes(
            SegmentWriter writer, long[] entries, int count, long[] scratch, boolean isInDocumentOrder)
            throws IOException {
        int lowestBit = isInDocumentOrder ? HASH_SHIFT : ENTRY_GROUP_SHIFT;
        RadixSort.sortEntries(entries, 0, count, scratch, lowestBit);
        RadixSort.sortEntries(gramEntries.buffer, 0, gramEntries.size(), new long[gramEntries.size()], lowestBit);
        PrimitiveIterator.OfLong grams =
                Arrays.stream(gramEntries.buffer, 0, gramEntries.size()).iterator();
        inputs.add(new Input(_ -> grams.hasNext() ? convertEntry(grams.nextLong()) : SortedListCursor.END));
        PriorityQueue<Input> queue = new PriorityQueue<>(Comparator.comparingLong(input -> input.value));
        queue.addAll(inputs);
        SortedListWriter list = new SortedListWriter(writer.output);
        for (int index = 0; index <= count; index++) {
            long value = index == count ? SortedListCursor.END : convertEntry(entries[index]);
            while (!queue.isEmpty() && queue.element().value < value) {
                Input input = queue.remove();
                list.addDistinctValue(input.value);
                input.value = input.successors.applyAsLong(input.value);
                queue.add(input);
            }
            if (index < count) {
                list.addDistinctValue(value);
            }
        }
        FieldEntry.SortedList written = list.finishList();
        int shapesOffset = writer.output.getOffset();
        WireWriter buffer = writer.output.buffer.writeVarInt(shapes.getSize());
        for (int id = 0; id < shapes.getSize(); id++) {
            buffer.writeByteArray(Arrays.copyOfRange(shapes.getBytes(), shapes.getStart(id), shapes.getEnd(id)));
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
