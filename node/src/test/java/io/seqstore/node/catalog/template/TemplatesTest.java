package io.seqstore.node.catalog.template;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.node.catalog.lifecycle.ModelCatalog;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A template from which no index could be created is refused when it is stored. */
class TemplatesTest {
    private static final String ALIASED = "{'template':{'aliases':{'all':{}}}}";

    private final ModelCatalog catalog = new ModelCatalog();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'data_stream':{}, | all      | not supported on data streams
            ""                | a b      | alias [a b] of a template is invalid
            ""                | {index}  | already named
            ""                | logs-a-b | already named
            """)
    void refusesAnAliasThatNoIndexCouldGet(String dataStream, String alias, String expectedMessage) {
        catalog.commitPlan(null, planner -> planner.createDataStream("logs-a-b"));
        ObjectNode body =
                parseBody("{'index_patterns':['t*']," + dataStream + "'template':{'aliases':{'" + alias + "':{}}}}");

        assertThatThrownBy(() -> Templates.prepareComposable(catalog.getMetadata(), "t", body))
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void refusesAnAliasOnlyInAComponentOfADataStream() {
        assertThatCode(() -> Templates.prepareComponent(catalog.getMetadata(), "other", parseBody(ALIASED)))
                .doesNotThrowAnyException();
        assertThatThrownBy(
                        () -> Templates.prepareComponent(catalog.getMetadata(), "logs-otel@custom", parseBody(ALIASED)))
                .hasMessageContaining("not supported on data streams");
    }

    @Test
    void refusesARestoreOnlyIfItBreaksATemplate() {
        Map<String, String> templates = Map.of("t", parseBody("""
                {'index_patterns':['t*'],'data_stream':{},'composed_of':['c'],'ignore_missing_component_templates':['c']}""").toString());
        catalog.commitPlan(
                null,
                planner -> planner.addChange(
                        Templates.COMPONENTS.createChange(planner.getMetadata(), "c", parseBody(ALIASED))));

        assertThatThrownBy(() -> Templates.rejectBrokenCompositions(catalog.getMetadata(), templates, Map.of()))
                .hasMessageContaining("index template [t] invalid");
        assertThatCode(() -> Templates.rejectBrokenCompositions(
                        catalog.getMetadata(),
                        templates,
                        Map.of("c", parseBody(ALIASED).toString())))
                .doesNotThrowAnyException();
    }

    private static ObjectNode parseBody(String json) {
        return (ObjectNode) Templates.COMPOSABLE.parseValue(json.replace('\'', '"'));
    }
}
