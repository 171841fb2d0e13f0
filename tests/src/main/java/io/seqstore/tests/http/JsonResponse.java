package io.seqstore.tests.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Json;
import java.io.UncheckedIOException;
import java.net.http.HttpHeaders;

/** An HTTP response; {@code request} holds the method and URL, for messages. */
public record JsonResponse(String request, int status, HttpHeaders headers, String text) {
    public JsonNode getJson() {
        try {
            return Json.MAPPER.readTree(text);
        } catch (JsonProcessingException exception) {
            throw new UncheckedIOException(request + " returned invalid JSON: " + text, exception);
        }
    }

    public boolean isSuccessful() {
        return status / 100 == 2;
    }

    /** Returns the body, or throws unless the status is 2xx. */
    public JsonNode requireSuccess() {
        if (!isSuccessful()) {
            throw new IllegalStateException(request + " returned status=" + status + ": " + text);
        }
        return getJson();
    }
}
