package io.seqstore.rest.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.apache.lucene.util.ArrayUtil;

/** Builds responses whose size depends on the cluster and not on the request, within the request's memory budget. */
public final class LargeResponses {
    private LargeResponses() {}

    /**
     * Runs {@code writer} twice, first to measure its output, so the response needs no more memory than its length. Throws
     * status 429 as soon as that is too much.
     */
    public static RestResponse generateJson(RestRequest request, RestResponse.BodyWriter writer) {
        ReservingStream measurement = new ReservingStream(request);
        writeBody(writer, measurement);
        byte[] body = new byte[measurement.length];
        writeBody(writer, new ByteBufOutputStream(Unpooled.wrappedBuffer(body).clear()));
        return RestResponse.ofBytes(200, RestResponse.JSON_TYPE, body);
    }

    /** Throws status 429 also if the memory can never be available, because status 413 would blame the request body. */
    public static void reserveMemory(RestRequest request, long byteCount) {
        try {
            request.getBody().reserveMemory(byteCount);
        } catch (StoreException e) {
            throw e.getStatus() == 413 ? createSizeError(e.getReason()) : e;
        }
    }

    private static StoreException createSizeError(String reason) {
        return StoreException.ofOverload("the response is too large, select fewer indices or fields: " + reason);
    }

    private static void writeBody(RestResponse.BodyWriter writer, OutputStream output) {
        try {
            // After a failure the generator is not closed, since that would write again.
            JsonGenerator generator = Json.MAPPER.createGenerator(output);
            writer.writeBody(generator);
            generator.close();
        } catch (IOException e) {
            throw e.getCause() instanceof StoreException error ? error : new UncheckedIOException(e);
        }
    }

    private static final class ReservingStream extends OutputStream {
        private final RestRequest request;
        private int length;

        ReservingStream(RestRequest request) {
            this.request = request;
        }

        @Override
        public void write(int value) {
            addBytes(1);
        }

        @Override
        public void write(byte[] bytes, int offset, int byteCount) {
            addBytes(byteCount);
        }

        private void addBytes(int byteCount) {
            if (byteCount > ArrayUtil.MAX_ARRAY_LENGTH - length) {
                throw createSizeError("it exceeds 2 GiB");
            }
            reserveMemory(request, byteCount);
            length += byteCount;
        }
    }
}
