package io.seqstore.common.column;

import io.seqstore.common.Checksums;
import io.seqstore.common.ScratchPool;
import io.seqstore.common.column.ColumnBlock.StoredPage;
import io.seqstore.common.column.ColumnTable.ColumnPart;
import io.seqstore.common.column.KeyColumns.Dependency;
import io.seqstore.common.column.StringPages.Encoding;
import io.seqstore.common.column.bytes.Frames;
import io.seqstore.common.column.message.MessageEncoder;
import io.seqstore.common.column.message.MessageEncoder.EncodedMessages;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes one table as a column block, in the format of the package documentation. The caller verifies the result. */
public final class ColumnBlockWriter {
    // A get decodes one page per column, so these bound its work.
    private static final int TARGET_PAGE_BYTES = 32 << 10;
    private static final int MAX_PAGE_STRING_COUNT = 256;

    /** A page of dictionary entries is decoded whole. */
    private static final int MAX_TEMPLATE_ENTRY_COUNT = 64;

    /** Fewer bytes share the directory's frame, where they cost no zstd call of their own. */
    private static final int MAX_INLINE_BYTES = 4 << 10;

    /** Columns that change together repeat each other's text, which only a shared frame finds. */
    private static final int MAX_INLINE_CORRELATED_BYTES = 64 << 10;

    /** Every get reads the directory's text. */
    private static final int MAX_DIRECTORY_TEXT_BYTES = 256 << 10;

    /** Fewer bytes do not repay a dictionary of templates. */
    private static final int MIN_TEMPLATE_BYTES = 32 << 10;

    /** The encoder judges a shorter sample more strictly than the whole column. */
    private static final int TEMPLATE_SAMPLE_BYTES = 384 << 10;

    /** Frames with fewer stored bytes per value may have short values that repeat across blocks. */
    private static final int MIN_REUSED_BYTES_PER_VALUE = 16;

    /** Smaller frames compress better once they are merged. */
    public static final int MIN_REUSED_FRAME_BYTES = 3 << 10;

    private static final ScratchPool<Buffers> BUFFERS = new ScratchPool<>(Buffers::new, Buffers::getHeapBytes);

    private final ColumnTable table;
    private final @Nullable MessageEncoder templateEncoder;

    /** The paths whose text had templates in the previous block, and so needs no sample. */
    private final Set<JsonPath> templatePaths;

    private final Buffers buffers = BUFFERS.acquireObject();
    private final WireWriter text = buffers.text;
    private final WireWriter structure = buffers.structure;
    private final WireWriter pages = buffers.pages;
    private final WireWriter pageText = buffers.pageText;
    private final IntegerPages integers = buffers.integers;
    private int pageStart;
    private int templateColumnCount;

    /** The entries that the written pages of the current dictionary refer to. */
    private int usedEntryCount;

    private static final class Buffers {
        final WireWriter text = new WireWriter();
        final WireWriter structure = new WireWriter();
        final WireWriter pages = new WireWriter();
        final WireWriter pageText = new WireWriter();
        final IntegerPages integers = new IntegerPages();

        long getHeapBytes() {
            return (long) text.getBuffer().length
                    + structure.getBuffer().length
                    + pages.getBuffer().length
                    + pageText.getBuffer().length;
        }
    }

    private ColumnBlockWriter(
            ColumnTable table, @Nullable MessageEncoder templateEncoder, Set<JsonPath> templatePaths) {
        this.templatePaths = templatePaths;
        this.table = table;
        this.templateEncoder = templateEncoder;
        text.clear();
        structure.clear();
        pages.clear();
        // The estimate saves the copies of a growing buffer.
        pages.reserveBytes(table.getRowCount() * Math.min(table.getMaxSourceLength() / 8, 128));
        pages.clear();
    }

    /**
     * The table has 1 to {@link ColumnBlock#MAX_ROW_COUNT} rows.
     *
     * @param templateEncoder null for the fast encoding of a write request
     */
    public static byte[] writeBlock(ColumnTable table, @Nullable MessageEncoder templateEncoder) {
        return new ColumnBlockWriter(table, templateEncoder, new HashSet<>()).writeBlock();
    }

