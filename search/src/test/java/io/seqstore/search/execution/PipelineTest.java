package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PipelineTest extends LocalSearchTestBase {
    @BeforeEach
    void addDocuments() throws IOException {
        addShard("{'n':1}", "{'n':2}", "{'n':3}");
    }

    @Test
    void runsASelectorAndItsInputBeforeALaterSort() throws IOException {
        assertThat(runPipelines("""
                {'p':{'terms':{'field':'n'},'aggs':{
                  'having':{'bucket_selector':{'buckets_path':'copy','script':'_value > 2'}},
                  'page':{'bucket_sort':{'size':1}},
                  'copy':{'bucket_script':{'buckets_path':'_key','script':'_value'}}}}}""").at("/p/buckets/0/key").asInt()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"p>a.b", "p>a.b.value"})
    void readsADottedName(String path) throws IOException {
        assertThat(sumBuckets("'a.b':{'sum':{'field':'n'}}", path)).isEqualTo(6);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'a':{'sum':{'field':'n'}}                                       | p>b
            'a':{'terms':{'field':'n'},'aggs':{'b':{'sum':{'field':'n'}}}}  | p>a>b
            'doc_count':{'sum':{'field':'n'}}                               | p>doc_count
            """)
    void refusesAPathThatSelectsNoNumber(String children, String path) {
        assertThatThrownBy(() -> sumBuckets(children, path))
                .isInstanceOfSatisfying(
                        StoreException.class,
                        error -> assertThat(error.getStatus()).isEqualTo(400));
    }

    @Test
    void sortsKeyedBucketsByKey() throws IOException {
        assertThat(runPipelines("""
                {'p':{'filters':{'filters':{'a':{'match_all':{}},'b':{'match_all':{}}}},
                  'aggs':{'page':{'bucket_sort':{'sort':{'_key':'desc'},'size':1}}}}}""").at("/p/buckets").toString()).isEqualTo("{\"b\":{\"doc_count\":3}}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Math.round(params.n / 3 * 100) / 100.0 | 0.33
            Math.round(-2.5) + Math.rint(0.5)      | -2
            Math.signum(-params.n)                 | -1
            Math.hypot(3, 4) + Math.cbrt(8)        | 7
            Math.log(params.n) + Math.log1p(0)     | 0
            Math.cos(Math.PI * params.n)           | -1
            Math.log(Math.E) + Math.E / 2 * 0      | 1
            """)
    void evaluatesTheFunctionsOfMath(String script, double expected) throws IOException {
        JsonNode result = runPipelines("""
                {'p':{'terms':{'field':'n'},'aggs':{'b':{'bucket_script':{'buckets_path':{'n':'_count'},
                 'script':'%s'}}}}}""".formatted(script));

        assertThat(result.at("/p/buckets/0/b/value").asDouble(Double.NaN)).isEqualTo(expected);
    }

    private double sumBuckets(String children, String path) throws IOException {
        return runPipelines("{'p':{'terms':{'field':'n'},'aggs':{" + children
                        + "}},'total':{'sum_bucket':{'buckets_path':'" + path + "'}}}")
                .at("/total/value")
                .asDouble();
    }

    private JsonNode runPipelines(String aggregations) throws IOException {
        return renderAggregations(runSearch("{'size':0,'aggs':" + aggregations + "}"));
    }
}
