package io.seqstore.tests.known;

import static io.seqstore.tests.harness.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.injection.Fault;
import io.seqstore.tests.injection.NodeFaults;
import io.seqstore.tests.rest.RestChecker;
import java.nio.file.Path;
import java.time.Year;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Open bugs of ingest pipelines and OTLP. The expected fields are those of OpenSearch 3.5 or Elasticsearch. */
class KnownPipelineBugsIT extends SharedNode {
    /** For these bugs, a 400 when the pipeline is stored is correct too. */
    private static final Set<String> REFUSABLE_BUG_IDS =
            Set.of("shippers-10", "suite-3", "suite-5", "suite-10", "suspects-16");

    private static final String UNIX_DATE = "{'date':{'field':'time','formats':['UNIX']}}";
    private static final String UNIX_TIMESTAMP = "{'@timestamp':'2027-01-08T00:00:00.123Z'}";
    private static final String STACK_FRAME = "at com.example.Foo.bar(Foo.java:1) ";

    private int pipelineCount;

    /**
     * In {@code processors}, {@code source} and {@code expectedFields}, {@code <X>} stands for {@code trigger} or
     * {@code control}, and a backtick for a single quote of Painless.
     */
    record PipelineCase(
            String bugId, String processors, String source, String expectedFields, String trigger, String control) {
        @Override
        public String toString() {
            return bugId;
        }
    }

    static Stream<PipelineCase> listProcessorCases() {
        return Stream.of(
                new PipelineCase(
                        "shippers-7",
                        createKeyValue("'field':'line','trim_value':'<X>'"),
                        "{'line':'result= success'}",
                        "{'result':'success'}",
                        "\\\\s",
                        " "),
                new PipelineCase(
                        "shippers-7",
                        "{'split':{'field':'line','separator':'<X>'}}",
                        "{'line':'bad cafe\\t42'}",
                        "{'line':['bad','cafe','42']}",
                        "\\\\h+",
                        "[ \\t]+"),
                new PipelineCase(
                        "shippers-7",
                        "{'split':{'field':'line','separator':'<X>'}}",
                        "{'line':'a|b'}",
                        "{'line':['a','b']}",
                        "\\\\Q|\\\\E",
                        "[|]"),
                createGrokCase("%{SYSLOGLINE}", "Jan  5 10:11:12 web <X>[3]: closed", "program", "(sd-pam)", "sshd"),
                createGrokCase("^%{URI:uri}", "<X>", "uri", "s3://bucket/key", "http://bucket/key"),
                createGrokCase("open %{PATH:path}", "open <X>", "path", "/usr/lib/libstdc++.so", "/usr/lib/libc.so"),
                createGrokCase("GET %{URIPATHPARAM:path}", "GET <X>", "path", "/shop/r&d?page=2", "/shop/rd?page=2"),
                createGrokCase("in %{JAVACLASS:class}", "in <X>", "class", "com.order_api.Main", "com.orders.Main"),
                new PipelineCase(
                        "shippers-9",
                        "{'convert':{'field':'time','type':'<X>'}}," + UNIX_DATE,
                        "{'time':'1799366400.123'}",
                        UNIX_TIMESTAMP,
                        "double",
                        "string"),
                new PipelineCase(
                        "shippers-9", UNIX_DATE, "{'time':<X>}", UNIX_TIMESTAMP, "1.799366400123E9", "1799366400.123"),
                new PipelineCase(
                        "shippers-12",
                        "{'set':{'field':'owner','value':'{{{service.name}}}'}}",
                        "<X>",
                        "{'owner':'checkout'}",
                        "{'service.name':'checkout'}",
                        "{'service':{'name':'checkout'}}"),
                new PipelineCase(
                        "reports-6",
                        "<X>",
                        "{'line':'10.0.0.1, 10.0.0.2'}",
                        "{'hop':['10.0.0.1','10.0.0.2']}",
                        "{'grok':{'field':'line','patterns':['^%{IP:hop}, %{IP:hop}']}}",
                        "{'split':{'field':'line','separator':', ','target_field':'hop'}}"),
                new PipelineCase(
                        "reports-8",
                        "{'date':{'field':'time','formats':[<X>],'output_format':'MM-dd HH'}}",
                        "{'time':'Jun  5 10:00:00'}",
                        "{'@timestamp':'06-05 10'}",
                        "'MMM dd HH:mm:ss||MMM  d HH:mm:ss'",
                        "'MMM dd HH:mm:ss','MMM  d HH:mm:ss'"),
                new PipelineCase(
                        "reports-8",
                        "{'date':{'field':'time','formats':[<X>]}}",
                        "{'time':'2027-06-05T10:00:00Z'}",
                        "{'@timestamp':'2027-06-05T10:00:00.000Z'}",
                        "'epoch_millis||strict_date_optional_time'",
                        "'epoch_millis','strict_date_optional_time'"),
                new PipelineCase(
                        "suite-4",
                        "{'json':{'field':'payload'}}",
                        "{'payload':<X>}",
                        "{'payload':null}",
                        "null",
                        "'null'"),
                new PipelineCase(
                        "suite-4",
                        "{'json':{'field':'payload'}}",
                        "{'payload':<X>}",
                        "{'payload':null}",
                        "''",
                        "'null'"),
                new PipelineCase(
                        "suite-5",
                        createKeyValue("'field':'<X>'"),
                        "{'line':'page=4','input':'line'}",
                        "{'page':'4'}",
                        "{{{input}}}",
                        "line"),
                new PipelineCase(
                        "suite-5",
                        createKeyValue("'field':'line','target_field':'<X>'"),
                        "{'line':'page=4','service':'catalog'}",
                        "{'catalog':{'page':'4'}}",
                        "{{{service}}}",
                        "catalog"),
                new PipelineCase(
                        "suite-7",
                        "{'remove':{'field':'{{{column}}}','ignore_missing':true}}",
                        "{'line':'a'<X>}",
                        "{'line':'a'}",
                        "",
                        ",'column':'absent'"),
                new PipelineCase(
                        "suite-7",
                        "{'rename':{'field':'{{{column}}}','target_field':'b','ignore_missing':true}}",
                        "{'line':'a'<X>}",
                        "{'line':'a'}",
                        "",
                        ",'column':'absent'"),
                createAppendCase("0.25"),
                createAppendCase("731904425816"),
                new PipelineCase(
                        "suite-10",
                        "{'dissect':{'field':'line','pattern':'<X>','append_separator':'T'}}",
                        "{'line':'2027-01-09 23:41:07'}",
                        "{'time':'2027-01-09T23:41:07'}",
                        "%{+time} %{time}",
                        "%{time} %{+time}"));
    }

