package io.seqstore.search.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MappingTest {
    private static final Mapping MAPPING = Mapping.parse(readJson("{'properties':{'a.b':{'type':'text'}}}"));

    @Test
    void mergesDottedAndNestedDefinitions() {
        Mapping merged = MAPPING.merge(readJson("{'properties':{'a':{'properties':{'c':{'type':'ip'}}}}}"));

        assertThat(merged.toJson())
                .isEqualTo(readJson("{'properties':{'a':{'properties':{'b':{'type':'text'},'c':{'type':'ip'}}}}}"));
    }

    @Test
    void letsALaterTemplateReplaceAField() {
        Mapping composed =
                Mapping.compose(List.of(MAPPING.toJson(), readJson("{'properties':{'a.b':{'type':'long'}}}")));

        assertThat(composed.getField("a.b").kind()).isEqualTo(FieldKind.LONG);
    }

    @Test
    void rendersDynamicFieldsWithoutReplacingExplicitOnes() {
        JsonNode json =
                MAPPING.toJson(List.of(MappedFields.createField("a.b", "long"), MappedFields.createField("c", "long")));

        assertThat(json)
                .isEqualTo(readJson("{'properties':{'a':{'properties':{'b':{'type':'text'}}},'c':{'type':'long'}}}"));
    }

    @Test
    void updateResetsOmittedParametersAndReplacesDynamicTemplates() {
        Mapping mapping =
                Mapping.parse(readJson("{'properties':{'a':{'type':'keyword','ignore_above':2,'copy_to':'b'}},"
                        + "'dynamic_templates':[{'t':{'match':'*','mapping':{'type':'keyword'}}}]}"));
        JsonNode update = readJson("{'properties':{'a':{'type':'keyword'}},'dynamic_templates':[]}");
        assertThat(mapping.merge(update).toJson()).isEqualTo(update);
    }

    @Test
    void substitutesTheFieldNameInADynamicTemplate() {
        Mapping mapping = Mapping.parse(readJson("{'dynamic_templates':[{'t':{'match':'*','mapping':"
                + "{'copy_to':'all_{name}','fields':{'{name}_raw':{'type':'keyword'}}}}}]}"));
        FieldMapping field = mapping.getDynamicRules().createField("a.b", DynamicRules.ValueType.STRING);
        assertThat(field.getCopyTargets()).containsExactly("all_b");
        assertThat(field.multiFields()).extracting(FieldMapping::name).containsExactly("a.b.b_raw");
    }

    @Test
    void resolvesAliasesAndOrdersVariants() {
        Mapping mapping = MAPPING.merge(readJson("{'properties':{'c':{'type':'alias','path':'a.b'}}}"));
        MappedFields catalog = new MappedFields(
                mapping,
                new DynamicFields(List.of(DynamicField.of(List.of(MappedFields.createField("a.b", "long"))))),
                1000);

        assertThat(catalog.getVariants("c"))
                .extracting(FieldMapping::getIndexedName)
                .containsExactly("a.b#text", "a.b#long");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'properties':{'a.b':{'type':'long'}}} | from type [text] to [long]
            {'properties':{'a':{'type':'long'}}} | from type [object] to [long]
            {'properties':{'a.b':{'type':'text','analyzer':'simple'}}} | [analyzer]
            {'properties':{'c':{'type':'join'}}} | [join]
            {'properties':{'c':{'type':'text','analyzer':'custom'}}} | [custom]
            {'properties':{'c':{'type':'long','script':'1'}}} | [script]
            {'properties':{'c':{'type':'date','format':'invalid'}}} | [invalid]
            {'properties':{'c':{'type':'alias','path':'d'}}} | path=[d]
            {'properties':{'c..d':{'type':'long'}}} | empty
            {'properties':{'_id':{'type':'long'}}} | metadata
            {'properties':[]} | must be an object
            {'_source':{'enabled':false}} | _source
            {'properties':{'a':{'type':'nested'}}} | [type] of [a] cannot be changed
            {'properties':{'c':{'type':'passthrough'}}} | priority
            {'properties':{'c':{'type':'text','index_options':'docs'}}} | index_options
            {'subobjects':false} | subobjects
            {'subobjects':'auto'} | subobjects
            {'properties':{'c':{'subobjects':false,'properties':{'d.e':{'type':'long'},'d':{'dynamic':true,'properties':{'e':{'type':'ip'}}}}}}} | defined both
            {'dynamic_templates':[{'t':{'match':'*','mapping':{'type':'passthrough','priority':1}}}]} | [passthrough]
            {'dynamic':'runtime'} | dynamic=[runtime]
            {'dynamic_templates':[{'t':{'match':'*','mapping':{'type':'object','dynamic':'x'}}}]} | dynamic=[x]
            {'runtime':{}} | [runtime]
            {'enabled':false} | [enabled]
            {'dynamic_templates':[{'t':{'match':'*','mapping':{'type':'join'}}}]} | [join]
            """)
    void refusesUpdateAndNamesTheCause(String update, String expectedMessage) {
        assertThatExceptionOfType(StoreException.class)
                .isThrownBy(() -> MAPPING.merge(readJson(update)))
                .withMessageContaining(expectedMessage)
                .matches(error -> error.getStatus() == 400);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            strict_date_optional_time; 2027-03; false; 2027-02-28T23:00:00Z
            strict_date_optional_time; 2027-03-04T05; true; 2027-03-04T04:59:59.999999999Z
            strict_date_optional_time; 2027-03-04T05:06:07,5-0130; true; 2027-03-04T06:36:07.500Z
            date_optional_time; 2027-3-4T5:6Z; false; 2027-03-04T05:06:00Z
            yyyy-DDD; 2027-100; false; 2027-04-09T23:00:00Z
            YYYY-MM-dd hh:mm; 2027-03-04 05:06; false; 2027-03-04T04:06:00Z
            dd MMM yyyy hh a; 04 Sep 2027 05 PM; false; 2027-09-04T16:00:00Z
            YYYY-ww; 2027-10; false; 2027-03-07T23:00:00Z
            8yyyy-MM-dd; 2027-03-04; false; 2027-03-03T23:00:00Z
            date; 2027-3-4; false; 2027-03-03T23:00:00Z
            date_time; 2027-03-04T05:06:07.8+0200; false; 2027-03-04T03:06:07.800Z
            strict_date_time_no_millis; 2027-03-04T05:06:07+02; false; 2027-03-04T03:06:07Z
            basic_date_time; 20270304T050607.890+02:00; false; 2027-03-04T03:06:07.890Z
            date_hour_minute_second_fraction; 2027-03-04T05:06:07.123456; false; 2027-03-04T04:06:07.123456Z
            strict_date_optional_time; 2027-03-04T05:06:07UTC; false; 2027-03-04T05:06:07Z
            epoch_millis; -1.5; false; 1969-12-31T23:59:59.998500Z
            epoch_second; 1; true; 1970-01-01T00:00:01.999999999Z
            basic_date||dd/MMM/yyyy:HH:mm:ss Z; 04/Mar/2027:05:06:07 +0000; false; 2027-03-04T05:06:07Z
            """)
    void parsesDates(String pattern, String text, boolean roundUp, String expected) {
        assertThat(DateFormat.forPattern(pattern).parse(text, ZoneId.of("+01:00"), roundUp))
                .hasToString(expected);
    }

    private static JsonNode readJson(String text) {
        return Mapping.readJson(text.replace('\'', '"'));
    }

    @Test
    void opensAndExtendsAStoredMappingWhosePathsExceedTheLimit() {
        ObjectNode json = Json.MAPPER.createObjectNode();
        ObjectNode fields =
                json.putObject("properties").putObject("a".repeat(30_000)).putObject("properties");
        for (int number = 0; number <= Runtime.getRuntime().maxMemory() / 4_096 / 20_000; number++) {
            fields.putObject("k" + number).put("type", "long");
        }
        assertThatThrownBy(() -> Mapping.compose(List.of(json))).hasMessageContaining("above the limit");

        Mapping extended =
                Mapping.parse(json.toString()).merge(Mapping.readJson("{\"properties\":{\"b\":{\"type\":\"long\"}}}"));

        assertThat(extended.getFields()).hasSize(fields.size() + 1);
    }
}
