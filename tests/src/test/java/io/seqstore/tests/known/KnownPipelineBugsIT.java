package io.seqstore.tests.known;

import static io.seqstore.tests.harness.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Open bugs of the values that processors store. */
class KnownPipelineBugsIT extends SharedNode {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            int n = 1; ctx.result = n + 1 | 2 | int n = 2147483647; ctx.result = n + 1 | -2147483648
            float f = 2; ctx.result = (long) f | 2 | float f = 16777217; ctx.result = (long) f | 16777216
            long n = 1; ctx.result = n instanceof Long | true | def n = (long) 1; ctx.result = n instanceof Long | true
            ctx.result = 1; ctx.result += 1 | 2 | ctx.result = 1; ctx.result += 1.5 | 2
            ctx.result = ctx.map.keySet() | ["a"] | ctx.result = ctx.map.keySet(); ctx.map.b = 2 | ["a","b"]
            """)
    void runsAScriptAsPainlessDoes(String controlScript, String controlJson, String script, String expectedJson) {
        assertThat(runScript(controlScript)).hasToString(controlJson);

        JsonNode result = runScript(script);

        expectFailure("painless", () -> assertThat(result).hasToString(expectedJson));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            (?i)é; 1é2; 1É2
            \\p{Alpha}; 1e2; 1é2
            a(?i)b|c; 1aB2; 1c2
            a{1,2}+; 1aa2; 1aaa2
            """)
    void splitsAsJavaDoes(String separator, String controlText, String text) {
        assertThat(splitText(separator, controlText)).containsExactly(controlText.split(separator));

        List<String> parts = splitText(separator, text);

        expectFailure("separators", () -> assertThat(parts).containsExactly(text.split(separator)));
    }

    @Test
    void readsALateLineWithAnAmbiguousZoneAbbreviation() {
        Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
        assertThat(parseIndianTime(now)).isEqualTo(now);
        Instant lateTime = now.minus(210, ChronoUnit.MINUTES);

        Instant parsedTime = parseIndianTime(lateTime);

        expectFailure("zones-1", () -> assertThat(parsedTime).isEqualTo(lateTime));
    }

    @Test
    void typesARewrittenOtlpAttributeByItsNaN() {
        rest.sendRequest("PUT /_ingest/pipeline/tag {'processors':[{'set':{'field':'tag','value':'a'}}]}");
        assertThat(isNaNTypedAsNumber("unchanged", "_none")).isTrue();

        boolean isNumber = isNaNTypedAsNumber("rewritten", "tag");

        expectFailure("connectors-6", () -> assertThat(isNumber).isTrue());
    }

    private boolean isNaNTypedAsNumber(String attributeName, String pipelineName) {
        rest.sendRequest("POST /v1/logs?refresh=true&pipeline=" + pipelineName
                + " {'resourceLogs':[{'scopeLogs':[{'logRecords':[{'attributes':[{'key':'" + attributeName
                + "','value':{'doubleValue':'NaN'}}]}]}]}]}");
        return rest.sendRequest("GET /logs-generic.otel-default/_field_caps?fields=" + attributeName)
                .requiredAt("/fields/" + attributeName)
                .has("float");
    }

    private JsonNode runScript(String script) {
        return simulateProcessors("{'script':{'source':'" + script + "'}}", "{'map':{'a':1}}");
    }

    private List<String> splitText(String separator, String text) {
        return simulateProcessors(
                        "{'split':{'field':'result','separator':'" + separator.replace("\\", "\\\\") + "'}}",
                        "{'result':'" + text + "'}")
                .valueStream()
                .map(JsonNode::asText)
                .toList();
    }

    private Instant parseIndianTime(Instant time) {
        String text = DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss").format(time.atOffset(ZoneOffset.of("+05:30")));
        JsonNode result = simulateProcessors(
                "{'date':{'field':'time','formats':['yyyy-MM-dd HH:mm:ss z']}},{'set':{'field':'result','copy_from':'@timestamp'}}",
                "{'time':'" + text + " IST'}");
        return OffsetDateTime.parse(result.asText()).toInstant();
    }

    /** Returns the field {@code result} of the processed document. */
    private JsonNode simulateProcessors(String processors, String source) {
        JsonNode response = rest.sendRequest(
                "POST /_ingest/pipeline/_simulate {'pipeline':{'processors':[%s]},'docs':[{'_source':%s}]}"
                        .formatted(processors, source));
        assertThat(response.findValues("error")).isEmpty();
        return response.requiredAt("/docs/0/doc/_source/result");
    }
}