    /** Returns an encoder for the consecutive blocks of one sealed batch. It is not thread-safe. See {@link MessageEncoder#MessageEncoder}. */
    public static Function<ColumnTable, byte[]> createSealingEncoder(int maxStepCount) {
        MessageEncoder templateEncoder = new MessageEncoder(maxStepCount);
        Set<JsonPath> templatePaths = new HashSet<>();
        return table -> new ColumnBlockWriter(table, templateEncoder, templatePaths).writeBlock();
    }

    private byte[] writeBlock() {
        Schema schema = table.getSchema();
        structure.writeVarInt(table.getRowCount()).writeVarInt(table.getMaxSourceLength());
        schema.writeTo(structure, text);
        writeInlineIntegers(table.getSkeletonIndices());
        Column[] columns = new Column[schema.getColumnCount()];
        List<List<StoredPage>> reusedFrames = new ArrayList<>();
        for (int index = 0; index < columns.length; index++) {
            boolean hadTemplates = !templatePaths.isEmpty() && templatePaths.contains(schema.getPath(index));
            reusedFrames.add(hadTemplates ? List.of() : findReusableFrames(table.getParts(index)));
            columns[index] = reusedFrames.getLast().isEmpty() ? table.loadColumn(index) : Column.ofCount(0);
        }
        @Nullable Dependency[] dependencies = KeyColumns.findDependencies(columns);
        boolean[] isCorrelated = new boolean[columns.length];
        for (int index = 0; index < columns.length; index++) {
            Dependency dependency = dependencies[index];
            if (dependency != null) {
                isCorrelated[index] = true;
                isCorrelated[dependency.keyColumn()] = true;
            }
        }
        long textBytes = 0;
        templatePaths.clear();
        for (int index = 0; index < columns.length; index++) {
            if (reusedFrames.get(index).isEmpty()) {
                int earlierCount = templateColumnCount;
                writeColumn(columns[index], dependencies[index], isCorrelated[index]);
                if (templateColumnCount > earlierCount) {
                    templatePaths.add(schema.getPath(index));
                }
            } else {
                structure.writeEnum(ValueEncoding.TEXT).writeEnum(Encoding.FRAMES);
                copyPages(reusedFrames.get(index));
            }
            textBytes += columns[index].getStrings().countBytes();
            for (StoredPage frame : reusedFrames.get(index)) {
                textBytes += Frames.readContentLength(frame.openBytes()) - frame.valueCount();
            }
        }
        structure.writeVarLong(textBytes);
        WireWriter directory = pageText;
        directory.clear();
        writeFrame(text, directory);
        writeFrame(structure, directory);
        byte[] header = ColumnBlock.createHeader(
                directory.getLength(), Checksums.computeCrc32c(directory.getBuffer(), 0, directory.getLength()));
        byte[] block = new WireWriter(header.length + directory.getLength() + pages.getLength())
                .writeRawBytes(header, 0, header.length)
                .writeRawBytes(directory.getBuffer(), 0, directory.getLength())
                .writeRawBytes(pages.getBuffer(), 0, pages.getLength())
                .getBuffer();
        BUFFERS.releaseObject(buffers);
        return block;
    }

    private void writeColumn(Column column, @Nullable Dependency dependency, boolean isCorrelated) {
        structure.writeEnum(column.getType());
        switch (column.getType()) {
            case NONE -> {}
            case NUMBER, TIMESTAMP -> writeNumbers(column);
            case DICTIONARY -> writeDictionary(column, dependency, isCorrelated);
            case HEX -> writeHexPages(column.getStrings());
            case TEXT -> writeStrings(column.getStrings(), MAX_INLINE_BYTES, Integer.MAX_VALUE);
        }
    }

    private void writeNumbers(Column column) {
        structure.writeByte(column.getScale()).writeBoolean(column.hasVaryingFractionDigits());
        TimestampFormat format = column.getTimestampFormat();
        if (format != null) {
            structure.writeBoolean(format.hasSpace()).writeString(format.zone());
        }
        int[] fractionDigits = new int[column.hasVaryingFractionDigits() ? column.getValueCount() : 0];
        for (int index = 0; index < fractionDigits.length; index++) {
            fractionDigits[index] = column.getFractionDigits(index);
        }
        writePages(column.getValueCount(), IntegerPages.MAX_VALUE_COUNT, (start, end) -> {
            if (fractionDigits.length > 0) {
                integers.writePage(fractionDigits, start, end - start, pages);
            }
            integers.writePage(column.getNumbers(), start, end - start, pages);
        });
    }

