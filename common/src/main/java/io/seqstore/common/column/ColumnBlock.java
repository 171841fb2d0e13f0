package io.seqstore.common.column;

import static java.util.Objects.requireNonNullElseGet;

import io.seqstore.common.Checksums;
import io.seqstore.common.column.Directory.ColumnLayout;
import io.seqstore.common.column.PageBuffers.ColumnBuffers;
import io.seqstore.common.column.StringPages.Encoding;
import io.seqstore.common.column.message.MessageDecoder;
import io.seqstore.common.column.message.MessageDictionary;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An open column block. It loads and verifies pages on use, and throws {@code CorruptDataException} for damage. Not thread-safe. */
public final class ColumnBlock {
    public static final int MAX_ROW_COUNT = 32_768;

    /** The header lets a salvage find a block whose batch metadata is lost. Other readers skip it. */
    public static final int MAGIC_NUMBER = 0xC0F5_51B1;

    public static final int DIRECTORY_CHECKSUM_OFFSET = 4;
    public static final int DIRECTORY_LENGTH_OFFSET = 8;
    public static final int HEADER_BYTES = 12;

    private static final DecodedPageCache<Directory> DIRECTORIES =
            new DecodedPageCache<>(Directory::new, Directory::getHeapBytes);
    private static final DecodedPageCache<MessageDictionary> TEMPLATES =
            new DecodedPageCache<>(MessageDictionary::readFrom, MessageDictionary::getHeapBytes);

    final Directory directory;

    private final RangeLoader loader;
    private final int pagesOffset;
    private final boolean isCached;
    private final IntegerPages integers = new IntegerPages();

    /** Reads unverified bytes at an offset from the start of the block. */
    @FunctionalInterface
    public interface RangeLoader {
        WireReader loadRange(int offset, int length);
    }

    /** A range of a block, at an offset from its start, with its CRC32C. */
    public record ChecksummedRange(int offset, int length, int checksum) {}

    /** A page as it is stored. */
    record StoredPage(WireReader bytes, int valueCount) {
        /** Returns a reader that does not consume {@link #bytes}. */
        WireReader openBytes() {
            return new WireReader(bytes.getBuffer(), bytes.getPosition(), bytes.getRemainingBytes());
        }

        boolean hasSameContent(StoredPage other) {
            return valueCount == other.valueCount && wrapBytes().equals(other.wrapBytes());
        }

        private ByteBuffer wrapBytes() {
            return ByteBuffer.wrap(bytes.getBuffer(), bytes.getPosition(), bytes.getRemainingBytes());
        }
    }

    /** @param isCached whether the decoded directory and templates are shared with later readers, which pays for single rows */
    public ColumnBlock(RangeLoader loader, int directoryLength, int directoryChecksum, boolean isCached) {
        this.loader = loader;
        this.isCached = isCached;
        pagesOffset = HEADER_BYTES + directoryLength;
        WireReader stored = loader.loadRange(HEADER_BYTES, directoryLength);
        Checksums.verifyCrc32c(
                stored.getBuffer(), stored.getPosition(), directoryLength, directoryChecksum, "column directory");
        directory = DIRECTORIES.decodePage(stored, directoryChecksum, isCached);
    }

    public static byte[] createHeader(int directoryLength, int directoryChecksum) {
        return new WireWriter(HEADER_BYTES)
                .writeInt(MAGIC_NUMBER)
                .writeInt(directoryChecksum)
                .writeInt(directoryLength)
                .getBuffer();
    }

    public int getRowCount() {
        return directory.skeletonIndices.length;
    }

    public int getStoredLength() {
        return pagesOffset + directory.getPageBytes();
    }

    public List<ChecksummedRange> listPages() {
        return listRanges(directory.pageIndices);
    }

    /** Returns the pages that sealing may copy unchanged, in stored order. */
    public List<ChecksummedRange> listTextFrames() {
        return listRanges(Arrays.stream(directory.columns)
                .filter(ColumnLayout::hasTextFrames)
                .map(column -> column.stringPages)
                .toList());
    }

