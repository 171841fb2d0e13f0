package io.seqstore.node.snapshot;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.OperationType;
import io.seqstore.storage.History;
import io.seqstore.storage.io.BufferedFileWriter;
import io.seqstore.storage.io.DataFile;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.DiskFile;
import io.seqstore.storage.io.FileFormat;
import io.seqstore.storage.io.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and reads an increment: a header, then stored batches as they are, with their checksums. */
final class IncrementFile {
    static final String SUFFIX = ".batches";

    private static final Logger LOGGER = LoggerFactory.getLogger(IncrementFile.class);
    private static final int READ_BYTES = 1 << 20;
    private static final Disk DISK = new LocalDisk();

    private IncrementFile() {}

    /** Durably writes the operations of an inclusive range. */
    static Snapshot.Increment writeRange(Repository repository, History history, long fromSeqNo, long toSeqNo)
            throws IOException {
        UUID fileId = UUID.randomUUID();
        Path path = repository.resolveIncrement(fileId);
        long digest = 0;
        Snapshot.OperationIdentity lastOperation = null;
        try (DiskFile file = DISK.openForWrite(path)) {
            BufferedFileWriter writer = new BufferedFileWriter(file, 0, ByteBuffer.allocate(READ_BYTES));
            writer.writeBytes(FileFormat.SNAPSHOT_INCREMENT.createHeader().toByteArray());
            for (long nextSeqNo = fromSeqNo; nextSeqNo <= toSeqNo; ) {
                List<Batch> batches = history.readOverlappingBatches(nextSeqNo, toSeqNo, READ_BYTES);
                for (Batch stored : batches) {
                    Batch batch = BatchBuilder.sliceBatch(stored, nextSeqNo, toSeqNo);
                    writer.writeBytes(batch.getBuffer(), batch.getOffset(), batch.getEncodedLength());
                    digest = DataFile.extendDigest(digest, batch.getChecksum());
                    if (batch.getOperationCount() > 0) {
                        lastOperation =
                                Snapshot.OperationIdentity.of(batch.getOperation(batch.getOperationCount() - 1));
                    }
                }
                nextSeqNo = (batches.isEmpty() ? toSeqNo : batches.getLast().getLastSeqNo()) + 1;
            }
            writer.flush();
            file.sync();
            DISK.syncDirectory(requireNonNull(path.getParent()));
            return new Snapshot.Increment(fileId, fromSeqNo, toSeqNo, writer.getOffset(), digest, lastOperation);
        }
    }

    /** Passes each verified batch of {@code shard} to {@code consumer}, in order. */
    static void readBatches(Repository repository, Snapshot.Shard shard, Consumer<Batch> consumer) throws IOException {
        for (Snapshot.Increment increment : shard.increments()) {
            Path path = repository.resolveIncrement(increment.fileId());
            try (DiskFile file = DISK.openForRead(path)) {
                FileFormat.SNAPSHOT_INCREMENT.verifyHeader(file.readBytes(0, FileFormat.HEADER_BYTES), path);
                readIncrement(file, increment, consumer);
            } catch (CorruptDataException e) {
                throw new CorruptDataException(path + " is corrupt: " + e.getReason(), e);
            }
        }
    }

    /**
     * Returns whether every increment of {@code shard} has its checksums, and none has a delete up to {@code
     * unreplayableSeqNo}. The copy has dropped the source of such a document, so a new snapshot must not hold it.
     */
    static boolean isReusable(Repository repository, Snapshot.Shard shard, long unreplayableSeqNo) {
        try {
            AtomicBoolean hasErasedSource = new AtomicBoolean();
            readBatches(repository, shard, batch -> {
                int endIndex = batch.isAppendOnly() ? 0 : batch.findCeilingIndex(unreplayableSeqNo + 1);
                if (IntStream.range(0, endIndex).anyMatch(index -> batch.getType(index) == OperationType.DELETE)) {
                    hasErasedSource.set(true);
                }
            });
            return !hasErasedSource.get();
        } catch (IOException | CorruptDataException failure) {
            LOGGER.warn("an earlier snapshot is damaged, so its shard is copied in full: {}", failure.toString());
            return false;
        }
    }

    private static void readIncrement(DiskFile file, Snapshot.Increment increment, Consumer<Batch> consumer)
            throws IOException {
        long digest = 0;
        for (long offset = FileFormat.HEADER_BYTES; offset < increment.sizeBytes(); ) {
            byte[] prefix = file.readBytes(offset, Batch.PREFIX_BYTES);
            int length = Batch.peekEncodedLength(prefix, 0);
            if (length < 0
                    || length
                            > Math.min(
                                    increment.sizeBytes() - offset,
                                    Runtime.getRuntime().maxMemory() / 4)) {
                throw new CorruptDataException("the batch at offset=" + offset + " has length=" + length);
            }
            Batch batch = Batch.wrap(file.readBytes(offset, length));
            consumer.accept(batch);
            digest = DataFile.extendDigest(digest, batch.getChecksum());
            offset += length;
        }
        if (digest != increment.digest()) {
            throw new CorruptDataException("digest=" + digest + ", expected " + increment.digest());
        }
    }
}
