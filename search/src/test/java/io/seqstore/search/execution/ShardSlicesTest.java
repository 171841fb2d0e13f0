package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.Json;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.TestIndex;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.FieldTypes;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard of several segments gives the same results in one slice and in several. */
class ShardSlicesTest extends LocalSearchTestBase {
    @BeforeEach
    void createSegments() throws IOException {
        TestIndex shard = addShard();
        SplittableRandom random = new SplittableRandom(1);
        for (int segment = 0; segment < 7; segment++) {
            for (int document = 0; document < 150; document++) {
                shard.index(
                        "id-" + random.nextInt(3000),
                        "{\"number\":" + random.nextInt(300) + ",\"level\":\"l" + random.nextInt(5)
                                + "\",\"user\":\"u" + random.nextInt(500) + "\",\"message\":\"a"
                                + " b".repeat(random.nextInt(4)) + "\"}");
            }
            shard.acquireView().close();
        }
    }

    private List<Object> describeResult(String body) throws IOException {
        QueryResult result = runSearch(body);
        return List.of(
                result.getHits().stream()
                        .map(hit -> hit.document() + " " + hit.score())
                        .toList(),
                result.getTotalHits(),
                result.getMaxScore(),
                result.isTerminatedEarly(),
                renderAggregations(result));
    }

    private int compareAndCountAddedSlices(String body) throws IOException {
        List<Object> expected = describeResult(body);
        slices = new TestSlices(Integer.MAX_VALUE);
        assertThat(describeResult(body)).isEqualTo(expected);
        return slices.getAddedCount();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'size':0,'query':{'match':{'message':'b'}}}",
                "{'size':30,'query':{'match':{'message':'b'}}}",
                "{'size':30,'sort':{'number':'desc'}}",
                "{'size':30,'sort':'level.keyword','search_after':['l1']}",
                "{'size':30,'sort':'number','collapse':{'field':'user.keyword'}}",
                "{'size':30,'terminate_after':700}",
                "{'aggs':{'a':{'terms':{'field':'level.keyword','size':2,'order':{'b':'asc'}},"
                        + "'aggs':{'b':{'avg':{'field':'number'}}}}}}",
                "{'aggs':{'a':{'histogram':{'field':'number','interval':50},'aggs':{"
                        + "'b':{'cardinality':{'field':'user.keyword'}},'c':{'percentiles':{'field':'number'}}}}}}",
                "{'aggs':{'a':{'composite':{'size':5,'sources':[{'b':{'terms':{'field':'user.keyword'}}}]}}}}"
            })
    void slicesGiveTheResultOfTheWholeShard(String body) throws IOException {
        assertThat(compareAndCountAddedSlices(body)).isPositive();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'aggs':{'a':{'terms':{'field':'user.keyword','shard_size':10}}}}",
                "{'aggs':{'a':{'terms':{'field':'number','shard_size':10}}}}",
                "{'aggs':{'a':{'filter':{'match_all':{}},'aggs':{'b':{'terms':{'field':'user.keyword'}}}}}}"
            })
    void termsThatASliceCouldTruncateUseOneSlice(String body) throws IOException {
        assertThat(compareAndCountAddedSlices(body)).isZero();
    }

    @Test
    void shardContributesNothingIfOneSliceFails() throws IOException {
        SearchSource source = SearchSource.parse(Json.MAPPER.readTree("{\"aggs\":{\"a\":{\"top_hits\":{}}}}"), 0);
        AtomicInteger loadCount = new AtomicInteger();
        try (SearchTask task = new SearchTask(budget, Duration.ofMinutes(1));
                SearchView view = shards.getFirst().acquireView()) {
            QueryPhase phase = new QueryPhase(source, new SearchState(new FieldTypes(), null, Integer.MAX_VALUE), task);
            assertThatThrownBy(() -> new TestSlices(1).searchShard(phase, 0, view, indexMetadata, seqNos -> {
                        if (loadCount.incrementAndGet() == 2) {
                            throw new IllegalStateException("second slice");
                        }
                        return createDocuments(seqNos);
                    }))
                    .hasMessageContaining("second slice");
            assertThat(phase.getResult().getTotalHits()).isZero();
            assertThat(phase.getResult().getHits()).isEmpty();
        }
    }
}
