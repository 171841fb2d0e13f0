package io.seqstore.storage.io;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** The cached and the durable content of one file of a {@link MemoryDisk}. */
final class MemoryInode {
    private record DirtyRange(int start, int end) {}

    private final List<DirtyRange> dirtyRanges = new ArrayList<>();
    private byte[] cachedBytes = new byte[0];
    private byte[] durableBytes = new byte[0];
    private int size;
    private int durableSize;

    /** The length of the durable prefix that no unsynced truncation affects. */
    private int untruncatedSize;

    synchronized void write(int offset, ByteBuffer source) {
        int end = offset + source.remaining();
        if (end > cachedBytes.length) {
            cachedBytes = Arrays.copyOf(cachedBytes, Math.max(end, 2 * cachedBytes.length));
            durableBytes = Arrays.copyOf(durableBytes, cachedBytes.length);
        }
        source.get(cachedBytes, offset, end - offset);
        size = Math.max(size, end);
        dirtyRanges.add(new DirtyRange(offset, end));
    }

    synchronized void read(int offset, ByteBuffer target) {
        target.put(cachedBytes, offset, target.remaining());
    }

    synchronized int getSize() {
        return size;
    }

    synchronized MemorySegment getMemory() {
        return MemorySegment.ofArray(cachedBytes).asSlice(0, size);
    }

    synchronized void truncate(int newSize) {
        if (newSize < size) {
            Arrays.fill(cachedBytes, newSize, size, (byte) 0);
            size = newSize;
            untruncatedSize = Math.min(untruncatedSize, newSize);
        }
    }

    synchronized void sync() {
        Arrays.fill(durableBytes, untruncatedSize, durableSize, (byte) 0);
        for (DirtyRange range : dirtyRanges) {
            System.arraycopy(cachedBytes, range.start, durableBytes, range.start, range.end - range.start);
        }
        durableSize = size;
        untruncatedSize = size;
        markClean();
    }

    /** After a failed fsync, Linux keeps the pages readable but never writes them. */
    synchronized void markClean() {
        dirtyRanges.clear();
    }

    synchronized void corruptByte(int offset) {
        cachedBytes[offset] = (byte) ~cachedBytes[offset];
        durableBytes[offset] = (byte) ~durableBytes[offset];
    }

    synchronized MemoryInode copyAfterPowerLoss(RandomGenerator random) {
        MemoryInode copy = new MemoryInode();
        copy.cachedBytes = durableBytes.clone();
        copy.size = durableSize;
        for (DirtyRange range : dirtyRanges) {
            if (random.nextBoolean()) {
                int start = random.nextInt(4) == 0 ? random.nextInt(range.start, range.end + 1) : range.start;
                int end = random.nextInt(4) == 0 ? random.nextInt(start, range.end + 1) : range.end;
                System.arraycopy(cachedBytes, start, copy.cachedBytes, start, end - start);
                copy.size = Math.max(copy.size, end);
            }
        }
        copy.durableBytes = copy.cachedBytes.clone();
        copy.durableSize = copy.size;
        copy.untruncatedSize = copy.size;
        return copy;
    }
}
