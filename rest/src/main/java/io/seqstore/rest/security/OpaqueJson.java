package io.seqstore.rest.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Json;
import java.io.UncheckedIOException;

/** A JSON value that is only stored and listed. It is held as text, because a tree can take 50 times the heap. */
record OpaqueJson(@JsonValue @JsonRawValue String text) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static OpaqueJson ofTree(JsonNode value) {
        try {
            // Unlike the generator of characters, that of bytes escapes an unpaired surrogate.
            return new OpaqueJson(new String(Json.MAPPER.writeValueAsBytes(value), UTF_8));
        } catch (JsonProcessingException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
