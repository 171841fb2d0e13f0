package io.seqstore.search.index.format;

import static io.seqstore.search.index.format.TermBlockEncoder.FRAGMENT_OFFSET_SHIFT;
import static io.seqstore.search.index.format.TermBlockEncoder.HEX_FLAG;
import static io.seqstore.search.index.format.TermBlockEncoder.HEX_LITERAL_FLAG;
import static io.seqstore.search.index.format.TermBlockEncoder.LAST_REFERENCE_FLAG;
import static io.seqstore.search.index.format.TermBlockEncoder.LITERAL_LENGTH_SHIFT;
import static io.seqstore.search.index.format.TermBlockEncoder.MAX_FRAGMENT_LENGTH;
import static io.seqstore.search.index.format.TermBlockEncoder.MAX_LITERAL_LENGTH;
import static io.seqstore.search.index.format.TermBlockEncoder.MIN_HEX_LENGTH;
import static io.seqstore.search.index.format.TermBlockEncoder.PREFIX_ESCAPE;
import static io.seqstore.search.index.format.TermBlockEncoder.REFERENCES_CODE;
import static io.seqstore.search.index.format.TermBlockEncoder.SUFFIX_ESCAPE;

import com.carrotsearch.hppc.procedures.IntIntProcedure;
import io.seqstore.common.wire.LittleEndian;
import java.util.Arrays;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermState;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Iterates and seeks the terms of one field, by bytes or by ordinal. */
public final class TermCursor extends BaseTermsEnum {
    /** Well below the length at which the analyzer splits a token. */
    public static final int MAX_UNSPLIT_TERM_BYTES = 192;

    private static final int LETTERS_OFFSET = 16;
    private static final int COPY_BYTES = 2 * Long.BYTES;

    final TermEntry entry = new TermEntry();
    final SegmentData segment;
    final FieldEntry field;

    private final VerifiedPages data;
    private final SegmentInput input;
    private final boolean text;
    private final int indexOffset;
    private final int termCount;
    private final int indexEntryBytes;
    private final int blockShift;
    private final InlineFormat inlineFormat;
    private final BytesRef term = new BytesRef(64);

    /** False after a seek by term state, which leaves {@link #input} where it was. */
    private boolean positioned = true;

    // The fragment dictionary of the current block. Its offset is -1 until a term needs it.
    private int dictionaryNumber;
    private int dictionaryOffset;

    private int requiredLetters;
    private @Nullable FixedBitSet requiredBlocks;

    /** False while only the entries of terms are read. */
    private boolean spellsTerms = true;

    public TermCursor(SegmentData segment, FieldEntry field) {
        this.segment = segment;
        this.field = field;
        data = segment.data;
        input = new SegmentInput(data);
        text = field.layout() == FieldLayout.TEXT;
        indexOffset = field.terms().indexOffset();
        termCount = field.terms().termCount();
        inlineFormat = field.templates().inlineFormat();
        blockShift = getBlockShift(field.layout());
        indexEntryBytes = LETTERS_OFFSET + (text ? Integer.BYTES : 0);
    }

    /** Keywords have smaller blocks, since sorts and aggregations read many of their terms by ordinal. */
    static int getBlockShift(FieldLayout layout) {
        return layout == FieldLayout.TEXT ? 6 : 5;
    }

    /** Returns a bit for each letter from a to z that the bytes have. */
    public static int collectLetters(byte[] bytes, int offset, int length) {
        int letters = 0;
        for (int index = offset; index < offset + length; index++) {
            // Without a branch, which identifiers would make unpredictable.
            int letter = bytes[index] - 'a';
            letters |= (~(letter | ('z' - 'a' - letter)) >>> 31) << letter;
        }
        return letters;
    }

    /**
     * Lets {@link #next} and {@link #seekCeil} skip the blocks of a text field that lack one of {@code letters}, as those of numbers do. A
     * block with a term above {@link #MAX_UNSPLIT_TERM_BYTES} is never skipped.
     */
    public void requireLetters(int letters) {
        requiredLetters = letters;
    }

    /** Lets {@link #next} and {@link #seekCeil} skip all other term blocks, unless {@code blocks} is null. */
    public TermCursor requireBlocks(@Nullable FixedBitSet blocks) {
        requiredBlocks = blocks;
        return this;
    }

    /** Passes the ordinal and document count of each term in order, without decoding the term. Afterwards the cursor is before its first term. */
    void forEachDocumentCount(IntIntProcedure consumer) {
        moveBeforeBlock(0);
        spellsTerms = false;
        for (int ordinal = 0; ordinal < termCount; ordinal++) {
            readNextTerm();
            consumer.apply(ordinal, entry.documentCount);
        }
        spellsTerms = true;
        rewind();
    }

