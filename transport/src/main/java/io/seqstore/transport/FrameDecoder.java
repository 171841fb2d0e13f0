package io.seqstore.transport;

import io.netty.buffer.ByteBuf;
import io.seqstore.common.Checksums;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** Assembles frames from socket reads, copying each payload once. Owned by one I/O thread. */
final class FrameDecoder {
    private static final Frame.Kind[] KINDS = Frame.Kind.values();

    private final byte[] header = new byte[Frame.HEADER_BYTES];
    private byte @Nullable [] payload;
    private int filledBytes;

    /** Returns the next frame, or null after consuming all of {@code input}. */
    @Nullable
    Frame decodeFrame(ByteBuf input, int maxPayloadBytes) {
        if (payload == null) {
            if (!fillArray(header, input)) {
                return null;
            }
            int length = LittleEndian.getInt(header, 0);
            if (length < 0 || length > maxPayloadBytes) {
                throw new CorruptDataException("frame has payloadLength=" + length + ", above " + maxPayloadBytes
                        + "; the peer is not a seqstore node, or its TLS setting differs");
            }
            Checksums.verifyCrc32c(
                    header,
                    0,
                    Frame.HEADER_CHECKSUM_OFFSET,
                    LittleEndian.getInt(header, Frame.HEADER_CHECKSUM_OFFSET),
                    "transport frame header");
            payload = new byte[length];
        }
        byte[] completePayload = payload;
        if (!fillArray(completePayload, input)) {
            return null;
        }
        payload = null;
        WireReader fields = new WireReader(header, Integer.BYTES, header.length - Integer.BYTES);
        Frame frame = new Frame(
                fields.readEnum(KINDS), fields.readByte(), fields.readLong(), completePayload, completePayload.length);
        Checksums.verifyCrc32c(completePayload, 0, completePayload.length, fields.readInt(), "transport frame");
        return frame;
    }

    private boolean fillArray(byte[] target, ByteBuf input) {
        int byteCount = Math.min(target.length - filledBytes, input.readableBytes());
        input.readBytes(target, filledBytes, byteCount);
        filledBytes += byteCount;
        if (filledBytes < target.length) {
            return false;
        }
        filledBytes = 0;
        return true;
    }
}
