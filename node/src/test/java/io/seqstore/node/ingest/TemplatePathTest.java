package io.seqstore.node.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Json;
import java.io.IOException;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TemplatePathTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {{{key}}}         | _index | /_index
            {{key}}           | _id    | /_id
            _{{{key}}}        | id     | /_id
            _source.{{{key}}} | a      | /a
            labels.{{{key}}}  | a.b    | /labels/a/b
            """)
    void keyFromADocumentDoesNotChangeMetadata(String field, String key, String expectedPointer) throws IOException {
        IngestDocument document = new IngestDocument(
                Json.MAPPER.createObjectNode().put("key", key), "logs", "1", null, Instant.EPOCH, 1 << 20, _ -> {});

        new Pipeline(Json.MAPPER.readTree("""
                {"processors":[{"set":{"field":"%s","value":"other"}}]}""".formatted(field))).processDocument("test", document);

        assertThat(document.findMetadataText("_index")).isEqualTo("logs");
        assertThat(document.findMetadataText("_id")).isEqualTo("1");
        assertThat(document.getSource().at(expectedPointer).asText()).isEqualTo("other");
    }
}
