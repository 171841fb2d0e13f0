package io.seqstore.search.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Json;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MappingUpdatesTest {
    @ParameterizedTest
    @ValueSource(strings = {"false", "strict"})
    void keepsExistingFieldsWhenDynamicMappingIsDisabled(String dynamic) {
        List<FieldMapping> dynamicFields =
                List.of(MappedFields.createField("a.b", "long"), MappedFields.createField("c..d", "long"));
        Mapping updated = MappingUpdates.applyUpdate(
                Mapping.EMPTY, dynamicFields, Json.MAPPER.createObjectNode().put("dynamic", dynamic));
        assertThat(updated.getFields()).extracting(FieldMapping::name).containsExactly("a.b");
    }

    @ParameterizedTest
    @CsvSource({"@timestamp,text,date", "@timestamp,long,date", "@timestamp,float,date", "count,long,long"})
    void definesAFieldAsItIsIndexedWhenDynamicMappingIsDisabled(String path, String recordedType, String expectedType) {
        Mapping updated = MappingUpdates.applyUpdate(
                Mapping.EMPTY,
                List.of(MappedFields.createField(path, recordedType)),
                Json.MAPPER.createObjectNode().put("dynamic", false));
        assertThat(updated.getFields()).extracting(FieldMapping::typeName).containsExactly(expectedType);
    }

    @ParameterizedTest
    @ValueSource(strings = {"http.status", "http.status.keyword"})
    void acceptsAnAliasOfADynamicField(String target) {
        FieldMapping field = Mapping.EMPTY.getDynamicRules().createField("http.status", DynamicRules.ValueType.STRING);
        Mapping updated = MappingUpdates.applyUpdate(
                Mapping.EMPTY, List.of(field), createUpdate("'type':'alias','path':'" + target + "'"));
        assertThat(updated.getAliases()).containsEntry("value", target);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            'type':'scaled_float','scaling_factor':1000 ; 'type':'scaled_float','scaling_factor':1000.0
            'type':'text' ; 'type':'text','analyzer':'standard'
            'type':'text','index_prefixes':{} ; 'type':'text','index_prefixes':{'min_chars':2,'max_chars':5}
            'type':'date','locale':'en-US' ; 'type':'date','locale':'en_US'
            'type':'date_nanos' ; 'type':'date_nanos','format':'strict_date_optional_time||epoch_millis'
            'type':'float','null_value':0 ; 'type':'float','null_value':0.0
            'type':'keyword' ; 'type':'keyword','index':true,'doc_values':'true','norms':false,'store':false
            'type':'keyword' ; 'type':'keyword','null_value':null,'index_options':'docs'
            'type':'keyword','index':false ; 'type':'keyword','index':'false'
            'type':'text' ; 'type':'text','norms':true,'index_options':'positions','position_increment_gap':100
            'type':'date' ; 'type':'date','format':'strict_date_optional_time||epoch_millis'
            """)
    void acceptsAnotherSpellingOfADefinition(String first, String second) {
        for (List<String> order : List.of(List.of(first, second), List.of(second, first))) {
            Mapping current = Mapping.parse(createUpdate(order.getFirst()));
            assertThat(current.merge(createUpdate(order.getLast())).toJson()).isEqualTo(current.toJson());
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            'type':'scaled_float','scaling_factor':1000 ; 'type':'scaled_float','scaling_factor':1000.5
            'type':'keyword','null_value':0 ; 'type':'keyword','null_value':0.0
            'type':'keyword' ; 'type':'keyword','null_value':''
            'type':'keyword','index':false ; 'type':'keyword'
            'type':'date' ; 'type':'date','format':'epoch_millis'
            """)
    void refusesAChangedParameter(String first, String second) {
        assertThatThrownBy(() -> Mapping.parse(createUpdate(first)).merge(createUpdate(second)))
                .hasMessageContaining("Cannot update parameter");
    }

    @Test
    void acceptsTheNameThatOpenSearchGivesToAnOmittedAnalyzer() {
        Mapping current = Mapping.parse(createUpdate("'type':'text'"));
        assertThat(current.merge(createUpdate("'type':'text','analyzer':'default'"))
                        .toJson())
                .isEqualTo(current.toJson());
    }

    @Test
    void acceptsARestatedScalarThatHasGotMembers() {
        List<FieldMapping> fields =
                List.of(MappedFields.createField("value", "long"), MappedFields.createField("value.code", "long"));
        assertThat(MappingUpdates.applyUpdate(Mapping.EMPTY, fields, createUpdate("'type':'long'"))
                        .toJson())
                .isEmpty();
        assertThatThrownBy(() ->
                        MappingUpdates.applyUpdate(Mapping.EMPTY, fields, createUpdate("'type':'long','coerce':false")))
                .hasMessageContaining("also an object");
    }

    @ParameterizedTest
    @ValueSource(strings = {"No.", ".Session.Id", "params..name"})
    void acceptsARestatedPathWithAnEmptyComponent(String path) {
        List<FieldMapping> fields = List.of(MappedFields.createField(path, "long"));
        MappedFields source = new MappedFields(Mapping.EMPTY, new DynamicFields(List.of(DynamicField.of(fields))), 10);
        assertThat(MappingUpdates.applyUpdate(Mapping.EMPTY, fields, source.toMappingJson())
                        .toJson())
                .isEmpty();

        JsonNode update = source.toCopyableMappingJson();
        DynamicFieldsBuilder copy = new DynamicFieldsBuilder(new MappedFields(Mapping.EMPTY, DynamicFields.EMPTY, 10));
        assertThat(MappingUpdates.addListedFields(copy, update)).isEqualTo(fields);
        assertThat(MappingUpdates.applyUpdate(Mapping.EMPTY, List.of(), fields, update)
                        .toJson())
                .isEmpty();
    }

    private static JsonNode createUpdate(String parameters) {
        return Mapping.readJson(("{'properties':{'value':{" + parameters + "}}}").replace('\'', '"'));
    }

    @Test
    void keepsARestatedFieldWithAFlattenedVariantDynamic() {
        List<FieldMapping> variants =
                List.of(MappedFields.createField("labels", "long"), MappedFields.createField("labels", "flattened"));

        assertThat(MappingUpdates.applyUpdate(Mapping.EMPTY, variants, Mapping.EMPTY.toJson(variants))
                        .getFields())
                .isEmpty();
    }
}
