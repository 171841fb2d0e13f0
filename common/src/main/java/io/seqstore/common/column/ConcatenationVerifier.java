package io.seqstore.common.column;

import io.seqstore.common.column.ColumnBlock.StoredPage;
import io.seqstore.common.column.ColumnTable.ColumnPart;
import io.seqstore.common.column.Directory.ColumnLayout;
import io.seqstore.common.column.StringPages.Encoding;
import io.seqstore.common.column.bytes.Timestamps;
import io.seqstore.common.column.bytes.Words;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * Proves that a block restores the sources of consecutive tables, without assembling them. A source is its skeleton's literals with the
 * next value of each slot's column. So it suffices that each row has the same literals, that its slots name corresponding columns, and
 * that those have the same texts. It uses nothing that the concatenation or the encoder computed. Not thread-safe.
 */
public final class ConcatenationVerifier {
    private static final int UNKNOWN = -1;

    private final ColumnBlock block;
    private final Directory directory;
    private final List<ColumnTable> inputs;

    /** For each input, its column for each column of the block. */
    private final int[][] inputColumns;

    private final Timestamps timestamps = new Timestamps();
    private final byte[] expectedText;
    private final byte[] actualText;

    private ConcatenationVerifier(ColumnBlock block, List<ColumnTable> inputs) {
        this.block = block;
        this.inputs = inputs;
        directory = block.directory;
        inputColumns = new int[inputs.size()][];
        expectedText = new byte[directory.maxSourceLength + Column.MAX_NUMERIC_TEXT_BYTES + Words.PADDING_BYTES];
        actualText = new byte[expectedText.length];
    }

    /** Throws a {@code RuntimeException} unless {@code block} has exactly the rows of {@code inputs}, in order. */
    public static void verifyBlock(ColumnBlock block, List<ColumnTable> inputs) {
        ConcatenationVerifier verifier = new ConcatenationVerifier(block, inputs);
        require(
                block.getRowCount()
                        == inputs.stream().mapToInt(ColumnTable::getRowCount).sum(),
                "rowCount",
                block.getRowCount());
        for (int input = 0, firstRow = 0;
                input < inputs.size();
                firstRow += inputs.get(input++).getRowCount()) {
            verifier.inputColumns[input] = verifier.verifyRows(inputs.get(input), firstRow);
        }
        ColumnTable output = block.readTable();
        for (int column = 0; column < block.directory.columns.length; column++) {
            verifier.verifyLayout(column);
            if (!verifier.hasCopiedFrames(column)) {
                verifier.verifyValues(column, output.loadColumn(column));
            }
        }
    }

    private static void require(boolean isEqual, String name, int value) {
        if (!isEqual) {
            throw new IllegalStateException("a sealed block differs from its input in " + name + "=" + value);
        }
    }

    /** Returns the column of {@code input} for each column of the block. Neither has two counterparts. */
    private int[] verifyRows(ColumnTable input, int firstRow) {
        require(input.getMaxSourceLength() <= directory.maxSourceLength, "maxSourceLength", directory.maxSourceLength);
        int[] columns = createUnknown(directory.columns.length);
        BitSet pairedColumns = new BitSet();
        int[] verifiedSkeletons = createUnknown(input.getSchema().getSkeletonCount());
        for (int row = 0; row < input.getRowCount(); row++) {
            int inputSkeleton = input.getSkeletonIndex(row);
            int skeleton = directory.skeletonIndices[firstRow + row];
            if (verifiedSkeletons[inputSkeleton] != skeleton) {
                require(
                        hasSameSkeleton(input.getSchema(), inputSkeleton, skeleton, columns, pairedColumns),
                        "row",
                        firstRow + row);
                verifiedSkeletons[inputSkeleton] = skeleton;
            }
        }
        return columns;
    }

