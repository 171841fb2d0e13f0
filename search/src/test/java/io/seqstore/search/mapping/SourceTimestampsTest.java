package io.seqstore.search.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourceTimestampsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-01-05T10:00:00.000Z",
                "2027-01-05 11:00:00+01:00",
                "05/Jan/2027:10:00:00 +0000",
                "1799143200",
                "1799143200000"
            })
    void needsNoWriteTimeForAnOrdinaryTimestampWithAnyFormat(String text) {
        assertThat(findValue("{'a':{'@timestamp':'noon'},'@timestamp':'" + text + "','b':[1]}"))
                .isNull();
        assertThat(DateFormat.forPattern("dd|MM|yyyy").estimateTime(text, Instant.EPOCH, _ -> true))
                .isEqualTo("2027-01-05T10:00:00Z");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'Jan  5 10:00:00'",
                "'2027-01-05 10:00:00 PST'",
                "'2027-02-30T10:00:00Z'",
                "'1969-01-05T10:00:00Z'",
                "9223372036",
                "1e999",
                "true",
                "{'$date':1}",
                "['noon']"
            })
    void findsAValueThatCanNeedTheWriteTime(String value) {
        assertThat(findValue("{'a':[{}],'@timestamp':" + value + ",'b':1}"))
                .isNotNull()
                .isEqualTo(findValue("{'@timestamp': " + value + "}"))
                .isNotEqualTo(findValue("{'@timestamp':'other'}"));
    }

    @Test
    void retainsNoTreeOfALargeValue() {
        String elements = "[[1]],".repeat(100_000);

        Object value = findValue("{'@timestamp':[" + elements + "1]}");

        assertThat(String.valueOf(value).length()).isLessThan(100);
        assertThat(value).isNotEqualTo(findValue("{'@timestamp':[" + elements + "2]}"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'a':{'time':#}}", "{'a.time':[null,[#]]}", "{'b':[1,{'x':{},'sent_at':#}],'c':[]}"})
    void findsAValueThatIsCopiedToTheTimestamp(String source) {
        Mapping mapping = Mapping.parse("""
                {'dynamic_templates':[{'times':{'match':'*_at','mapping':{'copy_to':['all','@timestamp']}}}],
                 'properties':{'a.time':{'type':'keyword','copy_to':'@timestamp'},'mapped_at':{'type':'keyword'}}}""".replace('\'', '"'));

        assertThat(findValue(source.replace("#", "'noon'"), mapping))
                .isNotNull()
                .isEqualTo(findValue("{'mapped_at':'x'," + source.substring(1).replace("#", "'noon'"), mapping))
                .isNotEqualTo(findValue(source.replace("#", "'later'"), mapping));
        assertThat(findValue(source.replace("#", "'2027-01-05T10:00:00Z'"), mapping))
                .isNull();
        assertThat(findValue(source.replace("#", "'noon'"), Mapping.EMPTY)).isNull();
    }

    private static @Nullable Object findValue(String source, Mapping... mappings) {
        return new SourceTimestamps(List.of(mappings))
                .findEstimableValue(source.replace('\'', '"').getBytes(UTF_8));
    }
}
