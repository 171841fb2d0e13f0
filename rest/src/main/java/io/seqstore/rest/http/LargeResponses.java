package io.seqstore.rest.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializable;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.node.POJONode;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.util.ArrayUtil;

/** Builds responses whose size depends on the cluster and not on the request, within the request's memory budget. */
public final class LargeResponses {
    /** What a request holds for each index, alias member or other element that it has selected. */
    private static final long ELEMENT_BYTES = 256;

    public interface StreamWriter {
        void writeTo(OutputStream output) throws IOException;
    }

    private LargeResponses() {}

    public static void reserveElements(RestRequest request, long elementCount) {
        reserveMemory(request, ELEMENT_BYTES * elementCount);
    }

    /**
     * Runs {@code writer} twice, first to measure its output, so the response needs no more memory than its length. Throws
     * status 429 as soon as that is too much.
     */
    public static RestResponse generateJson(RestRequest request, RestResponse.BodyWriter writer) {
        return generateJson(request, 200, writer);
    }

    /** As {@link #generateJson}, for a tree whose repeated parts come from {@link #deferNode}. */
    public static RestResponse ofJson(RestRequest request, int status, JsonNode body) {
        return generateJson(request, status, generator -> generator.writeTree(body));
    }

    /** Returns a node whose content exists only while it is written. {@code renderer} must give the same result each time. */
    public static JsonNode deferNode(Supplier<JsonNode> renderer) {
        return new POJONode(new JsonSerializable.Base() {
            @Override
            public void serialize(JsonGenerator generator, SerializerProvider provider) throws IOException {
                renderer.get().serialize(generator, provider);
            }

            @Override
            public void serializeWithType(JsonGenerator generator, SerializerProvider provider, TypeSerializer types)
                    throws IOException {
                serialize(generator, provider);
            }
        });
    }

    /** As {@link #generateJson}, for plain text. */
    public static RestResponse generateText(RestRequest request, Supplier<Stream<String>> lines) {
        return generateBody(request, 200, RestResponse.TEXT_TYPE, output -> {
            for (Iterator<String> iterator = lines.get().iterator(); iterator.hasNext(); ) {
                output.write((iterator.next() + "\n").getBytes(UTF_8));
            }
        });
    }

    private static RestResponse generateJson(RestRequest request, int status, RestResponse.BodyWriter writer) {
        return generateBody(request, status, RestResponse.JSON_TYPE, output -> {
            // After a failure the generator is not closed, since that would write again.
            JsonGenerator generator = Json.MAPPER.createGenerator(output);
            writer.writeBody(generator);
            generator.close();
        });
    }

    /** As {@link #generateJson}, for any format. */
    public static RestResponse generateBody(RestRequest request, int status, String contentType, StreamWriter writer) {
        ReservingStream measurement = new ReservingStream(request);
        writeBody(writer, measurement);
        byte[] body = new byte[measurement.length];
        writeBody(writer, new ByteBufOutputStream(Unpooled.wrappedBuffer(body).clear()));
        return RestResponse.ofBytes(status, contentType, body);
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

    private static void writeBody(StreamWriter writer, OutputStream output) {
        try {
            writer.writeTo(output);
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
