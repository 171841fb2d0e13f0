package io.seqstore.storage.wal;

import io.seqstore.common.FaultPoints;
import io.seqstore.storage.io.BufferedFileWriter;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A log with group commit. It has no thread: any thread appends, and {@link #commitGroup} writes and syncs what has
 * accumulated. A position counts the bytes logged since the log was created; recovery does not advance it. The first
 * failed write or fsync fails the log permanently.
 */
public final class WriteAheadLog implements Closeable {
    /** Bounds the memory that recovery needs for one frame. A larger record gets a frame of its own. */
    private static final int MAX_FRAME_BYTES = 8 << 20;

    private static final int MAX_WRITE_BUFFER_BYTES = 1 << 18;

    private static final class Frame {
        final List<WalRecord> records = new ArrayList<>();
        int bodyLength;
    }

    private final WalDirectory directory;
    private final long fileBytes;

    // Guarded by this.
    private final Deque<Frame> pendingFrames = new ArrayDeque<>();
    private final AtomicLong appendedPosition = new AtomicLong();

    // Guarded by commitLock.
    private final ReentrantLock commitLock = new ReentrantLock(true);
    private final ByteBuffer writeBuffer;
    private final byte[] recordHeader = new byte[WalFormat.RECORD_HEADER_BYTES];
    private @Nullable DiskFile file;
    private long fileStartPosition;

    private final Object trimLock = new Object();
    private final LongAdder syncNanos = new LongAdder();
    private final LongAdder syncCount = new LongAdder();
    private volatile long durablePosition;
    private volatile @Nullable IOException failure;
    private volatile Runnable appendListener = () -> {};

    /**
     * Opens the log. Call {@link #recover} before anything else.
     *
     * @param fileBytes the size at which a file is sealed
     * @param newSalt an unpredictable value, used only if the log is new
     */
    public WriteAheadLog(Disk disk, Path path, long fileBytes, int newSalt) throws IOException {
        directory = new WalDirectory(disk, path, newSalt);
        this.fileBytes = fileBytes;
        writeBuffer = fileBytes < MAX_WRITE_BUFFER_BYTES
                ? ByteBuffer.allocate((int) fileBytes)
                : ByteBuffer.allocateDirect(MAX_WRITE_BUFFER_BYTES);
    }

    /**
     * Replays the log. Every record is durable before {@code visitor} receives it.
     *
     * @param minimumEndPosition a position known to have been durable; a shorter log is corrupt
     */
    public void recover(WalVisitor visitor, long minimumEndPosition) throws IOException {
        long endPosition = directory.replayFiles(visitor);
        if (endPosition < minimumEndPosition) {
            visitor.onCorruption(
                    null,
                    Long.MAX_VALUE,
                    "the write-ahead log ends at position=" + endPosition + ", but position=" + minimumEndPosition
                            + " was durable");
            endPosition = minimumEndPosition;
            directory.createFile(endPosition).close();
            directory.trimFiles(endPosition, List.of());
        }
        appendedPosition.set(endPosition);
        durablePosition = endPosition;
    }

    /** Sets a non-blocking action that runs when the first record of a group is appended. */
    public void setAppendListener(Runnable appendListener) {
        this.appendListener = appendListener;
    }

    /** Queues {@code record}, which is durable once {@link #getDurablePosition} reaches the returned position. */
    public synchronized long appendRecord(WalRecord record) {
        int recordBytes = WalFormat.RECORD_HEADER_BYTES + record.length();
        if (failure != null) {
            return Long.MAX_VALUE;
        }
        Frame frame = pendingFrames.peekLast();
        if (frame == null || frame.bodyLength > MAX_FRAME_BYTES - recordBytes) {
            frame = new Frame();
            pendingFrames.addLast(frame);
            appendedPosition.addAndGet(WalFormat.FRAME_HEADER_BYTES);
            appendListener.run();
        }
        frame.records.add(record);
        frame.bodyLength += recordBytes;
        return appendedPosition.addAndGet(recordBytes);
    }

    public long getAppendedPosition() {
        return appendedPosition.get();
    }

    public long getDurablePosition() {
        return durablePosition;
    }

    /** Returns the position at which recovery would start to read. */
    public long getFirstPosition() {
        return directory.getFirstPosition();
    }

    public int getSalt() {
        return directory.getFormat().salt();
    }

    public long getSyncNanos() {
        return syncNanos.sum();
    }

    public long getSyncCount() {
        return syncCount.sum();
    }

    /** Writes and syncs one frame, unless {@code position} is already durable. Returns whether it did. */
    public boolean commitGroup(long position) throws IOException {
        commitLock.lock();
        try {
            checkNotFailed();
            Frame frame = durablePosition >= position ? null : pollFrame();
            if (frame != null) {
                writeFrame(frame);
            }
            return frame != null;
        } catch (IOException | RuntimeException e) {
            throw recordFailure(e);
        } finally {
            commitLock.unlock();
        }
    }

    /** Returns once {@code position}, which an append returned, is durable. */
    public void commitThrough(long position) throws IOException {
        checkNotFailed();
        while (durablePosition < position) {
            commitGroup(position);
        }
    }

    /** Starts a new file, so that {@link #trimTo} can release everything that is durable now. */
    public void sealFile() throws IOException {
        commitLock.lock();
        try {
            checkNotFailed();
            if (file == null || durablePosition > fileStartPosition) {
                rollFile();
            }
        } catch (IOException e) {
            throw recordFailure(e);
        } finally {
            commitLock.unlock();
        }
    }

    /**
     * Releases the files that hold only records at or before {@code position}, except those that overlap one of
     * {@code retainedRanges}. Recovery still reads these.
     */
    public void trimTo(long position, List<RecordRange> retainedRanges) throws IOException {
        synchronized (trimLock) {
            directory.trimFiles(position, retainedRanges);
        }
    }

    /** Deletes released files instead of keeping them for reuse. */
    public void deleteSpareFiles() throws IOException {
        directory.deleteSpareFiles();
    }

    private synchronized @Nullable Frame pollFrame() {
        return pendingFrames.pollFirst();
    }

    private void writeFrame(Frame frame) throws IOException {
        DiskFile target = file == null || durablePosition - fileStartPosition >= fileBytes ? rollFile() : file;
        WalFormat format = directory.getFormat();
        BufferedFileWriter writer = new BufferedFileWriter(target, durablePosition - fileStartPosition, writeBuffer);
        writer.writeBytes(format.encodeFrameHeader(durablePosition, frame.bodyLength));
        for (WalRecord record : frame.records) {
            WalFormat.encodeRecordHeader(record, fileStartPosition + writer.getOffset(), recordHeader);
            writer.writeBytes(recordHeader);
            writer.writeBytes(record.buffer(), record.offset(), record.length());
        }
        writer.flush();
        FaultPoints.hit("wal.before_fsync");
        long startNanos = System.nanoTime();
        target.sync();
        syncNanos.add(System.nanoTime() - startNanos);
        syncCount.increment();
        FaultPoints.hit("wal.after_fsync");
        // The end marker proves to recovery that this frame was synced, even if no frame follows.
        long endPosition = fileStartPosition + writer.getOffset();
        writer.writeBytes(format.encodeFrameHeader(endPosition, 0));
        writer.flush();
        durablePosition = endPosition;
    }

    private DiskFile rollFile() throws IOException {
        if (file != null) {
            file.close();
        }
        file = directory.createFile(durablePosition);
        fileStartPosition = durablePosition;
        return file;
    }

    private void checkNotFailed() throws IOException {
        IOException cause = failure;
        if (cause != null) {
            throw cause;
        }
    }

    private synchronized IOException recordFailure(Exception cause) {
        if (failure == null) {
            failure =
                    new IOException("the write-ahead log stopped at position=" + durablePosition + ": " + cause, cause);
            pendingFrames.clear();
        }
        return failure;
    }

    /** Closes the log without committing queued records. */
    @Override
    public void close() throws IOException {
        commitLock.lock();
        try {
            recordFailure(new ClosedChannelException());
            if (file != null) {
                file.close();
            }
        } finally {
            commitLock.unlock();
        }
    }
}
