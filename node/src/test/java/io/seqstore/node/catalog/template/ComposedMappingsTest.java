package io.seqstore.node.catalog.template;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Json;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ComposedMappingsTest {
    @Test
    void reusesAMappingOnlyForTheSamePartsAndAnalysis() throws IOException {
        IndexDefinition template = parseDefinition(
                "{'settings':{'analysis.analyzer.words.tokenizer':'whitespace'},'mappings':{'properties':{'a':{'type':'text','analyzer':'words'}}}}");
        String json = ComposedMappings.getJson(template);

        assertThat(ComposedMappings.getJson(template.withOverrides(parseDefinition("{'settings':{'hidden':true}}"))))
                .isSameAs(json);
        for (IndexDefinition other : new IndexDefinition[] {
            template.withSetting("index.analysis.analyzer.words.tokenizer", "keyword"),
            template,
            parseDefinition("{'mappings':{'properties':{'b':{'type':'long'}}}}").withOverrides(template),
            parseDefinition("{'mappings':{'properties':{'c':{'type':'long'}}}}").withOverrides(template)
        }) {
            assertThat(ComposedMappings.getJson(other))
                    .isEqualTo(other.composeMapping().toJson().toString());
        }
    }

    private static IndexDefinition parseDefinition(String json) throws IOException {
        return IndexDefinition.parse("template", Json.MAPPER.readTree(json.replace('\'', '"')));
    }
}
