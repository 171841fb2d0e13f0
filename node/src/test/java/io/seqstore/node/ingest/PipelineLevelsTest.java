package io.seqstore.node.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PipelineLevelsTest {
    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            {'date':{'formats':['UNIX','TAI64N'],'locale':'{{l}}'}} => [date format [TAI64N], a template in [locale]]
            {'foreach':{'processor':{'grok':{'patterns':['%{MONGO_QUERY:q}']}}}} => [grok pattern [MONGO_QUERY]]
            {'drop':{'on_failure':[{'split':{'separator':'(?s)a.'}}]}} => [Java's syntax in [separator]]
            {'grok':{'patterns':['%{MONGO_QUERY}%{MONGO3_LOG}'],'pattern_definitions':{'MONGO_QUERY':'a'}}} => []
            {'date':{'formats':'ISO8601','locale':'de'}},{'kv':{'field_split':'},{','value_split':'='}} => []
            """)
    void findsNewFeatures(String processors, String expected) throws IOException {
        List<String> features = new ArrayList<>();

        PipelineLevels.forEachNewFeature(
                Json.MAPPER.readTree("{\"processors\":[" + processors.replace('\'', '"') + "]}"), features::add);

        assertThat(features).hasToString(expected);
    }
}
