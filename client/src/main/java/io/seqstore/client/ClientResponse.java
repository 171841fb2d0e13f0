package io.seqstore.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;

/** A complete HTTP response. */
public record ClientResponse(int status, byte[] body) {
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
