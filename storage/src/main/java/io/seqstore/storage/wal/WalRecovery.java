package io.seqstore.storage.wal;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one log file after a restart. An invalid frame is torn only if one of its sectors has a stale stamp (see
 * {@link WalFile}) and nothing proves that it was synced. A later frame header or file is such a proof, because it is
 * written after the fsync returned. Any other damage is corruption.
 */
final class WalRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(WalRecovery.class);
    private static final int SCAN_SECTOR_COUNT = 128;

    /** A record, whose {@code record} is null if its header is invalid. */
    private record ParsedRecord(@Nullable WalRecord record, boolean valid, long endPosition) {}

    private final WalFormat format;
    private final WalVisitor visitor;
    private final WalFile file;
    private final Path path;

    WalRecovery(WalFormat format, WalVisitor visitor, WalFile file, Path path) {
        this.format = format;
        this.visitor = visitor;
        this.file = file;
        this.path = path;
    }

    /**
     * Replays the file and returns the position after its last frame.
     *
     * @param sealedEndPosition the start of the next file, or -1 for the last file
     */
    long replayFile(long sealedEndPosition) throws IOException {
        boolean sealed = sealedEndPosition >= 0;
        long position = file.getStartPosition();
        while (!sealed || position < sealedEndPosition) {
            int bodyLength = readFrameHeader(position);
            long nextPosition = bodyLength > 0
                    ? replayFrame(position, WalFormat.FRAME_HEADER_BYTES + bodyLength, sealed)
                    : skipCorruptSectors(position, sealedEndPosition);
            if (nextPosition == position) {
                terminateFile(position);
                break;
            }
            position = nextPosition;
        }
        return position;
    }

    /** Removes any torn frame, whose partial stamps would not be stale in the next use of the file. */
    private void terminateFile(long endPosition) throws IOException {
        if (file.getLimitPosition() > format.alignToSector(file.getStartPosition())) {
            file.truncateAfterEndMarker(endPosition);
            file.sync();
            boolean needsSpace = file.getLimitPosition() <= format.alignToSector(endPosition);
            try {
                file.clearStamp(endPosition);
                file.writeEndMarker(endPosition);
            } catch (IOException e) {
                if (!needsSpace) {
                    throw e;
                }
                // A node must start with a full disk. Its next append starts a file, which proves as much as the
                // marker.
                LOGGER.warn("cannot append the end marker to {}: {}", path, e.toString());
            }
            file.sync();
        }
    }

    /** Returns the end of the frame that follows {@code position}, or {@code position} if that frame is torn. */
    private long replayFrame(long position, int frameLength, boolean sealed) throws IOException {
        long framePosition = format.alignToSector(position);
        long endPosition = framePosition + frameLength;
        WalFile.Sectors frame = file.readSectors(position, frameLength);
        List<ParsedRecord> records = parseRecords(frame.payload(), framePosition);
        if (!sealed && readFrameHeader(endPosition) == WalFormat.INVALID_FRAME) {
            if (frame.hasStaleStamp()
                    && !records.stream().allMatch(ParsedRecord::valid)
                    && findFrameHeader(endPosition).isEmpty()) {
                return position;
            }
            // The frame may be only in the page cache, and marked clean there if its fsync failed.
            WalFile.FrameWriter writer =
                    file.startFrame(position, ByteBuffer.allocate(SCAN_SECTOR_COUNT * format.sectorBytes()));
            writer.writeBytes(frame.payload());
            writer.finishFrame();
            file.sync();
        }
        for (ParsedRecord parsed : records) {
            if (parsed.valid) {
                visitor.onRecord(requireNonNull(parsed.record), parsed.endPosition);
                continue;
            }
            String reason = path + " has a checksum mismatch in the frame at position=" + framePosition;
            if (parsed.record == null) {
                visitor.onCorruption(null, parsed.endPosition, reason);
            } else {
                visitor.onDamagedRecord(parsed.record, parsed.endPosition, reason);
            }
        }
        return endPosition;
    }

    /** Handles the absence of a frame after {@code position}. Returns {@code position} if the log ends there. */
    private long skipCorruptSectors(long position, long sealedEndPosition) throws IOException {
        long nextPosition = findFrameHeader(format.alignToSector(position) + 1).orElse(sealedEndPosition);
        if (nextPosition < 0) {
            nextPosition = position;
            while (!file.readSectors(nextPosition, 1).hasStaleStamp()) {
                nextPosition = format.alignToSector(nextPosition) + format.getSectorPayloadBytes();
            }
        }
        if (nextPosition > position) {
            visitor.onCorruption(null, nextPosition, path + " has no valid frame after position=" + position);
        }
        return nextPosition;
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
        byte[] header = file.readSectors(position, WalFormat.FRAME_HEADER_BYTES).payload();
        return format.decodeFrameHeader(header, 0, format.alignToSector(position));
    }

    /** Finds the first header at or after {@code fromPosition}, and returns the end of the frame that precedes it. */
    private OptionalLong findFrameHeader(long fromPosition) throws IOException {
        int chunkBytes = SCAN_SECTOR_COUNT * format.getSectorPayloadBytes();
        long limitPosition = file.getLimitPosition();
        for (long position = format.alignToSector(fromPosition); position < limitPosition; position += chunkBytes) {
            byte[] chunk = file.readSectors(position, (int) Math.min(chunkBytes, limitPosition - position))
                    .payload();
            for (int offset = 0; offset < chunk.length; offset += format.getSectorPayloadBytes()) {
                if (format.decodeFrameHeader(chunk, offset, position + offset) != WalFormat.INVALID_FRAME) {
                    return OptionalLong.of(WalFormat.getPreviousEndPosition(chunk, offset));
                }
            }
        }
        return OptionalLong.empty();
    }
}
