package io.seqstore.search.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Json;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MappingUpdatesTest {
    @ParameterizedTest
    @ValueSource(strings = {"false", "strict"})
    void keepsExistingFieldsWhenDynamicMappingIsDisabled(String dynamic) {
        List<FieldMapping> dynamicFields =
                List.of(FieldCatalog.createField("a.b", "long"), FieldCatalog.createField("c..d", "long"));
        Mapping updated = MappingUpdates.applyUpdate(
                Mapping.EMPTY, dynamicFields, Json.MAPPER.createObjectNode().put("dynamic", dynamic));
        assertThat(updated.getFields()).extracting(FieldMapping::name).containsExactly("a.b");
    }
}
