package io.seqstore.search.index.format;

import io.seqstore.common.Checksums;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a segment file. Thread-safe. Readers decode verified copies of its pages, so corrupt bytes are not
 * served, and opening a segment does not read all of it.
 */
public final class SegmentData {
    /** Archives keep segments, so every change to their bytes needs a new version. */
    public static final int FORMAT_VERSION = 11;

    static final int MAGIC = 0x47455351;
    static final int PAGE_SHIFT = 13;
    static final int PAGE_BYTES = 1 << PAGE_SHIFT;

    private static final int TRAILER_BYTES = 12;
    private static final int MAX_SCAN_RUN_PAGES = 128;

    final VerifiedPages data;

    private final MappedBytes file;
    private final Function<String, CorruptDataException> corruptionReporter;
    private final int contentBytes;

    /** Null for a local file. */
    private final @Nullable Remote remote;

    /** What opening a segment reads from its end. An archive stores it apart, so that one request opens all segments. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Outline(int contentBytes, byte[] fieldDirectory) {}

    private record Remote(Outline outline, RangeLoader loader) {}

    /** The pages that have been requested from the disk once. Every search verifies a page, but only the first prefetches it. */
    private final boolean[] prefetchedPages;

    /** {@code corruptionReporter} receives the description of a defect, and returns the exception to throw. */
    public SegmentData(MemorySegment memory, Function<String, CorruptDataException> corruptionReporter) {
        file = new MappedBytes(memory);
        this.corruptionReporter = corruptionReporter;
        int trailerOffset = file.getLength() - TRAILER_BYTES;
        contentBytes = trailerOffset < 0 ? 0 : file.copyInt(trailerOffset);
        int pageCount = Math.ceilDiv(contentBytes, PAGE_BYTES);
        if (contentBytes < Integer.BYTES
                || contentBytes + pageCount * Integer.BYTES != trailerOffset
                || file.copyInt(trailerOffset + 4) != FORMAT_VERSION
                || file.copyInt(trailerOffset + 8) != MAGIC) {
            throw corruptionReporter.apply("no trailer of formatVersion=" + FORMAT_VERSION);
        }
        data = new VerifiedPages(contentBytes, this::readPage);
        prefetchedPages = new boolean[pageCount];
        remote = null;
    }

    /** Opens a segment without reading it. {@code loader} fills {@code memory} on use. */
    public SegmentData(
            MemorySegment memory,
            Outline outline,
            RangeLoader loader,
            Function<String, CorruptDataException> corruptionReporter) {
        this(new MappedBytes(memory), new Remote(outline, loader), corruptionReporter);
    }

    private SegmentData(MappedBytes file, Remote remote, Function<String, CorruptDataException> corruptionReporter) {
        this.file = file;
        this.remote = remote;
        this.corruptionReporter = corruptionReporter;
        contentBytes = remote.outline.contentBytes;
        data = new VerifiedPages(contentBytes, this::readPage);
        prefetchedPages = new boolean[0];
    }

    public Outline readOutline() {
        return remote != null ? remote.outline : new Outline(contentBytes, readFieldDirectory());
    }

    /** Returns a reader of the same bytes that tells {@code loader} which ranges it uses. */
    public SegmentData withLoader(RangeLoader loader) {
        return new SegmentData(file, new Remote(readOutline(), loader), corruptionReporter);
    }

    /** Returns null for a local file. */
    public @Nullable RangeLoader findLoader() {
        return remote == null ? null : remote.loader;
    }

    public int getSizeBytes() {
        return file.getLength();
    }

    /** Detects a truncation of the open file, after which its last page reads as zeros without a signal. */
    public void verifyLength() {
        if (remote == null && file.copyInt(file.getLength() - Integer.BYTES) != MAGIC) {
            throw reportCorruption("it no longer ends with its trailer at length=" + file.getLength());
        }
    }

    /** Has the index rebuilt, and returns the exception to throw. */
    public CorruptDataException reportCorruption(String defect) {
        return corruptionReporter.apply(defect);
    }

    /** Decodes the field directory. */
    public List<FieldEntry> readFields() {
        return new WireReader(readOutline().fieldDirectory).readList(FieldEntry::readFrom);
    }

