package io.seqstore.node.ingest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Json;
import io.seqstore.common.metadata.ClusterMetadata;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/** The default pipeline of the component template {@code logs@settings}, until a client stores one of its name. */
public final class LogsPipeline {
    public static final String NAME = "logs@default-pipeline";

    private static final String TIMESTAMP_FIELD = "@timestamp";

    static final JsonNode DEFINITION = Json.MAPPER.valueToTree(Map.of(
            "processors",
            List.of(Map.of(
                    "set", Map.of("field", TIMESTAMP_FIELD, "value", "{{_ingest.timestamp}}", "override", false)))));

    private LogsPipeline() {}

    public static boolean isSelected(ClusterMetadata metadata, String pipelineName) {
        return pipelineName.equals(NAME) && DEFINITION.equals(Pipeline.findDefinition(metadata, NAME));
    }

    /** Returns whether this pipeline would not change the valid JSON object. It builds no tree. */
    public static boolean leavesUnchanged(byte[] source, int offset, int length) {
        try (JsonParser parser = Json.MAPPER.createParser(source, offset, length)) {
            parser.nextToken();
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                if (parser.nextToken() != JsonToken.VALUE_NULL && name.equals(TIMESTAMP_FIELD)) {
                    return true;
                }
                parser.skipChildren();
            }
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
