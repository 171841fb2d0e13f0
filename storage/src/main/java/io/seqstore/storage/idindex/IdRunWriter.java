package io.seqstore.storage.idindex;

import io.seqstore.common.Checksums;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.storage.io.BufferedFileWriter;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.DataFile;
import io.seqstore.storage.io.DiskFile;
import io.seqstore.storage.io.FileFormat;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Streams entries, in sort key order, into a new run. Its memory does not depend on their number. */
final class IdRunWriter implements Closeable {
    private static final int MAX_BUFFER_BYTES = 1 << 17;

    private final CopyDirectory directory;
    private final long fileNumber;
    private final int bucketCount;
    private final DiskFile file;
    private final BufferedFileWriter slotWriter;
    private final BufferedFileWriter bucketWriter;
    private final byte[] slot = new byte[BucketSlot.SLOT_BYTES];
    private final WireWriter bucket = new WireWriter();
    private int bucketIndex;
    private long entryCount;
    private long newestRequestMillis;
    private long digest;

    /** @param newestRequestMillis covers the references among the entries, which have no timestamp */
    IdRunWriter(CopyDirectory directory, long maxEntryCount, long newestRequestMillis) throws IOException {
        this.newestRequestMillis = newestRequestMillis;
        this.directory = directory;
        fileNumber = directory.allocateFileNumber();
        bucketCount = Math.toIntExact(maxEntryCount / BucketSlot.ENTRIES_PER_BUCKET + 1);
        file = directory.disk().openForWrite(directory.resolveDataFile(fileNumber, IdRun.EXTENSION));
        int bufferBytes = (int) Math.min(MAX_BUFFER_BYTES, 1024L * bucketCount);
        slotWriter = new BufferedFileWriter(file, 0, ByteBuffer.allocate(bufferBytes));
        bucketWriter =
                new BufferedFileWriter(file, BucketSlot.getSlotOffset(bucketCount), ByteBuffer.allocate(bufferBytes));
        slotWriter.writeBytes(Arrays.copyOf(FileFormat.ID_RUN.createHeader().toByteArray(), BucketSlot.SLOT_BYTES));
    }

    void appendEntry(IdEntry entry) throws IOException {
        writeBucketsBefore(BucketSlot.getBucketIndex(entry.hash(), bucketCount));
        BucketSlot.addKey(slot, IdKey.getShortHash(entry.hash()));
        entry.writeTo(bucket);
        entryCount++;
        newestRequestMillis = Math.max(newestRequestMillis, entry.getRequestMillis());
    }

    /** Completes and syncs the file. */
    IdRun finishRun() throws IOException {
        writeBucketsBefore(bucketCount);
        slotWriter.flush();
        bucketWriter.flush();
        file.sync();
        return new IdRun(
                directory,
                new IdRunInfo(
                        fileNumber,
                        entryCount,
                        bucketCount,
                        bucketWriter.getOffset(),
                        newestRequestMillis,
                        digest,
                        true));
    }

    private void writeBucketsBefore(int endIndex) throws IOException {
        for (; bucketIndex < endIndex; bucketIndex++) {
            int checksum = Checksums.computeCrc32c(bucket.getBuffer(), 0, bucket.getLength());
            digest = DataFile.extendDigest(digest, checksum);
            bucket.writeInt(checksum);
            LittleEndian.putLong(slot, BucketSlot.BUCKET_OFFSET_FIELD, bucketWriter.getOffset());
            LittleEndian.putInt(slot, BucketSlot.BUCKET_LENGTH_FIELD, bucket.getLength());
            LittleEndian.putInt(
                    slot, BucketSlot.CHECKSUM_FIELD, Checksums.computeCrc32c(slot, 0, BucketSlot.CHECKSUM_FIELD));
            slotWriter.writeBytes(slot);
            bucketWriter.writeBytes(bucket.getBuffer(), 0, bucket.getLength());
            Arrays.fill(slot, (byte) 0);
            bucket.clear();
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
