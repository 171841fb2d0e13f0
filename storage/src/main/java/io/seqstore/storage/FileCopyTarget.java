package io.seqstore.storage;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.FaultPoints;
import io.seqstore.replication.port.FileCopyInstaller;
import io.seqstore.replication.port.InsufficientSpaceException;
import io.seqstore.storage.history.FileSet;
import io.seqstore.storage.idindex.IdRun;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.DataFile;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.DiskFile;
import io.seqstore.storage.segment.HistorySegment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * The receiving side of a file copy. Received files are named by their digest and length, so a later attempt reuses them
 * even if its stream is newer or comes from another primary.
 */
final class FileCopyTarget implements FileCopyInstaller {
    private static final String STAGED_PREFIX = "incoming-";

    /** Bounds the dirty pages that one fsync writes, and with them the delay that it causes the log. */
    private static final long SYNC_BYTES = 16 << 20;

    private final CopyDirectory directory;
    private final Disk disk;
    private final CopyGuard guard;
    private final CopyWriter writer;
    private final CopyCompactor compactor;
    private final FileCopyDescriptor descriptor;
    private final Deque<FileCopyDescriptor.Extent> missingExtents;
    private final AtomicLong verifiedBytes = new AtomicLong();
    private final LongSupplier releasableBytes;
    private final LongSupplier floodStageFreeBytes;
    private final DiskReservations.Reservation reservation;
    private final Runnable onClose;
    private long nextOffset;

    /** @param releasableBytes the most that the node deletes when a file copy reaches the flood stage */
    FileCopyTarget(
            CopyDirectory directory,
            CopyGuard guard,
            CopyWriter writer,
            CopyCompactor compactor,
            LongSupplier releasableBytes,
            LongSupplier floodStageFreeBytes,
            DiskReservations.Reservation reservation,
            Runnable onClose,
            byte[] encodedDescriptor)
            throws IOException {
        this.directory = directory;
        this.guard = guard;
        this.writer = writer;
        this.compactor = compactor;
        this.releasableBytes = releasableBytes;
        this.floodStageFreeBytes = floodStageFreeBytes;
        this.reservation = reservation;
        this.onClose = onClose;
        disk = directory.disk();
        descriptor = FileCopyDescriptor.decodeDescriptor(encodedDescriptor, directory);
        missingExtents = new ArrayDeque<>(descriptor.listExtents());
        deleteStagedFiles(
                directory, missingExtents.stream().map(this::getStagedPath).collect(Collectors.toSet()));
        skipReceivedBytes();
    }

    static void deleteStagedFiles(CopyDirectory directory, Set<Path> retainedPaths) throws IOException {
        for (String name : directory.disk().listNames(directory.path())) {
            if (name.startsWith(STAGED_PREFIX)
                    && !retainedPaths.contains(directory.path().resolve(name))) {
                directory.disk().deleteRecursively(directory.path().resolve(name));
            }
        }
    }

    @Override
    public long getNextOffset() {
        return nextOffset;
    }

    @Override
    public long getVerifiedBytes() {
        return verifiedBytes.get();
    }

    @Override
    public void writeChunk(byte[] bytes) throws IOException {
        guard.checkUsable();
        FileCopyDescriptor.Extent extent = missingExtents.peekFirst();
        long endOffset = nextOffset + bytes.length;
        if (extent == null || endOffset > extent.getEndOffset()) {
            throw new IOException(
                    "chunk of " + bytes.length + " bytes at offset=" + nextOffset + " crosses the end of a file");
        }
        long usableBytes = disk.getUsableBytes(directory.path());
        long reservedBytes = floodStageFreeBytes.getAsLong();
        // A file copy that can end within the reserve may use it, since its installation frees the stale files.
        if (usableBytes < reservedBytes && usableBytes < countMissingBytes()) {
            return; // The stale files are released only once the controller has recorded the flood stage.
        }
        try (DiskFile file = disk.openForWrite(getStagedPath(extent))) {
            file.write(nextOffset - extent.startOffset(), ByteBuffer.wrap(bytes));
            if (endOffset / SYNC_BYTES > nextOffset / SYNC_BYTES) {
                file.sync();
            }
        } catch (IOException e) {
            disk.deleteRecursively(getStagedPath(extent));
            throw e;
        }
        FaultPoints.hit("file_copy.chunk_written");
        skipReceivedBytes();
    }