    private boolean hasSameSkeleton(
            Schema input, int inputSkeleton, int skeleton, int[] columns, BitSet pairedColumns) {
        Schema schema = directory.schema;
        int[] inputFragments = input.skeletons[inputSkeleton];
        int[] fragments = schema.skeletons[skeleton];
        if (fragments.length != inputFragments.length) {
            return false;
        }
        for (int slot = 0; slot < fragments.length; slot++) {
            if (!hasSameString(input.literals, inputFragments[slot], schema.literals, fragments[slot])) {
                return false;
            }
            int inputColumn = input.fragmentColumns[inputFragments[slot]];
            int column = schema.fragmentColumns[fragments[slot]];
            if (slot < fragments.length - 1 && columns[column] != inputColumn) {
                if (columns[column] != UNKNOWN
                        || pairedColumns.get(inputColumn)
                        || input.getKind(inputColumn) != schema.getKind(column)
                        || !input.getPath(inputColumn).equals(schema.getPath(column))) {
                    return false;
                }
                columns[column] = inputColumn;
                pairedColumns.set(inputColumn);
            }
        }
        return true;
    }

    /** Checks what a {@link SourceAssembler} assumes, and the decoding of a whole column does not. */
    private void verifyLayout(int column) {
        ColumnLayout layout = directory.columns[column];
        if (layout.keyColumn != Directory.NO_KEY) {
            ColumnLayout key = directory.columns[layout.keyColumn];
            require(
                    key.type == ValueEncoding.DICTIONARY && key.valueCount == layout.valueCount,
                    "the key of column",
                    column);
        }
        PageIndex pages = layout.stringPages;
        if (layout.type == ValueEncoding.DICTIONARY && layout.stringEncoding != Encoding.INLINE) {
            int capacity = 1 << Words.countBits(pages.getValueCount(0) - 1L);
            for (int page = 0; page < pages.getPageCount(); page++) {
                require(
                        pages.getFirstIndex(page) == page * capacity && pages.getValueCount(page) <= capacity,
                        "the entry pages of column",
                        column);
            }
        }
    }

    /**
     * Returns true only if each input has whole pages of the column, with its values. The pages that equal the input's stored ones
     * need no decompression.
     */
    private boolean hasCopiedFrames(int column) {
        ColumnLayout layout = directory.columns[column];
        if (!layout.hasTextFrames()) {
            return false;
        }
        int page = 0;
        for (int input = 0; input < inputs.size() && page != UNKNOWN; input++) {
            if (inputColumns[input][column] != UNKNOWN) {
                ColumnPart part = new ColumnPart(inputs.get(input), inputColumns[input][column]);
                List<StoredPage> frames = part.findTextFrames();
                page = frames.isEmpty()
                        ? matchValues(layout, page, part.loadColumn())
                        : matchFrames(layout, page, frames);
            }
        }
        return page == layout.stringPages.getPageCount();
    }

    /** Returns the end of the pages from {@code startPage} on that equal {@code expected}, or {@link #UNKNOWN}. */
    private int matchFrames(ColumnLayout layout, int startPage, List<StoredPage> expected) {
        int page = startPage;
        for (StoredPage frame : expected) {
            if (page == layout.stringPages.getPageCount()
                    || !frame.hasSameContent(block.loadPage(layout.stringPages, page++))) {
                return UNKNOWN;
            }
        }
        return page;
    }

    /** As {@link #matchFrames}, for the pages of an input that had none. */
    private int matchValues(ColumnLayout layout, int startPage, Column expected) {
        PageIndex pages = layout.stringPages;
        int endIndex = pages.getFirstIndex(startPage) + expected.getValueCount();
        int endPage = startPage;
        while (endPage < pages.getPageCount() && pages.getFirstIndex(endPage) < endIndex) {
            endPage++;
        }
        boolean isEqual = pages.getFirstIndex(endPage) == endIndex
                && hasSameValues(
                        expected,
                        Column.ofStrings(block.readStrings(layout, startPage, endPage), /* isHex= */ false),
                        0);
        return isEqual ? endPage : UNKNOWN;
    }

