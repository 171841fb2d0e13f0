package io.seqstore.common.column;

import com.carrotsearch.hppc.IntArrayList;
import io.seqstore.common.StoreException;
import io.seqstore.common.column.bytes.ByteTable;
import io.seqstore.common.column.bytes.Words;
import java.util.Arrays;

/**
 * Splits sources into skeletons and values. The fragment that followed the current one last time is compared first, so a known
 * shape costs one comparison per field, and only its values are scanned. A fragment's column determines the enclosing objects
 * and arrays, so a literal that was valid after it once is always valid. It accepts any bytes: a source that is no JSON object
 * becomes a skeleton without slots. Not thread-safe.
 */
public final class DocumentSplitter {
    /** The state before a document's first fragment. Every other state is the index of the previous fragment. */
    private static final int START = -1;

    private static final int NO_FRAGMENT = -1;
    private static final int INVALID = -1;

    private static final int FREE_FRAGMENT_COUNT = 32;
    private static final int SOURCE_BYTES_PER_FRAGMENT = 256;

    // The fields of a state in `states`.
    private static final int SUCCESSOR = 0;
    private static final int OTHER_SUCCESSOR = 1;
    private static final int LITERAL_START = 2;
    private static final int LITERAL_LENGTH = 3;
    private static final int VALUE_SYNTAX = 4;
    private static final int STATE_INTS = 5;

    // What follows a fragment's literal.
    private static final int STRING = 0;
    private static final int NUMBER = 1;
    private static final int BOOLEAN = 2;
    private static final int NO_TEXT = 3;
    private static final int END = 4;

    private final SchemaBuilder schema = new SchemaBuilder();
    private final IntArrayList skeletonIndices = new IntArrayList();
    private final IntArrayList sourceEnds = new IntArrayList();
    private int[] states = {NO_FRAGMENT, NO_FRAGMENT, 0, 0, NO_TEXT};
    private byte[] literals = new byte[0];
    private byte[] bytes;
    private int length;
    private int maxSourceLength;

    /** The start and end of each value, row by row. */
    private int[] valueBounds = new int[256];

    private int valueBoundCount;
    private int[] fragments = new int[32];

    /** Whether the last row took only first predictions. A row that does so again has the same skeleton. */
    private boolean wasPredicted;

    /** @param expectedBytes an estimate of the total length of the sources */
    public DocumentSplitter(int expectedBytes) {
        bytes = new byte[expectedBytes + ByteStrings.PADDING_BYTES];
    }

    /** Copies the source, which becomes the next row. */
    public void addSource(byte[] source, int offset, int sourceLength) {
        int start = length;
        length = Math.addExact(start, sourceLength);
        if (bytes.length - length < ByteStrings.PADDING_BYTES) {
            bytes = Arrays.copyOf(bytes, Math.max(length + ByteStrings.PADDING_BYTES, 2 * bytes.length));
        }
        System.arraycopy(source, offset, bytes, start, sourceLength);
        maxSourceLength = Math.max(maxSourceLength, sourceLength);
        int firstBound = valueBoundCount;
        int skeleton;
        try {
            skeleton = splitDocument(start, length);
        } catch (StoreException invalidToken) {
            skeleton = INVALID;
        }
        if (skeleton == INVALID) {
            valueBoundCount = firstBound;
            wasPredicted = false;
            fragments[0] = internFragment(Schema.NO_COLUMN, start, length);
            skeleton = schema.internSkeleton(fragments, 1);
        }
        skeletonIndices.add(skeleton);
        sourceEnds.add(length);
    }

    public int getRowCount() {
        return skeletonIndices.size();
    }

    public int getSourceBytes() {
        return length;
    }

    /** Returns the array that holds the sources. */
    public byte[] getBuffer() {
        return bytes;
    }

    /** Returns the offset of a source in {@link #getBuffer}. */
    public int getSourceOffset(int row) {
        return row == 0 ? 0 : sourceEnds.get(row - 1);
    }

