package io.seqstore.tests.known;

import static io.seqstore.tests.harness.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Open bugs of OTLP. */
class KnownPipelineBugsIT extends SharedNode {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'timeUnixNano':1.7993664e+18}  | {'timeUnixNano':'1799366400000000000'}
            {'body':{'intValue':'1e3'}}     | {'body':{'intValue':'1000'}}
            {'body':{'bytesValue':'YQ'}}    | {'body':{'bytesValue':'YQ=='}}
            {'body':{'bytesValue':'-_8='}}  | {'body':{'bytesValue':'+/8='}}
            """)
    void acceptsEverySpellingOfOtlpJson(String logRecord, String canonicalRecord) {
        Consumer<String> checkExport = json -> assertThat(rest.checkStatus(
                                "POST /v1/logs {'resourceLogs':[{'scopeLogs':[{'logRecords':[" + json + "]}]}]}", 200)
                        .text())
                .doesNotContain("rejected");
        checkExport.accept(canonicalRecord);
        expectFailure("shippers-14", () -> checkExport.accept(logRecord));
    }
}
