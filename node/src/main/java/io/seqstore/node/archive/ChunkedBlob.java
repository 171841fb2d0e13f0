package io.seqstore.node.archive;

import io.seqstore.common.Checksums;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.snapshot.blob.BlobStore;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** A blob with the CRC32C of each of its chunks, which are the unit of reading and caching. Immutable. */
@SuppressWarnings("ArrayRecordComponent")
record ChunkedBlob(String key, long length, int[] checksums) {
    static final int CHUNK_BYTES = 64 << 10;

    /** Computes the checksums of what passes through it. Not thread-safe. */
    static final class Writer extends OutputStream {
        private final OutputStream target;
        private final CRC32C checksum = new CRC32C();
        private final IntStream.Builder checksums = IntStream.builder();
        private long length;

        Writer(OutputStream target) {
            this.target = target;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int byteCount) throws IOException {
            target.write(bytes, offset, byteCount);
            for (int start = offset; start < offset + byteCount; ) {
                int count = Math.min(offset + byteCount - start, CHUNK_BYTES - (int) (length % CHUNK_BYTES));
                checksum.update(bytes, start, count);
                start += count;
                length += count;
                if (length % CHUNK_BYTES == 0) {
                    checksums.add((int) checksum.getValue());
                    checksum.reset();
                }
            }
        }

        ChunkedBlob finishBlob(String key) {
            if (length % CHUNK_BYTES != 0) {
                checksums.add((int) checksum.getValue());
            }
            return new ChunkedBlob(key, length, checksums.build().toArray());
        }
    }

    static ChunkedBlob readFrom(WireReader reader, String key) {
        long length = reader.readVarLong();
        int[] checksums = new int[Math.toIntExact(Math.ceilDiv(length, CHUNK_BYTES))];
        Arrays.setAll(checksums, _ -> reader.readInt());
        return new ChunkedBlob(key, length, checksums);
    }

    void writeTo(WireWriter writer) {
        writer.writeVarLong(length);
        Arrays.stream(checksums).forEach(writer::writeInt);
    }

    int getChunkCount() {
        return checksums.length;
    }

    /** Returns the offset at which {@code chunk} starts, or the length if it follows the last. */
    long getOffset(int chunk) {
        return Math.min(length, (long) chunk * CHUNK_BYTES);
    }

    /** Throws {@link CorruptDataException} for a range from stored data that the blob does not have. */
    void requireRange(long offset, int byteCount) {
        if (offset < 0 || byteCount < 0 || offset > length - byteCount) {
            throw new CorruptDataException(
                    "offset=" + offset + ", length=" + byteCount + " is outside " + key + " of " + length + " bytes");
        }
    }

    /** Returns the verified chunks from {@code startChunk} to before {@code endChunk}. Blocks. */
    byte[] readChunks(BlobStore store, int startChunk, int endChunk) throws IOException {
        int expectedLength = Math.toIntExact(getOffset(endChunk) - getOffset(startChunk));
        byte[] bytes = store.readRange(key, getOffset(startChunk), expectedLength);
        if (bytes.length != expectedLength) {
            throw new CorruptDataException(key + " is truncated before offset=" + getOffset(endChunk));
        }
        for (int chunk = startChunk; chunk < endChunk; chunk++) {
            int offset = (chunk - startChunk) * CHUNK_BYTES;
            Checksums.verifyCrc32c(
                    bytes,
                    offset,
                    Math.min(CHUNK_BYTES, bytes.length - offset),
                    checksums[chunk],
                    key + " at offset=" + getOffset(chunk));
        }
        return bytes;
    }
}
