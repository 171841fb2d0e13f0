package io.seqstore.search.index.format;

import io.seqstore.common.wire.LittleEndian;
import java.lang.invoke.VarHandle;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;

/**
 * Unaligned little-endian reads of a segment's content, from heap copies of its pages. A copy is verified once and never
 * modified, so no later change of the file reaches a decoder. Bytes after the content read as zeros. Thread-safe.
 *
 * <p>The copies of all segments are evicted together when their size reaches a capacity, so a read may load its page again at any
 * time. A scan reads each page once, and a larger {@link #CAPACITY_BYTES} would only keep its garbage alive. A page that is loaded
 * again after its eviction indicates random reads, and counts towards {@link #RELOAD_CAPACITY_BYTES} instead.
 */
final class VerifiedPages {
    static final long CAPACITY_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 64, 4 << 20, 32 << 20);
    static final long RELOAD_CAPACITY_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 16, 256 << 20);

    private static final int OFFSET_MASK = SegmentData.PAGE_BYTES - 1;
    private static final int OBJECT_OVERHEAD_BYTES = 64;
    private static final byte[][] NO_PAGES = {};
    private static final boolean[] NO_EVICTIONS = {};

    /** Has every instance whose {@link #pages} is not empty. */
    private static final Queue<VerifiedPages> LOADED_INSTANCES = new ConcurrentLinkedQueue<>();

    private static final AtomicLong LOADED_BYTES = new AtomicLong();
    private static final AtomicLong RELOADED_BYTES = new AtomicLong();

    private final int contentBytes;
    private final IntFunction<byte[]> pageReader;

    /** Has null for a page that is not loaded. Shared without synchronization: a lost update only repeats a load. */
    private byte[][] pages = NO_PAGES;

    /** The pages that were evicted since {@link #dropPages}. Shared without synchronization: it only selects a capacity. */
    private boolean[] evictedPages = NO_EVICTIONS;

    /** {@code pageReader} returns a new, verified copy of the page with the given number. */
    VerifiedPages(int contentBytes, IntFunction<byte[]> pageReader) {
        this.contentBytes = contentBytes;
        this.pageReader = pageReader;
    }

    byte getByte(int offset) {
        byte[] page = getPage(offset);
        int index = offset & OFFSET_MASK;
        return index < page.length ? page[index] : 0;
    }

    int getInt(int offset) {
        byte[] page = getPage(offset);
        int index = offset & OFFSET_MASK;
        return index <= page.length - Integer.BYTES
                ? LittleEndian.getInt(page, index)
                : (int) readAcrossPages(offset, Integer.BYTES);
    }

    long getLong(int offset) {
        byte[] page = getPage(offset);
        int index = offset & OFFSET_MASK;
        return index <= page.length - Long.BYTES
                ? LittleEndian.getLong(page, index)
                : readAcrossPages(offset, Long.BYTES);
    }

    /** The range must be within the content. */
    void copyBytes(int offset, byte[] target, int targetOffset, int length) {
        int copiedBytes = 0;
        while (copiedBytes < length) {
            int index = (offset + copiedBytes) & OFFSET_MASK;
            int byteCount = Math.min(length - copiedBytes, SegmentData.PAGE_BYTES - index);
            System.arraycopy(getPage(offset + copiedBytes), index, target, targetOffset + copiedBytes, byteCount);
            copiedBytes += byteCount;
        }
    }

    boolean isLoaded(int pageNumber) {
        byte[][] current = pages;
        return pageNumber < current.length && current[pageNumber] != null;
    }

    void dropPages() {
        pages = NO_PAGES;
        evictedPages = NO_EVICTIONS;
    }

    private void evictPages() {
        byte[][] current = pages;
        pages = NO_PAGES;
        boolean[] evicted = evictedPages;
        if (evicted.length < current.length) {
            evicted = new boolean[current.length];
            evictedPages = evicted;
        }
        for (int pageNumber = 0; pageNumber < current.length; pageNumber++) {
            evicted[pageNumber] |= current[pageNumber] != null;
        }
    }

    private byte[] getPage(int offset) {
        byte[][] current = pages;
        int pageNumber = offset >>> SegmentData.PAGE_SHIFT;
        byte[] page = pageNumber < current.length ? current[pageNumber] : null;
        return page != null ? page : loadPage(pageNumber);
    }

    private long readAcrossPages(int offset, int byteCount) {
        long value = 0;
        for (int index = 0; index < byteCount; index++) {
            value |= Byte.toUnsignedLong(getByte(offset + index)) << (index * Byte.SIZE);
        }
        return value;
    }

    private byte[] loadPage(int pageNumber) {
        int pageCount = Math.ceilDiv(contentBytes, SegmentData.PAGE_BYTES);
        if (pageNumber >= pageCount) {
            return new byte[0];
        }
        byte[] page = pageReader.apply(pageNumber);
        boolean[] evicted = evictedPages;
        accountBytes(page.length, /* isReload= */ pageNumber < evicted.length && evicted[pageNumber]);
        byte[][] current = pages;
        if (current.length == 0) {
            accountBytes((long) pageCount * Integer.BYTES, /* isReload= */ false);
            current = new byte[pageCount][];
            pages = current;
            LOADED_INSTANCES.add(this);
        }
        // A thread that sees the reference must see the verified content.
        VarHandle.releaseFence();
        current[pageNumber] = page;
        return page;
    }

    private static void accountBytes(long byteCount, boolean isReload) {
        AtomicLong counter = isReload ? RELOADED_BYTES : LOADED_BYTES;
        long totalBytes = counter.addAndGet(byteCount + OBJECT_OVERHEAD_BYTES);
        if (totalBytes > (isReload ? RELOAD_CAPACITY_BYTES : CAPACITY_BYTES)
                && counter.compareAndSet(totalBytes, byteCount)) {
            (isReload ? LOADED_BYTES : RELOADED_BYTES).set(0);
            // Other threads add instances meanwhile, which belong to the next round.
            for (int count = LOADED_INSTANCES.size(); count > 0; count--) {
                VerifiedPages instance = LOADED_INSTANCES.poll();
                if (instance != null) {
                    instance.evictPages();
                }
            }
        }
    }
}