    static Stream<PipelineCase> listScriptCases() {
        String secrets = IntStream.range(0, 20)
                .mapToObj(number -> "`secret-" + number + "`")
                .collect(Collectors.joining(","));
        return Stream.of(
                createScriptCase(
                        "shippers-10",
                        "{'origin':'cases'}",
                        "ctx.origin = ctx.get(`_index`)",
                        "ctx.origin = ctx._index"),
                createScriptCase(
                        "shippers-10",
                        "{'level':'error'}",
                        "def levels = [3: `error`]; ctx.level = levels[ctx.severity]",
                        "def levels = [`3`: `error`]; ctx.level = levels[ctx.severity.toString()]"),
                createScriptCase(
                        "shippers-10",
                        "{'is_empty':false}",
                        "ctx.is_empty = ctx.hosts.empty",
                        "ctx.is_empty = ctx.hosts.isEmpty()"),
                new PipelineCase(
                        "shippers-11",
                        "{'script':{'source':'for (word in [" + secrets
                                + "]) { ctx.message = ctx.message.replace(word, `*`) }'}}",
                        "{'message':'<X>'}",
                        "{'message':'<X>'}",
                        STACK_FRAME.repeat(3000),
                        STACK_FRAME.repeat(200)),
                createScriptCase(
                        "suspects-16",
                        "{'weight':0.5}",
                        "ctx.weight = (ctx.severity == 3 ? 1 : 0.5) / 2",
                        "ctx.weight = (ctx.severity == 3 ? 1.0 : 0.5) / 2"),
                new PipelineCase(
                        "suite-1",
                        "{'script':{'source':'ctx.tags.remove(ctx.tags.indexOf(`debug`))','ignore_failure':true}}",
                        "{'tags':[<X>'billing','audit']}",
                        "{'tags':['billing','audit']}",
                        "",
                        "'debug',"),
                new PipelineCase(
                        "suite-2",
                        "{'set':{'field':'alert','value':true,'if':'def levels = <X>; return levels.contains(ctx.level)'}}",
                        "{'level':'fatal'}",
                        "{'alert':true}",
                        "new ArrayList(); levels.add(`fatal`)",
                        "[`fatal`]"),
                createScriptCase(
                        "suite-3",
                        "{'has_match':true}",
                        "ctx.has_match = ctx.hosts.stream().anyMatch(host -> host.startsWith(`db`))",
                        "ctx.has_match = ctx.hosts.stream().anyMatch(host -> host != null && host.startsWith(`db`))"),
                createScriptCase(
                        "suite-3",
                        "{'names':['token']}",
                        "ctx.names = ctx.labels.keySet()",
                        "ctx.names = new ArrayList(ctx.labels.keySet())"),
                createScriptCase(
                        "suite-3",
                        "{'labels':{'token':'t0'}}",
                        "ctx.labels.remove(ctx.absent)",
                        "ctx.labels.remove(ctx.absent ?: ``)"));
    }