    public int getSourceLength(int row) {
        return sourceEnds.get(row) - getSourceOffset(row);
    }

    public void addToDigest(SourceDigest digest) {
        for (int row = 0; row < getRowCount(); row++) {
            digest.addSource(bytes, getSourceOffset(row), getSourceLength(row));
        }
    }

    /** Returns false if the distinct fields so far would cost more, in a block of {@code sourceBytes}, than compressing rows does. */
    public boolean hasRepeatedFields(int sourceBytes) {
        return schema.getFragmentCount() <= FREE_FRAGMENT_COUNT + sourceBytes / SOURCE_BYTES_PER_FRAGMENT;
    }

    /** Returns the rows so far. Later rows do not change the table. */
    public ColumnTable buildTable() {
        Schema built = schema.build();
        int[] rowSkeletons = skeletonIndices.toArray();
        int[] valueCounts = built.countValues(rowSkeletons, rowSkeletons.length);
        int[][] columnBounds = new int[valueCounts.length][];
        for (int column = 0; column < valueCounts.length; column++) {
            columnBounds[column] = new int[2 * valueCounts[column]];
        }
        int[] positions = new int[valueCounts.length];
        int bound = 0;
        for (int skeleton : rowSkeletons) {
            int[] rowFragments = built.skeletons[skeleton];
            for (int slot = 0; slot < rowFragments.length - 1; slot++) {
                int column = built.fragmentColumns[rowFragments[slot]];
                int position = positions[column];
                columnBounds[column][position] = valueBounds[bound++];
                columnBounds[column][position + 1] = valueBounds[bound++];
                positions[column] = position + 2;
            }
        }
        byte[] text = bytes;
        return new ColumnTable(
                built,
                rowSkeletons,
                maxSourceLength,
                column ->
                        ColumnBuilder.buildColumn(built.getKind(column), new ByteStrings(text, columnBounds[column])));
    }

    /** Returns the document's skeleton, or {@link #INVALID}. */
    private int splitDocument(int start, int end) {
        JsonValidator tokens = new JsonValidator(bytes, end, /* isLineDelimited= */ false);
        boolean isPredicted = true;
        int position = start;
        int fragmentCount = 0;
        for (int fragment = START; ; ) {
            int state = getState(fragment);
            int next = states[state + SUCCESSOR];
            if (!matchFragment(next, position, end)) {
                isPredicted = false;
                int predicted = next;
                next = states[state + OTHER_SUCCESSOR];
                if (!matchFragment(next, position, end)) {
                    next = parseFragment(tokens, fragment, position, end);
                    if (next == INVALID) {
                        return INVALID;
                    }
                }
                states[state + SUCCESSOR] = next;
                states[state + OTHER_SUCCESSOR] = predicted;
            }
            fragment = next;
            if (fragmentCount == fragments.length) {
                fragments = Arrays.copyOf(fragments, 2 * fragmentCount);
            }
            fragments[fragmentCount++] = fragment;
            int valueStart = position + states[getState(fragment) + LITERAL_LENGTH];
            int syntax = states[getState(fragment) + VALUE_SYNTAX];
            if (syntax == END) {
                break;
            }
            position = switch (syntax) {
                case STRING -> tokens.skipString(valueStart, /* isFieldName= */ false) - 1;
                case NUMBER -> tokens.skipNumber(valueStart);
                case BOOLEAN -> tokens.skipLiteral(valueStart, bytes[valueStart] == 't' ? "true" : "false");
                default -> valueStart;
            };
            if (valueBoundCount == valueBounds.length) {
                valueBounds = Arrays.copyOf(valueBounds, 2 * valueBoundCount);
            }
            valueBounds[valueBoundCount++] = valueStart;
            valueBounds[valueBoundCount++] = position;
        }
        int skeleton = isPredicted && wasPredicted
                ? skeletonIndices.get(skeletonIndices.size() - 1)
                : schema.internSkeleton(fragments, fragmentCount);
        wasPredicted = isPredicted;
        return skeleton;
    }

