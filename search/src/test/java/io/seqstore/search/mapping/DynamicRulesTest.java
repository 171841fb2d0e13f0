package io.seqstore.search.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DynamicRulesTest {
    @ParameterizedTest
    @CsvSource({"simple,*_*_*_*_*_id", "regex,.*_.*_.*_.*_.*_id"})
    void boundsTheTimeOfAFailingPattern(String syntax, String pattern) {
        DynamicRules rules = createRules(syntax, pattern);
        assertThat(rules.createField("_".repeat(1000), DynamicRules.ValueType.STRING)
                        .typeName())
                .isEqualTo("text");
        assertThat(rules.createField("_".repeat(1000) + "id", DynamicRules.ValueType.STRING)
                        .typeName())
                .isEqualTo("keyword");
    }

    @Test
    void matchesTheLastOfManyPatterns() {
        String json = "{'dynamic_templates':[{'ids':{'match':[%s'*_id'],'mapping':{'type':'keyword'}}}]}"
                .formatted("'other',".repeat(100_000));
        DynamicRules rules = Mapping.parse(json.replace('\'', '"')).getDynamicRules();

        assertThat(rules.createField("user_id", DynamicRules.ValueType.STRING).typeName())
                .isEqualTo("keyword");
    }

    @Test
    void aRegexThatOverflowsTheStackDoesNotMatch() {
        DynamicRules rules = createRules("regex", "(" + "b*".repeat(500) + "a)*c");

        assertThat(rules.createField("a".repeat(1000), DynamicRules.ValueType.STRING)
                        .typeName())
                .isEqualTo("text");
    }

    @Test
    void matchesALineBreakWithAWildcard() {
        assertThat(createRules("simple", "*_id")
                        .createField("a\nb_id", DynamicRules.ValueType.STRING)
                        .typeName())
                .isEqualTo("keyword");
    }

    @ParameterizedTest
    @CsvSource({"1234567890123456789,long", "9223372036854775808,unsigned_long", "1.5,float", "1.,text"})
    void detectsNumericStrings(String text, String expectedType) {
        DynamicRules rules = Mapping.parse("{\"numeric_detection\":true}").getDynamicRules();
        assertThat(rules.createField("value", rules.detectType(text)).typeName())
                .isEqualTo(expectedType);
    }

    private static DynamicRules createRules(String syntax, String pattern) {
        return Mapping.parse(
                        "{'dynamic_templates':[{'ids':{'match_pattern':'%s','match':'%s','mapping':{'type':'keyword'}}}]}"
                                .formatted(syntax, pattern)
                                .replace('\'', '"'))
                .getDynamicRules();
    }
}
