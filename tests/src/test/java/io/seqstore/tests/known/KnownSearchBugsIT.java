package io.seqstore.tests.known;

import static io.seqstore.tests.harness.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.rest.RestChecker;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Open bugs of timestamps, analysis, aggregations and the tail. */
class KnownSearchBugsIT extends SharedNode {
    private static final long START_MILLIS = 1_799_366_400_000L;
    private static final long DAY_MILLIS = 86_400_000;

    @Override
    TestCluster.Builder createClusterBuilder() {
        // Only a flush writes a segment and lets a shard become idle.
        return TestCluster.builder(1).withSetting("indexing.max_delay", "1h");
    }

    @Test
    void estimatesATimestampWithoutASingleReading() {
        ZonedDateTime time = ZonedDateTime.now(ZoneOffset.UTC).minusMinutes(1).withNano(0);
        String syslogTime =
                DateTimeFormatter.ofPattern("MMM ppd HH:mm:ss", Locale.ENGLISH).format(time);
        String manilaTime = DateTimeFormatter.ofPattern("EEE MMM ppd HH:mm:ss 'PST' yyyy", Locale.ENGLISH)
                .format(time.plusHours(8));
        createIndex("estimated", "{}", "{'@timestamp':'" + syslogTime + "'}", "{'@timestamp':'" + manilaTime + "'}");
        String hit = "{'_ignored':['@timestamp'],'fields':{'@timestamp':['" + time.toEpochSecond() + "']}}";

        JsonNode response = rest.checkResponse(
                "POST /estimated/_search {'fields':[{'field':'@timestamp','format':'epoch_second'}],'query':{'range':{'@timestamp':{'gte':'now-1h'}}}}",
                200,
                "{'hits':{'hits':[" + hit + "," + hit + "]}}");

        assertThat(response.path("warnings").toString()).contains("estimate");
        assertThat(rest.sendRequest("GET /estimated/_settings").toString()).doesNotContain("estimates_timestamps");
    }

    @Test
    void returnsA64BitIdBesideADecimalInEsql() {
        createIndex("integer-ids", "{}", "{'id':9007199254740993}", "{'id':1}");
        createIndex("mixed-ids", "{}", "{'id':9007199254740993}", "{'id':1.5}");
        assertThat(fetchFirstValue("FROM integer-ids | WHERE id > 2 | KEEP id")).hasToString("9007199254740993");

        JsonNode id = fetchFirstValue("FROM mixed-ids | WHERE id > 2 | KEEP id");

        expectFailure("rounded-ids", () -> assertThat(id.decimalValue()).isEqualByComparingTo("9007199254740993"));
    }

    @Test
    void listsTheTypeOfAKeyThatHasTheShortNameOfAnotherField() {
        rest.sendRequest("PUT /_index_template/ports {'index_patterns':['ports'],'composed_of':['otel@mappings']}");
        rest.indexDocuments(
                "ports", List.of("{'resource':{'attributes':{'host':{'port':'http'}}},'attributes':{'host.port':80}}"));
        rest.checkResponse("GET /ports/_count?q=host.port:http", 200, "{'count':1}");

        JsonNode types =
                rest.sendRequest("GET /ports/_field_caps?fields=host.port").requiredAt("/fields/host.port");

        expectFailure("hidden-key", () -> assertThat(types.has("keyword")).isTrue());
    }

    @Test
    void filtersATextBesideAKeyPastTheFieldLimitInEsql() {
        rest.sendRequest("PUT /full {'settings':{'index.mapping.total_fields.limit':1}}");
        rest.indexDocuments("full", List.of("{'message':'stopped'}"));
        rest.indexDocuments("full", List.of("{'message.other':'stopped'}"));
        String request = "POST /_query {'query':'FROM full | WHERE message IS NULL | STATS COUNT(*)'}";
        rest.checkResponse(request, 200, "{'values':[[1]]}");
        rest.indexDocuments("full", List.of("{'message.keyword':'stopped'}"));

        int status = rest.exchangeRequest(request).status();

        assertThat(status).isIn(200, 400);
        expectFailure("connectors-9", () -> assertThat(status).isEqualTo(200));
    }