    @Override
    public void commit(long historyId) throws IOException {
        if (!missingExtents.isEmpty()) {
            throw new IllegalStateException("the file copy is incomplete at offset=" + nextOffset);
        }
        compactor.runExclusively(() -> {
            guard.checkUsable();
            FileSet files = renumberFiles(descriptor.files());
            try {
                adoptStagedFiles(files);
            } catch (IOException | CorruptDataException e) {
                guard.getReclaimer().retireFiles(files.getFiles(), true);
                deleteStagedFiles(directory, Set.of());
                throw new IOException("discarded the files received in " + directory.path() + ": " + e, e);
            }
            writer.installFiles(files, descriptor, historyId);
        });
    }

    private FileSet renumberFiles(FileSet files) {
        return files.withFiles(
                files.segments().stream()
                        .map(segment -> new HistorySegment(
                                directory, segment.getInfo().withFileNumber(directory.allocateFileNumber())))
                        .toList(),
                files.runs().stream()
                        .map(run -> new IdRun(directory, run.getInfo().withFileNumber(directory.allocateFileNumber())))
                        .toList());
    }

    private void adoptStagedFiles(FileSet files) throws IOException {
        Iterator<FileCopyDescriptor.Extent> extents = descriptor.listExtents().iterator();
        for (DataFile file : files.getFiles()) {
            for (DataFile.Part part : file.getParts()) {
                Path stagedPath = getStagedPath(extents.next());
                try (DiskFile stagedFile = disk.openForWrite(stagedPath)) {
                    stagedFile.sync();
                }
                disk.rename(stagedPath, directory.resolveDataFile(file.getFileNumber(), part.extension()));
            }
            file.verifyContent(byteCount -> {
                guard.checkUsable();
                verifiedBytes.addAndGet(byteCount);
            });
        }
    }

    private void skipReceivedBytes() throws IOException {
        for (; !missingExtents.isEmpty(); missingExtents.removeFirst()) {
            FileCopyDescriptor.Extent extent = missingExtents.getFirst();
            try (DiskFile file = disk.openForWrite(getStagedPath(extent))) {
                nextOffset = extent.startOffset()
                        + Math.min(file.getSize(), extent.part().length());
            }
            if (nextOffset < extent.getEndOffset()) {
                requireSpace();
                reservation.setBytes(countMissingBytes());
                return;
            }
        }
        reservation.close();
    }

    /** Repeated for each chunk, so that of two file copies that do not fit together, one leaves its space to the other. */
    private void requireSpace() throws IOException {
        long missingBytes = countMissingBytes();
        long usableBytes = disk.getUsableBytes(directory.path());
        long extraBytes = releasableBytes.getAsLong() - floodStageFreeBytes.getAsLong();
        if (missingBytes - extraBytes > usableBytes) {
            deleteStagedFiles(directory, Set.of());
            throw new InsufficientSpaceException(missingBytes, usableBytes + extraBytes);
        }
    }

    private long countMissingBytes() {
        return missingExtents.getLast().getEndOffset() - nextOffset;
    }

    private Path getStagedPath(FileCopyDescriptor.Extent extent) {
        return directory
                .path()
                .resolve(STAGED_PREFIX + Long.toHexString(extent.file().getDigest()) + "-"
                        + extent.part().length() + extent.part().extension());
    }

    /** No file stays open between calls. */
    @Override
    public void close() {
        reservation.close();
        onClose.run();
    }
}
