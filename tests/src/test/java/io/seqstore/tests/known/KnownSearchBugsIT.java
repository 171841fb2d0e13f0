package io.seqstore.tests.known;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonResponse;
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
        indexDocuments(rest, index, List.of("{'logger':'com.acme.Invoice'}"));
    }

    @Test
    void repeatsASeededSampleWithoutAnotherIndex() {
        for (int day : List.of(0, 1)) {
            indexDocuments(
                    rest,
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
