package io.seqstore.storage.wal;

import io.seqstore.common.ShardId;
import io.seqstore.storage.io.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;

/** Rewrites a retained file without the records of other copies, and without the stale bytes of its earlier uses. */
final class RetainedFileEraser {
    /** The owner of erased records, which keep their lengths so that no position changes. No index has this id. */
    private static final ShardId NO_SHARD = new ShardId(-1, 0);

    private static final int BUFFER_SECTOR_COUNT = 128;

    private RetainedFileEraser() {}

    /** Throws if a header is damaged, because the records that follow it cannot be attributed. The file then stays as it is. */
    static void eraseOtherRecords(Disk disk, Path path, WalFormat format, RetainedFile retained) throws IOException {
        Path temporaryPath = path.resolveSibling("erased.tmp");
        disk.deleteRecursively(temporaryPath);
        try {
            try (WalFile source = new WalFile(disk, path, disk.openForRead(path), format, retained.startPosition());
                    WalFile target = new WalFile(
                            disk, temporaryPath, disk.openForWrite(temporaryPath), format, retained.startPosition())) {
                ByteBuffer buffer = ByteBuffer.allocate(BUFFER_SECTOR_COUNT * format.sectorBytes());
                for (long position = retained.startPosition(); position < retained.endPosition(); ) {
                    long framePosition = format.alignToSector(position);
                    int bodyLength = format.decodeFrameHeader(
                            source.readSectors(position, WalFormat.FRAME_HEADER_BYTES)
                                    .payload(),
                            0,
                            framePosition);
                    byte[] frame = bodyLength <= 0
                            ? null
                            : source.readSectors(position, WalFormat.FRAME_HEADER_BYTES + bodyLength)
                                    .payload();
                    if (frame == null || !eraseFrame(frame, framePosition, retained)) {
                        throw new IOException("cannot erase " + path + ", which is damaged at position=" + framePosition
                                + "; salvage and delete the copies of " + retained.shardIds());
                    }
                    WalFile.FrameWriter writer = target.startFrame(position, buffer);
                    writer.writeBytes(frame);
                    writer.finishFrame();
                    position = framePosition + frame.length;
                }
                target.sync();
            }
            disk.rename(temporaryPath, path);
        } finally {
            disk.deleteRecursively(temporaryPath);
        }
    }

    /** Returns false if a record header is damaged. */
    private static boolean eraseFrame(byte[] frame, long framePosition, RetainedFile retained) {
        byte[] header = new byte[WalFormat.RECORD_HEADER_BYTES];
        for (int offset = WalFormat.FRAME_HEADER_BYTES; offset < frame.length; ) {
            WalRecord record = WalFormat.decodeRecord(frame, offset, framePosition + offset);
            if (record == null) {
                return false;
            }
            int payloadOffset = offset + header.length;
            if (!retained.shardIds().contains(record.shardId())) {
                Arrays.fill(frame, payloadOffset, payloadOffset + record.length(), (byte) 0);
                WalFormat.encodeRecordHeader(
                        new WalRecord(NO_SHARD, record.type(), frame, payloadOffset, record.length()),
                        framePosition + offset,
                        header);
                System.arraycopy(header, 0, frame, offset, header.length);
            }
            offset = payloadOffset + record.length();
        }
        return true;
    }
}
