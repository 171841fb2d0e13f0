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
 * The bytes of a segment file. Thread-safe. Readers verify each page before its first use, so corrupt bytes are not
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
    private static final ThreadLocal<byte[]> PAGE_BUFFERS = ThreadLocal.withInitial(() -> new byte[PAGE_BYTES]);

    final MappedBytes data;

    private final Function<String, CorruptDataException> corruptionReporter;
    private final int contentBytes;

    /** Null for a local file. */
    private final @Nullable Remote remote;

    /** What opening a segment reads from its end. An archive stores it apart, so that one request opens all segments. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Outline(int contentBytes, byte[] fieldDirectory) {}

    private record Remote(Outline outline, RangeLoader loader) {}

    /** Shared without synchronization: a lost update only repeats a verification. */
    private final boolean[] verifiedPages;

    /** The pages that have been requested from the disk once. Every search verifies a page, but only the first prefetches it. */
    private final boolean[] prefetchedPages;

    /** {@code corruptionReporter} receives the description of a defect, and returns the exception to throw. */
    public SegmentData(MemorySegment memory, Function<String, CorruptDataException> corruptionReporter) {
        data = new MappedBytes(memory);
        this.corruptionReporter = corruptionReporter;
        int trailerOffset = data.getLength() - TRAILER_BYTES;
        contentBytes = trailerOffset < 0 ? 0 : data.getInt(trailerOffset);
        int pageCount = Math.ceilDiv(contentBytes, PAGE_BYTES);
        if (contentBytes < Integer.BYTES
                || contentBytes + pageCount * Integer.BYTES != trailerOffset
                || data.getInt(trailerOffset + 4) != FORMAT_VERSION
                || data.getInt(trailerOffset + 8) != MAGIC) {
            throw corruptionReporter.apply("no trailer of formatVersion=" + FORMAT_VERSION);
        }
        verifiedPages = new boolean[pageCount];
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

    private SegmentData(MappedBytes data, Remote remote, Function<String, CorruptDataException> corruptionReporter) {
        this.data = data;
        this.remote = remote;
        this.corruptionReporter = corruptionReporter;
        contentBytes = remote.outline.contentBytes;
        verifiedPages = new boolean[Math.ceilDiv(contentBytes, PAGE_BYTES)];
        prefetchedPages = new boolean[0];
    }

    public Outline readOutline() {
        return remote != null ? remote.outline : new Outline(contentBytes, readFieldDirectory());
    }

    /** Returns a reader of the same bytes that tells {@code loader} which ranges it uses. */
    public SegmentData withLoader(RangeLoader loader) {
        return new SegmentData(data, new Remote(readOutline(), loader), corruptionReporter);
    }

    /** Returns null for a local file. */
    public @Nullable RangeLoader findLoader() {
        return remote == null ? null : remote.loader;
    }

    public int getSizeBytes() {
        return data.getLength();
    }

    /** Detects a truncation of the open file, after which its last page reads as zeros without a signal. */
    public void verifyLength() {
        if (remote == null && data.getInt(data.getLength() - Integer.BYTES) != MAGIC) {
            throw reportCorruption("it no longer ends with its trailer at length=" + data.getLength());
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
        verifyRange(end, Integer.BYTES);
        int offset = data.getInt(end);
        verifyRange(offset, end - offset);
        byte[] directory = new byte[end - offset];
        data.copyBytes(offset, directory, 0, directory.length);
        return directory;
    }

    /** Makes readers verify every page again, since a page can be evicted and read back damaged. */
    public void expireVerification() {
        Arrays.fill(verifiedPages, false);
    }

    /** {@code progressListener} receives the byte count of each page. */
    public void verifyAllPages(LongConsumer progressListener) {
        for (int page = 0; page < verifiedPages.length; page++) {
            verifyPage(page, page);
            progressListener.accept(PAGE_BYTES);
        }
    }

    /** Appends a range of the file, which is verified first, to {@code target}. */
    public void copyBytes(int offset, int length, WireWriter target) {
        if (offset < contentBytes) {
            verifyRange(offset, Math.min(length, contentBytes - offset));
        }
        int targetOffset = target.reserveBytes(length);
        data.copyBytes(offset, target.getBuffer(), targetOffset, length);
    }

    void verifyRange(int offset, int length) {
        int lastPage = (offset + length - 1) >> PAGE_SHIFT;
        int page = offset >> PAGE_SHIFT;
        do {
            if (!verifiedPages[page]) {
                verifyPage(page, lastPage);
            }
        } while (page++ < lastPage);
    }

    /** Reads the page at once, and after a run of prefetched pages, which suggests a scan, as many further ones. */
    private void prefetchPages(int page) {
        int runLength = 0;
        while (runLength < Math.min(page, MAX_SCAN_RUN_PAGES) && prefetchedPages[page - runLength - 1]) {
            runLength++;
        }
        int endPage = Math.min(prefetchedPages.length, page + Math.max(1, runLength));
        Arrays.fill(prefetchedPages, page, endPage, true);
        data.prefetchRange(page << PAGE_SHIFT, (endPage - page) << PAGE_SHIFT);
    }

    /** @param lastPage the end of the range that the caller needs, which an archive fetches together */
    private void verifyPage(int page, int lastPage) {
        int offset = page << PAGE_SHIFT;
        int length = Math.min(PAGE_BYTES, contentBytes - offset);
        if (remote != null) {
            remote.loader.loadRange(
                    offset, Math.min(Math.max(1, lastPage - page + 1) << PAGE_SHIFT, contentBytes - offset));
            remote.loader.loadRange(contentBytes + page * Integer.BYTES, Integer.BYTES);
        } else if (!prefetchedPages[page]) {
            prefetchPages(page);
        }
        byte[] bytes = PAGE_BUFFERS.get();
        data.copyBytes(offset, bytes, 0, length);
        int actual = Checksums.computeCrc32c(bytes, 0, length);
        int expected = data.getInt(contentBytes + page * Integer.BYTES);
        verifiedPages[page] = actual == expected;
        if (actual != expected) {
            throw reportCorruption("checksum=" + actual + " at offset=" + offset + ", expected " + expected);
        }
    }
}
