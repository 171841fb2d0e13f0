package io.seqstore.common.column;

import com.carrotsearch.hppc.IntArrayList;
import io.seqstore.common.StoreException;
import io.seqstore.common.column.bytes.ByteTable;
import io.seqstore.common.column.bytes.Words;
import io.seqstore.common.wire.LittleEndian;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits documents of one padded array into skeletons and values. The fragment that followed the current one last time is compared
 * first, so a known shape costs one comparison per field, and only its values are scanned. A fragment's column determines the
 * enclosing objects and arrays, so a literal that was valid after it once is always valid. A span of fields that repeats the previous
 * row, as the labels of a pod do, costs one comparison. Not thread-safe.
 */
final class FragmentMatcher {
    /** The document is no JSON object, or exceeds a limit. */
    static final int INVALID = -1;

    /** The document has a fragment that no earlier one had, and the caller did not permit that. */
    static final int NEW_FRAGMENT = -2;

    /** Jackson's limit, which is above that of {@link JsonValidator}. */
    private static final int MAX_DEPTH = 1000;

    private static final int[] NO_FRAGMENTS = {};

    // A state compares the text with the previous row's until that has found no span this many times in a row.
    private static final int MAX_SPAN_CREDIT = 8;
    private static final int MIN_SPAN_SLOT_COUNT = 4;

    /** In one of this many rows, every state compares. */
    private static final int SPAN_PROBE_INTERVAL = 32;

    // What follows a fragment's literal.
    private static final int STRING = 0;
    private static final int NUMBER = 1;
    private static final int BOOLEAN = 2;
    private static final int NO_TEXT = 3;
    private static final int END = 4;

    private final boolean isLineDelimited;
    private final int maxValueCount;
    private final SchemaBuilder schema = new SchemaBuilder();

    /** The fields of {@link SplitSources} for each row. */
    private final IntArrayList rows = new IntArrayList();

    /** The state before a document's first fragment. */
    private final State startState = new State(-1, NO_TEXT, new byte[Words.PADDING_BYTES], 0, 0);
    /** By fragment index. */
    private final List<State> states = new ArrayList<>();

    private byte[] bytes = new byte[0];
    private boolean mayAddFragment;

    /** The end of each value, row by row. */
    private int[] valueEnds;

    private int valueCount;
    private int[] fragments = new int[32];
    private int lastSkeleton;

    /** The fragments of the last row, or none if that is a literal row. */
    private int[] lastFragments = NO_FRAGMENTS;

    /** Of the last row that {@link #splitDocument} has split; see {@link SplitSources#REPEATED_SLOTS}. */
    private long repeatedSlots;

    /** A fragment, and what followed it. */
    private static final class State {
        static final int PREFIX_BYTES = 3 * Long.BYTES;

        final int fragment;
        final int syntax;
        final int literalStart;
        final int literalLength;
        // The first PREFIX_BYTES of the literal, and which of them it has, so that most literals are compared without a
        // loop.
        final long word0;
        final long word1;
        final long word2;
        final long mask0;
        final long mask1;
        final long mask2;

        @Nullable
        State successor;

        @Nullable
        State otherSuccessor;

        int spanCredit;

        State(int fragment, int syntax, byte[] literals, int literalStart, int literalLength) {
            this.fragment = fragment;
            this.syntax = syntax;
            this.literalStart = literalStart;
            this.literalLength = literalLength;
            word0 = LittleEndian.getLong(literals, literalStart);
            word1 = LittleEndian.getLong(literals, literalStart + Long.BYTES);
            word2 = LittleEndian.getLong(literals, literalStart + 2 * Long.BYTES);
            mask0 = Words.getPrefixMask(Math.clamp(literalLength, 0, Long.BYTES));
            mask1 = Words.getPrefixMask(Math.clamp(literalLength - (long) Long.BYTES, 0, Long.BYTES));
            mask2 = Words.getPrefixMask(Math.clamp(literalLength - 2L * Long.BYTES, 0, Long.BYTES));
        }

        boolean matchPrefix(byte[] bytes, int position) {
            return (((LittleEndian.getLong(bytes, position) ^ word0) & mask0)
                            | ((LittleEndian.getLong(bytes, position + Long.BYTES) ^ word1) & mask1)
                            | ((LittleEndian.getLong(bytes, position + 2 * Long.BYTES) ^ word2) & mask2))
                    == 0;
        }
    }