    private static int getState(int fragment) {
        return STATE_INTS * (fragment + 1);
    }

    /** Returns whether the fragment's literal is at {@code position}, and is followed by the start of its kind of value. */
    private boolean matchFragment(int fragment, int position, int end) {
        if (fragment == NO_FRAGMENT) {
            return false;
        }
        int state = getState(fragment);
        int literalLength = states[state + LITERAL_LENGTH];
        if (literalLength > end - position
                || !Words.matchBytes(bytes, position, literals, states[state + LITERAL_START], literalLength)) {
            return false;
        }
        int first = bytes[position + literalLength];
        return switch (states[state + VALUE_SYNTAX]) {
            case NUMBER -> (char) (first - '0') < 10 || first == '-';
            case BOOLEAN -> first == 't' || first == 'f';
            case END -> position + literalLength == end;
            default -> true;
        };
    }

    /** Parses from the end of the value of {@code previous} to the start of the next. Returns the fragment, or {@link #INVALID}. */
    private int parseFragment(JsonValidator tokens, int previous, int start, int end) {
        int path = Schema.ROOT_PATH;
        int position;
        if (previous == START) {
            position = tokens.skipWhitespace(start);
            if (tokens.peekByte(position) != '{') {
                return INVALID;
            }
        } else {
            path = Schema.decodePathIndex(schema.getColumnCode(schema.getFragmentColumn(previous)));
            position = tokens.skipWhitespace(states[getState(previous) + VALUE_SYNTAX] == STRING ? start + 1 : start);
            for (; path == Schema.ROOT_PATH || tokens.peekByte(position) != ','; path = schema.getParentPath(path)) {
                if (path == Schema.ROOT_PATH) {
                    return position == end ? internFragment(Schema.NO_COLUMN, start, end) : INVALID;
                }
                if (tokens.peekByte(position) != (schema.isElement(path) ? ']' : '}')) {
                    return INVALID;
                }
                position = tokens.skipWhitespace(position + 1);
            }
        }
        return parseValueStart(tokens, path, start, position, /* isAtComma= */ previous != START);
    }

    /** Descends to the next leaf, from the value of {@code startPath} or from the comma after it. */
    private int parseValueStart(JsonValidator tokens, int startPath, int start, int startPosition, boolean isAtComma) {
        int path = isAtComma ? schema.getParentPath(startPath) : startPath;
        int first = !isAtComma || !schema.isElement(startPath) ? '{' : '[';
        int position = startPosition;
        for (boolean canBeEmpty = !isAtComma; first == '{' || first == '['; canBeEmpty = true) {
            position = tokens.skipWhitespace(position + 1);
            if (canBeEmpty && tokens.peekByte(position) == (first == '{' ? '}' : ']')) {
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
        int fragmentCount = schema.getFragmentCount();
        int fragment = schema.internFragment(column, bytes, start, end);
        if (fragment == fragmentCount) {
            int state = getState(fragment);
            if (state == states.length) {
                states = Arrays.copyOf(states, 4 * state);
            }
            ByteTable table = schema.getLiterals();
            literals = table.getBytes();
            states[state + SUCCESSOR] = NO_FRAGMENT;
            states[state + OTHER_SUCCESSOR] = NO_FRAGMENT;
            states[state + LITERAL_START] = table.getStart(fragment);
            states[state + LITERAL_LENGTH] = end - start;
            states[state + VALUE_SYNTAX] = column == Schema.NO_COLUMN
                    ? END
                    : switch (Schema.decodeKind(schema.getColumnCode(column))) {
                        case STRING -> STRING;
                        case NUMBER -> NUMBER;
                        case BOOLEAN -> BOOLEAN;
                        default -> NO_TEXT;
                    };
        }
        return fragment;
    }
}
