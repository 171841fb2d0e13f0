package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AutoDateHistogramTest extends LocalSearchTestBase {
    private static final String ALL = "{'match_all':{}}";
    private static final String HISTOGRAM = "'auto_date_histogram':{'field':'time','buckets':3}";

    @Test
    void combinesTheUnitsOfSeveralShards() throws IOException {
        addShard("{'time':'2027-01-01T00:00:01Z'}", "{'time':'2027-01-01T00:00:02Z'}");
        addShard("{'time':'2027-01-01T05:00:00Z'}", "{'time':'2027-01-03T05:00:00Z'}");
        addShard("{}");
        nodeCount = 2;

        JsonNode aggregations = renderAggregations(runSearch(
                "{'aggs':{'times':{" + HISTOGRAM + "},'peak':{'max_bucket':{'buckets_path':'times>_count'}}}}"));

        assertThat(aggregations.at("/times/interval").asText()).isEqualTo("1d");
        assertThat(aggregations.at("/times/buckets").findValuesAsText("doc_count"))
                .containsExactly("3", "0", "1");
        assertThat(aggregations.at("/peak/value").asInt()).isEqualTo(3);
    }

    @Test
    void fillsTheDeferredBucketsOfASubAggregation() throws IOException {
        addShard(IntStream.range(0, 3000)
                .mapToObj(id -> "{'time':'2027-01-01','id':" + id + "}")
                .toArray(String[]::new));
        String terms = "{'terms':{'field':'id','order':{'_key':'desc'}},'aggs':{'sum':{'sum':{'field':'id'}}}}";

        assertThat(runAggregation(ALL, "{" + HISTOGRAM + ",'aggs':{'ids':" + terms + "}}")
                        .at("/buckets/0/ids"))
                .isEqualTo(runAggregation(ALL, terms));
    }

    @Test
    void isRefusedBelowAnotherAggregation() throws IOException {
        addShard("{}");

        assertThatThrownBy(() -> runAggregation(ALL, "{'filter':" + ALL + ",'aggs':{'times':{" + HISTOGRAM + "}}}"))
                .hasMessageContaining("[auto_date_histogram] below [filter] is not supported");
    }
}