    private void verifyValues(int column, Column actual) {
        int start = 0;
        for (int input = 0; input < inputs.size(); input++) {
            if (inputColumns[input][column] != UNKNOWN) {
                Column expected = inputs.get(input).loadColumn(inputColumns[input][column]);
                require(hasSameValues(expected, actual, start), "the values of column", column);
                start += expected.getValueCount();
            }
        }
        require(
                start == actual.getValueCount() && start == directory.columns[column].valueCount,
                "the length of column",
                column);
    }

    /** Compares the texts of all {@code expected} values with those of {@code actual} from {@code start} on. */
    private boolean hasSameValues(Column expected, Column actual, int start) {
        int count = expected.getValueCount();
        if (expected.getType() == ValueEncoding.DICTIONARY && actual.getType() == ValueEncoding.DICTIONARY) {
            return hasSameEntries(expected, actual, start);
        }
        if (expected.isNumeric() && actual.isNumeric() && hasSameNumbers(expected, actual, start)) {
            return true;
        }
        boolean hasStrings = hasStrings(expected) && hasStrings(actual);
        for (int index = 0; index < count; index++) {
            boolean isEqual = hasStrings
                    ? hasSameString(
                            expected.getStrings(),
                            getEntry(expected, index),
                            actual.getStrings(),
                            getEntry(actual, start + index))
                    : Arrays.equals(
                            expectedText,
                            0,
                            expected.writeValue(index, timestamps, expectedText, 0),
                            actualText,
                            0,
                            actual.writeValue(start + index, timestamps, actualText, 0));
            if (!isEqual) {
                return false;
            }
        }
        return true;
    }

    /** Compares each pair of entries once. */
    private static boolean hasSameEntries(Column expected, Column actual, int start) {
        int[] expectedOrdinals = expected.getOrdinals();
        int[] ordinals = actual.getOrdinals();
        int[] verifiedOrdinals = createUnknown(expected.getStrings().getCount());
        for (int index = 0; index < expectedOrdinals.length; index++) {
            int ordinal = ordinals[start + index];
            if (ordinal < 0 || verifiedOrdinals[expectedOrdinals[index]] != ordinal) {
                if (!hasSameString(expected.getStrings(), expectedOrdinals[index], actual.getStrings(), ordinal)) {
                    return false;
                }
                verifiedOrdinals[expectedOrdinals[index]] = ordinal;
            }
        }
        return true;
    }

    /** Returns true only if everything from which the texts follow is equal. */
    private static boolean hasSameNumbers(Column expected, Column actual, int start) {
        int count = expected.getValueCount();
        if (expected.getScale() != actual.getScale()
                || !Objects.equals(expected.getTimestampFormat(), actual.getTimestampFormat())
                || !Arrays.equals(expected.getNumbers(), 0, count, actual.getNumbers(), start, start + count)) {
            return false;
        }
        boolean hasVaryingDigits = expected.hasVaryingFractionDigits() || actual.hasVaryingFractionDigits();
        for (int index = 0; hasVaryingDigits && index < count; index++) {
            if (expected.getFractionDigits(index) != actual.getFractionDigits(start + index)) {
                return false;
            }
        }
        return true;
    }

    private static boolean hasStrings(Column column) {
        return !column.isNumeric() && column.getType() != ValueEncoding.NONE;
    }

    private static int getEntry(Column column, int valueIndex) {
        return column.getType() == ValueEncoding.DICTIONARY ? column.getOrdinals()[valueIndex] : valueIndex;
    }

    private static boolean hasSameString(ByteStrings left, int leftIndex, ByteStrings right, int rightIndex) {
        return Arrays.equals(
                left.getBytes(),
                left.getStart(leftIndex),
                left.getEnd(leftIndex),
                right.getBytes(),
                right.getStart(rightIndex),
                right.getEnd(rightIndex));
    }

    private static int[] createUnknown(int length) {
        int[] values = new int[length];
        Arrays.fill(values, UNKNOWN);
        return values;
    }
}
