package io.seqstore.tests.indexing;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.search.OpenSearchServer;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the effect of mappings and of dynamic typing with OpenSearch, on one shard. */
@Tag("external")
class MappingDifferentialIT {
    private static final List<String> REQUESTS = List.of(
            "'query':{'exists':{'field':'FIELD'}}",
            "'query':{'term':{'FIELD':2}}",
            "'query':{'term':{'FIELD':'2.5'}}",
            "'query':{'range':{'FIELD':{'gt':2}}}",
            "'query':{'query_string':{'query':'7'}}",
            "'query':{'match':{'text':'x'}},'track_scores':true",
            "'aggs':{'a':{'terms':{'field':'FIELD'}}}",
            "'aggs':{'a':{'terms':{'field':'FIELD.keyword'}}}",
            "'aggs':{'a':{'sum':{'field':'FIELD'}}}");

    private static OpenSearchServer openSearch;
    private static TestCluster cluster;

    @BeforeAll
    static void startServers() throws Exception {
        openSearch = OpenSearchServer.start();
        cluster = TestCluster.start(1);
    }

    @AfterAll
    static void stopServers() throws IOException {
        try (var _ = openSearch;
                var _ = cluster) {
            // Closes whichever has started.
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {} | {'a':1} {'a':2} {'a':'7'} {'a':''} | a
            {'properties':{'a':{'type':'long'}}} | {'a':1} {'a':2.5} {'a':'2.5'} {'a':'7'} {'a':''} | a
            {} | {'a':1.5} {'a':2} {'a':'2.5'} {'a':'7'} | a
            {} | {'a':'x'} {'a':2} {'a':2.5} {'a':10} {'a':7} {'a':true} | a
            {'properties':{'a':{'type':'nested'}}} | {'a':[{'b':2},{'b':7}]} | a.b
            {'properties':{'a':{'type':'nested'}}} | {'a':[{'b':2},{'b':7}]} | a
            {'properties':{'a':{'type':'nested','include_in_parent':true}}} | {'a':[{'b':2},{'b':7}]} | a.b
            {'properties':{'a':{'type':'nested','properties':{'b':{'type':'nested','include_in_parent':true}}}}} | {'a':{'b':{'c':7}}} | a.b.c
            {'properties':{'a':{'type':'nested','properties':{'b':{'type':'nested','include_in_root':true}}}}} | {'a':{'b':{'c':7}}} | a.b.c
            {'properties':{'a':{'type':'nested','include_in_root':true,'properties':{'b':{'type':'nested','include_in_parent':true}}}}} | {'a':{'b':{'c':7}}} | a.b.c
            {'properties':{'a':{'type':'nested','properties':{'b':{'type':'long','copy_to':['c']}}}}} | {'a':{'b':7}} | c
            {'dynamic_templates':[{'t':{'match_mapping_type':'object','mapping':{'type':'nested'}}}]} | {'a':{'b':7}} {'c':7} | a.b
            {'dynamic_templates':[{'t':{'match':'a','mapping':{'type':'object','enabled':false}}}]} | {'a':{'b':7}} {'a':7} {'c':{'b':7}} | a.b
            {'dynamic_templates':[{'t':{'match':'a','mapping':{'type':'object','dynamic':'false'}}}]} | {'a.b':7} {'a':{'b':2}} | a.b
            {'dynamic_templates':[{'t':{'match':'a','match_mapping_type':'object','mapping':{'properties':{'b':{'type':'keyword'}}}}}]} | {'a':{'b':7,'c':1}} {'a':{'b':10}} | a.b
            {'properties':{'text':{'type':'text','norms':false}}} | {'text':'x'} {'text':'x-y-x-z'} {'text':'y'} | text
            {'properties':{'text':{'type':'match_only_text'}}} | {'text':'x'} {'text':'x-y-x-z'} {'text':'y'} | text
            """)
    void givesTheSameAnswers(String mapping, String documents, String field) {
        String index = "/" + UUID.randomUUID();
        List<JsonClient> clients = List.of(cluster.getClient(), openSearch.getClient());
        for (JsonClient client : clients) {
            client.put(index, convertQuotes("{'settings':{'number_of_replicas':0},'mappings':" + mapping + "}"))
                    .requireSuccess();
            String[] sources = documents.split(" ", -1);
            for (int id = 0; id < sources.length; id++) {
                client.put(
                                index + "/_doc/" + id + "?refresh=true",
                                convertQuotes("{'uid':" + id + "," + sources[id].substring(1)))
                        .requireSuccess();
            }
        }

        assertSameResults(
                "_mapping",
                client -> client.get(index + "/_mapping").requireSuccess().at(index + "/mappings/properties"));
        for (String request : REQUESTS) {
            String body = convertQuotes("{'sort':'uid'," + request.replace("FIELD", field) + "}");
            assertSameResults(body, client -> {
                var response = client.post(index + "/_search", body);
                return response.isSuccessful()
                        ? List.of(
                                response.requireSuccess().at("/hits/hits"),
                                response.requireSuccess().path("aggregations"))
                        : response.status();
            });
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            text | 'analyzer':{'a':{'tokenizer':'keyword','filter':'lowercase'}}
            text | 'analyzer':{'a':{'tokenizer':'whitespace','filter':['lowercase','asciifolding','stop','porter_stem']}}
            text | 'analyzer':{'a':{'tokenizer':'whitespace','filter':['word_delimiter','lowercase']}}
            text | 'analyzer':{'a':{'tokenizer':'uax_url_email','char_filter':['html_strip'],'filter':['f']}},'filter':{'f':{'type':'length','min':3}}
            text | 'analyzer':{'a':{'type':'pattern'}}
            text | 'analyzer':{'a':{'type':'standard','stopwords':['the','web'],'max_token_length':5}}
            text | 'analyzer':{'a':{'tokenizer':'t'}},'tokenizer':{'t':{'type':'pattern','pattern':'([a-z]+)[-.]','group':1}}
            text | 'analyzer':{'a':{'tokenizer':'t'}},'tokenizer':{'t':{'type':'char_group','tokenize_on_chars':['whitespace',',','.']}}
            text | 'analyzer':{'a':{'tokenizer':'t'}},'tokenizer':{'t':{'type':'ngram','min_gram':3,'max_gram':3,'token_chars':['letter']}}
            text | 'analyzer':{'a':{'tokenizer':'t'}},'tokenizer':{'t':{'type':'edge_ngram','min_gram':2,'max_gram':6,'token_chars':['letter','digit']}}
            text | 'analyzer':{'a':{'tokenizer':'path_hierarchy'}}
            text | 'analyzer':{'a':{'tokenizer':'standard','char_filter':'c'}},'char_filter':{'c':{'type':'mapping','mappings':['. => -',', => _']}}
            text | 'analyzer':{'a':{'tokenizer':'standard','char_filter':'c'}},'char_filter':{'c':{'type':'pattern_replace','pattern':'([a-z])([A-Z])','replacement':'$1 $2'}}
            keyword | 'normalizer':{'a':{'type':'custom','filter':['lowercase','asciifolding','trim']}}
            keyword | 'normalizer':{'a':{'char_filter':'c','filter':'uppercase'}},'char_filter':{'c':{'type':'pattern_replace','pattern':'[^A-Za-z]'}}
            """)
    void analyzesTheSameTerms(String type, String analysis) {
        String index = "/" + UUID.randomUUID();
        List<String> texts = List.of(
                "Web-01",
                " web-01 ",
                "The Café is running",
                "java.lang.NullPointerException",
                "/var/log/web.log",
                "/var/log",
                "<b>ann@example.org</b>,web",
                "cafe run",
                "null pointer",
                "web");
        for (JsonClient client : List.of(cluster.getClient(), openSearch.getClient())) {
            client.put(
                            index,
                            convertQuotes(
                                    "{'settings':{'number_of_replicas':0,'analysis':{%s}},'mappings':{'properties':{'a':{'type':'%s','%s':'a'}}}}"
                                            .formatted(
                                                    analysis, type, type.equals("text") ? "analyzer" : "normalizer")))
                    .requireSuccess();
            for (int id = 0; id < texts.size(); id++) {
                client.put(index + "/_doc/" + id, convertQuotes("{'uid':%d,'a':'%s'}".formatted(id, texts.get(id))))
                        .requireSuccess();
            }
            client.post(index + "/_refresh", "").requireSuccess();
        }

        assertSameResults("_mapping", client -> client.get(index + "/_mapping").requireSuccess());
        Stream.concat(
                        texts.stream()
                                .flatMap(text -> Stream.of("match", "match_phrase", "term")
                                        .map(query -> "'query':{'%s':{'a':'%s'}}".formatted(query, text))),
                        Stream.of("'query':{'wildcard':{'a':'w*1'}}", "'query':{'query_string':{'query':'a:W?B*'}}"))
                .map(request -> convertQuotes("{'sort':'uid'," + request + "}"))
                .forEach(body -> assertSameResults(
                        body,
                        client -> client.post(index + "/_search", body)
                                .requireSuccess()
                                .at("/hits/hits")));
    }

    private static void assertSameResults(String description, Function<JsonClient, Object> request) {
        assertThat(request.apply(cluster.getClient())).as(description).isEqualTo(request.apply(openSearch.getClient()));
    }

    private static String convertQuotes(String text) {
        return text.replace('\'', '"');
    }
}
