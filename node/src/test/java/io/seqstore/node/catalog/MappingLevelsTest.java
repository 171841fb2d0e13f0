package io.seqstore.node.catalog;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.Json;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.MetadataDelta;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MappingLevelsTest {
    private static final String NAMED_ALTERNATIVE = "8epoch_second||8strict_date_optional_time";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'properties':{'time':{'type':'date','format':'%s'}}}",
                "{'properties':{'format':{'type':'date','format':'%s'}}}",
                "{'dynamic_templates':[{'dates':{'match':'*','mapping':{'type':'date','format':'%s'}}}]}",
                "{'dynamic_date_formats':['%s']}"
            })
    void refusesOnlyFormatsThatTheClustersLevelCannotParse(String mapping) throws IOException {
        IndexDefinition named = parseDefinition(mapping.formatted(NAMED_ALTERNATIVE));
        IndexDefinition literal = parseDefinition(mapping.formatted("8epoch_second||8uuuu-MM-dd"));

        assertThatThrownBy(() -> named.validate(createMetadata(1))).hasMessageContaining("needs feature level 2");
        assertThatCode(() -> named.validate(createMetadata(2))).doesNotThrowAnyException();
        assertThatCode(() -> literal.validate(createMetadata(1))).doesNotThrowAnyException();
    }

    private static IndexDefinition parseDefinition(String mapping) throws IOException {
        return IndexDefinition.parse(
                "template", Json.MAPPER.readTree(("{'mappings':" + mapping + "}").replace('\'', '"')));
    }

    private static ClusterMetadata createMetadata(int level) {
        return ClusterMetadata.EMPTY.applyDelta(new MetadataDelta(
                0,
                1,
                "uuid",
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(FeatureLevels.createEntry(level, 1)),
                List.of()));
    }
}
