package io.seqstore.storage.idindex;

import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireReader;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.storage.io.CheckedFile;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.DataFile;
import io.seqstore.storage.io.FileFormat;
import io.seqstore.storage.io.LazyMapping;
import io.seqstore.storage.io.ReadableFile;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** An immutable, memory-mapped hash table. Every lookup verifies the checksums of the bytes that it uses. */
public final class IdRun implements DataFile {
    static final String EXTENSION = ".ids";

    private static final int MAX_HEAP_COPY_BYTES = 1 << 20;

    private final IdRunInfo info;
    private final CheckedFile mapping;

    public IdRun(CopyDirectory directory, IdRunInfo info) {
        this(info, new LazyMapping(directory.disk(), directory.resolveDataFile(info.fileNumber(), EXTENSION), null));
    }

    public IdRun(IdRunInfo info, CheckedFile mapping) {
        this.info = info;
        this.mapping = mapping;
    }

    /** See {@link LazyMapping#openMapping}. */
    public IdRun openMapping() throws IOException {
        return new IdRun(info, mapping.openMapping());
    }

    /**
     * Returns this run, or a copy in the heap if it is small, for one pass over it. Closing a mapping takes a handshake with every
     * thread of the JVM, and a replica maps its runs for nothing else.
     */
    IdRun openForScan(CopyDirectory directory) throws IOException {
        if (info.fileBytes() > MAX_HEAP_COPY_BYTES) {
            return this;
        }
        try (ReadableFile file = directory.openFiles().createHandle(mapping.getPath())) {
            byte[] content = file.readBytes(0, (int) info.fileBytes());
            return new IdRun(info, new LazyMapping(directory.disk(), mapping.getPath(), content));
        }
    }

    public IdRunInfo getInfo() {
        return info;
    }

    public @Nullable DocumentVersion findValue(IdKey key) throws IOException {
        // Every write looks up its request id. A new one skips the run, whose pages may have left the cache.
        if (IdKey.decodeRequestMillis(key.bytes(), 0) > info.newestRequestMillis()) {
            return null;
        }
        byte[] slot = readSlot(BucketSlot.getBucketIndex(key.hash(), info.bucketCount()));
        DocumentVersion value = null;
        if (BucketSlot.mayContainKey(slot, key.hash())) {
            WireReader bucket = readBucket(slot);
            while (value == null && bucket.hasRemaining()) {
                value = IdEntry.readIfMatching(bucket, key);
            }
        }
        return value;
    }

    /** Reads the whole run. */
    public void forEachEntry(Consumer<IdEntry> consumer) throws IOException {
        for (int bucketIndex = 0; bucketIndex < info.bucketCount(); bucketIndex++) {
            for (WireReader bucket = readBucket(readSlot(bucketIndex)); bucket.hasRemaining(); ) {
                consumer.accept(IdEntry.readFrom(bucket));
            }
        }
    }

    byte[] readSlot(int bucketIndex) throws IOException {
        return mapping.readChecksummed(BucketSlot.getSlotOffset(bucketIndex), BucketSlot.SLOT_BYTES);
    }

    WireReader readBucket(byte[] slot) throws IOException {
        byte[] bucket = mapping.readChecksummed(
                LittleEndian.getLong(slot, BucketSlot.BUCKET_OFFSET_FIELD),
                LittleEndian.getInt(slot, BucketSlot.BUCKET_LENGTH_FIELD));
        return new WireReader(bucket, 0, bucket.length - Integer.BYTES);
    }

    @Override
    public long getFileNumber() {
        return info.fileNumber();
    }

    @Override
    public List<Part> getParts() {
        return List.of(new Part(EXTENSION, info.fileBytes()));
    }

    @Override
    public long getDigest() {
        return info.digest();
    }

    @Override
    public long computeDigest(LongConsumer progressListener) throws IOException {
        FileFormat.ID_RUN.verifyHeader(mapping.readBytes(0, FileFormat.HEADER_BYTES), mapping.getPath());
        long digest = 0;
        for (int bucketIndex = 0; bucketIndex < info.bucketCount(); bucketIndex++) {
            byte[] bucket = readBucket(readSlot(bucketIndex)).getBuffer();
            digest = DataFile.extendDigest(digest, LittleEndian.getInt(bucket, bucket.length - Integer.BYTES));
            progressListener.accept((long) bucket.length + BucketSlot.SLOT_BYTES);
        }
        return digest;
    }

    @Override
    public void close() {
        mapping.close();
    }
}
