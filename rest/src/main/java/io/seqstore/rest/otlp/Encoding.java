package io.seqstore.rest.otlp;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;

/** The encoding of a request, which its response also has. */
public enum Encoding {
    PROTOBUF("application/x-protobuf"),
    JSON(RestResponse.JSON_TYPE);

    private final String mediaType;

    Encoding(String mediaType) {
        this.mediaType = mediaType;
    }

    public static Encoding identifyEncoding(RestRequest request) {
        return request.getMediaType().equals(PROTOBUF.mediaType) ? PROTOBUF : JSON;
    }

    public String getMediaType() {
        return mediaType;
    }

    /** Renders an {@code ExportLogsServiceResponse}, which is a partial success if {@code rejectedCount} is positive. */
    public RestResponse renderResult(long rejectedCount, String errorMessage) {
        if (this == PROTOBUF) {
            UnknownFieldSet.Builder response = UnknownFieldSet.newBuilder();
            if (rejectedCount > 0) {
                response.mergeLengthDelimitedField(1, encodeNumberAndText(rejectedCount, errorMessage));
            }
            return RestResponse.ofBytes(200, mediaType, response.build().toByteArray());
        }
        ObjectNode response = Json.MAPPER.createObjectNode();
        if (rejectedCount > 0) {
            response.putObject("partialSuccess")
                    .put("rejectedLogRecords", Long.toString(rejectedCount))
                    .put("errorMessage", errorMessage);
        }
        return RestResponse.ofJson(response);
    }

    /** Renders a {@code google.rpc.Status}. Exporters discard a request with status 500, so that becomes 503. */
    public RestResponse renderError(StoreException error) {
        int status = error.getStatus() == 500 ? 503 : error.getStatus();
        int rpcCode = switch (status) {
            case 401 -> 16; // UNAUTHENTICATED
            case 403 -> 7; // PERMISSION_DENIED
            case 413, 429 -> 8; // RESOURCE_EXHAUSTED
            default -> status < 500 ? 3 : 14; // INVALID_ARGUMENT, UNAVAILABLE
        };
        return this == PROTOBUF
                ? RestResponse.ofBytes(
                        status,
                        mediaType,
                        encodeNumberAndText(rpcCode, error.getReason()).toByteArray())
                : RestResponse.ofJson(
                        status,
                        Json.MAPPER.createObjectNode().put("code", rpcCode).put("message", error.getReason()));
    }

    /** Both {@code Status} and {@code ExportLogsPartialSuccess} have an integer as field 1 and a string as field 2. */
    private static ByteString encodeNumberAndText(long number, String text) {
        return UnknownFieldSet.newBuilder()
                .addField(
                        1, UnknownFieldSet.Field.newBuilder().addVarint(number).build())
                .mergeLengthDelimitedField(2, ByteString.copyFromUtf8(text))
                .build()
                .toByteString();
    }
}
