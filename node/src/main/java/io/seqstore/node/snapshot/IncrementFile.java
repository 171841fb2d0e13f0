package io.seqstore.node.snapshot;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.storage.History;
import io.seqstore.storage.io.DataFile;
import io.seqstore.storage.io.FileFormat;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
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
        AtomicReference<Snapshot.Increment> increment = new AtomicReference<>();
        repository
                .getStore()
                .createBlob(
                        Repository.getIncrementKey(fileId),
                        output -> increment.set(writeBatches(output, fileId, history, fromSeqNo, toSeqNo)));
        return Objects.requireNonNull(increment.get());
    }

    /** Passes each verified batch of {@code shard} to {@code consumer}, in order. */
    static void readBatches(Repository repository, Snapshot.Shard shard, Consumer<Batch> consumer) throws IOException {
        for (Snapshot.Increment increment : shard.increments()) {
            String key = Repository.getIncrementKey(increment.fileId());
            try (DataInputStream input = new DataInputStream(
                    new BufferedInputStream(repository.getStore().openBlob(key), READ_BYTES))) {
                byte[] header = new byte[FileFormat.HEADER_BYTES];
                input.readFully(header);
                FileFormat.SNAPSHOT_INCREMENT.verifyHeader(header, Path.of(key));
                readIncrement(input, increment, consumer);
            } catch (CorruptDataException | EOFException e) {
                String reason = e instanceof CorruptDataException corruption
                        ? corruption.getReason()
                        : "it has less than sizeBytes=" + increment.sizeBytes();
                throw new CorruptDataException(repository.getLocation() + "/" + key + " is corrupt: " + reason, e);
            }
        }
    }

    /** Returns whether every increment of {@code shard} can be read and has its checksums. */
    static boolean isIntact(Repository repository, Snapshot.Shard shard) {
        try {
            readBatches(repository, shard, _ -> {});
            return true;
        } catch (IOException | CorruptDataException failure) {
            LOGGER.warn("an earlier snapshot is damaged, so its shard is copied in full: {}", failure.toString());
            return false;
        }
    }

    private static Snapshot.Increment writeBatches(
            OutputStream output, UUID fileId, History history, long fromSeqNo, long toSeqNo) throws IOException {
        long digest = 0;
        long sizeBytes = FileFormat.HEADER_BYTES;
        Snapshot.OperationIdentity lastOperation = null;
        output.write(FileFormat.SNAPSHOT_INCREMENT.createHeader().toByteArray());
        for (long nextSeqNo = fromSeqNo; nextSeqNo <= toSeqNo; ) {
            List<Batch> batches = history.readPortableBatches(nextSeqNo, toSeqNo, READ_BYTES);
            for (Batch stored : batches) {
                Batch batch = BatchBuilder.sliceBatch(stored, nextSeqNo, toSeqNo);
                output.write(batch.getBuffer(), batch.getOffset(), batch.getEncodedLength());
                sizeBytes += batch.getEncodedLength();
                digest = DataFile.extendDigest(digest, batch.getChecksum());
                if (batch.getOperationCount() > 0) {
                    lastOperation = Snapshot.OperationIdentity.of(batch.getOperation(batch.getOperationCount() - 1));
                }
            }
            nextSeqNo = (batches.isEmpty() ? toSeqNo : batches.getLast().getLastSeqNo()) + 1;
        }
        return new Snapshot.Increment(fileId, fromSeqNo, toSeqNo, sizeBytes, digest, lastOperation);
    }

    private static void readIncrement(DataInputStream input, Snapshot.Increment increment, Consumer<Batch> consumer)
            throws IOException {
        long digest = 0;
        byte[] prefix = new byte[Batch.PREFIX_BYTES];
        for (long offset = FileFormat.HEADER_BYTES; offset < increment.sizeBytes(); ) {
            input.readFully(prefix);
            int length = Batch.peekEncodedLength(prefix, 0);
            long maxLength = Math.min(
                    increment.sizeBytes() - offset, Runtime.getRuntime().maxMemory() / 4);
            if (length < prefix.length || length > maxLength) {
                throw new CorruptDataException("the batch at offset=" + offset + " has length=" + length);
            }
            byte[] bytes = Arrays.copyOf(prefix, length);
            input.readFully(bytes, prefix.length, length - prefix.length);
            Batch batch = Batch.wrap(bytes);
            consumer.accept(batch);
            digest = DataFile.extendDigest(digest, batch.getChecksum());
            offset += length;
        }
        if (digest != increment.digest()) {
            throw new CorruptDataException("digest=" + digest + ", expected " + increment.digest());
        }
    }
}