    private static String createKeyValue(String options) {
        return "{'kv':{'field_split':',','value_split':'='," + options + "}}";
    }

    private static PipelineCase createGrokCase(
            String pattern, String line, String field, String trigger, String control) {
        return new PipelineCase(
                "shippers-8",
                "{'grok':{'field':'line','patterns':['" + pattern + "']}}",
                "{'line':'" + line + "'}",
                "{'" + field + "':'<X>'}",
                trigger,
                control);
    }

    private static PipelineCase createAppendCase(String number) {
        return new PipelineCase(
                "suite-9",
                "{'append':{'field':'related','value':<X>,'allow_duplicates':false}}",
                "{'related':[<X>]}",
                "{'related':[<X>]}",
                number,
                "443");
    }

    private static PipelineCase createScriptCase(
            String bugId, String expectedFields, String script, String controlScript) {
        return new PipelineCase(
                bugId,
                "{'script':{'source':'<X>'}}",
                "{'severity':3,'hosts':['db-7',null],'labels':{'token':'t0'}}",
                expectedFields,
                script,
                controlScript);
    }

    @Override
    TestCluster.Builder createClusterBuilder() {
        return TestCluster.builder(1).withSetting("http.max_document_size", "4mb");
    }

    @ParameterizedTest
    @MethodSource({"listProcessorCases", "listScriptCases"})
    void storesTheExpectedFields(PipelineCase testCase) {
        checkPipelineCase(testCase, testCase.control(), false);
        expectFailure(
                testCase.bugId(),
                () -> checkPipelineCase(testCase, testCase.trigger(), REFUSABLE_BUG_IDS.contains(testCase.bugId())));
    }

    private void checkPipelineCase(PipelineCase testCase, String value, boolean allowsRefusal) {
        String name = "case-" + ++pipelineCount;
        JsonResponse response = putPipeline(name, testCase.processors().replace("<X>", value));
        if (allowsRefusal && response.status() == 400) {
            return;
        }
        assertThat(response.status()).as(response.text()).isEqualTo(200);
        rest.checkStatus(
                "PUT /cases/_doc/" + name + "?pipeline=" + name + " "
                        + testCase.source().replace("<X>", value),
                201);
        rest.checkResponse(
                "GET /cases/_source/" + name, 200, testCase.expectedFields().replace("<X>", value));
    }

    private JsonResponse putPipeline(String name, String processors) {
        return rest.exchangeRequest(
                "PUT /_ingest/pipeline/" + name + " {'processors':[" + processors.replace("`", "\\u0027") + "]}");
    }

    @Test
    void routesByAnIndexThatAScriptPuts() {
        putPipeline("assigned", "{'script':{'source':'ctx._index = `errors`'}}").requireSuccess();
        rest.checkResponse("POST /cases/_doc?pipeline=assigned {}", 201, "{'_index':'errors'}");
        JsonResponse response = putPipeline("put", "{'script':{'source':'ctx.put(`_index`, `errors`)'}}");
        expectFailure("shippers-10", () -> {
            if (response.status() != 400) {
                rest.checkResponse("POST /cases/_doc?pipeline=put {}", 201, "{'_index':'errors'}");
            }
        });
    }

    @Test
    void insertsTheNameOfAFailedPipeline() {
        putPipeline("parser", "{'trim':{'field':'absent'}}").requireSuccess();
        putPipeline("router", """
                {'pipeline':{'name':'parser','tag':'step-1','on_failure':[
                 {'set':{'field':'handled','value':true}},
                 {'set':{'field':'origin','value':'{{{_ingest.on_failure_pipeline}}}'}}]}}""").requireSuccess();
        rest.sendRequest("PUT /routed/_doc/1?pipeline=router {}");
        rest.checkResponse("GET /routed/_source/1", 200, "{'handled':true}");
        expectFailure("suite-6", () -> rest.checkResponse("GET /routed/_source/1", 200, "{'origin':'parser'}"));
    }

