package io.seqstore.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.WireWriter;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
    @Test
    void rejectsEveryFlippedBit() {
        Frame frame = new Frame(Frame.Kind.RESPONSE, 7, 42, new WireWriter().writeString("payload"));
        ByteBuf encoded = Unpooled.buffer();
        frame.writeHeader(encoded);
        encoded.writeBytes(frame.payload(), 0, frame.length());
        assertThat(new FrameDecoder().decodeFrame(encoded.copy(), Frame.MAX_PAYLOAD_BYTES))
                .extracting(Frame::kind, Frame::messageType, Frame::correlationId)
                .containsExactly(Frame.Kind.RESPONSE, 7, 42L);

        for (int bitIndex = 0; bitIndex < Byte.SIZE * encoded.readableBytes(); bitIndex++) {
            int offset = bitIndex / Byte.SIZE;
            ByteBuf corrupt = encoded.copy().setByte(offset, encoded.getByte(offset) ^ (1 << (bitIndex % Byte.SIZE)));
            assertThatThrownBy(
                            () -> new FrameDecoder().decodeFrame(corrupt, Frame.MAX_PAYLOAD_BYTES),
                            "bitIndex=%d",
                            bitIndex)
                    .isInstanceOf(CorruptDataException.class);
        }
    }
}
