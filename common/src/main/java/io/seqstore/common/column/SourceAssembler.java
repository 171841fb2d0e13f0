package io.seqstore.common.column;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.column.Directory.ColumnLayout;
import io.seqstore.common.column.PageBuffers.ColumnBuffers;
import io.seqstore.common.column.StringPages.Encoding;
import io.seqstore.common.column.bytes.Timestamps;
import io.seqstore.common.column.bytes.Words;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Restores the sources of a column block, in any order. It keeps one page per column, so reading in order decodes each page once.
 * A damaged page fails only the rows that need it. Not thread-safe.
 */
public final class SourceAssembler {
    private static final Column NO_NUMBERS = Column.ofCount(0);

    private static final int MIN_ROWS_PER_SKELETON = 16;
    private static final int[] NO_COUNTS = {};

    /** About this many single entries of a template page take as long as all of them. */
    private static final int MAX_SINGLE_ENTRY_READ_COUNT = 4;

    // How a cursor writes a value.
    private static final int NOTHING = 0;
    private static final int NUMBER = 1;
    private static final int TIMESTAMP = 2;
    private static final int CONSTANT = 3;
    private static final int ENTRY = 4;
    private static final int PAGED_ENTRY = 5;
    private static final int STRING = 6;
    private static final int TEMPLATE = 7;

    private final ColumnBlock block;
    private final Directory directory;
    private final PageBuffers pageBuffers;
    private final Timestamps timestamps = new Timestamps();
    private final @Nullable Cursor[] cursors;
    private final byte[] buffer;

    /** Empty until {@link #findSpans} has found them. */
    private @Nullable RepeatedSpan[][] spansBySkeleton = new RepeatedSpan[0][];

    /** Whether a column's value index is known to be the row. */
    private boolean[] isRowColumn;

    /** For each other column, the index of the first value of {@link #nextRow}. */
    private final int[] valueIndices;

    /** -1 after a failure. */
    private int nextRow;

    public SourceAssembler(ColumnBlock block) {
        this(block, new PageBuffers());
    }

    public SourceAssembler(ColumnBlock block, PageBuffers pageBuffers) {
        this.block = block;
        this.pageBuffers = pageBuffers;
        directory = block.directory;
        cursors = new Cursor[directory.columns.length];
        valueIndices = new int[cursors.length];
        isRowColumn = new boolean[cursors.length];
        buffer = new byte[directory.maxSourceLength + Column.MAX_NUMERIC_TEXT_BYTES + Words.PADDING_BYTES];
    }

    /** Returns the array that holds the last assembled source at offset 0. */
    public byte[] getBuffer() {
        return buffer;
    }

    /** Returns the length of the source. */
    public int assembleSource(int row) {
        int skeleton = directory.skeletonIndices[row];
        int[] fragments = directory.schema.skeletons[skeleton];
        int slotCount = fragments.length - 1;
        if (slotCount == 0 && row != nextRow) {
            return directory.schema.literals.copyString(fragments[0], buffer, 0);
        }
        if (row != nextRow) {
            directory.moveValueIndices(valueIndices, nextRow, row);
        } else if (row > 0 && spansBySkeleton.length == 0) {
            findSpans();
        }
        nextRow = -1;
        int offset = spansBySkeleton.length == 0 || spansBySkeleton[skeleton].length == 0
                ? writeSlots(row, fragments, 0, slotCount, 0)
                : writeSlotsAndSpans(row, fragments, spansBySkeleton[skeleton]);
        nextRow = row + 1;
        return directory.schema.literals.copyString(fragments[slotCount], buffer, offset);
    }

    /** Writes one value of a column, and returns its end. The target has as many bytes left as {@link #getBuffer} has. */
    int writeValue(int columnIndex, int valueIndex, byte[] target, int offset) {
        return getCursor(columnIndex).writeValue(valueIndex, target, offset);
    }

    /** Only a reader of consecutive rows with repeated skeletons gains from spans. */
    private void findSpans() {
        int skeletonCount = directory.schema.getSkeletonCount();
        if (skeletonCount <= directory.skeletonIndices.length / MIN_ROWS_PER_SKELETON) {
            isRowColumn = RepeatedSpan.findRowColumns(directory.schema);
            spansBySkeleton = new RepeatedSpan[skeletonCount][];
            Arrays.setAll(spansBySkeleton, skeleton -> RepeatedSpan.findSpans(directory, skeleton, isRowColumn));
        }
    }