    private void writeDictionary(Column column, @Nullable Dependency dependency, boolean isCorrelated) {
        ByteStrings entries = column.getStrings();
        structure.writeVarInt(entries.getCount());
        if (entries.getCount() == 1) {
            writeInlineStrings(entries);
            return;
        }
        writeStrings(entries, isCorrelated ? MAX_INLINE_CORRELATED_BYTES : MAX_INLINE_BYTES, MAX_TEMPLATE_ENTRY_COUNT);
        if (dependency != null) {
            structure.writeVarInt(dependency.keyColumn() + 1).writeVarInt(dependency.ordinalsByKey().length);
            writeInlineIntegers(dependency.ordinalsByKey());
            return;
        }
        structure.writeVarInt(Directory.NO_KEY + 1);
        int[] ordinals = column.getOrdinals();
        usedEntryCount = 0;
        writePages(ordinals.length, IntegerPages.MAX_VALUE_COUNT, (start, end) -> {
            if (templateEncoder == null) {
                integers.writePage(ordinals, start, end - start, pages);
                return;
            }
            integers.writeOrdinalPage(ordinals, start, end - start, usedEntryCount, pages);
            for (int index = start; index < end; index++) {
                usedEntryCount = Math.max(usedEntryCount, ordinals[index] + 1);
            }
        });
    }

    private void writeStrings(ByteStrings strings, int maxInlineBytes, int maxTemplateCapacity) {
        int byteCount = strings.countBytes();
        if (byteCount <= Math.min(maxInlineBytes, MAX_DIRECTORY_TEXT_BYTES - text.getLength())) {
            writeInlineStrings(strings);
            return;
        }
        if (strings.isHex()) {
            writeHexPages(strings);
            return;
        }
        int capacity = Math.min(selectPageCapacity(strings), maxTemplateCapacity);
        EncodedMessages messages = byteCount < MIN_TEMPLATE_BYTES ? null : encodeTemplates(strings, capacity);
        if (messages == null) {
            structure.writeEnum(Encoding.FRAMES);
            writePages(
                    strings.getCount(),
                    selectPageCapacity(strings),
                    (start, end) -> writeTextPage(strings, start, end, pages));
            return;
        }
        templateColumnCount++;
        structure.writeEnum(Encoding.TEMPLATES);
        copyPages(List.of(new StoredPage(new WireReader(messages.dictionary()), 1)));
        writePages(strings.getCount(), capacity, (start, _) -> {
            byte[] page = messages.pages().get(start / capacity);
            pages.writeRawBytes(page, 0, page.length);
        });
    }

    private void writeInlineStrings(ByteStrings strings) {
        structure.writeEnum(Encoding.INLINE);
        StringPages.writeTerminated(strings, 0, strings.getCount(), text);
    }

    private void writeHexPages(ByteStrings strings) {
        structure.writeEnum(Encoding.HEX);
        writePages(
                strings.getCount(),
                selectPageCapacity(strings),
                (start, end) -> StringPages.writeHex(strings, start, end, pages));
    }

    private void writeTextPage(ByteStrings strings, int startIndex, int endIndex, WireWriter output) {
        pageText.clear();
        StringPages.writeTerminated(strings, startIndex, endIndex, pageText);
        writeFrame(pageText, output);
    }

    /** Returns a power of two, so that a reader finds the page of a dictionary entry with a shift. */
    private static int selectPageCapacity(ByteStrings strings) {
        long capacity = (long) TARGET_PAGE_BYTES * strings.getCount() / Math.max(1, strings.countBytes());
        return Integer.highestOneBit(Math.clamp(capacity, 1, MAX_PAGE_STRING_COUNT));
    }

    private @Nullable EncodedMessages encodeTemplates(ByteStrings strings, int capacity) {
        if (templateEncoder == null) {
            return null;
        }
        ByteStrings adjacent =
                strings.isAdjacent() ? strings : ColumnBuilder.spellValues(List.of(Column.ofStrings(strings, false)));
        int[] valueEnds = new int[strings.getCount()];
        for (int index = 0; index < valueEnds.length; index++) {
            valueEnds[index] = adjacent.getEnd(index);
        }
        int[] pageEnds = new int[Math.ceilDiv(valueEnds.length, capacity)];
        for (int page = 0; page < pageEnds.length; page++) {
            pageEnds[page] = Math.min(valueEnds.length, (page + 1) * capacity);
        }
        return templateEncoder.encode(adjacent.getBytes(), valueEnds, pageEnds);
    }