    void rewind() {
        moveBeforeBlock(0);
    }

    /** Returns the term with {@code ordinal}, which is valid until the cursor moves. */
    public BytesRef readTerm(long ordinal) {
        seekExact(ordinal);
        return term;
    }

    /** Returns the ordinal of {@code target}, or {@code -insertionPoint - 1}. */
    public int findOrdinal(BytesRef target) {
        return switch (seekCeil(target)) {
            case FOUND -> entry.ordinal;
            case NOT_FOUND -> -entry.ordinal - 1;
            case END -> -termCount - 1;
        };
    }

    @Override
    public @Nullable BytesRef next() {
        while (isBeforeSkippedBlock()) {
            moveBeforeBlock(((entry.ordinal + 1) >> blockShift) + 1);
        }
        if (entry.ordinal + 1 >= termCount) {
            return null;
        }
        if (positioned) {
            readNextTerm();
        } else {
            seekExact(entry.ordinal + 1L);
        }
        return term;
    }

    @Override
    public SeekStatus seekCeil(BytesRef target) {
        byte[] firstBytes = Arrays.copyOfRange(target.bytes, target.offset, target.offset + Long.BYTES);
        long targetKey = TermBytes.getSortKey(firstBytes, 0, target.length);
        int low = 0;
        int high = (termCount - 1) >> blockShift;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            int order = Long.compare(data.getLong(getIndexEntryOffset(middle)), targetKey);
            if (order == 0) {
                seekExact((long) middle << blockShift);
                order = term.compareTo(target);
            }
            if (order <= 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        moveBeforeBlock(low);
        while (next() != null) {
            int order = getSortKey() < targetKey ? -1 : term.compareTo(target);
            if (order >= 0) {
                return order == 0 ? SeekStatus.FOUND : SeekStatus.NOT_FOUND;
            }
        }
        return SeekStatus.END;
    }

    @Override
    public void seekExact(long ordinal) {
        int block = (int) ordinal >> blockShift;
        if (!positioned || entry.ordinal > ordinal || entry.ordinal < (block << blockShift)) {
            moveBeforeBlock(block);
        }
        while (entry.ordinal < ordinal) {
            readNextTerm();
        }
    }

    @Override
    public void seekExact(BytesRef target, TermState state) {
        entry.copyFrom(state);
        term.bytes = ArrayUtil.grow(term.bytes, target.length + COPY_BYTES);
        System.arraycopy(target.bytes, target.offset, term.bytes, 0, target.length);
        term.length = target.length;
        positioned = false;
    }

    @Override
    public TermState termState() {
        if (entry.hasTemplates) {
            getTemplateOccurrences();
        }
        return entry.clone();
    }

    @Override
    public BytesRef term() {
        return term;
    }

    @Override
    public long ord() {
        return entry.ordinal;
    }

    @Override
    public int docFreq() {
        return entry.documentCount;
    }

    @Override
    public long totalTermFreq() {
        return entry.occurrenceCount;
    }

    @Override
    public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
        if (!text || entry.hasTemplates) {
            return impacts(flags);
        }
        PostingsCursor cursor =
                reuse instanceof PostingsCursor reused && equals(reused.terms) ? reused : new PostingsCursor(this);
        return cursor.reset();
    }

    @Override
    public ImpactsEnum impacts(int flags) {
        if (entry.hasTemplates) {
            return TemplatePostings.create(this);
        }
        return text
                ? new PostingsCursor(this).reset()
                : new IteratorPostings(
                        new OrdinalMatches(segment, field, OrdinalSet.ofOrdinal(entry.ordinal), entry.documentCount));
    }

    public boolean isText() {
        return text;
    }

    /** Returns whether templates have the current term. */
    public boolean hasTemplates() {
        return entry.hasTemplates;
    }

    /** Requires {@link #hasTemplates}. */
    OrdinalMatches createTemplateMatches() {
        return new OrdinalMatches(
                segment,
                field,
                getTemplateOccurrences().decode().ordinals,
                entry.documentCount - entry.direct.documentCount);
    }

    /** Requires {@link #hasTemplates}. */
    TemplateOccurrences getTemplateOccurrences() {
        return entry.getTemplateOccurrences(segment, field);
    }

    long getSortKey() {
        return TermBytes.getSortKey(term.bytes, 0, term.length);
    }

