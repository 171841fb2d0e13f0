package io.seqstore.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.search.mapping.DynamicFields;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.Mapping;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WarmupSearchesTest {
    private static final MappedFields CATALOG = new MappedFields(
            Mapping.parse("{\"properties\":{\"id\":{\"type\":\"keyword\"},\"message\":{\"type\":\"text\"}}}"),
            DynamicFields.EMPTY,
            1_000);

    @Test
    void valuesStayTextAndSearchesOnMissingFieldsAreOmitted() throws IOException {
        String value = "$text\\'\"}{\n-a-long-identifier";
        List<ObjectNode> bodies = createSearches(Map.of("id", List.of(value)));
        assertThat(bodies).hasSize(1);
        assertThat(bodies.getFirst().at("/query/term/id").asText()).isEqualTo(value);
    }

    @Test
    void documentWithoutSearchableFieldsGivesNoSearch() throws IOException {
        assertThat(createSearches(Map.of("unmapped", List.of(1)))).isEmpty();
    }

    private static List<ObjectNode> createSearches(Map<String, Object> fields) throws IOException {
        JsonNode hit = Json.MAPPER.valueToTree(Map.of("fields", fields));
        return WarmupSearches.createSearches(CATALOG, hit, 1_000, new Random(1));
    }
}
