package io.seqstore.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;

/** A complete HTTP response. {@code trace} is its header {@code Server-Timing}, or empty. */
public record ClientResponse(int status, byte[] body, String trace) {
    /** Returns this response to {@code method} and {@code path}, or throws if its status is not 2xx. */
    public ClientResponse requireSuccess(String method, String path) throws IOException {
        if (!isSuccessful()) {
            throw new ResponseException(method + " " + path, this);
        }
        return this;
    }

    public boolean isSuccessful() {
        return status / 100 == 2;
    }

    public JsonNode parseJson() throws IOException {
        return RestClient.MAPPER.readTree(body);
    }

    /** Returns the status with the server's error reason, or with the start of the body. */
    public String describeError() {
        String excerpt = new String(body, 0, Math.min(body.length, 500), UTF_8);
        try {
            return "HTTP " + status + ": " + parseJson().at("/error/reason").asText(excerpt);
        } catch (IOException e) {
            return "HTTP " + status + ": " + excerpt;
        }
    }
}
