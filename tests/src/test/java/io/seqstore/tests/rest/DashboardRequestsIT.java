package io.seqstore.tests.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The search options that Kibana, Grafana and alert rules send. */
class DashboardRequestsIT extends SharedCluster {
    private static final int DOCUMENT_COUNT = 6000;
    private static final List<String> MESSAGES = List.of(
            "2027-01-05 Accepted password for user%1$s from 10.0.0.%2$d port 22 over ssh",
            "Connection closed by peer %2$d after timeout\\n  at Socket.read",
            "Connection closed by peer %2$d after timeout");

    /** Document n has host n % 3, and a latency of n * 1000 unless n is a multiple of 6. */
    @BeforeAll
    void indexDocuments() {
        first.sendRequest("""
                PUT /events {'settings':{'number_of_shards':3},'mappings':{'properties':{'message':{'type':'pattern_text'},
                 'host':{'type':'keyword'},'code':{'type':'keyword'},'unused.name':{'type':'keyword'}}}}""");
        for (int start = 0; start < DOCUMENT_COUNT; start += 2000) {
            first.sendRequest(IntStream.range(start, start + 2000)
                    .mapToObj(n -> "{'index':{'_id':'%d'}}\n{'n':%d,'host':'h%d','code':'c%d',%s'message':'%s'}\n"
                            .formatted(
                                    n,
                                    n,
                                    n % 3,
                                    n < 3 ? n / 2 : 9,
                                    n % 6 == 0 ? "" : "'latency':" + n * 1000 + ",",
                                    MESSAGES.get(n % 3).formatted((char) ('a' + n % 26), n % 256)))
                    .collect(Collectors.joining("", "POST /events/_bulk?refresh=true ", "")));
        }
    }

    private JsonNode checkSearch(String body, String expectedJson) {
        return second.checkResponse("POST /events/_search " + body, 200, expectedJson);
    }

    private JsonNode checkAggregation(String aggregation, String expectedJson) {
        return checkSearch("{'size':0,'aggs':{'a':" + aggregation + "}}", "{'aggregations':{'a':" + expectedJson + "}}")
                .at("/aggregations/a");
    }

    @Test
    void filtersHitsButNotAggregations() {
        String aggregations = "'aggs':{'a':{'terms':{'field':'host'}}}";
        String buckets = "'aggregations':{'a':{'buckets':[{'doc_count':3},{'doc_count':3},{'doc_count':3}]}}";
        String query = "'query':{'range':{'n':{'lt':9}}}";
        checkSearch(
                "{" + query + ",'post_filter':{'term':{'host':'h1'}},'sort':'n'," + aggregations + "}",
                "{'hits':{'total':{'value':3},'hits':[{'_id':'1'},{'_id':'4'},{'_id':'7'}]}," + buckets + "}");
        checkSearch(
                "{" + query + ",'post_filter':{'term':{'n':4}}," + aggregations + "}",
                "{'hits':{'total':{'value':1},'hits':[{'_id':'4','_score':1.0}]}," + buckets + "}");
        checkSearch(
                "{" + query + ",'post_filter':{'match_none':{}}," + aggregations + "}",
                "{'hits':{'total':{'value':0},'hits':[]}," + buckets + "}");
        checkSearch("{'size':0,'post_filter':{'term':{'host':'h1'}}}", "{'hits':{'total':{'value':2000}}}");
    }

    @Test
    void listsTheNamedQueriesOfEachHit() {
        JsonNode response = checkSearch(
                """
                {'sort':'n','post_filter':{'range':{'n':{'lt':3}}},'query':{'bool':{'filter':{'match_all':{}},'should':[
                 {'terms':{'host':['h0','h1'],'_name':'hosts'}},{'match_phrase':{'message':{'query':'password for','_name':'login'}}}]}}}""",
                "{'hits':{'hits':[{'matched_queries':['hosts','login']},{'matched_queries':['hosts']},{'_id':'2'}]}}");
        assertThat(response.at("/hits/hits/2").has("matched_queries")).isFalse();
    }

    @Test
    void samplesTheBestDocumentsOfEachShard() {
        String sampler = "{'sampler':{'shard_size':5},'aggs':{'h':{'terms':{'field':'host'}}}}";
        checkSearch(
                "{'size':0,'query':{'bool':{'must':{'match_all':{}},'should':{'term':{'host':'h2'}}}},'aggs':{'a':"
                        + sampler + "}}",
                "{'aggregations':{'a':{'doc_count':15,'h':{'buckets':[{'key':'h2','doc_count':15}]}}}}");
        checkAggregation(
                "{'terms':{'field':'host','size':1},'aggs':{'s':" + sampler + "}}",
                "{'buckets':[{'doc_count':2000,'s':{'doc_count':15,'h':{'buckets':[{'key':'h0','doc_count':15}]}}}]}");
        // Most of these buckets are deferred to a second pass.
        checkAggregation(
                "{'terms':{'field':'n','size':1,'order':{'_key':'desc'}},'aggs':{'s':" + sampler + "}}",
                "{'buckets':[{'key':5999,'s':{'doc_count':1,'h':{'buckets':[{'key':'h2','doc_count':1}]}}}]}");
    }

