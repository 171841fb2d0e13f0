package io.seqstore.storage.wal;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.ShardId;
import io.seqstore.storage.io.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A log with group commit. It has no thread: any thread appends, and {@link #commitGroup} writes and syncs what has
 * accumulated. A position counts the bytes logged since the log was created, with padding; recovery does not advance it. The first
 * failed write or fsync fails the log permanently.
 */
public final class WriteAheadLog implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(WriteAheadLog.class);

    /** Bounds the memory that recovery needs for one frame. A larger record gets a frame of its own. */
    private static final int MAX_FRAME_BYTES = 8 << 20;

    private static final int MAX_WRITE_BUFFER_BYTES = 1 << 18;

    /** The tiny files of a simulation get smaller sectors, so that their frames span several. */
    private static final int MIN_SECTORS_PER_FILE = 16;

    private static final class Frame {
        final List<WalRecord> records = new ArrayList<>();
        int bodyLength;
    }

    private final WalDirectory directory;
    private final long fileBytes;

    // Guarded by this.
    private final Deque<Frame> pendingFrames = new ArrayDeque<>();
    private volatile long appendedPosition;

    // Guarded by commitLock.
    private final ReentrantLock commitLock = new ReentrantLock(true);
    private final ByteBuffer writeBuffer;
    private final byte[] recordHeader = new byte[WalFormat.RECORD_HEADER_BYTES];
    private final PositionMarker marker;
    private @Nullable WalFile file;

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
        directory = new WalDirectory(disk, path, createFormat(fileBytes, newSalt));
        marker = directory.openMarker();
        this.fileBytes = fileBytes;
        writeBuffer = fileBytes < MAX_WRITE_BUFFER_BYTES
                ? ByteBuffer.allocate((int) fileBytes)
                : ByteBuffer.allocateDirect(MAX_WRITE_BUFFER_BYTES);
    }

    /**
     * Replaces a damaged control file with one that includes every log file, so that their records stay readable. Whether
     * a file is missing is then unknown.
     */
    public static void rebuildControlFile(Disk disk, Path path, long fileBytes, int newSalt) throws IOException {
        WalDirectory.rebuildControlFile(disk, path, createFormat(fileBytes, newSalt));
    }

    private static WalFormat createFormat(long fileBytes, int salt) {
        return new WalFormat(
                salt, (int) Math.min(WalFormat.MAX_SECTOR_BYTES, Long.highestOneBit(fileBytes / MIN_SECTORS_PER_FILE)));
    }

    /**
     * Replays the log. Every record is durable before {@code visitor} receives it.
     *
     * @param knownPosition a position known to have been durable, as each flushed one is; a shorter log is corrupt
     */
    public void recover(WalVisitor visitor, long knownPosition) throws IOException {
        long minimumEndPosition = directory.getFlushedPositions().values().stream()
                .reduce(Math.max(knownPosition, marker.getPosition()), Math::max);
        long endPosition = directory.replayFiles(visitor);
        if (!verifyEndPosition(visitor, endPosition, minimumEndPosition)) {
            endPosition = minimumEndPosition;
            directory.createFile(endPosition).close();
            directory.trimFiles(endPosition, visitor.listRetainedRanges());
        }
        try {
            // The last frame may have been synced without its marker, and will be acknowledged now.
            marker.advanceTo(endPosition);
        } catch (IOException e) {
            if (marker.getPosition() > 0) {
                throw e;
            }
            // A node must start with a full disk, on which the first marker may not fit. The next commit creates it.
            LOGGER.warn("cannot create the position marker of the write-ahead log: {}", e.toString());
        }
        appendedPosition = endPosition;
        durablePosition = endPosition;
    }

    /** Replays the log of a stopped node, as {@link #recover} does. */
    public static void replayExistingLog(Disk disk, Path path, WalVisitor visitor) throws IOException {
        WalDirectory directory = new WalDirectory(disk, path, null);
        long endPosition = directory.replayFiles(visitor);
        var _ = verifyEndPosition(visitor, endPosition, directory.openMarker().getPosition());
    }

    /** Returns whether the log reaches {@code minimumEndPosition}. Otherwise any copy may have lost records. */
    private static boolean verifyEndPosition(WalVisitor visitor, long endPosition, long minimumEndPosition)
            throws IOException {
        if (endPosition < minimumEndPosition) {
            visitor.onCorruption(
                    null,
                    Long.MAX_VALUE,
                    "the write-ahead log ends at position=" + endPosition + ", but position=" + minimumEndPosition
                            + " was durable");
        }
        return endPosition >= minimumEndPosition;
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
        long position = appendedPosition;
        Frame frame = pendingFrames.peekLast();
        if (frame == null || frame.bodyLength > MAX_FRAME_BYTES - recordBytes) {
            frame = new Frame();
            pendingFrames.addLast(frame);
            position = directory.getFormat().alignToSector(position) + WalFormat.FRAME_HEADER_BYTES;
        }
        frame.records.add(record);
        frame.bodyLength += recordBytes;
        appendedPosition = position + recordBytes;
        if (frame.records.size() == 1) {
            appendListener.run();
        }
        return appendedPosition;
    }

    public long getAppendedPosition() {
        return appendedPosition;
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
        } catch (Error e) {
            // The frame has left the queue, so no other thread may write the next one.
            var _ = recordFailure(e);
            throw e;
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

    /** Has the files of the durable records deleted instead of recycled, so that no later file holds their stale bytes. */
    public void stopRecyclingDurableFiles() {
        commitLock.lock();
        try {
            directory.stopRecyclingBefore(durablePosition);
        } finally {
            commitLock.unlock();
        }
    }

    /** Starts a new file, so that {@link #trimTo} can release everything that is durable now. */
    public void sealFile() throws IOException {
        commitLock.lock();
        try {
            checkNotFailed();
            if (file == null || durablePosition > file.getStartPosition()) {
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

    /** Removes everything from the retained files that the copies which retain them do not need. */
    public void eraseRetainedFiles() throws IOException {
        synchronized (trimLock) {
            directory.eraseRetainedFiles();
        }
    }

    /** Has each later {@link #trimTo} store that the shard's copy has a durable manifest at {@code position}. */
    public void recordFlush(ShardId shardId, long position) {
        directory.getFlushedPositions().merge(shardId, position, Math::max);
    }

    /** Returns the position through which the log may have released the records of the shard's copy. */
    public long getFlushedPosition(ShardId shardId) {
        return directory.getFlushedPositions().getOrDefault(shardId, directory.getUnlistedPosition());
    }

    /** Forgets the flushed position of a copy that is durably deleted. */
    public void removeShard(ShardId shardId) {
        directory.getFlushedPositions().remove(shardId);
    }

    /** Deletes released files instead of keeping them for reuse. */
    public void deleteSpareFiles() throws IOException {
        directory.deleteSpareFiles();
    }

    private synchronized @Nullable Frame pollFrame() {
        return pendingFrames.pollFirst();
    }

    private void writeFrame(Frame frame) throws IOException {
        WalFile target = file == null || durablePosition - file.getStartPosition() >= fileBytes ? rollFile() : file;
        WalFormat format = directory.getFormat();
        WalFile.FrameWriter writer = target.startFrame(durablePosition, writeBuffer);
        writer.writeBytes(format.encodeFrameHeader(durablePosition, frame.bodyLength));
        long position = format.alignToSector(durablePosition) + WalFormat.FRAME_HEADER_BYTES;
        for (WalRecord record : frame.records) {
            WalFormat.encodeRecordHeader(record, position, recordHeader);
            writer.writeBytes(recordHeader);
            writer.writeBytes(record.buffer(), record.offset(), record.length());
            position += WalFormat.RECORD_HEADER_BYTES + record.length();
        }
        writer.finishFrame();
        FaultPoints.hit("wal.before_fsync");
        long startNanos = System.nanoTime();
        target.sync();
        syncNanos.add(System.nanoTime() - startNanos);
        syncCount.increment();
        FaultPoints.hit("wal.after_fsync");
        // With the end marker, recovery also detects damage that resembles an unwritten sector.
        target.writeEndMarker(position);
        if (marker.getPosition() <= target.getStartPosition()) {
            marker.advanceTo(position);
        }
        durablePosition = position;
    }

    private WalFile rollFile() throws IOException {
        if (file != null) {
            file.close();
        }
        file = directory.createFile(durablePosition);
        return file;
    }

    private void checkNotFailed() throws IOException {
        IOException cause = failure;
        if (cause != null) {
            throw cause;
        }
    }

    private synchronized IOException recordFailure(Throwable cause) {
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