    /** @param isLineDelimited whether a line feed, with or without a carriage return, ends a document */
    FragmentMatcher(boolean isLineDelimited, int expectedBytes, int maxValueCount) {
        this.isLineDelimited = isLineDelimited;
        this.maxValueCount = maxValueCount;
        valueEnds = new int[64 + expectedBytes / 32];
    }

    /** Adds the document at {@code start} as a row and returns its end, or adds none and returns a negative constant. */
    int addDocument(byte[] padded, int start, int end, boolean isNewFragmentPermitted) {
        bytes = padded;
        mayAddFragment = isNewFragmentPermitted;
        int firstValue = valueCount;
        int sourceEnd;
        try {
            sourceEnd = splitDocument(start, end);
        } catch (StoreException invalidToken) {
            sourceEnd = INVALID;
        }
        if (sourceEnd < 0) {
            valueCount = firstValue;
        } else {
            addRow(lastSkeleton, firstValue, start, sourceEnd, repeatedSlots);
        }
        return sourceEnd;
    }

    /** Adds a row whose skeleton has all its bytes, and no slots. */
    void addLiteralRow(byte[] padded, int start, int end) {
        bytes = padded;
        mayAddFragment = true;
        lastFragments = NO_FRAGMENTS;
        fragments[0] = internFragment(Schema.NO_COLUMN, start, end);
        addRow(schema.internSkeleton(fragments, 1), valueCount, start, end, 0);
    }

    private void addRow(int skeleton, int firstValue, int start, int end, long repeatedSlotMask) {
        rows.add(skeleton, firstValue);
        rows.add(start, end);
        rows.add((int) repeatedSlotMask, (int) (repeatedSlotMask >>> Integer.SIZE));
    }

    int getRowCount() {
        return rows.size() / SplitSources.ROW_INTS;
    }

    /** See {@link SplitSources#hasRepeatedFields(long)}. */
    boolean hasRepeatedFields(int sourceBytes) {
        return SplitSources.hasRepeatedFields(
                Math.max(schema.getFragmentCount(), schema.getPathCount() / 2), sourceBytes);
    }

    /** Later rows do not change the result. */
    SplitSources build() {
        return new SplitSources(bytes, schema.build(), rows.toArray(), valueEnds);
    }

    private int splitDocument(int start, int end) {
        JsonValidator tokens = new JsonValidator(bytes, end, isLineDelimited);
        int[] previousFragments = lastFragments;
        boolean isProbing = getRowCount() % SPAN_PROBE_INTERVAL == 1;
        boolean isAligned = previousFragments.length > 0;
        int position = start;
        int fragmentCount = 0;
        repeatedSlots = 0;
        for (State state = startState; ; ) {
            if (isAligned && (isProbing || state.spanCredit > 0)) {
                int slotCount = copyRepeatedSlots(state, fragmentCount, position, end);
                if (slotCount > 0) {
                    fragmentCount += slotCount;
                    state = states.get(previousFragments[fragmentCount - 1]);
                    position = valueEnds[valueCount - 1];
                }
            }
            State next = state.successor;
            if (next == null || !matchFragment(next, position, end)) {
                int fragment = findSuccessor(tokens, state, position, end);
                if (fragment < 0) {
                    return fragment;
                }
                next = states.get(fragment);
            }
            state = next;
            if ((fragmentCount == fragments.length || valueCount == valueEnds.length)
                    && !tryGrowArrays(fragmentCount)) {
                return INVALID;
            }
            // Only a last fragment ends a skeleton, so an aligned row is no longer than the previous one.
            isAligned = isAligned && previousFragments[fragmentCount] == state.fragment;
            fragments[fragmentCount++] = state.fragment;
            position += state.literalLength;
            int syntax = state.syntax;
            if (syntax == STRING) {
                position = tokens.skipString(position, /* isFieldName= */ false) - 1;
            } else if (syntax == NUMBER) {
                position = tokens.skipNumber(position);
            } else if (syntax == BOOLEAN) {
                position = tokens.skipLiteral(position, bytes[position] == 't' ? "true" : "false");
            } else if (syntax == END) {
                break;
            }
            valueEnds[valueCount++] = position;
        }
        if (!isAligned) {
            lastSkeleton = schema.internSkeleton(fragments, fragmentCount);
            lastFragments = schema.getSkeleton(lastSkeleton);
        }
        return position;
    }