    private List<ChecksummedRange> listRanges(List<PageIndex> pageIndices) {
        List<ChecksummedRange> ranges = new ArrayList<>();
        for (PageIndex pages : pageIndices) {
            for (int page = 0; page < pages.getPageCount(); page++) {
                ranges.add(new ChecksummedRange(
                        pagesOffset + pages.getOffset(page), pages.getLength(page), pages.getChecksum(page)));
            }
        }
        return ranges;
    }

    /** Returns a table that decodes each column from one range per sequence of pages. */
    public ColumnTable readTable() {
        return new ColumnTable(
                directory.schema, directory.skeletonIndices, directory.maxSourceLength, new ColumnTable.ColumnSource() {
                    @Override
                    public Column loadColumn(int columnIndex) {
                        return readColumn(directory.columns[columnIndex]);
                    }

                    @Override
                    public long findTextBytes() {
                        return directory.textBytes;
                    }

                    @Override
                    public List<StoredPage> findTextFrames(int columnIndex) {
                        ColumnLayout column = directory.columns[columnIndex];
                        return column.hasTextFrames()
                                ? loadPages(column.stringPages, 0, column.stringPages.getPageCount())
                                : List.of();
                    }
                });
    }

    private Column readColumn(ColumnLayout column) {
        return switch (column.type) {
            case NONE -> Column.ofCount(column.valueCount);
            case NUMBER, TIMESTAMP -> readNumbers(column, 0, column.integerPages.getPageCount(), new long[0]);
            case DICTIONARY -> Column.ofDictionary(readAllStrings(column), readAllOrdinals(column));
            case HEX, TEXT -> Column.ofStrings(readAllStrings(column), column.type == ValueEncoding.HEX);
        };
    }

    /** The result overwrites and shares {@code buffer}, if that is long enough, and then has its length. */
    Column readNumbers(ColumnLayout column, int startPage, int endPage, long[] buffer) {
        return decodeNumbers(column, loadPages(column.integerPages, startPage, endPage), buffer);
    }

    /** As {@link #readNumbers}. It does not consume {@code pages}. */
    Column decodeNumbers(ColumnLayout column, List<StoredPage> pages, long[] buffer) {
        int count = 0;
        for (StoredPage page : pages) {
            count += page.valueCount;
        }
        long[] numbers = buffer.length >= count ? buffer : new long[count];
        byte[] fractionDigits = column.hasVaryingFractionDigits ? new byte[count] : null;
        int start = 0;
        for (StoredPage page : pages) {
            WireReader input = page.openBytes();
            if (fractionDigits != null) {
                integers.readPage(input, numbers, start, page.valueCount);
                for (int index = start; index < start + page.valueCount; index++) {
                    fractionDigits[index] = (byte) numbers[index];
                }
            }
            integers.readPage(input, numbers, start, page.valueCount);
            start += page.valueCount;
        }
        return Column.ofNumbers(numbers, column.scale, fractionDigits, column.timestampFormat);
    }

    /** Returns {@code buffer} if it is long enough. */
    int[] readOrdinals(PageIndex pages, int startPage, int endPage, int[] buffer) {
        int count = pages.getFirstIndex(endPage) - pages.getFirstIndex(startPage);
        int[] ordinals = buffer.length >= count ? buffer : new int[count];
        int start = 0;
        for (StoredPage page : loadPages(pages, startPage, endPage)) {
            integers.readPage(page.bytes, ordinals, start, page.valueCount);
            start += page.valueCount;
        }
        return ordinals;
    }

    /** The strings are not inline. */
    ByteStrings readStrings(ColumnLayout column, int startPage, int endPage) {
        return readStrings(column, startPage, endPage, new TemplateReader(column, new ColumnBuffers()), new byte[0]);
    }

    /** The strings are not inline. They may overwrite {@code buffer}. */
    ByteStrings readStrings(ColumnLayout column, int startPage, int endPage, TemplateReader templates, byte[] buffer) {
        PageIndex pages = column.stringPages;
        StringPages strings = new StringPages(pages.getFirstIndex(endPage) - pages.getFirstIndex(startPage), buffer);
        for (StoredPage page : loadPages(pages, startPage, endPage)) {
            addStrings(column, page, 0, page.valueCount, templates, strings);
        }
        return strings.build();
    }