    /** Returns frames with all values of {@code parts}, if most are stored as frames and have no templates; otherwise none. */
    private List<StoredPage> findReusableFrames(List<ColumnPart> parts) {
        if (parts.isEmpty()) {
            return List.of();
        }
        List<List<StoredPage>> partFrames =
                parts.stream().map(ColumnPart::findTextFrames).toList();
        List<StoredPage> stored = partFrames.stream().flatMap(List::stream).toList();
        long storedBytes = stored.stream()
                .mapToLong(page -> page.bytes().getRemainingBytes())
                .sum();
        long valueCount = stored.stream().mapToLong(StoredPage::valueCount).sum();
        long frameCount =
                stored.size() + partFrames.stream().filter(List::isEmpty).count();
        if (stored.isEmpty()
                || storedBytes < MIN_REUSED_BYTES_PER_VALUE * valueCount
                || storedBytes < MIN_REUSED_FRAME_BYTES * frameCount
                || hasTemplates(stored)) {
            return List.of();
        }
        List<StoredPage> frames = new ArrayList<>();
        for (int index = 0; index < parts.size(); index++) {
            frames.addAll(
                    partFrames.get(index).isEmpty()
                            ? compressValues(parts.get(index).loadColumn())
                            : partFrames.get(index));
        }
        return frames;
    }

    /** Encodes the first frames as a sample. */
    private boolean hasTemplates(List<StoredPage> frames) {
        int frameCount = 0;
        for (int byteCount = 0; frameCount < frames.size() && byteCount < TEMPLATE_SAMPLE_BYTES; frameCount++) {
            byteCount += Frames.readContentLength(frames.get(frameCount).openBytes());
        }
        List<StoredPage> selected = frames.subList(0, frameCount);
        StringPages sample = new StringPages(
                selected.stream().mapToInt(StoredPage::valueCount).sum(), new byte[0]);
        selected.forEach(frame -> sample.addFramePage(frame.openBytes(), 0, frame.valueCount()));
        return encodeTemplates(sample.build(), MAX_PAGE_STRING_COUNT) != null;
    }

    private List<StoredPage> compressValues(Column column) {
        ByteStrings values = ColumnBuilder.spellValues(List.of(column));
        List<StoredPage> frames = new ArrayList<>();
        for (int start = 0, capacity = selectPageCapacity(values); start < values.getCount(); start += capacity) {
            int end = Math.min(values.getCount(), start + capacity);
            WireWriter frame = new WireWriter();
            writeTextPage(values, start, end, frame);
            frames.add(new StoredPage(frame.toReader(), end - start));
        }
        return frames;
    }

    private void writeFrame(WireWriter content, WireWriter output) {
        if (templateEncoder == null) {
            Frames.writeFastFrame(content, output);
        } else {
            Frames.writeFrame(content, output);
        }
    }

    private void writeInlineIntegers(int[] values) {
        for (int start = 0; start < values.length; start += IntegerPages.MAX_VALUE_COUNT) {
            integers.writePage(values, start, Math.min(values.length - start, IntegerPages.MAX_VALUE_COUNT), structure);
        }
    }

    @FunctionalInterface
    private interface PageEncoder {
        /** Appends the values in {@code [startIndex, endIndex)} to {@link #pages}. */
        void encodePage(int startIndex, int endIndex);
    }

    private void writePages(int valueCount, int capacity, PageEncoder encoder) {
        structure.writeVarInt(Math.ceilDiv(valueCount, capacity));
        for (int start = 0; start < valueCount; start += capacity) {
            int end = Math.min(valueCount, start + capacity);
            encoder.encodePage(start, end);
            endPage(end - start);
        }
    }

    private void copyPages(List<StoredPage> stored) {
        structure.writeVarInt(stored.size());
        for (StoredPage page : stored) {
            WireReader bytes = page.bytes();
            pages.writeRawBytes(bytes.getBuffer(), bytes.getPosition(), bytes.getRemainingBytes());
            endPage(page.valueCount());
        }
    }

    private void endPage(int valueCount) {
        int length = pages.getLength() - pageStart;
        structure
                .writeVarInt(valueCount)
                .writeVarInt(length)
                .writeInt(Checksums.computeCrc32c(pages.getBuffer(), pageStart, length));
        pageStart = pages.getLength();
    }
}
