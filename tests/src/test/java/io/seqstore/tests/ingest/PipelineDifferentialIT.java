package io.seqstore.tests.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Json;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.search.ComparedServers;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares each processor with OpenSearch's. A row has processors, then documents; a backquote stands for a single quote. */
@Tag("external")
class PipelineDifferentialIT {
    @RegisterExtension
    static final ComparedServers SERVERS = new ComparedServers();

    private static final long SEED = Long.getLong("differential.seed", 1);
    private static final int RANDOM_PIPELINES_PER_ROW = 20;
    private static final int DOCUMENTS_PER_PIPELINE = 25;

    @BeforeAll
    static void prepareServers() {
        Map<String, String> settings = Stream.of("ingest", "processor_conditional", "template")
                .collect(Collectors.toMap(
                        context -> "script.context." + context + ".max_compilations_rate", _ -> "unlimited"));
        SERVERS.getOpenSearch()
                .put("/_cluster/settings", Map.of("transient", settings))
                .requireSuccess();
        for (JsonClient client : List.of(SERVERS.getSeqstore(), SERVERS.getOpenSearch())) {
            client.put(
                            "/_ingest/pipeline/inner",
                            toJson(
                                    "{'processors':[{'set':{'field':'p','value':'{{_ingest.pipeline}}'}},{'trim':{'field':'a','tag':'t'}}]}"))
                    .requireSuccess();
        }
    }

    static List<String> listGeneratedRows() {
        return PipelineGrammar.ROWS;
    }