    @Test
    void keepsAFieldWhoseAssignmentFails() {
        putPipeline("circular", "{'script':{'source':'ctx.span.parent = ctx.span','ignore_failure':true}}")
                .requireSuccess();
        JsonResponse response = rest.exchangeRequest("PUT /spans/_doc/1?pipeline=circular {'span':{'parent':'s1'}}");
        assertThat(response.status()).isIn(201, 400);
        expectFailure("suite-11", () -> {
            if (response.isSuccessful()) {
                rest.checkResponse("GET /spans/_source/1", 200, "{'span':{'parent':'s1'}}");
            }
        });
    }

    @Test
    void appliesRequireAliasToTheFinalTarget() {
        rest.sendRequest("PUT /payments-000001 {'aliases':{'payments':{}}}");
        putPipeline("by-team", "{'set':{'field':'_index','value':'payments'}}").requireSuccess();
        rest.checkResponse("POST /inbox/_doc?pipeline=by-team {}", 201, "{'_index':'payments-000001'}");
        expectFailure(
                "suite-8",
                () -> rest.checkResponse(
                        "POST /inbox/_doc?pipeline=by-team&require_alias=true {}",
                        201,
                        "{'_index':'payments-000001'}"));
    }

    @Test
    void answersPipelineRequestsAsOpenSearchDoes() {
        rest.checkStatus("DELETE /_ingest/pipeline/retired", 404);
        expectFailure("suite-12", () -> rest.checkStatus("DELETE /_ingest/pipeline/retired-*", 404));

        putPipeline("levels", "{'lowercase':{'field':'level'}}").requireSuccess();
        JsonResponse emptyHandlers = putPipeline("handled", "{'lowercase':{'field':'level','on_failure':[]}}");
        expectFailure("suite-12", () -> assertThat(emptyHandlers.status()).isEqualTo(400));

        JsonNode bulk = rest.sendRequest("POST /syslog/_bulk?pipeline=levels {'create':{}}\n{'level':'WARN'}\n");
        expectFailure(
                "suite-12", () -> assertThat(bulk.fieldNames()).toIterable().contains("ingest_took"));

        JsonResponse removal = putPipeline("minimal", "{'remove':{'exclude_field':['level']}}");
        expectFailure("suite-12", () -> assertThat(removal.text()).containsAnyOf("acknowledged", "exclude_field"));
    }

    @Test
    void keepsTheSizeOfSupplementaryCharacters() {
        putPipeline("marker", "{'set':{'field':'marked','value':true}}").requireSuccess();
        Consumer<String> checkWrite = fourBytes -> rest.checkStatus(
                "POST /emoji/_doc?pipeline=marker {'message':'" + fourBytes.repeat(500_000) + "'}", 201);
        checkWrite.accept("éé");
        expectFailure("suspects-15", () -> checkWrite.accept(Character.toString(0x1F600)));
    }

    @Test
    void readsADecemberWeekdayAfterNewYear(@TempDir Path directory) throws Exception {
        NodeFaults faults = new NodeFaults(directory);
        ZonedDateTime lastDay =
                Year.now(ZoneOffset.UTC).plusYears(1).atDay(1).minusDays(1).atStartOfDay(ZoneOffset.UTC);
        try (TestCluster shiftedCluster =
                TestCluster.builder(1).withJvmOption(faults.installAgent()).start()) {
            long offsetMillis = lastDay.plusHours(36).toInstant().toEpochMilli() - System.currentTimeMillis();
            faults.injectFault(new Fault.ClockJump(offsetMillis), "node-1");
            RestChecker shifted = new RestChecker(shiftedCluster.getClient());
            Consumer<String> checkFormat = format -> shifted.checkResponse(
                    "POST /_ingest/pipeline/_simulate {'pipeline':{'processors':[{'date':{'field':'time','formats':['%s']}}]},'docs':[{'_source':{'time':'%s'}}]}"
                            .formatted(
                                    format,
                                    DateTimeFormatter.ofPattern(format, Locale.ENGLISH)
                                            .format(lastDay)),
                    200,
                    "{'docs':[{'doc':{'_source':{'@timestamp':'" + lastDay.getYear() + "-12-31T00:00:00.000Z'}}}]}");
            checkFormat.accept("MMM dd HH:mm:ss");
            expectFailure("reports-3", () -> checkFormat.accept("EEE MMM dd HH:mm:ss"));
        }
    }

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