    /** As {@link #readStrings}, for only the string at {@code index} of the column. */
    ByteStrings readString(ColumnLayout column, int index, TemplateReader templates, byte[] buffer) {
        PageIndex pages = column.stringPages;
        int page = pages.findPage(index);
        StringPages strings = new StringPages(1, buffer);
        addStrings(column, loadPage(pages, page), index - pages.getFirstIndex(page), 1, templates, strings);
        return strings.build();
    }

    private static void addStrings(
            ColumnLayout column, StoredPage page, int first, int count, TemplateReader templates, StringPages strings) {
        switch (column.stringEncoding) {
            case HEX -> strings.addHexPage(page.bytes, first, count);
            case TEMPLATES -> strings.addTemplatePage(templates.openPage(page), first, count);
            default -> strings.addFramePage(page.bytes, first, count);
        }
    }

    /** Returns a column with only the number, timestamp or ordinal at {@code index}. */
    Column readInteger(ColumnLayout column, int index) {
        PageIndex pages = column.integerPages;
        int pageNumber = pages.findPage(index);
        StoredPage page = loadPage(pages, pageNumber);
        int indexInPage = index - pages.getFirstIndex(pageNumber);
        byte[] fractionDigits = column.hasVaryingFractionDigits
                ? new byte[] {(byte) integers.readValue(page.bytes, page.valueCount, indexInPage)}
                : null;
        long[] number = {integers.readValue(page.bytes, page.valueCount, indexInPage)};
        return Column.ofNumbers(number, column.scale, fractionDigits, column.timestampFormat);
    }

    StoredPage loadPage(PageIndex pages, int page) {
        return loadPages(pages, page, page + 1).getFirst();
    }

    /** Loads adjacent pages as one range, and verifies them. */
    List<StoredPage> loadPages(PageIndex pages, int startPage, int endPage) {
        int firstOffset = pages.getOffset(startPage);
        WireReader range = loader.loadRange(pagesOffset + firstOffset, pages.getOffset(endPage) - firstOffset);
        List<StoredPage> loaded = new ArrayList<>(endPage - startPage);
        for (int page = startPage; page < endPage; page++) {
            int length = pages.getLength(page);
            int offset = range.skipBytes(length);
            Checksums.verifyCrc32c(range.getBuffer(), offset, length, pages.getChecksum(page), "column page");
            loaded.add(new StoredPage(new WireReader(range.getBuffer(), offset, length), pages.getValueCount(page)));
        }
        return loaded;
    }

    private ByteStrings readAllStrings(ColumnLayout column) {
        return column.stringEncoding == Encoding.INLINE
                ? column.inlineStrings
                : readStrings(column, 0, column.stringPages.getPageCount());
    }

    private int[] readAllOrdinals(ColumnLayout column) {
        if (column.stringCount == 1) {
            return new int[column.valueCount];
        }
        PageIndex pages =
                (column.keyColumn == Directory.NO_KEY ? column : directory.columns[column.keyColumn]).integerPages;
        int[] ordinals = readOrdinals(pages, 0, pages.getPageCount(), new int[0]);
        for (int index = 0; column.keyColumn != Directory.NO_KEY && index < ordinals.length; index++) {
            ordinals[index] = column.ordinalsByKey[ordinals[index]];
        }
        return ordinals;
    }

    /** Opens the template pages of one column. It loads their dictionary on first use. */
    final class TemplateReader {
        private final ColumnLayout column;
        private final ColumnBuffers buffers;
        private @Nullable MessageDictionary dictionary;

        TemplateReader(ColumnLayout column, ColumnBuffers buffers) {
            this.column = column;
            this.buffers = buffers;
        }

        MessageDecoder openPage(StoredPage page) {
            if (dictionary == null) {
                WireReader stored = loadPage(column.templatePage, 0).bytes;
                dictionary = TEMPLATES.decodePage(stored, column.templatePage.getChecksum(0), isCached);
            }
            MessageDecoder decoder = requireNonNullElseGet(buffers.decoder, MessageDecoder::new);
            buffers.decoder = decoder;
            decoder.openPage(
                    dictionary, page.bytes.getBuffer(), page.bytes.getPosition(), page.bytes.getRemainingBytes());
            return decoder;
        }
    }
}