    @ParameterizedTest
    @MethodSource("listGeneratedRows")
    void transformsGeneratedDocumentsAlike(String row) {
        Random random = new Random(SEED * 31 + row.hashCode());
        String[] parts = row.split(" ## ", 2);
        boolean hasSuccess = false;
        for (String processors : PipelineGrammar.expandAlternatives(parts[0], RANDOM_PIPELINES_PER_ROW, random)) {
            List<String> documents = Stream.generate(() -> PipelineGrammar.expandText(parts[1], random))
                    .limit(DOCUMENTS_PER_PIPELINE)
                    .toList();
            hasSuccess |= compareResults(processors, documents).stream().anyMatch(result -> !result.equals("failed"));
        }
        assertThat(hasSuccess).as("some document passes").isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " ## ", quoteCharacter = '~', textBlock = """
            {'set':{'field':'a.b','value':'{{{x}}}-{{y.0}}-{{none}}'}} ## {'x':'q\\'r','y':[1.5]} ; {'a':1} ; {'a':{'b':2},'x':null}
            {'set':{'field':'a','value':'{{x}}','override':false,'ignore_empty_value':true}} ## {'x':'q\\'r'} ; {'a':1,'x':2} ; {'a':null,'x':2} ; {}
            {'set':{'field':'{{k}}','value':{'list':['{{v}}',1,true]}}} ## {'k':'a.b','v':'x'} ; {'v':1}
            {'set':{'field':'_index','value':'{{{_index}}}-{{a}}'}},{'set':{'field':'_id','value':'{{a}}'}} ## {'a':'x'}
            {'append':{'field':'a','value':['x','y'],'allow_duplicates':false}} ## {} ; {'a':'x'} ; {'a':['z']}
            {'remove':{'field':['a.b','c']}} ## {'a':{'b':1},'c':null} ; {'c':1} ; {'a.b':1,'c':1}
            {'remove':{'field':'a.0','ignore_missing':true}} ## {'a':[1,2]} ; {}
            {'rename':{'field':'a','target_field':'a.b'}} ## {'a':1} ; {'a':null} ; {'a':{'b':1}} ; {}
            {'rename':{'field':'a','target_field':'b.c','ignore_failure':true}} ## {'a':1,'b':2} ; {'a':1}
            {'convert':{'field':'a','type':'integer'}} ## {'a':'12'} ; {'a':['0x1F','-3']} ; {'a':'1.5'} ; {'a':'3000000000'} ; {'a':null} ; {'a':' 1'}
            {'convert':{'field':'a','type':'double','target_field':'b','ignore_missing':true}} ## {'a':'1e3'} ; {'a':2} ; {'a':null} ; {} ; {'a':'x'}
            {'convert':{'field':'a','type':'auto'}} ## {'a':['TRUE','7','3000000000','1.5','x',2]}
            {'convert':{'field':'a','type':'boolean'}},{'convert':{'field':'a','type':'string'}} ## {'a':'False'} ; {'a':1}
            {'convert':{'field':'a','type':'ip'}} ## {'a':'::1'} ; {'a':'10.0.0.256'} ; {'a':'localhost'}
            {'lowercase':{'field':'a'}},{'trim':{'field':'a'}},{'uppercase':{'field':'a','target_field':'b'}} ## {'a':' ÄB '} ; {'a':['A','B']} ; {'a':1}
            {'date':{'field':'a','formats':['ISO8601','UNIX_MS']}} ## {'a':'2027-01-08T10:00:00.123456+02:00'} ; {'a':'2027-01-08'} ; {'a':1799366400123} ; {'a':'soon'}
            {'date':{'field':'a','formats':['UNIX'],'target_field':'b','output_format':'yyyy/MM/dd HH:mm:ss.SSS'}} ## {'a':'1799366400.5'} ; {'a':1799366400}
            {'date':{'field':'a','formats':['dd/MMM/yyyy:HH:mm:ss Z','MMM d HH:mm:ss'],'timezone':'{{z}}'}} ## {'a':'08/Jan/2027:10:00:00 -0700','z':'America/Denver'} ; {'a':'Mar 7 01:02:03','z':'Asia/Tokyo'} ; {'a':'Mar 7 01:02:03','z':'nowhere'}
            {'json':{'field':'a'}} ## {'a':'{\\'b\\':[1,2.5]}'} ; {'a':'7'} ; {'a':'{'} ; {'a':'{\\'b\\':1,\\'b\\':2}'}
            {'json':{'field':'a','add_to_root':true}} ## {'a':'{\\'b\\':{\\'c\\':1}}','b':{'d':2}} ; {'a':'[1]'}
            {'kv':{'field':'a','field_split':' +','value_split':'='}} ## {'a':'b=1  c.d=x=y b=2 e= '} ; {'a':'b=1 c'} ; {'a':''}
            {'kv':{'field':'a','field_split':'[,;]','value_split':':','target_field':'t','prefix':'p_','trim_key':' ','trim_value':' ','strip_brackets':true,'exclude_keys':['x']}} ## {'a':' b:[1], c:(é );x:3'}
            {'dissect':{'field':'a','pattern':'[%{b}] %{?skipped} %{c->} %{d.e}'}} ## {'a':'[x] y z    the rest'} ; {'a':'x] y z w'} ; {'a':'[] y z '} ; {'a':'[x]'}
            {'dissect':{'field':'a','pattern':'%{+n/2} %{+n/1} %{*k}=%{&k};','append_separator':'-'}} ## {'a':'x y key=value;'} ; {'a':'x y key=value'}
            {'grok':{'field':'a','patterns':['%{COMBINEDAPACHELOG}']}} ## {'a':'10.1.2.3 - frank [08/Jan/2027:13:55:36 -0700] \\'GET /a?b=c HTTP/1.1\\' 200 2326 \\'http://example.com/\\' \\'curl/8\\''} ; {'a':'other'}
            {'grok':{'field':'a','patterns':['^%{TIMESTAMP_ISO8601:@timestamp} %{LOGLEVEL:log.level} %{NUMBER:n:int} %{NUMBER:f:float} %{GREEDYDATA:a}','(?<word>\\\\w+) %{CODE:code}'],'pattern_definitions':{'CODE':'E%{INT}'}}} ## {'a':'2027-01-08T10:00:00Z WARN 7 1.5 café ☕'} ; {'a':'- failed E42'} ; {'a':7}
            {'grok':{'field':'a','patterns':['%{SYSLOGBASE} %{JAVACLASS:class} %{IP:ip} %{UUID:id} %{URIPATH:path} %{EMAILADDRESS:mail}']}} ## {'a':'Jan  8 10:00:00 web-1 app[12]: com.example.Main ::1 123e4567-e89b-12d3-a456-426614174000 /a/b a.b@example.com'}
            {'drop':{'if':'ctx.log?.level == `debug` || (ctx.n != null && ctx.n >= 2.5)'}} ## {'log':{'level':'debug'}} ; {'n':3} ; {'n':2} ; {} ; {'n':'x'}
            {'drop':{'if':'!ctx.a.b.contains(`x`)'}} ## {'a':{'b':'axb'}} ; {'a':{'b':['y']}} ; {}
            {'drop':{'if':'ctx[`@t`] instanceof String && [`a`,`b`].contains(ctx[`@t`]) && ctx._index.startsWith(`_in`)'}} ## {'@t':'b'} ; {'@t':'c'} ; {'@t':1}
            {'remove':{'field':'x','tag':'t','on_failure':[{'set':{'field':'e','value':'{{_ingest.on_failure_processor_type}} {{_ingest.on_failure_processor_tag}}'}}]}},{'set':{'field':'after','value':1}} ## {} ; {'x':1}
            {'set':{'field':'a','value':1}},{'remove':{'field':'x'}},{'set':{'field':'b','value':1}}],'on_failure':[{'set':{'field':'_index','value':'failed'}} ## {} ; {'x':1}
            """)
    void transformsDocumentsAlike(String processors, String documents) {
        compareResults(processors, List.of(documents.split(" ; ")));
    }

