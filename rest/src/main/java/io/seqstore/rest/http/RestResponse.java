package io.seqstore.rest.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.seqstore.common.Json;
import io.seqstore.common.RetryAfter;
import io.seqstore.common.StoreException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A complete HTTP response. The server applies {@code filter_path} and {@code pretty} to JSON bodies.
 *
 * @param length the number of leading bytes of {@code body} to send
 * @param isFiltered whether the handler has already applied {@code filter_path}
 * @param remainder follows {@code body}; such a response is sent unformatted
 */
public record RestResponse(
        int status,
        String contentType,
        byte[] body,
        int length,
        Map<String, String> headers,
        boolean isFiltered,
        @Nullable CompressedBody remainder) {
    public static final String JSON_TYPE = "application/json";
    static final String TEXT_TYPE = "text/plain; charset=UTF-8";

    private static final int MAX_UNCHARGED_BYTES = 16 * 1024;
    private static final Logger LOGGER = LoggerFactory.getLogger(RestResponse.class);

    /** Writes one JSON value. */
    @FunctionalInterface
    public interface BodyWriter {
        void writeBody(JsonGenerator generator) throws IOException;
    }

    public static RestResponse ofJson(JsonNode body) {
        return ofJson(200, body);
    }

    public static RestResponse ofJson(int status, JsonNode body) {
        return generateJson(status, generator -> generator.writeTree(body));
    }

    public static RestResponse generateJson(int status, BodyWriter writer) {
        ByteArrayBuilder output = new ByteArrayBuilder();
        try (JsonGenerator generator = Json.MAPPER.createGenerator(output)) {
            writer.writeBody(generator);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return ofBytes(status, JSON_TYPE, output.toByteArray());
    }

    public static RestResponse ofAcknowledged() {
        return ofJson(Json.MAPPER.createObjectNode().put("acknowledged", true));
    }

    public static RestResponse ofText(int status, String text) {
        return ofBytes(status, TEXT_TYPE, text.getBytes(UTF_8));
    }

    public static RestResponse ofBytes(int status, String contentType, byte[] body) {
        return new RestResponse(status, contentType, body, body.length, Map.of(), false, null);
    }

    static RestResponse ofError(Throwable failure, Protocol protocol, RestRequest request) {
        StoreException error = StoreException.from(failure);
        if (error.getStatus() == 500 && error.getCause() instanceof RejectedExecutionException) {
            // A request that outlasts the draining of the connections finds the threads stopped.
            error = new StoreException(503, "node_closed_exception", "the node is shutting down", error.getCause());
        } else if (error.getStatus() == 500) {
            LOGGER.warn("HTTP request failed", error);
        }
        RestResponse response = protocol.errorRenderer().apply(request, error);
        String retrySeconds = RetryAfter.findSeconds(error);
        if (retrySeconds != null) {
            return response.withHeader("Retry-After", retrySeconds);
        }
        return error.getStatus() == 401
                ? response.withHeader("WWW-Authenticate", "Basic realm=\"seqstore\", charset=\"UTF-8\"")
                : response;
    }

    /** Returns Elasticsearch's {@code {"error": {...}, "status": n}}. */
    public static ObjectNode createErrorBody(StoreException error) {
        ObjectNode cause =
                Json.MAPPER.createObjectNode().put("type", error.getType()).put("reason", error.getReason());
        ObjectNode body = Json.MAPPER.createObjectNode();
        ObjectNode details = body.putObject("error");
        details.putArray("root_cause").add(cause);
        details.setAll(cause);
        return body.put("status", error.getStatus());
    }

    public RestResponse withHeader(String name, String value) {
        Map<String, String> updated = new HashMap<>(headers);
        updated.put(name, value);
        return new RestResponse(status, contentType, body, length, updated, isFiltered, remainder);
    }

    public RestResponse withRemainder(CompressedBody bytes) {
        return new RestResponse(status, contentType, body, length, headers, isFiltered, bytes);
    }

    RestResponse applyFormat(FilterPath filter, boolean isPretty, RequestBody requestBody) {
        // Writes filter their own responses, so an applied write never fails here.
        RestResponse filtered = filter.includesSubtree() ? this : rewriteBody(filter, false, requestBody);
        try {
            return isPretty ? filtered.rewriteBody(FilterPath.INCLUDE_ALL, true, requestBody) : filtered;
        } catch (StoreException insufficientMemory) {
            return filtered;
        }
    }

    /** Measures the result first, because indentation can multiply its size by the depth of the JSON. */
    private RestResponse rewriteBody(FilterPath filter, boolean isPretty, RequestBody requestBody) {
        try {
            ByteCounter counter = new ByteCounter();
            writeFormatted(filter, isPretty, counter);
            if (counter.byteCount > MAX_UNCHARGED_BYTES) {
                // The socket's buffer holds a second copy.
                requestBody.reserveMemory(2 * counter.byteCount);
            }
            byte[] formatted = new byte[Math.toIntExact(counter.byteCount)];
            writeFormatted(
                    filter,
                    isPretty,
                    new ByteBufOutputStream(Unpooled.wrappedBuffer(formatted).clear()));
            return new RestResponse(status, contentType, formatted, formatted.length, headers, true, null);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private void writeFormatted(FilterPath filter, boolean isPretty, OutputStream output) throws IOException {
        try (JsonParser parser = Json.OUTPUT_MAPPER.createParser(body, 0, length);
                JsonGenerator generator = Json.MAPPER.createGenerator(output)) {
            if (isPretty) {
                generator.useDefaultPrettyPrinter();
            }
            parser.nextToken();
            if (!filter.copyKeptParts(parser, generator)) {
                generator.writeStartObject();
                generator.writeEndObject();
            }
            generator.writeRaw(isPretty ? "\n" : "");
        }
    }

    private static final class ByteCounter extends OutputStream {
        private long byteCount;

        @Override
        public void write(int value) {
            byteCount++;
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            byteCount += length;
        }
    }
}
