package io.seqstore.storage.wal;

import io.seqstore.common.Checksums;
import io.seqstore.common.ShardId;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.storage.io.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes frames and records. A frame holds the records of one fsync, and starts at a sector boundary.
 *
 * @param salt random per log, so that a document cannot contain a valid frame header
 * @param sectorBytes the interval of the stamps of a {@link WalFile}
 */
record WalFormat(int salt, int sectorBytes) {
    /** The smallest unit that a disk persists independently. */
    static final int MAX_SECTOR_BYTES = 512;

    static final int FRAME_HEADER_BYTES = 16;
    static final int RECORD_HEADER_BYTES = 25;
    static final int INVALID_FRAME = -1;

    private static final String FILE_SUFFIX = ".wal";

    static String formatFileName(long startPosition) {
        return HexFormat.of().toHexDigits(startPosition) + FILE_SUFFIX;
    }

    /** Returns the start positions of the log files, in ascending order. */
    static List<Long> listFiles(Disk disk, Path directory) throws IOException {
        return disk.listNames(directory).stream()
                .filter(name -> name.endsWith(FILE_SUFFIX))
                .map(name -> HexFormat.fromHexDigitsToLong(name, 0, name.length() - FILE_SUFFIX.length()))
                .toList();
    }

    int getSectorPayloadBytes() {
        return sectorBytes - 2 * WalFile.STAMP_BYTES;
    }

    /** Returns the position of the frame that follows {@code position}. */
    long alignToSector(long position) {
        return Math.ceilDiv(position, getSectorPayloadBytes()) * getSectorPayloadBytes();
    }

    /** A header with {@code bodyLength} 0 is an end marker, which the next frame overwrites. */
    byte[] encodeFrameHeader(long previousEndPosition, int bodyLength) {
        byte[] header = new byte[FRAME_HEADER_BYTES];
        LittleEndian.putLong(header, 0, previousEndPosition);
        LittleEndian.putInt(header, 8, bodyLength);
        LittleEndian.putInt(header, 12, salt ^ Checksums.computeCrc32c(header, 0, 12));
        return header;
    }

    /** Returns the body length, or {@link #INVALID_FRAME} unless this is a header written at {@code position}. */
    int decodeFrameHeader(byte[] bytes, int offset, long position) {
        boolean valid =
                alignToSector(getPreviousEndPosition(bytes, offset)) == position && decodeSalt(bytes, offset) == salt;
        return valid ? LittleEndian.getInt(bytes, offset + 8) : INVALID_FRAME;
    }

    static int decodeSalt(byte[] bytes, int headerOffset) {
        return LittleEndian.getInt(bytes, headerOffset + 12) ^ Checksums.computeCrc32c(bytes, headerOffset, 12);
    }

    static long getPreviousEndPosition(byte[] bytes, int headerOffset) {
        return LittleEndian.getLong(bytes, headerOffset);
    }

    /** The checksum includes {@code position}, which invalidates the stale records of a recycled file. */
    static void encodeRecordHeader(WalRecord record, long position, byte[] header) {
        LittleEndian.putInt(header, 0, record.length());
        LittleEndian.putLong(header, 4, record.shardId().indexId());
        LittleEndian.putInt(header, 12, record.shardId().shardNumber());
        header[16] = (byte) record.type();
        LittleEndian.putInt(header, 17, computePayloadChecksum(record));
        LittleEndian.putInt(header, 21, computeHeaderChecksum(header, 0, position));
    }

    /** Returns the record at {@code offset} with a copy of its unverified payload, or null if its header is invalid. */
    static @Nullable WalRecord decodeRecord(byte[] body, int offset, long position) {
        int payloadOffset = offset + RECORD_HEADER_BYTES;
        if (payloadOffset > body.length
                || LittleEndian.getInt(body, offset + 21) != computeHeaderChecksum(body, offset, position)) {
            return null;
        }
        int length = LittleEndian.getInt(body, offset);
        if (length < 0 || length > body.length - payloadOffset) {
            return null;
        }
        ShardId shardId = new ShardId(LittleEndian.getLong(body, offset + 4), LittleEndian.getInt(body, offset + 12));
        return new WalRecord(
                shardId, body[offset + 16], Arrays.copyOfRange(body, payloadOffset, payloadOffset + length), 0, length);
    }

    static boolean hasValidPayload(WalRecord record, byte[] body, int headerOffset) {
        return LittleEndian.getInt(body, headerOffset + 17) == computePayloadChecksum(record);
    }

    private static int computePayloadChecksum(WalRecord record) {
        return Checksums.computeCrc32c(record.buffer(), record.offset(), record.length());
    }

    private static int computeHeaderChecksum(byte[] bytes, int offset, long position) {
        return Long.hashCode(position) ^ Checksums.computeCrc32c(bytes, offset, RECORD_HEADER_BYTES - Integer.BYTES);
    }
}