    private byte[] readFieldDirectory() {
        int end = contentBytes - Integer.BYTES;
        int offset = data.getInt(end);
        byte[] directory = new byte[end - offset];
        data.copyBytes(offset, directory, 0, directory.length);
        return directory;
    }

    /** Makes readers copy and verify every page again, so that the next search reports damage to the file. */
    public void expireVerification() {
        data.dropPages();
    }

    /** {@code progressListener} receives the byte count of each page. */
    public void verifyAllPages(LongConsumer progressListener) {
        byte[] buffer = new byte[PAGE_BYTES];
        for (int page = 0; page < Math.ceilDiv(contentBytes, PAGE_BYTES); page++) {
            readPage(page, buffer, 0);
            progressListener.accept(PAGE_BYTES);
        }
    }

    /** Appends a range of the file to {@code target}. Only its part after the content, which has the checksums, is not verified. */
    public void copyBytes(int offset, int length, WireWriter target) {
        int fileToTarget = target.reserveBytes(length) - offset;
        int end = offset + length;
        int contentEnd = Math.min(end, contentBytes);
        int start = offset;
        while (start < contentEnd) {
            int byteCount = Math.min(contentEnd - start, PAGE_BYTES - start % PAGE_BYTES);
            if (byteCount == PAGE_BYTES) {
                readPage(start >> PAGE_SHIFT, target.getBuffer(), fileToTarget + start);
            } else {
                data.copyBytes(start, target.getBuffer(), fileToTarget + start, byteCount);
            }
            start += byteCount;
        }
        if (start < end) {
            file.copyBytes(start, target.getBuffer(), fileToTarget + start, end - start);
        }
    }

    /** Announces reads of a range, so that an archive fetches its pages in one request. */
    void prefetchRange(int offset, int length) {
        if (remote == null) {
            return;
        }
        int lastPage = Math.max(offset, offset + length - 1) >> PAGE_SHIFT;
        int page = offset >> PAGE_SHIFT;
        while (page <= lastPage && data.isLoaded(page)) {
            page++;
        }
        if (page <= lastPage) {
            int start = page << PAGE_SHIFT;
            remote.loader.loadRange(start, Math.min((lastPage - page + 1) << PAGE_SHIFT, contentBytes - start));
        }
    }

    /** Reads the page at once, and after a run of prefetched pages, which suggests a scan, as many further ones. */
    private void prefetchPages(int page) {
        int runLength = 0;
        while (runLength < Math.min(page, MAX_SCAN_RUN_PAGES) && prefetchedPages[page - runLength - 1]) {
            runLength++;
        }
        int endPage = Math.min(prefetchedPages.length, page + Math.max(1, runLength));
        Arrays.fill(prefetchedPages, page, endPage, true);
        file.prefetchRange(page << PAGE_SHIFT, (endPage - page) << PAGE_SHIFT);
    }

    private int getPageLength(int page) {
        return Math.min(PAGE_BYTES, contentBytes - (page << PAGE_SHIFT));
    }

    private byte[] readPage(int page) {
        byte[] bytes = new byte[getPageLength(page)];
        readPage(page, bytes, 0);
        return bytes;
    }

    /** Copies a page into {@code target}, and verifies that copy. */
    private void readPage(int page, byte[] target, int targetOffset) {
        int offset = page << PAGE_SHIFT;
        int length = getPageLength(page);
        if (remote != null) {
            remote.loader.loadRange(offset, length);
            remote.loader.loadRange(contentBytes + page * Integer.BYTES, Integer.BYTES);
        } else if (!prefetchedPages[page]) {
            prefetchPages(page);
        }
        try {
            file.copyBytes(offset, target, targetOffset, length);
            int expected = file.copyInt(contentBytes + page * Integer.BYTES);
            int actual = Checksums.computeCrc32c(target, targetOffset, length);
            if (actual != expected) {
                throw reportCorruption("checksum=" + actual + " at offset=" + offset + ", expected " + expected);
            }
        } catch (InternalError e) {
            throw reportCorruption("the page at offset=" + offset + " is unreadable: " + e.getMessage());
        }
    }
}
