package io.seqstore.node.snapshot;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.OperationType;
import io.seqstore.node.archive.ShardBlobs;
import io.seqstore.node.snapshot.blob.BlobInputStream;
import io.seqstore.storage.History;
import io.seqstore.storage.io.DataFile;
import io.seqstore.storage.io.FileFormat;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and reads an increment: a header, then stored batches as they are, with their checksums. */
final class IncrementFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(IncrementFile.class);
    private static final int READ_BYTES = 1 << 20;

    private IncrementFile() {}

    /** Durably writes the operations of an inclusive range. */
    static Snapshot.Increment writeRange(Repository repository, History history, long fromSeqNo, long toSeqNo)
            throws IOException {
        UUID fileId = UUID.randomUUID();
        RangeWriter writer = new RangeWriter();
        repository
                .getStore()
                .createBlob(
                        Repository.getIncrementKey(fileId),
                        output -> writer.writeBatches(output, history, fromSeqNo, toSeqNo));
        return new Snapshot.Increment(
                fileId, fromSeqNo, toSeqNo, writer.sizeBytes, writer.digest, writer.lastOperation);
    }

    private static final class RangeWriter {
        private long sizeBytes = FileFormat.HEADER_BYTES;
        private long digest;
        private Snapshot.@Nullable OperationIdentity lastOperation;

        void writeBatches(OutputStream output, History history, long fromSeqNo, long toSeqNo) throws IOException {
            output.write(FileFormat.SNAPSHOT_INCREMENT.createHeader().toByteArray());
            for (long nextSeqNo = fromSeqNo; nextSeqNo <= toSeqNo; ) {
                List<Batch> batches = history.readOverlappingBatches(nextSeqNo, toSeqNo, READ_BYTES);
                for (Batch stored : batches) {
                    Batch batch = BatchBuilder.sliceBatch(stored, nextSeqNo, toSeqNo);
                    output.write(batch.getBuffer(), batch.getOffset(), batch.getEncodedLength());
                    sizeBytes += batch.getEncodedLength();
                    digest = DataFile.extendDigest(digest, batch.getChecksum());
                    if (batch.getOperationCount() > 0) {
                        lastOperation =
                                Snapshot.OperationIdentity.of(batch.getOperation(batch.getOperationCount() - 1));
                    }
                }
                nextSeqNo = (batches.isEmpty() ? toSeqNo : batches.getLast().getLastSeqNo()) + 1;
            }
        }
    }

    /** Passes each verified batch of {@code shard} to {@code consumer}, in order. */
    static void readBatches(Repository repository, Snapshot.Shard shard, Consumer<Batch> consumer) throws IOException {
        if (shard.archived() != null) {
            new ShardBlobs(repository.getStore(), shard.archived().snapshotName())
                    .openHistory(shard.archived().content())
                    .forEachBatch(consumer);
        }
        for (Snapshot.Increment increment : shard.increments()) {
            String key = Repository.getIncrementKey(increment.fileId());
            Path path = repository.describeKey(key);
            try (InputStream input = new BlobInputStream(repository.getStore(), key)) {
                FileFormat.SNAPSHOT_INCREMENT.verifyHeader(
                        readRemainder(input, new byte[0], FileFormat.HEADER_BYTES), path);
                readIncrement(input, increment, consumer);
            } catch (CorruptDataException e) {
                throw new CorruptDataException(path + " is corrupt: " + e.getReason(), e);
            }
        }
    }

    /** Returns {@code prefix}, extended from {@code input} to {@code length} bytes. */
    private static byte[] readRemainder(InputStream input, byte[] prefix, int length) throws IOException {
        byte[] bytes = Arrays.copyOf(prefix, length);
        if (input.readNBytes(bytes, prefix.length, length - prefix.length) < length - prefix.length) {
            throw new CorruptDataException("the file is truncated");
        }
        return bytes;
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

    private static void readIncrement(InputStream input, Snapshot.Increment increment, Consumer<Batch> consumer)
            throws IOException {
        long digest = 0;
        for (long offset = FileFormat.HEADER_BYTES; offset < increment.sizeBytes(); ) {
            byte[] prefix = readRemainder(input, new byte[0], Batch.PREFIX_BYTES);
            int length = Batch.peekEncodedLength(prefix, 0);
            if (length < Batch.PREFIX_BYTES
                    || length
                            > Math.min(
                                    increment.sizeBytes() - offset,
                                    Runtime.getRuntime().maxMemory() / 4)) {
                throw new CorruptDataException("the batch at offset=" + offset + " has length=" + length);
            }
            Batch batch = Batch.wrap(readRemainder(input, prefix, length));
            consumer.accept(batch);
            digest = DataFile.extendDigest(digest, batch.getChecksum());
            offset += length;
        }
        if (digest != increment.digest()) {
            throw new CorruptDataException("digest=" + digest + ", expected " + increment.digest());
        }
    }
}
