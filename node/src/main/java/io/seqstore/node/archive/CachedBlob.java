package io.seqstore.node.archive;

import io.seqstore.common.RemoteFile;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A blob that is read by copying, in regions that are evicted one by one. Thread-safe. */
final class CachedBlob implements RemoteFile {
    private static final int REGION_CHUNK_COUNT = 256;
    private static final int REGION_BYTES = REGION_CHUNK_COUNT * ChunkedBlob.CHUNK_BYTES;

    private static final ThreadLocal<@Nullable Scan> CURRENT_SCAN = new ThreadLocal<>();

    /** @param directory identifies the blob, and does not retain it */
    private record Scan(Path directory, ScanDetector detector) {}

    private final CachedFile.Context context;
    private final ChunkedBlob blob;
    private final Path directory;
    private final Map<Integer, CachedFile> regions = new ConcurrentHashMap<>();

    CachedBlob(CachedFile.Context context, ChunkedBlob blob, Path directory) {
        this.context = context;
        this.blob = blob;
        this.directory = directory;
    }

    @Override
    public byte[] readRange(long offset, int length) {
        blob.requireRange(offset, length);
        readAhead(offset);
        if (length > 0 && getRemainingBytes(offset) >= length) {
            return getRegion(offset).readRange(offset, length);
        }
        prefetchRange(offset, length);
        byte[] bytes = new byte[length];
        for (int copied = 0; copied < length; ) {
            int count = Math.min(length - copied, getRemainingBytes(offset + copied));
            System.arraycopy(getRegion(offset + copied).readRange(offset + copied, count), 0, bytes, copied, count);
            copied += count;
        }
        return bytes;
    }

    @Override
    public void prefetchRange(long offset, int length) {
        long endOffset = Math.min(blob.length(), offset + length);
        for (long start = offset; start < endOffset; start += getRemainingBytes(start)) {
            getRegion(start).prefetchRange(start, (int) Math.min(endOffset - start, getRemainingBytes(start)));
        }
    }

    void close() {
        regions.values().forEach(CachedFile::close);
    }

    private void readAhead(long offset) {
        Scan scan = CURRENT_SCAN.get();
        if (scan == null || !scan.directory.equals(directory)) {
            scan = new Scan(directory, new ScanDetector());
            CURRENT_SCAN.set(scan);
        }
        ScanDetector.Range range = offset < blob.length()
                ? scan.detector.recordRead(offset, getRegion(offset).hasRange(offset, 1))
                : null;
        if (range != null) {
            prefetchRange(range.offset(), range.length());
        }
    }

    private static int getRemainingBytes(long offset) {
        return REGION_BYTES - (int) (offset % REGION_BYTES);
    }

    private CachedFile getRegion(long offset) {
        return regions.computeIfAbsent(
                (int) (offset / REGION_BYTES),
                region -> new CachedFile(
                        context,
                        blob,
                        region * REGION_CHUNK_COUNT,
                        Math.min(blob.getChunkCount(), (region + 1) * REGION_CHUNK_COUNT),
                        directory.resolve(region + ".data")));
    }
}