    /**
     * Takes the slots from {@code firstSlot} on whose text, with the byte after it, equals that of the previous row, and returns
     * their number. Both rows have the same fragments before {@code firstSlot}, so equal text is parsed equally.
     */
    private int copyRepeatedSlots(State previous, int firstSlot, int position, int end) {
        int lastRow = rows.size() - SplitSources.ROW_INTS;
        int firstValue = rows.get(lastRow + SplitSources.FIRST_VALUE) + firstSlot;
        int earlierStart = firstSlot == 0 ? rows.get(lastRow + SplitSources.SOURCE_START) : valueEnds[firstValue - 1];
        int length = Math.min(rows.get(lastRow + SplitSources.SOURCE_END) - earlierStart, end - position);
        int mismatch = Arrays.mismatch(bytes, earlierStart, earlierStart + length, bytes, position, position + length);
        int earlierEnd = earlierStart + (mismatch < 0 ? length : mismatch);
        int maxSlotCount = Math.min(lastFragments.length - 1 - firstSlot, valueEnds.length - valueCount);
        int slotCount = 0;
        for (; slotCount < maxSlotCount && valueEnds[firstValue + slotCount] < earlierEnd; slotCount++) {
            valueEnds[valueCount + slotCount] = valueEnds[firstValue + slotCount] + position - earlierStart;
            fragments[firstSlot + slotCount] = lastFragments[firstSlot + slotCount];
        }
        valueCount += slotCount;
        if (firstSlot < Long.SIZE) {
            repeatedSlots |= (slotCount < Long.SIZE ? (1L << slotCount) - 1 : -1) << firstSlot;
        }
        previous.spanCredit = slotCount >= MIN_SPAN_SLOT_COUNT ? MAX_SPAN_CREDIT : Math.max(0, previous.spanCredit - 1);
        return slotCount;
    }

    private boolean tryGrowArrays(int fragmentCount) {
        if (valueCount >= maxValueCount) {
            return false;
        }
        if (fragmentCount == fragments.length) {
            fragments = Arrays.copyOf(fragments, 2 * fragmentCount);
        }
        if (valueCount == valueEnds.length) {
            valueEnds = Arrays.copyOf(valueEnds, (int) Math.min(maxValueCount, 2L * valueCount));
        }
        return true;
    }

    /** Returns the fragment at {@code position} after a wrong prediction, or a negative constant. */
    private int findSuccessor(JsonValidator tokens, State previous, int position, int end) {
        State other = previous.otherSuccessor;
        int next = other != null && matchFragment(other, position, end)
                ? other.fragment
                : parseFragment(tokens, previous, position, end);
        if (next >= 0) {
            previous.otherSuccessor = previous.successor;
            previous.successor = states.get(next);
        }
        return next;
    }

    private boolean isDocumentEnd(int position, int end) {
        int lineEnd = isLineDelimited && position < end && bytes[position] == '\r' ? position + 1 : position;
        return lineEnd == end || (isLineDelimited && bytes[lineEnd] == '\n');
    }

    /** Returns whether the fragment's literal is at {@code position}, and is followed by the start of its kind of value. */
    private boolean matchFragment(State state, int position, int end) {
        int literalLength = state.literalLength;
        return literalLength <= end - position
                && state.matchPrefix(bytes, position)
                && (literalLength <= State.PREFIX_BYTES || matchSuffix(state, position))
                && (state.syntax == STRING || matchValueStart(state.syntax, position + literalLength, end));
    }

    private boolean matchSuffix(State state, int position) {
        return Words.matchBytes(
                bytes,
                position + State.PREFIX_BYTES,
                schema.getLiterals().getBytes(),
                state.literalStart + State.PREFIX_BYTES,
                state.literalLength - State.PREFIX_BYTES);
    }

    private boolean matchValueStart(int syntax, int position, int end) {
        if (syntax == NO_TEXT) {
            return true;
        }
        int first = bytes[position];
        if (syntax == NUMBER) {
            return (char) (first - '0') < 10 || first == '-';
        }
        return syntax == END ? isDocumentEnd(position, end) : first == 't' || first == 'f';
    }

