package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.StoreException;
import io.seqstore.search.index.TestIndex;
import io.seqstore.search.mapping.Mapping;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DateHistogramRangeTest extends LocalSearchTestBase {
    @Test
    void endsAtTheLargestLong() throws IOException {
        addShard("{'time':9223372036854775807}");
        assertThat(countBuckets("null", "{'date_histogram':{'field':'time','fixed_interval':'1d'}}")
                        .values())
                .containsExactly(1L);
    }

    @Test
    void refusesABucketThatStartsBeforeTheSmallestLong() throws IOException {
        addShard("{'time':-9223372036854775808}");
        assertThatThrownBy(() -> countBuckets(
                        "null", "{'date_histogram':{'field':'time','fixed_interval':'1d','min_doc_count':1}}"))
                .isInstanceOfSatisfying(
                        StoreException.class,
                        error -> assertThat(error.getStatus()).isEqualTo(400));
    }

    @Test
    void separatesTheDaysOfAnUnsignedLong() throws IOException {
        TestIndex shard = addShard();
        shard.getHistory().addMapping(Mapping.parse("{\"properties\":{\"time\":{\"type\":\"unsigned_long\"}}}"));
        shard.index("first", "{\"time\":1}");
        shard.index("second", "{\"time\":86400001}");
        assertThat(countBuckets("null", "{'date_histogram':{'field':'time','fixed_interval':'1d'}}"))
                .isEqualTo(Map.of("0", 1L, "86400000", 1L));
    }
}
