package io.seqstore.rest.http;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/** The supported values of the header {@code Content-Encoding}. */
enum ContentEncoding {
    IDENTITY,
    GZIP,
    DEFLATE,
    ZSTD;

    /** The limit of RFC 9659. The window is native memory, outside the budget. */
    private static final int MAX_ZSTD_WINDOW_BITS = 23;

    /** Returns null if {@code header} is not supported. */
    static @Nullable ContentEncoding parseHeader(@Nullable String header) {
        return switch (header == null ? "identity" : header.toLowerCase(Locale.ROOT)) {
            case "gzip", "x-gzip" -> GZIP;
            case "deflate" -> DEFLATE;
            case "zstd" -> ZSTD;
            case "identity" -> IDENTITY;
            default -> null;
        };
    }

    /** Returns the decoded bytes of {@code encoded}, whose indices stay unchanged. */
    InputStream openStream(ByteBuf encoded) throws IOException {
        InputStream source = new ByteBufInputStream(encoded.duplicate());
        return switch (this) {
            case IDENTITY -> source;
            // The JDK's decoder treats an invalid header after a member as the end of the input.
            case GZIP -> new GzipCompressorInputStream(source, /* decompressConcatenated= */ true);
            case DEFLATE ->
                new InflaterInputStream(source, new Inflater(/* nowrap= */ !hasZlibHeader(encoded))) {
                    @Override
                    public void close() throws IOException {
                        int trailingBytes = inf.finished() ? inf.getRemaining() + in.available() : 0;
                        inf.end();
                        if (trailingBytes > 0) {
                            throw new IOException(trailingBytes + " bytes follow the deflate stream");
                        }
                    }
                };
            case ZSTD -> new ZstdInputStreamNoFinalizer(source).setLongMax(MAX_ZSTD_WINDOW_BITS);
        };
    }

    /** HTTP's {@code deflate} is the zlib format (RFC 1950), but some clients send only the raw stream within it. */
    private static boolean hasZlibHeader(ByteBuf body) {
        return body.writerIndex() >= 2 && (body.getByte(0) & 0x0F) == 8 && body.getUnsignedShort(0) % 31 == 0;
    }
}
