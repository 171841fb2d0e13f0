package io.seqstore.controller.raft;

import io.seqstore.common.Checksums;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.protocol.ControllerMembership;
import io.seqstore.storage.io.FileFormat;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Raft log file: a length, a {@link FileFormat#RAFT_LOG} block with the snapshot, and one frame per fsync. A frame has
 * the term, the vote, and the entries that replace all from some index on.
 *
 * <p>Frames are in Base64, so they have no zero byte, and the file never reuses space. An invalid frame is therefore torn
 * only if it is the last one and has a zero or ends early. Any other is corrupt.
 */
final class RaftLogFormat {
    /** The encoded length of a frame's body length, body checksum, and checksum of these two. */
    private static final int FRAME_HEADER_BYTES = 16;

    /** Each term that is tried adds to the chance of a checksum collision, 2^-32 per voter. */
    private static final int MAX_REBUILT_TERM_INCREASE = 100;

    private static final Logger LOG = LoggerFactory.getLogger(RaftLogFormat.class);

    /**
     * @param sequenceNumber grows with every frame and every rewrite of the file
     * @param fingerprint the name and identity of the marker file, or empty if the directory counts as replaced
     * @param configuration the names of the configured voters when the directory was last current, or empty
     * @param corrupt {@code log} is only the part that precedes a corruption
     */
    record Content(RaftLog log, long sequenceNumber, String fingerprint, String configuration, boolean corrupt) {}

    private RaftLogFormat() {}

    /** Writes a whole file, whose {@link Content#sequenceNumber} is {@code sequenceNumber}. It makes no copy of the snapshot. */
    static void writeFile(
            RaftLog log, long sequenceNumber, String fingerprint, String configuration, OutputStream output)
            throws IOException {
        RaftLog.Snapshot snapshot = log.snapshot();
        WireWriter header = FileFormat.RAFT_LOG
                .createHeader()
                .writeVarLong(sequenceNumber)
                .writeVarInt(log.entries().size())
                .writeString(fingerprint)
                .writeString(configuration)
                .writeVarLong(log.term())
                .writeOptionalString(log.votedFor());
        ControllerMembership.writeVoters(snapshot.lastEntry().writeTo(header), snapshot.voters())
                .writeVarInt(snapshot.state().length);
        output.write(new WireWriter()
                .writeInt(header.getLength() + snapshot.state().length + Integer.BYTES)
                .toByteArray());
        var block = new CheckedOutputStream(output, new CRC32C());
        block.write(header.toByteArray());
        block.write(snapshot.state());
        output.write(
                new WireWriter().writeInt((int) block.getChecksum().getValue()).toByteArray());
        for (int position = 0; position < log.entries().size(); position++) {
            output.write(encodeFrame(log, position, position + 1));
        }
    }

    /** Returns the frame that keeps the first {@code start} entries and appends those up to {@code end}. */
    static byte[] encodeFrame(RaftLog log, int start, int end) {
        byte[] body = Base64.getEncoder()
                .encode(new WireWriter()
                        .writeVarLong(log.term())
                        .writeOptionalString(log.votedFor())
                        .writeVarInt(start)
                        .writeCollection(log.entries().subList(start, end), RaftLog.Entry::writeTo)
                        .toByteArray());
        WireWriter header =
                new WireWriter().writeInt(body.length).writeInt(Checksums.computeCrc32c(body, 0, body.length));
        header.writeInt(Checksums.computeCrc32c(header.getBuffer(), 0, header.getLength()));
        byte[] frame =
                Arrays.copyOf(Base64.getEncoder().encode(header.toByteArray()), FRAME_HEADER_BYTES + body.length);
        System.arraycopy(body, 0, frame, FRAME_HEADER_BYTES, body.length);
        return frame;
    }

    /** Throws {@link CorruptDataException} if the snapshot block is corrupt. */
    static Content decodeFile(byte[] bytes, Path path) throws IOException {
        int blockLength = bytes.length < Integer.BYTES ? -1 : LittleEndian.getInt(bytes, 0);
        if (blockLength < 0 || blockLength > bytes.length - Integer.BYTES) {
            throw new CorruptDataException(path + " has blockLength=" + blockLength + " and size=" + bytes.length);
        }
        int offset = Integer.BYTES + blockLength;
        WireReader block = FileFormat.RAFT_LOG.decodeContent(bytes, Integer.BYTES, blockLength, path);
        long sequenceNumber = block.readVarLong();
        int missingFrameCount = block.readVarInt();
        String fingerprint = block.readString();
        String configuration = block.readString();
        long term = block.readVarLong();
        String votedFor = block.readOptionalString();
        var snapshot = new RaftLog.Snapshot(
                EntryId.readFrom(block), ControllerMembership.readVoters(block), block.readByteArray());
        List<RaftLog.Entry> entries = new ArrayList<>();
        while (true) {
            byte[] body = readBody(bytes, offset);
            if (body == null && !isTorn(bytes, offset)) {
                body = rebuildVoteBody(new RaftLog(term, votedFor, snapshot, entries), bytes, offset, path);
            }
            if (body == null) {
                break;
            }
            offset += FRAME_HEADER_BYTES + body.length;
            WireReader frame = new WireReader(Base64.getDecoder().decode(body));
            term = frame.readVarLong();
            votedFor = frame.readOptionalString();
            entries.subList(frame.readVarInt(), entries.size()).clear();
            entries.addAll(frame.readList(RaftLog.Entry::readFrom));
            missingFrameCount--;
        }
        return new Content(
                new RaftLog(term, votedFor, snapshot, entries),
                sequenceNumber - missingFrameCount,
                fingerprint,
                configuration,
                missingFrameCount > 0 || !isTorn(bytes, offset));
    }

    /**
     * A frame without entries holds only a term and a voter's name, so few can follow {@code log}. Returns the body of the one
     * whose header or body is intact at {@code offset}, or null.
     */
    private static byte @Nullable [] rebuildVoteBody(RaftLog log, byte[] bytes, int offset, Path path) {
        List<@Nullable String> votes = new ArrayList<>();
        votes.add(null);
        log.getVoters().forEach(voter -> votes.add(voter.name()));
        int entryCount = log.entries().size();
        for (long term = log.term(); term <= log.term() + MAX_REBUILT_TERM_INCREASE; term++) {
            for (String vote : votes) {
                byte[] frame =
                        encodeFrame(new RaftLog(term, vote, log.snapshot(), log.entries()), entryCount, entryCount);
                int bodyOffset = offset + FRAME_HEADER_BYTES;
                if (frame.length <= bytes.length - offset
                        && (Arrays.equals(frame, 0, FRAME_HEADER_BYTES, bytes, offset, bodyOffset)
                                || Arrays.equals(
                                        frame,
                                        FRAME_HEADER_BYTES,
                                        frame.length,
                                        bytes,
                                        bodyOffset,
                                        offset + frame.length))) {
                    LOG.warn("rebuilt a corrupt vote at offset={} of the Raft log [{}]", offset, path);
                    return Arrays.copyOfRange(frame, FRAME_HEADER_BYTES, frame.length);
                }
            }
        }
        return null;
    }

    /** Returns whether the bytes from {@code offset} on are what a power loss can leave of one frame. */
    private static boolean isTorn(byte[] bytes, int offset) {
        WireReader header = readHeader(bytes, offset);
        long end = (long) offset + FRAME_HEADER_BYTES + (header == null ? 0 : header.readInt());
        boolean incomplete =
                end > bytes.length || IntStream.range(offset, (int) end).anyMatch(index -> bytes[index] == 0);
        return incomplete
                && (header == null
                        ? IntStream.range(offset + 1, bytes.length).allMatch(index -> readBody(bytes, index) == null)
                        : end >= bytes.length);
    }

    /** Returns null unless a valid frame starts at {@code offset}. */
    private static byte @Nullable [] readBody(byte[] bytes, int offset) {
        WireReader header = readHeader(bytes, offset);
        if (header == null) {
            return null;
        }
        int start = offset + FRAME_HEADER_BYTES;
        int length = header.readInt();
        return length >= 0
                        && length <= bytes.length - start
                        && Checksums.computeCrc32c(bytes, start, length) == header.readInt()
                ? Arrays.copyOfRange(bytes, start, start + length)
                : null;
    }

    private static @Nullable WireReader readHeader(byte[] bytes, int offset) {
        try {
            byte[] header = Base64.getDecoder().decode(Arrays.copyOfRange(bytes, offset, offset + FRAME_HEADER_BYTES));
            return header.length == 3 * Integer.BYTES
                            && Checksums.computeCrc32c(header, 0, Long.BYTES) == LittleEndian.getInt(header, Long.BYTES)
                    ? new WireReader(header)
                    : null;
        } catch (IllegalArgumentException e) {
            return null;
        }
    }
}