    /** OpenSearch truncates the result of a compound assignment, so it gets the equivalent plain one. */
    @ParameterizedTest
    @ValueSource(strings = {"+", "-", "*", "/", "%"})
    void promotesTheResultOfACompoundAssignment(String operator) {
        List<String> documents = List.of("{'i':7}", "{'i':-250}", "{'i':0}", "{'i':2.5}", "{'i':'text'}", "{}");
        String script = "{'script':{'source':'ctx.i %s 1.5'}}";

        assertThat(simulatePipeline(SERVERS.getSeqstore(), formatBody(script.formatted(operator + "="), documents)))
                .isEqualTo(simulatePipeline(
                        SERVERS.getOpenSearch(), formatBody(script.formatted("= ctx.i " + operator), documents)));
    }

    /** OpenSearch rejects an hour of one digit in ISO 8601, so it gets two. */
    @ParameterizedTest
    @CsvSource(delimiterString = " ## ", quoteCharacter = '~', textBlock = """
            %{TIMESTAMP_ISO8601:t} %{WORD:w} ## 2027-01-08T9:05:00+01:00 up
            %{SYSLOGLINE} ## 2027-01-08T9:05:00+01:00 host su[1]: text
            %{SYSLOG5424LINE} ## <34>1 2027-01-08T9:05:00Z host su - - [i@1 k=v] text
            """)
    void matchesAnHourOfOneDigitLikeOneOfTwo(String pattern, String line) throws IOException {
        String body =
                formatBody("{'grok':{'field':'a','patterns':['" + pattern + "']}}", List.of("{'a':'" + line + "'}"));
        Object expected = simulatePipeline(SERVERS.getOpenSearch(), body.replace("T9:", "T09:"))
                .getFirst();
        Object actual = simulatePipeline(SERVERS.getSeqstore(), body).getFirst();

        assertThat(expected).isNotEqualTo("failed");
        assertThat(Json.MAPPER.readTree(Json.MAPPER.writeValueAsString(actual).replace("T9:", "T09:")))
                .isEqualTo(Json.MAPPER.valueToTree(expected));
    }

    private static String formatBody(String processors, List<String> documents) {
        return toJson("{'pipeline':{'processors':[" + processors + "]},'docs':["
                + documents.stream().map(source -> "{'_source':" + source + "}").collect(Collectors.joining(","))
                + "]}");
    }

    private static List<Object> compareResults(String processors, List<String> documents) {
        String body = formatBody(processors, documents);
        List<Object> expected = simulatePipeline(SERVERS.getOpenSearch(), body);
        List<Object> actual = simulatePipeline(SERVERS.getSeqstore(), body);
        for (int index = 0; index < documents.size(); index++) {
            assertThat(actual.get(index))
                    .as("%s ## %s", processors, documents.get(index))
                    .isEqualTo(expected.get(index));
        }
        return expected;
    }

    private static String toJson(String text) {
        return text.replace('\'', '"').replace('`', '\'');
    }

    private static List<Object> simulatePipeline(JsonClient client, String body) {
        JsonNode results = client.post("/_ingest/pipeline/_simulate", body)
                .requireSuccess()
                .required("docs");
        return results.valueStream()
                .<Object>map(result -> result.isNull() || result.has("error")
                        ? result.isNull() ? "dropped" : "failed"
                        : List.of(result.at("/doc/_index"), result.at("/doc/_id"), result.at("/doc/_source")))
                .toList();
    }
}