    @Test
    void scalesTheCountsOfARandomSample() {
        String sampler =
                "{'random_sampler':{'probability':%s,'seed':1},'aggs':{'f':{'filter':{'match_all':{}}},'s':{'stats':{'field':'n'}}}}";
        checkAggregation(sampler.formatted("1"), "{'doc_count':6000,'f':{'doc_count':6000},'s':{'sum':17997000.0}}");
        JsonNode sample = checkAggregation(sampler.formatted("0.25"), "{'seed':1,'probability':0.25}");
        // The standard deviation is 34.
        assertThat(sample.path("doc_count").asInt()).isBetween(1300, 1700);
        assertThat(sample.at("/f/doc_count").asInt())
                .isEqualTo(4 * sample.path("doc_count").asInt());
        assertThat(sample.at("/s/count")).isEqualTo(sample.at("/f/doc_count"));
        assertThat(sample.at("/s/sum").asDouble()).isBetween(14e6, 22e6);
        assertThat(sample.at("/s/avg").asDouble()).isBetween(2700.0, 3300.0);
    }

    @Test
    void findsRareTermsAcrossShards() {
        checkAggregation("{'rare_terms':{'field':'code'}}", "{'buckets':[{'key':'c1','doc_count':1}]}");
        checkAggregation(
                "{'rare_terms':{'field':'code','max_doc_count':2},'aggs':{'m':{'max':{'field':'n'}}}}",
                "{'buckets':[{'key':'c1','m':{'value':2.0}},{'key':'c0','doc_count':2,'m':{'value':1.0}}]}");
        first.checkError(
                "POST /events/_search {'aggs':{'a':{'geohash_grid':{},'aggs':{'b':{'max':{'field':'n'}}}}}}",
                400,
                "is not supported");
    }

    @Test
    void categorizesMessages() {
        checkAggregation("{'categorize_text':{'field':'message'},'aggs':{'h':{'terms':{'field':'host'}}}}", """
                {'buckets':[{'key':'Connection closed by peer after timeout','doc_count':4000,'h':{'buckets':[{'key':'h1'},{'key':'h2'}]}},
                 {'key':'Accepted password for from port over ssh','doc_count':2000,'regex':'.*?Accepted.*?password.*?for.*?from.*?port.*?over.*?ssh.*?'}]}""");
        checkAggregation("""
                {'filter':{'term':{'host':'h0'}},'aggs':{'c':{'categorize_text':{'field':'message','size':1,'similarity_threshold':100,
                 'categorization_filters':['user[a-z]'],'categorization_analyzer':{'tokenizer':'standard','filter':[{'type':'limit','max_token_count':'4'}]}}}}}""", "{'c':{'buckets':[{'key':'Accepted password for from','doc_count':2000}]}}");
        first.checkError(
                "POST /events/_search {'aggs':{'a':{'categorize_text':{'field':'n'}}}}", 400, "text or keyword");
    }

    @Test
    void categorizesTheFirstValueOfEachShapeOfSource() {
        first.sendRequest("""
                PUT /shapes {'mappings':{'properties':{'log.text':{'type':'text','copy_to':'all'},'all':{'type':'text'}}}}""");
        String sources = """
                {'create':{}}
                {'log':{'text':['disk full','second value']}}
                {'create':{}}
                {'log.text':'disk\\u0020full'}
                {'create':{}}
                {'log':{'text':null}}
                {'create':{}}
                {'other':'no message'}
                """;
        // A small bulk is stored as rows, and a large one as columns.
        first.sendRequest("POST /shapes/_bulk " + sources);
        first.sendRequest("POST /shapes/_bulk?refresh=true " + sources.repeat(500));

        for (String field : List.of("log.text", "all")) {
            first.checkResponse(
                    "POST /shapes/_search {'size':0,'aggs':{'a':{'categorize_text':{'field':'" + field + "'}}}}",
                    200,
                    "{'aggregations':{'a':{'buckets':[{'key':'disk full','doc_count':1002}]}}}");
        }
    }