    private boolean isBeforeSkippedBlock() {
        int next = entry.ordinal + 1;
        if ((next & ((1 << blockShift) - 1)) != 0 || next >= termCount) {
            return false;
        }
        int block = next >> blockShift;
        return (requiredBlocks != null && !requiredBlocks.get(block))
                || (requiredLetters != 0
                        && (requiredLetters & ~data.getInt(getIndexEntryOffset(block) + LETTERS_OFFSET)) != 0);
    }

    private void moveBeforeBlock(int block) {
        entry.ordinal = (block << blockShift) - 1;
        positioned = true;
    }

    private int getIndexEntryOffset(int block) {
        int offset = indexOffset + block * indexEntryBytes;
        segment.prefetchRange(offset, indexEntryBytes);
        return offset;
    }

    private void loadBlock(int block) {
        int entryOffset = getIndexEntryOffset(block);
        int blockOffset = data.getInt(entryOffset + Long.BYTES);
        segment.prefetchRange(blockOffset, data.getInt(entryOffset + Long.BYTES + Integer.BYTES));
        input.offset = blockOffset;
        entry.nextPostingsOffset = blockOffset - input.readVarInt();
        dictionaryNumber = input.readVarInt();
        dictionaryOffset = -1;
    }

    private void readNextTerm() {
        if (((entry.ordinal + 1) & ((1 << blockShift) - 1)) == 0) {
            loadBlock((entry.ordinal + 1) >> blockShift);
        }
        int lengths = input.readByte();
        int prefixCode = lengths >>> 4;
        term.length = prefixCode >= PREFIX_ESCAPE ? input.readVarInt() : prefixCode;
        int suffixCode = (lengths & SUFFIX_ESCAPE) == SUFFIX_ESCAPE ? input.readVarInt() : lengths & SUFFIX_ESCAPE;
        boolean hex = (lengths & HEX_FLAG) != 0;
        int suffixLength = hex ? suffixCode + MIN_HEX_LENGTH : suffixCode;
        if (spellsTerms) {
            reserveBytes(suffixLength);
            appendLiteral(suffixLength, hex);
        } else {
            input.offset += hex ? (suffixLength + 1) >>> 1 : suffixLength;
        }
        if (prefixCode == REFERENCES_CODE) {
            appendReferences();
        }
        entry.readNextEntry(input, text, inlineFormat);
    }

    private void appendReferences() {
        if (dictionaryOffset < 0) {
            int tableOffset = indexOffset
                    + Math.ceilDiv(termCount, 1 << blockShift) * indexEntryBytes
                    + dictionaryNumber * Integer.BYTES;
            segment.prefetchRange(tableOffset, Integer.BYTES);
            dictionaryOffset = data.getInt(tableOffset);
        }
        int reference;
        do {
            reference = input.readInt();
            int fragmentLength = reference & MAX_FRAGMENT_LENGTH;
            int fragmentOffset =
                    dictionaryOffset + ((reference >>> FRAGMENT_OFFSET_SHIFT) & (FragmentDictionary.CAPACITY - 1));
            reserveBytes(MAX_FRAGMENT_LENGTH + MAX_LITERAL_LENGTH);
            segment.prefetchRange(fragmentOffset, fragmentLength);
            appendBytes(fragmentOffset, fragmentLength);
            appendLiteral(
                    (reference >>> LITERAL_LENGTH_SHIFT) & MAX_LITERAL_LENGTH, (reference & HEX_LITERAL_FLAG) != 0);
        } while ((reference & LAST_REFERENCE_FLAG) == 0);
    }

    private void reserveBytes(int length) {
        if (term.bytes.length < term.length + length + COPY_BYTES) {
            term.bytes = ArrayUtil.grow(term.bytes, term.length + length + COPY_BYTES);
        }
    }

    private void appendLiteral(int length, boolean hex) {
        if (hex) {
            appendHexDigits(length);
        } else {
            appendBytes(input.offset, length);
            input.offset += length;
        }
    }

    private void appendHexDigits(int length) {
        int copied = 0;
        do {
            LittleEndian.putLong(
                    term.bytes, term.length + copied, HexDigits.unpackDigits(data.getLong(input.offset + copied / 2)));
            copied += Long.BYTES;
        } while (copied < length);
        input.offset += (length + 1) >>> 1;
        term.length += length;
    }

    private void appendBytes(int offset, int length) {
        int copied = 0;
        do {
            LittleEndian.putLong(term.bytes, term.length + copied, data.getLong(offset + copied));
            LittleEndian.putLong(
                    term.bytes, term.length + copied + Long.BYTES, data.getLong(offset + copied + Long.BYTES));
            copied += COPY_BYTES;
        } while (copied < length);
        term.length += length;
    }
}