    private int writeSlotsAndSpans(int row, int[] fragments, @Nullable RepeatedSpan[] spans) {
        int offset = 0;
        int writtenSlotCount = 0;
        for (int slot = 0; slot < spans.length; slot++) {
            RepeatedSpan span = spans[slot];
            if (span != null) {
                offset = writeSpan(
                        row, fragments, slot, span, writeSlots(row, fragments, writtenSlotCount, slot, offset));
                writtenSlotCount = span.endSlot;
                slot = span.endSlot - 1;
            }
        }
        return writeSlots(row, fragments, writtenSlotCount, spans.length, offset);
    }

    private int writeSpan(int row, int[] fragments, int startSlot, RepeatedSpan span, int offset) {
        int ordinal = span.keyColumn == Directory.NO_KEY
                ? 0
                : getCursor(span.keyColumn).readOrdinal(row);
        if (span.hasText(ordinal)) {
            return span.writeText(buffer, offset);
        }
        int end = writeSlots(row, fragments, startSlot, span.endSlot, offset);
        span.setText(ordinal, buffer, offset, end);
        return end;
    }

    private int writeSlots(int row, int[] fragments, int startSlot, int endSlot, int startOffset) {
        int[] fragmentColumns = directory.schema.fragmentColumns;
        ByteStrings literals = directory.schema.literals;
        int offset = startOffset;
        for (int slot = startSlot; slot < endSlot; slot++) {
            offset = literals.copyString(fragments[slot], buffer, offset);
            int column = fragmentColumns[fragments[slot]];
            offset = getCursor(column).writeValue(isRowColumn[column] ? row : valueIndices[column]++, buffer, offset);
        }
        return offset;
    }

    private Cursor getCursor(int columnIndex) {
        Cursor cursor = cursors[columnIndex];
        if (cursor == null) {
            cursor = new Cursor(directory.columns[columnIndex], pageBuffers.getBuffers(columnIndex));
            cursors[columnIndex] = cursor;
        }
        return cursor;
    }

    /** The current page of a column, which has the values from {@link #startIndex} to before {@link #endIndex}. */
    private final class Cursor {
        private final ColumnLayout layout;
        private final int method;
        private final ColumnBuffers buffers;
        private final ColumnBlock.TemplateReader templates;
        private int startIndex;
        private int endIndex;
        private Column numbers = NO_NUMBERS;
        private ByteStrings strings;

        /** The pages of a dictionary, of which all but the last have {@code 1 << entryPageShift} entries. */
        private final @Nullable ByteStrings[] entryPages;

        private final int entryPageShift;

        /** For each of {@link #entryPages}. Empty for a scan, and for pages that are decoded whole anyway. */
        private int[] entryReadCounts = NO_COUNTS;

        /** A get reads one value per column, so a cursor decodes only its first value, unless that starts a scan. */
        private boolean hasLoaded;

        Cursor(ColumnLayout layout, ColumnBuffers buffers) {
            this.buffers = buffers;
            this.layout = layout;
            templates = block.new TemplateReader(layout, buffers);
            strings = layout.inlineStrings;
            boolean isInline = layout.stringEncoding == Encoding.INLINE;
            method = switch (layout.type) {
                case NONE -> NOTHING;
                case NUMBER -> NUMBER;
                case TIMESTAMP -> TIMESTAMP;
                case DICTIONARY -> !isInline ? PAGED_ENTRY : layout.stringCount == 1 ? CONSTANT : ENTRY;
                case HEX, TEXT -> layout.stringEncoding == Encoding.TEMPLATES ? TEMPLATE : STRING;
            };
            entryPages = new ByteStrings[method == PAGED_ENTRY ? layout.stringPages.getPageCount() : 0];
            entryPageShift = method == PAGED_ENTRY ? Words.countBits(layout.stringPages.getValueCount(0) - 1L) : 0;
            if (method == NOTHING || method == CONSTANT || (method == STRING && isInline)) {
                endIndex = layout.valueCount;
            }
        }