    @Test
    void appliesScriptsToValuesAndBuckets() {
        checkSearch("""
                {'size':0,'query':{'range':{'n':{'lt':6}}},'aggs':{
                 'stats':{'stats':{'field':'latency','script':'_value/2000','missing':100}},
                 'min':{'min':{'field':'latency','script':{'source':'params.sign * _value','params':{'sign':-1}}}},
                 'median':{'percentiles':{'field':'latency','percents':[50],'script':'_value / 1000L'}},
                 'hosts':{'terms':{'field':'host'},'aggs':{'max':{'max':{'field':'latency'}},
                  'having':{'bucket_selector':{'buckets_path':{'value':'max'},'script':'params.value > 4000L && params.value < 1e4 / 1d'}}}}}}""", """
                {'aggregations':{'stats':{'count':6,'min':0.5,'max':100.0,'sum':107.5},'min':{'value':-5000.0},
                 'median':{'values':{'50.0':3.0}},'hosts':{'buckets':[{'key':'h2'}]}}}""");
        checkAggregation("{'max':{'field':'n','script':'-_value + 1'}}", "{'value':1.0}");
    }

    @Test
    void servesAnAsyncSearchThroughAnyNode() {
        String search = "{'size':0,'aggs':{'a':{'max':{'field':'n'}}}}";
        String result = "{'is_running':false,'is_partial':false,'response':{'aggregations':{'a':{'value':5999.0}}}}";
        assertThat(first.checkResponse(
                                "POST /events/_async_search?wait_for_completion_timeout=1m " + search, 200, result)
                        .has("id"))
                .isFalse();
        first.checkError("POST /absent/_async_search?wait_for_completion_timeout=1m " + search, 404, "index_not_found");

        String submission = "POST /events/_async_search?wait_for_completion_timeout=0s&keep_on_completion=true";
        String id = first.sendRequest(submission + " " + search).required("id").asText();
        second.checkResponse("GET /_async_search/" + id + "?wait_for_completion_timeout=1m", 200, result);
        first.checkResponse(
                "GET /_async_search/status/" + id, 200, "{'completion_status':200,'_shards':{'successful':3}}");
        second.sendRequest("DELETE /_async_search/" + id);
        first.checkStatus("GET /_async_search/" + id, 404);

        String expiringId = first.sendRequest(submission + "&keep_alive=1s " + search)
                .required("id")
                .asText();
        Polling.waitUntil(
                "the result expires",
                () -> second.client().get("/_async_search/" + expiringId).status() == 404);
    }

    @Test
    void replacesTheOldestResultsWhenTheirMemoryIsFull() {
        List<String> ids = IntStream.range(0, 12)
                .mapToObj(_ -> first.sendRequest(
                                "POST /events/_async_search?wait_for_completion_timeout=1m&keep_on_completion=true&size=6000&filter_path=id")
                        .required("id")
                        .asText())
                .toList();
        first.checkStatus("GET /_async_search/status/" + ids.getFirst(), 404);
        assertThat(second.sendRequest("GET /_async_search/" + ids.getLast()).at("/response/hits/hits"))
                .hasSize(DOCUMENT_COUNT);
    }

    @Test
    void deletesByQueryInTheBackground() {
        first.sendRequest(
                "POST /erased/_bulk?refresh=true " + "{'index':{}}\n{'a':1}\n{'index':{}}\n{'a':2}\n".repeat(50));
        first.checkStatus("POST /absent/_delete_by_query?wait_for_completion=false&q=a:1", 404);
        String taskId = first.sendRequest("POST /erased/_delete_by_query?wait_for_completion=false&scroll_size=5&q=a:1")
                .required("task")
                .asText();

        String result = "{'completed':true,'response':{'deleted':50,'failures':[]}}";
        second.checkResponse("GET /_tasks/" + taskId + "?wait_for_completion=true", 200, result);
        second.checkResponse("GET /_tasks/" + taskId, 200, result);
        assertThat(second.countDocuments("erased")).isEqualTo(50);
    }

    @Test
    void validatesQueriesAgainstTheMapping() {
        first.checkResponse(
                "GET /events/_validate/query?q=n:1&explain", 200, "{'valid':true,'explanations':[{'index':'events'}]}");
        first.checkResponse("POST /events/_validate/query", 200, "{'valid':true}");
        first.checkResponse("POST /events/_validate/query {'query':{'unknown':{}}}", 200, "{'valid':false}");
        assertThat(first.checkResponse(
                                "POST /events/_validate/query?explain {'query':{'term':{'n':'many'}}}",
                                200,
                                "{'valid':false}")
                        .path("error")
                        .asText())
                .contains("many");
    }

    @Test
    void omitsEmptyFieldsFromCapabilities() {
        String request = "GET /events/_field_caps?fields=*&include_empty_fields=";
        assertThat(first.sendRequest(request + "true").path("fields").fieldNames())
                .toIterable()
                .contains("unused", "unused.name");
        assertThat(first.sendRequest(request + "false").path("fields").fieldNames())
                .toIterable()
                .contains("host", "message", "n", "_id")
                .doesNotContain("unused", "unused.name");
    }
}
