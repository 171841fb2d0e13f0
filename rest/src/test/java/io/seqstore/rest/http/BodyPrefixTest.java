package io.seqstore.rest.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BodyPrefixTest {
    private static final String ACTION_LINE = "{\"create\":{\"_index\":\"logs\"},\"attempts\":0}";

    @ParameterizedTest
    @EnumSource(ContentEncoding.class)
    void decodesTheFirstLineFromChunksOfOneByte(ContentEncoding encoding) throws IOException {
        ByteArrayOutputStream encoded = new ByteArrayOutputStream();
        try (OutputStream output = switch (encoding) {
            case IDENTITY -> encoded;
            case GZIP -> new GZIPOutputStream(encoded);
            case DEFLATE -> new DeflaterOutputStream(encoded);
            case ZSTD -> new ZstdOutputStream(encoded);
        }) {
            output.write(("\n" + ACTION_LINE + "\n{}\n").repeat(1000).getBytes(UTF_8));
        }
        byte[] bytes = encoded.toByteArray();
        BodyPrefix prefix = new BodyPrefix(encoding);

        String start = prefix.appendChunk(Unpooled.EMPTY_BUFFER, false);
        int length = 0;
        while (start == null) {
            start = prefix.appendChunk(Unpooled.wrappedBuffer(bytes, length++, 1), length == bytes.length);
        }

        assertThat(start).isEqualTo(ACTION_LINE);
        assertThat(ByteBufUtil.getBytes(prefix.getBytes())).isEqualTo(Arrays.copyOf(bytes, length));
    }

    @Test
    void endsWithinABoundedPrefixOfInvalidInput() {
        assertThat(new BodyPrefix(ContentEncoding.GZIP).appendChunk(Unpooled.wrappedBuffer(new byte[16 << 10]), false))
                .isEmpty();
    }
}