        int writeValue(int valueIndex, byte[] target, int offset) {
            if (valueIndex < startIndex || valueIndex >= endIndex) {
                loadPage(valueIndex);
            }
            int index = valueIndex - startIndex;
            return switch (method) {
                case NUMBER -> numbers.writeNumber(index, target, offset);
                case TIMESTAMP -> numbers.writeTimestamp(index, timestamps, target, offset);
                case CONSTANT -> strings.copyString(0, target, offset);
                case ENTRY -> strings.copyString(buffers.ordinals[index], target, offset);
                case PAGED_ENTRY -> writePagedEntry(buffers.ordinals[index], target, offset);
                case STRING -> strings.copyString(index, target, offset);
                case TEMPLATE -> requireNonNull(buffers.decoder).writeValue(index, target, offset);
                default -> offset;
            };
        }

        int readOrdinal(int valueIndex) {
            if (valueIndex < startIndex || valueIndex >= endIndex) {
                loadPage(valueIndex);
            }
            return buffers.ordinals[valueIndex - startIndex];
        }

        private int writePagedEntry(int ordinal, byte[] target, int offset) {
            int page = ordinal >>> entryPageShift;
            ByteStrings entries = entryPages[page];
            if (entries == null && (endIndex - startIndex == 1 || isSingleEntryCheaper(page))) {
                return readString(ordinal).copyString(0, target, offset);
            }
            if (entries == null) {
                entries = block.readStrings(layout, page, page + 1, templates, new byte[0]);
                entryPages[page] = entries;
            }
            return entries.copyString(ordinal - (page << entryPageShift), target, offset);
        }

        /** A fetch needs few entries of most pages, and a template page spells only the requested ones. */
        private boolean isSingleEntryCheaper(int page) {
            return entryReadCounts.length > 0 && entryReadCounts[page]++ < MAX_SINGLE_ENTRY_READ_COUNT;
        }

        private void loadPage(int valueIndex) {
            endIndex = 0;
            boolean isSingleValue = !hasLoaded && valueIndex > 0 && method != TEMPLATE;
            if (isSingleValue && layout.stringEncoding == Encoding.TEMPLATES) {
                entryReadCounts = new int[entryPages.length];
            }
            hasLoaded = true;
            if (layout.keyColumn != Directory.NO_KEY) {
                mapKeyPage(valueIndex);
                return;
            }
            if (isSingleValue) {
                loadValue(valueIndex);
                return;
            }
            PageIndex pages = method == STRING || method == TEMPLATE ? layout.stringPages : layout.integerPages;
            int page = pages.findPage(valueIndex);
            switch (method) {
                case NUMBER, TIMESTAMP -> {
                    numbers = block.readNumbers(layout, page, page + 1, buffers.numbers);
                    buffers.numbers = numbers.getNumbers();
                }
                case STRING -> {
                    strings = block.readStrings(layout, page, page + 1, templates, buffers.text);
                    buffers.text = strings.getBytes();
                }
                case TEMPLATE -> templates.openPage(block.loadPage(pages, page));
                default -> buffers.ordinals = block.readOrdinals(pages, page, page + 1, buffers.ordinals);
            }
            startIndex = pages.getFirstIndex(page);
            endIndex = pages.getFirstIndex(page + 1);
        }

        private void loadValue(int valueIndex) {
            switch (method) {
                case NUMBER, TIMESTAMP -> numbers = block.readInteger(layout, valueIndex);
                case STRING -> strings = readString(valueIndex);
                default -> {
                    buffers.ordinals = buffers.ordinals.length == 0 ? new int[1] : buffers.ordinals;
                    buffers.ordinals[0] =
                            (int) block.readInteger(layout, valueIndex).getNumbers()[0];
                }
            }
            startIndex = valueIndex;
            endIndex = valueIndex + 1;
        }

        private ByteStrings readString(int index) {
            ByteStrings string = block.readString(layout, index, templates, buffers.text);
            buffers.text = string.getBytes();
            return string;
        }

        private void mapKeyPage(int valueIndex) {
            Cursor key = getCursor(layout.keyColumn);
            key.readOrdinal(valueIndex);
            int count = key.endIndex - key.startIndex;
            if (buffers.ordinals.length < count) {
                buffers.ordinals = new int[count];
            }
            for (int index = 0; index < count; index++) {
                buffers.ordinals[index] = layout.ordinalsByKey[key.buffers.ordinals[index]];
            }
            startIndex = key.startIndex;
            endIndex = key.endIndex;
        }
    }
}
