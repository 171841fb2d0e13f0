package io.seqstore.storage.wal;

import static java.util.Objects.requireNonNull;

import io.seqstore.storage.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Reads the log after a restart. A frame header is written only after the previous frame's fsync returned, so damage
 * that precedes a valid header or a later file is corruption, and any other damage is a torn write.
 */
final class WalRecovery {
    private static final int SCAN_CHUNK_BYTES = 1 << 18;

    /** A record, whose {@code record} is null if its header is invalid. */
    private record ParsedRecord(@Nullable WalRecord record, boolean valid, long endPosition) {}

    private final WalFormat format;
    private final WalVisitor visitor;
    private final DiskFile file;
    private final Path path;
    private final long startPosition;
    private final long fileEndPosition;

    WalRecovery(WalFormat format, WalVisitor visitor, DiskFile file, Path path, long startPosition) throws IOException {
        this.format = format;
        this.visitor = visitor;
        this.file = file;
        this.path = path;
        this.startPosition = startPosition;
        fileEndPosition = startPosition + file.getSize();
    }

    /**
     * Replays the file and returns the position after its last frame.
     *
     * @param sealedEndPosition the start of the next file, or -1 for the last file
     */
    long replayFile(long sealedEndPosition) throws IOException {
        long position = startPosition;
        while (sealedEndPosition < 0 || position < sealedEndPosition) {
            int bodyLength = readFrameHeader(position);
            long frameEnd = position + WalFormat.FRAME_HEADER_BYTES + bodyLength;
            if (bodyLength > 0 && frameEnd <= fileEndPosition) {
                if (!replayFrame(position, frameEnd, sealedEndPosition >= 0)) {
                    break;
                }
                position = frameEnd;
                continue;
            }
            long nextPosition = findFrameHeader(position + 1).orElse(sealedEndPosition);
            if (nextPosition < 0) {
                break;
            }
            visitor.onCorruption(
                    null, nextPosition, path + " has no valid frame at offset=" + (position - startPosition));
            position = nextPosition;
        }
        if (sealedEndPosition < 0 && position > startPosition) {
            restoreEndMarker(position);
        }
        return position;
    }

    /** Without a header at {@code endPosition}, the next recovery would discard a corrupt last frame as torn. */
    private void restoreEndMarker(long endPosition) throws IOException {
        if (readFrameHeader(endPosition) == WalFormat.INVALID_FRAME) {
            // replayFrame has synced the last frame, because no header follows it.
            file.write(endPosition - startPosition, ByteBuffer.wrap(format.encodeFrameHeader(endPosition, 0)));
            file.sync();
        }
    }

    /** Returns false if the frame is torn. */
    private boolean replayFrame(long position, long frameEnd, boolean sealed) throws IOException {
        byte[] frame = file.readBytes(position - startPosition, (int) (frameEnd - position));
        List<ParsedRecord> records = parseRecords(frame, position);
        if (!sealed && readFrameHeader(frameEnd) == WalFormat.INVALID_FRAME) {
            if (!records.stream().allMatch(ParsedRecord::valid)
                    && findFrameHeader(frameEnd).isEmpty()) {
                return false;
            }
            // The frame may be only in the page cache, and marked clean there if its fsync failed.
            file.write(position - startPosition, ByteBuffer.wrap(frame));
            file.sync();
        }
        for (ParsedRecord parsed : records) {
            if (parsed.valid) {
                visitor.onRecord(requireNonNull(parsed.record), parsed.endPosition);
            } else {
                visitor.onCorruption(
                        parsed.record == null ? null : parsed.record.shardId(),
                        parsed.endPosition,
                        path + " has a checksum mismatch in the frame at offset=" + (position - startPosition));
            }
        }
        return true;
    }

    private static List<ParsedRecord> parseRecords(byte[] frame, long position) {
        List<ParsedRecord> records = new ArrayList<>();
        for (int offset = WalFormat.FRAME_HEADER_BYTES; offset < frame.length; ) {
            WalRecord record = WalFormat.decodeRecord(frame, offset, position + offset);
            boolean valid = record != null && WalFormat.hasValidPayload(record, frame, offset);
            offset = record == null ? frame.length : offset + WalFormat.RECORD_HEADER_BYTES + record.length();
            records.add(new ParsedRecord(record, valid, position + offset));
        }
        return records;
    }

    private int readFrameHeader(long position) throws IOException {
        return position + WalFormat.FRAME_HEADER_BYTES > fileEndPosition
                ? WalFormat.INVALID_FRAME
                : format.decodeFrameHeader(
                        file.readBytes(position - startPosition, WalFormat.FRAME_HEADER_BYTES), 0, position);
    }

    private OptionalLong findFrameHeader(long fromPosition) throws IOException {
        for (long position = fromPosition; position < fileEndPosition; position += SCAN_CHUNK_BYTES) {
            int length = (int) Math.min(SCAN_CHUNK_BYTES + WalFormat.FRAME_HEADER_BYTES, fileEndPosition - position);
            byte[] chunk = file.readBytes(position - startPosition, length);
            for (int offset = 0; offset + WalFormat.FRAME_HEADER_BYTES <= length; offset++) {
                if (format.decodeFrameHeader(chunk, offset, position + offset) != WalFormat.INVALID_FRAME) {
                    return OptionalLong.of(position + offset);
                }
            }
        }
        return OptionalLong.empty();
    }
}
