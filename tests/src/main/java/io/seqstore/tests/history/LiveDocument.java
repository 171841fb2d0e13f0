package io.seqstore.tests.history;

import com.fasterxml.jackson.databind.JsonNode;

/** A live document with its metadata. {@code routing} is empty unless the write had one. */
public record LiveDocument(String id, String routing, long versionNumber, long seqNo, long term, JsonNode source) {
    /** Parses a search hit or a found document. */
    public static LiveDocument parseHit(JsonNode hit) {
        return parseMetadata(hit, hit.path("_routing").asText(), hit.required("_source"));
    }

    public static LiveDocument parseMetadata(JsonNode metadata, String routing, JsonNode source) {
        return new LiveDocument(
                metadata.required("_id").asText(),
                routing,
                metadata.required("_version").asLong(),
                metadata.required("_seq_no").asLong(),
                metadata.required("_primary_term").asLong(),
                source);
    }
}
