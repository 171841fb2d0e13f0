package io.seqstore.storage.wal;

import io.seqstore.common.wire.LittleEndian;
import io.seqstore.storage.io.BadSectors;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;

/**
 * Maps log positions to the sectors of one file. A sector is {@code stamp payload stamp}, and only payload bytes have
 * positions. The stamp identifies this use of the file, and each sector is written once per use. A stale stamp, which is
 * zero or that of an earlier use, therefore proves an incomplete write, whereas damage yields neither kind of stamp. The
 * second stamp extends the proof to a write that is torn inside a sector. Not thread-safe.
 */
final class WalFile implements Closeable {
    static final int STAMP_BYTES = Long.BYTES;

    /** Scatters the valid stamps over all 64-bit values. The product of the two is 1 modulo 2^64. */
    private static final long STAMP_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private static final long STAMP_MULTIPLIER_INVERSE = 0xF1DE83E19937733DL;
    private static final byte[] PADDING = new byte[WalFormat.MAX_SECTOR_BYTES];

    private final Disk disk;
    private final Path path;
    private final DiskFile file;
    private final WalFormat format;
    private final long startPosition;
    private final int payloadBytes;
    private final long firstSectorNumber;
    private final long stamp;

    WalFile(Disk disk, Path path, DiskFile file, WalFormat format, long startPosition) {
        this.disk = disk;
        this.path = path;
        this.file = file;
        this.format = format;
        this.startPosition = startPosition;
        payloadBytes = format.getSectorPayloadBytes();
        firstSectorNumber = Math.ceilDiv(startPosition, payloadBytes);
        stamp = (firstSectorNumber + 1) * STAMP_MULTIPLIER;
    }

    long getStartPosition() {
        return startPosition;
    }

    /** Returns the position after the last sector of the file, whether or not that sector is stale. */
    long getLimitPosition() throws IOException {
        return (firstSectorNumber + Math.ceilDiv(file.getSize(), format.sectorBytes())) * payloadBytes;
    }

    /** The content of consecutive sectors. */
    record Sectors(byte[] payload, boolean hasStaleStamp) {}

    /** Reads {@code length} payload bytes from the first sector boundary at or after {@code position}. Zeros follow the file. */
    Sectors readSectors(long position, int length) throws IOException {
        long fileOffset = getFileOffset(position);
        byte[] bytes = new byte[Math.ceilDiv(length, payloadBytes) * format.sectorBytes()];
        int availableBytes = Math.clamp(file.getSize() - fileOffset, 0, bytes.length);
        if (availableBytes > 0) {
            System.arraycopy(
                    BadSectors.readBytes(disk, path, file, fileOffset, availableBytes), 0, bytes, 0, availableBytes);
        }
        byte[] payload = new byte[length];
        boolean stale = false;
        for (int offset = 0, source = STAMP_BYTES; offset < length; offset += payloadBytes) {
            System.arraycopy(bytes, source, payload, offset, Math.min(payloadBytes, length - offset));
            stale |= isStaleStamp(bytes, source - STAMP_BYTES) || isStaleStamp(bytes, source + payloadBytes);
            source += format.sectorBytes();
        }
        return new Sectors(payload, stale);
    }

    private boolean isStaleStamp(byte[] bytes, int offset) {
        long useNumber = LittleEndian.getLong(bytes, offset) * STAMP_MULTIPLIER_INVERSE;
        return useNumber >= 0 && useNumber <= firstSectorNumber;
    }

    /** Starts a frame after {@code position}. {@code buffer} holds at least one sector. */
    FrameWriter startFrame(long position, ByteBuffer buffer) {
        return new FrameWriter(getFileOffset(position), buffer.clear().order(ByteOrder.LITTLE_ENDIAN));
    }

    /** Writes whole sectors, and never splits one between two writes. */
    final class FrameWriter {
        private final ByteBuffer buffer;
        private long fileOffset;
        private int remainingPayloadBytes;

        private FrameWriter(long fileOffset, ByteBuffer buffer) {
            this.fileOffset = fileOffset;
            this.buffer = buffer;
        }

        void writeBytes(byte[] bytes) throws IOException {
            writeBytes(bytes, 0, bytes.length);
        }

        void writeBytes(byte[] bytes, int offset, int length) throws IOException {
            for (int writtenBytes = 0; writtenBytes < length; ) {
                if (remainingPayloadBytes == 0) {
                    if (buffer.remaining() < format.sectorBytes()) {
                        flushBuffer();
                    }
                    buffer.putLong(stamp);
                    remainingPayloadBytes = payloadBytes;
                }
                int byteCount = Math.min(length - writtenBytes, remainingPayloadBytes);
                buffer.put(bytes, offset + writtenBytes, byteCount);
                writtenBytes += byteCount;
                remainingPayloadBytes -= byteCount;
                if (remainingPayloadBytes == 0) {
                    buffer.putLong(stamp);
                }
            }
        }

        void finishFrame() throws IOException {
            writeBytes(PADDING, 0, remainingPayloadBytes);
            flushBuffer();
        }

        private void flushBuffer() throws IOException {
            int byteCount = buffer.position();
            file.write(fileOffset, buffer.flip());
            fileOffset += byteCount;
            buffer.clear();
        }
    }

    /** Records that the log is synced through {@code position}. Only the next frame's write touches the sector's stamps. */
    void writeEndMarker(long position) throws IOException {
        file.write(getFileOffset(position) + STAMP_BYTES, ByteBuffer.wrap(format.encodeFrameHeader(position, 0)));
    }

    /** Makes the first stamp after {@code position} stale. */
    void clearStamp(long position) throws IOException {
        file.write(getFileOffset(position), ByteBuffer.allocate(STAMP_BYTES));
    }

    /** Removes everything after the end marker of {@code position}. */
    void truncateAfterEndMarker(long position) throws IOException {
        file.truncate(getFileOffset(position) + STAMP_BYTES + WalFormat.FRAME_HEADER_BYTES);
    }

    void sync() throws IOException {
        file.sync();
    }

    private long getFileOffset(long position) {
        return (Math.ceilDiv(position, payloadBytes) - firstSectorNumber) * format.sectorBytes();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
