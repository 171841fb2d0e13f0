package io.seqstore.storage;

import static java.util.Objects.requireNonNull;

import io.seqstore.replication.port.FileCopyStream;
import io.seqstore.storage.history.FileReclaimer;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.DiskFile;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;

/** The sending side of a file copy. It verifies each file before sending from it, so corruption fails this copy, not the receiver. */
final class FileCopySource implements FileCopyStream {
    private final CopyDirectory directory;
    private final CopyGuard guard;
    private final FileCopyDescriptor descriptor;
    private final NavigableMap<Long, FileCopyDescriptor.Extent> extentsByStartOffset = new TreeMap<>();
    private final Set<Long> verifiedFileNumbers = new HashSet<>();
    private final FileReclaimer.Epoch epoch;
    private boolean closed;

    FileCopySource(CopyDirectory directory, CopyGuard guard, CopyWriter writer, IntSupplier featureLevel) {
        this.directory = directory;
        this.guard = guard;
        synchronized (writer) {
            Manifest manifest = writer.flush();
            descriptor = new FileCopyDescriptor(
                    manifest.state().globalCheckpoint(),
                    manifest.state().termRanges(),
                    manifest.liveDocumentCount(),
                    manifest.received(),
                    manifest.files(),
                    featureLevel.getAsInt());
            epoch = guard.getReclaimer().pinEpoch();
        }
        descriptor.listExtents().forEach(extent -> extentsByStartOffset.put(extent.startOffset(), extent));
    }

    @Override
    public byte[] getDescriptor() {
        return descriptor.encodeDescriptor();
    }

    @Override
    public long getTotalBytes() {
        return descriptor.files().getSizeBytes();
    }

    @Override
    public int getFileCount() {
        return extentsByStartOffset.size();
    }

    @Override
    public synchronized byte[] readChunk(long offset, int maxBytes) {
        FileCopyDescriptor.Extent extent = requireNonNull(
                        extentsByStartOffset.floorEntry(Objects.checkIndex(offset, getTotalBytes())))
                .getValue();
        long fileNumber = extent.file().getFileNumber();
        return guard.callGuarded(() -> {
            if (closed) {
                throw new IllegalStateException("the snapshot of " + directory.path() + " is closed");
            }
            if (verifiedFileNumbers.add(fileNumber)) {
                extent.file().verifyContent(byteCount -> {});
            }
            try (DiskFile file = directory
                    .disk()
                    .openForRead(
                            directory.resolveDataFile(fileNumber, extent.part().extension()))) {
                return file.readBytes(
                        offset - extent.startOffset(), (int) Math.min(maxBytes, extent.getEndOffset() - offset));
            }
        });
    }

    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            epoch.close();
        }
    }
}