    private JsonNode fetchFirstValue(String query) {
        return rest.sendRequest("POST /_query {'query':'" + query + "'}").requiredAt("/values/0/0");
    }

    /** {@code search --follow} has no smaller page than one line. */
    @Test
    void tailsALineThatExceedsTheSearchMemory() throws Exception {
        try (TestCluster ownCluster =
                TestCluster.builder(1).withSetting("search.memory_limit", "1mb").start()) {
            RestChecker ownRest = new RestChecker(ownCluster.getClient());
            ownRest.indexDocuments("short-line", List.of("{'message':'x'}"));
            ownRest.indexDocuments("long-line", List.of("{'message':'" + "x".repeat(2 << 20) + "'}"));
            ownRest.checkStatus("POST /short-line/_tail {'size':1}", 200);

            int status =
                    ownRest.exchangeRequest("POST /long-line/_tail {'size':1}").status();

            assertThat(status).isIn(200, 429);
            expectFailure("long-line", () -> assertThat(status).isEqualTo(200));
        }
    }

    @Test
    void appliesAPatternReplaceCharFilterToAPrefix() {
        createFilteredIndex("mapped-dots", "{'type':'mapping','mappings':['. => _']}");
        createFilteredIndex("replaced-dots", "{'type':'pattern_replace','pattern':'[.]','replacement':'_'}");
        rest.checkResponse("GET /mapped-dots/_count?q=logger:com.acme.*", 200, "{'count':1}");
        rest.checkResponse("GET /replaced-dots/_count?q=logger:com.acme.Invoice", 200, "{'count':1}");
        rest.checkResponse("GET /replaced-dots/_count?q=logger:com.acme.*", 200, "{'count':1}");
        rest.checkResponse("GET /replaced-dots/_count?q=logger:*.acme.*", 200, "{'count':1}");
    }

    private void createFilteredIndex(String index, String charFilter) {
        rest.sendRequest("""
                PUT /%s {'mappings':{'properties':{'logger':{'type':'text','analyzer':'classes'}}},'settings':{'analysis':{
                 'char_filter':{'dots':%s},
                 'analyzer':{'classes':{'char_filter':['dots'],'tokenizer':'standard','filter':['lowercase']}}}}}""".formatted(index, charFilter));
        rest.indexDocuments(index, List.of("{'logger':'com.acme.Invoice'}"));
    }

    @Test
    void repeatsASeededSampleWithoutAnotherIndex() {
        for (int day : List.of(0, 1)) {
            rest.indexDocuments(
                    "day-" + day,
                    IntStream.range(0, 2000)
                            .mapToObj(number -> "{'@timestamp':" + (START_MILLIS + day * DAY_MILLIS + number)
                                    + ",'bytes':" + number + "}")
                            .toList());
        }
        JsonNode expected = fetchSample("day-*");
        assertThat(fetchSample("day-*")).isEqualTo(expected);
        rest.sendRequest("POST /day-*/_flush");
        Polling.waitUntil(
                "the search omits day-0",
                () -> requestSample("day-*")
                        .headers()
                        .firstValue("Server-Timing")
                        .orElse("")
                        .contains("omitted=1"));
        assertThat(fetchSample("day-*")).isEqualTo(expected);
        assertThat(fetchSample("day-1")).isEqualTo(expected);
        rest.sendRequest("POST /day-*/_forcemerge");
        assertThat(fetchSample("day-*")).isEqualTo(expected);
    }

    private JsonNode fetchSample(String indexExpression) {
        return requestSample(indexExpression).requireSuccess().required("aggregations");
    }

    private JsonResponse requestSample(String indexExpression) {
        return rest.exchangeRequest("""
                POST /%s/_search {'size':0,'query':{'range':{'@timestamp':{'gte':%d}}},'aggs':{'sample':{
                 'random_sampler':{'probability':0.1,'seed':7},'aggs':{'bytes':{'sum':{'field':'bytes'}}}}}}""".formatted(indexExpression, START_MILLIS + DAY_MILLIS));
    }
}