    /** Parses from the end of the value of {@code previous} to the start of the next. Returns the fragment, or a negative constant. */
    private int parseFragment(JsonValidator tokens, State previous, int start, int end) {
        int path = Schema.ROOT_PATH;
        int position;
        if (previous.fragment < 0) {
            position = tokens.skipWhitespace(start);
            if (tokens.peekByte(position) != '{') {
                return INVALID;
            }
        } else {
            path = Schema.decodePathIndex(schema.getColumnCode(schema.getFragmentColumn(previous.fragment)));
            position = tokens.skipWhitespace(previous.syntax == STRING ? start + 1 : start);
            for (; path == Schema.ROOT_PATH || tokens.peekByte(position) != ','; path = schema.getParentPath(path)) {
                if (path == Schema.ROOT_PATH) {
                    int sourceEnd = isLineDelimited && bytes[position - 1] == '\r' ? position - 1 : position;
                    return isDocumentEnd(position, end) ? internFragment(Schema.NO_COLUMN, start, sourceEnd) : INVALID;
                }
                if (tokens.peekByte(position) != (schema.isElement(path) ? ']' : '}')) {
                    return INVALID;
                }
                position = tokens.skipWhitespace(position + 1);
            }
        }
        return parseValueStart(tokens, path, start, position, /* isAtComma= */ previous.fragment >= 0);
    }

    /** Descends to the next leaf, from the value of {@code startPath} or from the comma after it. */
    private int parseValueStart(JsonValidator tokens, int startPath, int start, int startPosition, boolean isAtComma) {
        int path = isAtComma ? schema.getParentPath(startPath) : startPath;
        int first = !isAtComma || !schema.isElement(startPath) ? '{' : '[';
        int position = startPosition;
        for (int depth = 0; first == '{' || first == '['; depth++) {
            if (depth == MAX_DEPTH) {
                return INVALID;
            }
            position = tokens.skipWhitespace(position + 1);
            if ((depth > 0 || !isAtComma) && tokens.peekByte(position) == (first == '{' ? '}' : ']')) {
                TokenKind kind = first == '{' ? TokenKind.EMPTY_OBJECT : TokenKind.EMPTY_ARRAY;
                return internFragment(schema.internColumn(path, kind), start, position + 1);
            }
            if (first == '[') {
                path = schema.internElement(path);
            } else {
                if (tokens.peekByte(position) != '"') {
                    return INVALID;
                }
                int nameEnd = tokens.skipString(position + 1, /* isFieldName= */ false);
                path = schema.internMember(path, bytes, position + 1, nameEnd - 1);
                position = tokens.skipWhitespace(nameEnd);
                if (tokens.peekByte(position) != ':') {
                    return INVALID;
                }
                position = tokens.skipWhitespace(position + 1);
            }
            first = tokens.peekByte(position);
        }
        return switch (first) {
            case '"' -> internFragment(schema.internColumn(path, TokenKind.STRING), start, position + 1);
            case 't', 'f' -> internFragment(schema.internColumn(path, TokenKind.BOOLEAN), start, position);
            case 'n' ->
                internFragment(schema.internColumn(path, TokenKind.NULL), start, tokens.skipLiteral(position, "null"));
            default -> internFragment(schema.internColumn(path, TokenKind.NUMBER), start, position);
        };
    }

    private int internFragment(int column, int start, int end) {
        if (!mayAddFragment) {
            int known = schema.findFragment(column, bytes, start, end);
            return known < 0 ? NEW_FRAGMENT : known;
        }
        int fragmentCount = schema.getFragmentCount();
        int fragment = schema.internFragment(column, bytes, start, end);
        if (fragment == fragmentCount) {
            int syntax = column == Schema.NO_COLUMN
                    ? END
                    : switch (Schema.decodeKind(schema.getColumnCode(column))) {
                        case STRING -> STRING;
                        case NUMBER -> NUMBER;
                        case BOOLEAN -> BOOLEAN;
                        default -> NO_TEXT;
                    };
            ByteTable literals = schema.getLiterals();
            states.add(new State(fragment, syntax, literals.getBytes(), literals.getStart(fragment), end - start));
        }
        return fragment;
    }
}
