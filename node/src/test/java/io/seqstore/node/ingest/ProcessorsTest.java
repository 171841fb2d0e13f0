package io.seqstore.node.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProcessorsTest {
    private static final String SCRIPT_INPUT =
            "{'n':7,'f':1.50,'big':18446744073709551616,'key':'_index','s':'TLSv1.2','l':[1,null,1],'m':{'a':null,'b':{'c':''}}}";

    private final Map<String, Pipeline> pipelines = new HashMap<>();
    private GeoIpDatabases databases = GeoIpDatabases.NONE;

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            {'convert':{'field':'a','type':'long'}},{'convert':{'field':'b','type':'auto'}},{'set':{'if':'ctx.a instanceof Long && ctx.b instanceof Integer','field':'c','value':1}} \
             => {'a':'15','b':'15'} => {'a':15,'b':15,'c':1}
            {'grok':{'field':'a','patterns':['%{INT:a:long}']}},{'script':{'if':'ctx.a instanceof Long','source':'ctx.a *= 1000'}} => {'a':'15'} => {'a':15000}
            {'split':{'field':'a','separator':'[ ,]+'}} => {'a':',x, y,'} => {'a':['','x','y']}
            {'split':{'field':'a','separator':',','preserve_trailing':true}} => {'a':'x,,'} => {'a':['x','','']}
            {'split':{'field':'a','separator':'\\\\h+'}} => {'a':'bad cafe\\t42'} => {'a':['bad','cafe','42']}
            {'split':{'field':'a','separator':'\\\\Q|\\\\E|(?=[A-Z])'}} => {'a':'a|bC'} => {'a':['a','b','C']}
            {'kv':{'field':'a','field_split':',','value_split':'=','trim_key':'\\\\s','trim_value':'[]'}} => {'a':' size=[s]'} => {'a':' size=[s]','size':'s'}
            {'kv':{'field':'a','field_split':',','value_split':'=','trim_key':'*-_\\\\s','trim_value':'*-_'}} => {'a':' B=_E2-'} => {'a':' B=_E2-','B':'E2'}
            {'grok':{'field':'a','patterns':['%{TIMESTAMP_ISO8601:a}']}} => {'a':'2027-01-05 9:05:00 up'} => {'a':'2027-01-05 9:05:00'}
            {'grok':{'field':'a','patterns':['%{COMMONAPACHELOG_DATATYPED}','%{CISCOTIMESTAMP:a}']}} => {'a':'Jan  5 2027 10:11:12: up'} => {'a':'Jan  5 2027 10:11:12'}
            {'kv':{'field':'{{f}}','field_split':',','value_split':'=','target_field':'{{t}}'}} => {'f':'a','t':'_ingest','a':'p=4'} => {'f':'a','t':'_ingest','a':'p=4','_ingest':{'p':'4'}}
            {'grok':{'field':'a','patterns':['%{SYSLOGLINE}']}},{'remove':{'field':['a','timestamp']}} => {'a':'Jan  5 10:11:12 web (sd-pam)[3]: closed'} \
             => {'logsource':'web','program':'(sd-pam)','pid':'3','message':'closed'}
            {'grok':{'field':'a','patterns':['%{URI:u} %{PATH:p} %{JAVACLASS:a}']}} => {'a':'s3://b/r&d /lib/libstdc++.so com.order_api.Main'} \
             => {'u':'s3://b/r&d','p':'/lib/libstdc++.so','a':'com.order_api.Main'}
            {'grok':{'field':'a','patterns':['^%{PATH:p} x','^%{URI:p}','%{EMAILADDRESS:a}']}} => {'a':'/abcdefghijklmnopqrstuvwxyzabcdefghijklmnopqrstuvwxyz 1a@b.c'} => {'a':'1a@b.c'}
            {'grok':{'field':'a','patterns':['^%{IP:a}, %{IP:a}']}} => {'a':'10.0.0.1, 10.0.0.2'} => {'a':['10.0.0.1','10.0.0.2']}
            {'dissect':{'field':'a','pattern':'%{+a} %{a}','append_separator':'T'}} => {'a':'2027-01-09 23:41'} => {'a':'2027-01-09T23:41'}
            {'append':{'field':'a','value':[0.25,731904425816,7.0],'allow_duplicates':false}} => {'a':[0.250,731904425816,7]} => {'a':[0.25,731904425816,7,7.0]}
            {'append':{'field':'a','value':'x','allow_duplicates':false}} => {'a':'x'} => {'a':'x'}
            {'set':{'field':'a','value':'{{{s.n}}} {{s.o}} {{_ingest.pipeline}}'}} => {'s.n':'x','s':{'n':'y','o':'z'}} => {'s.n':'x','s':{'n':'y','o':'z'},'a':'x z test'}
            {'json':{'field':'a'}},{'json':{'field':'b'}},{'json':{'field':'c','ignore_missing':true}} => {'a':null,'b':''} => {'a':null,'b':null}
            {'json':{'field':'a','add_to_root':true,'add_to_root_conflict_strategy':'merge','allow_duplicate_keys':true}},{'remove':{'field':'a'}} \
             => {'a':'{\\'b\\':{\\'c\\':1,\\'c\\':2}}','b':{'d':3}} => {'b':{'c':2,'d':3}}
            {'remove':{'field':'{{c}}','ignore_missing':true}},{'rename':{'field':'{{c}}','target_field':'{{c}}','ignore_missing':true}} => {'a':1} => {'a':1}
            {'rename':{'field':'a','target_field':'b','override':true}} => {'a':1,'b':2} => {'b':1}
            {'set':{'if':'def l = new ArrayList(); l.add(1); def m = new HashMap(ctx); m.b = l; return m.b.contains(ctx.a)','field':'a','value':2}} => {'a':1} => {'a':2}
            {'script':{'source':'ctx.a.remove(ctx.a.indexOf(3))','ignore_failure':true}} => {'a':[1,2]} => {'a':[1,2]}
            {'script':{'source':'ctx.b = 1; ctx.a.parent = ctx.a','ignore_failure':true}},{'set':{'field':'c','value':1}} => {'a':{'parent':'s1'}} => {'a':{'parent':'s1'},'c':1}
            {'join':{'field':'a','separator':'-'}} => {'a':['x',1]} => {'a':'x-1'}
            {'urldecode':{'field':'a'}} => {'a':'x%2Fy+z'} => {'a':'x/y z'}
            {'uri_parts':{'field':'a','keep_original':false,'remove_if_successful':true}} => {'a':'https://u:p@h.org:8/a%20b/c.gif?k=v+w#f'} \
             => {'url':{'scheme':'https','domain':'h.org','port':8,'path':'/a b/c.gif','extension':'gif','query':'k=v+w','fragment':'f','user_info':'u:p','username':'u','password':'p'}}
            {'uri_parts':{'field':'a','target_field':'a'}} => {'a':'/v1.2/x?%zz|'} => {'a':{'path':'/v1.2/x','query':'%zz|','original':'/v1.2/x?%zz|'}}
            {'user_agent':{'field':'a','target_field':'a','properties':['name','version','os','device']}} \
             => {'a':'Mozilla/5.0 (Macintosh; Intel Mac OS X 10_10_5) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/51.0.2704.103 Safari/537.36'} \
             => {'a':{'name':'Chrome','version':'51.0.2704.103','os':{'name':'Mac OS X','version':'10.10.5','full':'Mac OS X 10.10.5'},'device':{'name':'Mac'}}}
            {'user_agent':{'field':'a','target_field':'a','properties':['name','version']}} \
             => {'a':'Mozilla/5.0 (Windows NT 10.0) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/120.0.0.0 Safari/537.36 Edg/120.0.0.91'} \
             => {'a':{'name':'Edge','version':'120.0.0.91'}}
            {'user_agent':{'field':'a','target_field':'a','properties':['name','version']}} => {'a':'curl/8.5.0'} => {'a':{'name':'curl','version':'8.5.0'}}
            {'user_agent':{'field':'a'}} => {'a':'-'} => {'a':'-','user_agent':{'name':'Other','device':{'name':'Other'},'original':'-'}}
            {'geoip':{'field':'a'}} => {'a':'1.2.3.4'} => {'a':'1.2.3.4','tags':['_geoip_database_unavailable_GeoLite2-City.mmdb']}
            {'foreach':{'field':'a','processor':{'uppercase':{'field':'_ingest._value.k'}}}} => {'a':[{'k':'x'},{'k':'y'}]} => {'a':[{'k':'X'},{'k':'Y'}]}
            {'foreach':{'field':'a','processor':{'uppercase':{'field':'_ingest._key'}}}} => {'a':{'k':1}} => {'a':{'K':1}}
            {'foreach':{'field':'a','processor':{'foreach':{'field':'_ingest._value','processor':{'trim':{'field':'_ingest._value'}}}}}} => {'a':[[' x'],[]]} => {'a':[['x'],[]]}
            {'foreach':{'field':'a','processor':{'convert':{'field':'_ingest._value','type':'long','on_failure':[{'set':{'field':'_ingest._value','value':0}}]}}}} => {'a':['1','x']} => {'a':[1,0]}
            {'grok':{'field':'a','patterns':['^%{INT}$','^%{WORD}$'],'trace_match':true}},{'set':{'field':'a','copy_from':'_ingest._grok_match_index'}} => {'a':'x'} => {'a':'1'}
            {'grok':{'field':'a','patterns':['%{SYSLOG5424LINE}']}},{'remove':{'field':'a'}} => {'a':'<34>1 - host su - - [i@1 k=v] failed'} \
             => {'syslog5424_pri':'34','syslog5424_ver':'1','syslog5424_host':'host','syslog5424_app':'su','syslog5424_sd':'[i@1 k=v]','syslog5424_msg':'failed'}
            {'fail':{'message':'no {{a}}','on_failure':[{'set':{'field':'a','value':'{{_ingest.on_failure_message}}'}}]}} => {'a':1} => {'a':'no 1'}
            {'set':{'if':{'source':'ctx.a == params.v','params':{'v':1}},'field':'a','value':2}} => {'a':1} => {'a':2}
            """)
    void processesDocument(String processors, String input, String expectedOutput) {
        assertThat(normalizeJson(runProcessors(processors, input).getSource())).isEqualTo(parseJson(expectedOutput));
    }

    @Test
    void compilesEveryGrokPattern() {
        assertThat(Grok.STANDARD_DEFINITIONS.keySet().stream()
                        .map(name -> compilePipeline("{'grok':{'field':'a','patterns':['%{" + name + "}']}}")))
                .hasSizeGreaterThan(100);
    }

    @Test
    void describesTheProcessorThatFailedInACalledPipeline() {
        pipelines.put("parser", compilePipeline("{'trim':{'field':'absent','tag':'t'}}"));
        String handler =
                "{'set':{'field':'a','value':'{{_ingest.on_failure_pipeline}} {{_ingest.on_failure_processor_tag}} {{_ingest.pipeline}}'}}";

        assertThat(runProcessors("{'pipeline':{'name':'parser','on_failure':[" + handler + "]}}", "{}")
                        .getSource())
                .isEqualTo(parseJson("{'a':'parser t test'}"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'script':{'source':'for (int i = 0; i < 20; i++) ctx.a[0] = ctx.a[0].trim()'}}",
                "{'trim':{'field':'a'}}",
                "{'foreach':{'field':'a','processor':{'trim':{'field':'_ingest._value'}}}}"
            })
    void countsNoReplacedValueAsGrowth(String processor) {
        String input = "{'a':['" + "x".repeat(100_000) + "']}";

        assertThat(runProcessors((processor + ",").repeat(20) + processor, input)
                        .getSource())
                .isEqualTo(parseJson(input));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'script':{'source':'for (int i = 0; i < 20; i++) ctx.l.add(ctx.a)'}}",
                "{'foreach':{'field':'l','processor':{'set':{'field':'_ingest._value','copy_from':'a'}}}}",
                "{'foreach':{'field':'l','processor':{'append':{'field':'b','value':'{{a}}'}}}}"
            })
    void countsEachCopyAsGrowth(String processor) {
        String input = "{'a':'" + "x".repeat(100_000) + "','l':[" + "0,".repeat(20) + "0]}";

        assertThatThrownBy(() -> runProcessors(processor, input)).hasMessageContaining("adds more than");
    }

    @Test
    void encodesSupplementaryCharactersAsFourBytes() throws IOException {
        for (String prefix : List.of("", "a")) {
            String text = prefix + Character.toString(0x1F600).repeat(10_000);
            assertThat(IngestDocument.encodeJson(TextNode.valueOf(text))).isEqualTo(('"' + text + '"').getBytes(UTF_8));
        }
        for (String unpaired : List.of("\uD83D", "\uD83Dx", "\uDE00\uD83D", "\uD83D\uD83D\uDE00")) {
            JsonNode value = Json.MAPPER.createObjectNode().put("a", unpaired);
            assertThat(Json.MAPPER.readTree(new String(IngestDocument.encodeJson(value), UTF_8)))
                    .isEqualTo(value);
        }
    }

    @Test
    void callsPipelinesAndBoundsTheCalls() {
        pipelines.put("inner", compilePipeline("{'append':{'field':'a','value':2}}"));
        pipelines.put("cycle", compilePipeline("{'pipeline':{'name':'cycle'}}"));
        String calls = "{'pipeline':{'name':'{{p}}'}},{'pipeline':{'name':'absent','ignore_missing_pipeline':true}}";
        assertThat(runProcessors(calls + "," + calls, "{'p':'inner'}")
                        .getSource()
                        .get("a"))
                .isEqualTo(parseJson("[2,2]"));
        assertThatThrownBy(() -> runProcessors(calls, "{'p':'cycle'}")).hasMessageContaining("calls itself");
        assertThatThrownBy(() -> runProcessors(calls, "{'p':'absent'}")).hasMessageContaining("does not exist");
        assertThatThrownBy(() -> runProcessors((calls + ",").repeat(100) + calls, "{'p':'inner'}"))
                .hasMessageContaining("100 other calls");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\\u0000\\u0000\\u0000\\u0000\\u0000{}", "\\u0000{\\u0000}", "\\u0000\\u0000{\\u0000"})
    void treatsNulCharactersAsInvalidJson(String text) {
        String processor =
                "{'json':{'field':'a','on_failure':[{'set':{'field':'a','value':'{{_ingest.on_failure_message}}'}}]}}";

        assertThat(runProcessors(processor, "{'a':'" + text + "'}")
                        .getSource()
                        .path("a")
                        .asText())
                .startsWith("invalid JSON");
    }

    @Test
    void passesAnyExceptionOfAProcessorToItsHandler() {
        IngestDocument document = new IngestDocument(
                Json.MAPPER.createObjectNode().put("a", "x"), "index", null, null, Instant.EPOCH, 1 << 20, _ -> {
                    throw new IndexOutOfBoundsException();
                });

        compilePipeline("{'split':{'field':'a','separator':'-','on_failure':[{'drop':{}}]}}")
                .processDocument("test", document);

        assertThat(document.isDropped()).isTrue();
    }

    @Test
    void distinguishesAMissingPipelineUnlessAHandlerTakesIt() {
        pipelines.put("outer", compilePipeline("{'foreach':{'field':'a','processor':{'pipeline':{'name':'absent'}}}}"));

        assertThatThrownBy(() -> runProcessors("{'pipeline':{'name':'outer'}}", "{'a':[1]}"))
                .isInstanceOf(UnavailablePipelineException.class);
        assertThat(runProcessors("{'pipeline':{'name':'outer','on_failure':[{'drop':{}}]}}", "{'a':[1]}")
                        .isDropped())
                .isTrue();
    }

    @Test
    @Timeout(60)
    void boundsRepeatedSeparatorsAndPrefixes() {
        String longText = "x".repeat(1 << 20);
        String pairs = IntStream.range(0, 5000).mapToObj("k%d=v "::formatted).collect(Collectors.joining());

        for (String processor : List.of(
                "{'dissect':{'field':'a','pattern':'" + "%{+b} ".repeat(5000) + "','append_separator':'" + longText
                        + "'}}",
                "{'kv':{'field':'a','field_split':' ','value_split':'=','prefix':'" + longText + "'}}")) {
            assertThatThrownBy(() -> runProcessors(processor, "{'a':'" + pairs + "'}"))
                    .hasMessageContaining("adds more than");
        }
    }

    @Test
    void describesAddressesFromADatabase(@TempDir Path directory) throws IOException {
        // One node of two 24-bit records: the first bit 0 leads to the data, and 1 to none.
        String tree = "\0\0\21\0\0\1" + "\0".repeat(16);
        String data = "\342\107country\341\110iso_code\102DE\114subdivisions\1\4\341\110iso_code\102BE";
        String metadata = "\253\315\357MaxMind.com\351\112node_count\301\1\113record_size\241\30\112ip_version\241\4"
                + "\115database_type\104City\111languages\0\4\113description\340\113build_epoch\1\2\1"
                + "\133binary_format_major_version\241\2\133binary_format_minor_version\240";
        Files.writeString(directory.resolve("GeoLite2-City.mmdb"), tree + data + metadata, ISO_8859_1);
        databases = new GeoIpDatabases(directory.toString());

        String expected = "{'country_iso_code':'DE','region_iso_code':'DE-BE'}";
        String addresses = "{'a':['200.0.0.1','1.2.3.4']}";
        assertThat(runProcessors("{'geoip':{'field':'a'}}", addresses)
                        .getSource()
                        .get("geoip"))
                .isEqualTo(parseJson(expected));
        assertThat(runProcessors("{'geoip':{'field':'a','first_only':false}}", addresses)
                        .getSource()
                        .get("geoip"))
                .isEqualTo(parseJson("[null," + expected + "]"));
        assertThat(runProcessors("{'geoip':{'field':'a'}}", "{'a':'200.0.0.1'}")
                        .getSource()
                        .has("geoip"))
                .isFalse();
        assertThatThrownBy(() -> runProcessors("{'geoip':{'field':'a'}}", "{'a':'localhost'}"))
                .hasMessageContaining("localhost");
        assertThatThrownBy(() -> compilePipeline("{'geoip':{'field':'a','database_file':'../x.mmdb'}}"))
                .hasMessageContaining("[database_file]");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            ctx.r = [ctx.n / 2, ctx.n / 2.0, -ctx.n % 4, 1 + 2 * 3 - 1, (int) ctx.f, Math.round(ctx.f * 1000) * 1000L] => [3,3.5,-3,6,1,1500000]
            double d = 1; long x; x += 2.9; ctx.r = [d / 2, x++, --x, 0x10, 1e3] => [0.5,2,2,16,1000.0]
            ctx.r = [ctx.big, ctx.big > 9223372036854775807L, ctx.n == 7.0, ctx.x?.y?.length() ?: 'none'] => [18446744073709551616,true,true,'none']
            ctx.r = 'a' + 1 + 2 + null + ctx.m + (ctx.n > 1 ? true : 0) /* comment */ // comment => 'a12null{a=null, b={c=}}true'
            String[] parts = ctx.s.toLowerCase().splitOnToken("v"); ctx.r = [parts.length, parts[-1].replace('.', '_')] => [2,'1_2']
            def m = /v(\\d)/i.matcher(ctx.s); ctx.r = [ctx.s ==~ /tls.*/i, ctx.s ==~ /TLS/, ctx.s =~ /v1/, m.find(), m.group(1)] => [true,false,true,true,'1']
            Map map = new HashMap(); ctx.put('r', map); map.k = params.codes[ctx.s]; map['z'] = [:]; map.z.y = ['x': 1] => {'k':[12],'z':{'y':{'x':1}}}
            ctx.r = []; for (int i = 0; ; i++) { if (i == 1) continue; else if (i > 2) break; ctx.r.add(i) } while (ctx.r.size() < 3) ctx.r.add(9) => [0,2,9]
            ctx.r = []; for (Map.Entry e : ctx.m.entrySet()) ctx.r.add(e.getKey()); for (x in ctx.l) { if (x == null) return; ctx.r.add(x) } => ['a','b',1]
            ctx.r = ctx.l.stream().distinct().filter(v -> v != null).map((v) -> { return v + ctx.n }).collect(Collectors.toList()) => [8]
            boolean isEmpty(def o) { if (o instanceof Map) { ((Map) o).values().removeIf(v -> isEmpty(v)); return o.size() == 0 } return o == null || o == '' } ctx.r = [isEmpty(ctx.m), ctx.m] => [true,{}]
            try { Integer.parseInt(ctx.s) } catch (NumberFormatException e) { try { ctx.x.y = 1 } catch (Exception f) { ctx.r = 2 } } => 2
            def block = new CIDR('172.16.0.0/12'); ctx.r = [block.contains('172.31.9.9'), block.contains('172.32.0.0'), block.contains('::1')] => [true,false,false]
            ctx[ctx.key] = 'x'; ctx.putAll([ctx.key: 'y']); ctx._id = 'i'; ctx.r = [ctx._index, ctx[ctx.key], ctx['_id']] => ['index','y','i']
            void route(Map d) { d._index += '-2' } ctx.put('_index', 'x'); route(ctx); def key = '_index'; ctx.r = [ctx.get(key), ctx[ctx.key]] => ['x-2',null]
            def levels = [7: 'error', '7': 'text']; ctx.r = [levels[ctx.n], levels.keySet(), ctx.l.empty, ctx.m.empty, ctx.m['empty']] => ['error',[7,'7'],false,false,null]
            ctx.r = [(ctx.n > 0 ? 1 : 0.5) / 2, (ctx.n > 0 ? 1 : ctx.f) / 2, ctx.n > 0 ? 1 : 0.5]; ctx.r[2] += 0.5 => [0.5,0,1.5]
            ctx.r = 250; ctx.r /= 1000.0 => 0.25
            ctx.a = Long.parseLong('7'); ctx.r = [ctx.a instanceof Long, ctx.a instanceof Integer, ctx.a instanceof Number, ctx.a == ctx.n, ctx.n instanceof Long] => [true,false,true,true,false]
            long x = 2; ctx.a = x; ctx.b = (long) ctx.n * 3; ctx.c = ctx.b; ctx.r = [ctx.c++, ctx.c instanceof Long, ctx['a'] instanceof Long, 'x' + ctx.a, ctx.a / 4.0, [2].contains(ctx.a)] => [21,true,true,'x2',0.5,true]
            def cart = ['empty': true]; ctx.r = cart.empty => true
            ctx.m.keySet().remove('b'); ctx.m.remove(null); ctx.r = [ctx.l.stream().anyMatch(v -> v > 0), ctx.m.keySet(), [ctx.f] == [1.5]] => [true,['a'],true]
            def above(def l, int n) { return l.stream().filter(v -> v > n) } ctx.r = [above([1, 5], 2).count(), [1].collect(v -> v * 2)] => [1,[2]]
            """)
    void runsScript(String source, String expectedResult) {
        ObjectNode output = runScript(source).getSource();
        assertThat(normalizeJson(output.get("r"))).isEqualTo(parseJson(expectedResult));
        assertThat(output.toString()).contains("\"f\":1.50");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            ctx.s.getClass() => [getClass] is not supported
            System.exit(0) => [System.exit] is not supported
            ctx.r = undefined => [undefined] is not supported
            missing(1) => function [missing/1]
            if (true) { => [end of input]
            ctx.r = 1 / 0 => ArithmeticException
            ctx.r = 1.0 / 0 => a JSON value
            params.codes.x = 1 => must not change
            try { while (true) {} } catch (Exception e) {} => interrupted
            ctx.r = 'aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa' ==~ /(.*a){20}b/ => interrupted
            int f(int n) { return f(n) } f(1) => more than 200 calls
            def s = 'x'; while (true) s += s => allocates more than
            ctx.r = [1: 2] => not a string
            ctx.r = ctx => nested more than
            def l = []; l.add(l); ctx.r = '' + l => contains itself
            def l = [1]; for (int i = 0; i < 60; i++) l = [l, l]; ctx.r = l => adds more than
            """)
    void failsScript(String source, String expectedMessage) {
        assertThatThrownBy(() -> runScript(source))
                .isInstanceOf(StoreException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void leavesNoSharedValueAndNoChangeByACondition() {
        String script = "{'script':{'source':'ctx.b = ctx.a; ctx.c = params.p','params':{'p':[1]}}}";
        pipelines.put(
                "shared",
                compilePipeline(script + ",{'append':{'field':'a','value':2}},{'append':{'field':'c','value':2}}"));
        for (int round = 0; round < 2; round++) {
            assertThat(runProcessors("{'pipeline':{'name':'shared'}}", "{'a':[1]}")
                            .getSource())
                    .isEqualTo(parseJson("{'a':[1,2],'b':[1],'c':[1,2]}"));
        }
        assertThatThrownBy(() -> compilePipeline("{'drop':{'if':'ctx.a = true'}}"))
                .hasMessageContaining("[=]");
        assertThatThrownBy(() -> runProcessors("{'drop':{'if':'ctx.a.add(1)'}}", "{'a':[]}"))
                .hasMessageContaining("must not change");
    }

    private IngestDocument runScript(String source) {
        ObjectNode definition = Json.MAPPER.createObjectNode();
        definition
                .putArray("processors")
                .addObject()
                .putObject("script")
                .put("source", source)
                .set("params", parseJson("{'codes':{'TLSv1.2':[12]}}"));
        return runPipeline(new Pipeline(definition), SCRIPT_INPUT);
    }

    private IngestDocument runProcessors(String processors, String input) {
        return runPipeline(compilePipeline(processors), input);
    }

    private IngestDocument runPipeline(Pipeline pipeline, String input) {
        byte[] bytes = input.replace('\'', '"').getBytes(UTF_8);
        ObjectNode source = (ObjectNode) IngestDocument.parseJson(bytes, 0, bytes.length, false);
        IngestDocument document = new IngestDocument(source, "index", null, null, Instant.EPOCH, 1 << 20, _ -> {});
        document.setEnvironment(new Environment(pipelines::get, pipelines::get, databases));
        pipeline.processDocument("test", document);
        return document;
    }

    private static Pipeline compilePipeline(String processors) {
        return new Pipeline(parseJson("{'processors':[" + processors + "]}"));
    }

    private static JsonNode normalizeJson(JsonNode value) {
        return parseJson(value.toString());
    }

    private static JsonNode parseJson(String json) {
        try {
            return Json.MAPPER.readTree(json.replace('\'', '"'));
        } catch (IOException failure) {
            throw new IllegalArgumentException(json, failure);
        }
    }
}
