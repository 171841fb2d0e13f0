package io.seqstore.transport;

import io.netty.buffer.ByteBuf;
import io.seqstore.common.Checksums;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/** One unit on a connection. Only the first {@code length} bytes of {@code payload} count. */
record Frame(Kind kind, int messageType, long correlationId, byte[] payload, int length) {
    static final int HEADER_BYTES = 22;
    static final int HEADER_CHECKSUM_OFFSET = HEADER_BYTES - Integer.BYTES;
    static final int MAX_PAYLOAD_BYTES = 512 << 20;
    static final Frame PING = new Frame(Kind.PING, 0, 0, new byte[0], 0);
    static final Frame PONG = new Frame(Kind.PONG, 0, 0, new byte[0], 0);

    enum Kind {
        HANDSHAKE,
        REFUSAL,
        MESSAGE,
        REQUEST,
        RESPONSE,
        FAILURE,
        PING,
        PONG
    }

    Frame {
        if (length > MAX_PAYLOAD_BYTES) {
            throw new IllegalArgumentException(
                    "messageType=" + messageType + " has length=" + length + ", above " + MAX_PAYLOAD_BYTES);
        }
    }

    Frame(Kind kind, int messageType, long correlationId, WireWriter payload) {
        this(kind, messageType, correlationId, payload.getBuffer(), payload.getLength());
    }

    static Frame ofFailure(int messageType, long correlationId, StoreException failure) {
        return new Frame(Kind.FAILURE, messageType, correlationId, new WireWriter().writeException(failure));
    }

    int getEncodedLength() {
        return HEADER_BYTES + length;
    }

    WireReader openPayload() {
        return new WireReader(payload, 0, length);
    }

    /** The header has its own checksum: a corrupt length would exhaust the heap, and a corrupt id answer another request. */
    void writeHeader(ByteBuf target) {
        WireWriter header = new WireWriter(HEADER_BYTES)
                .writeInt(length)
                .writeEnum(kind)
                .writeByte(messageType)
                .writeLong(correlationId)
                .writeInt(Checksums.computeCrc32c(payload, 0, length));
        header.writeInt(Checksums.computeCrc32c(header.getBuffer(), 0, HEADER_CHECKSUM_OFFSET));
        target.writeBytes(header.getBuffer());
    }
}
