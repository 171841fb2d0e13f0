package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.search.index.TestIndex;
import java.io.IOException;
import java.time.Instant;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Repeated histograms use cached block counts, and must equal a full scan for any range, interval and deletions. */
class RepeatedHistogramTest extends LocalSearchTestBase {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final long SECOND_FIELD_OFFSET_MILLIS = 7_000;

    private final Random random = new Random(1);
    private final Map<Integer, Long> timesById = new TreeMap<>();

    @Test
    void countsMovingRangesWhileDocumentsAreAddedAndDeleted() throws IOException {
        TestIndex shard = addShard();
        int documentCount = 0;
        for (int round = 0; round < 5; round++) {
            for (int remaining = 6000; remaining > 0; remaining--) {
                int id = documentCount++;
                // Every 1,500 documents a gap leaves buckets empty within a block.
                long millis = START_MILLIS + 40L * id + 200_000L * (id / 1500) + random.nextInt(3000);
                timesById.put(id, millis);
                shard.index(
                        "id-" + id,
                        "{\"first\":\"%s\",\"second\":\"%s\"}"
                                .formatted(
                                        Instant.ofEpochMilli(millis),
                                        Instant.ofEpochMilli(millis + SECOND_FIELD_OFFSET_MILLIS)));
            }
            for (int remaining = round; remaining > 0; remaining--) {
                int id = random.nextInt(documentCount);
                timesById.remove(id);
                shard.delete("id-" + id);
            }
            for (int repetition = 0; repetition < 3; repetition++) {
                long lowerMillis = START_MILLIS + random.nextLong(50L * documentCount);
                for (long intervalMillis : new long[] {1000, 10_000, 60_000, 3_600_000}) {
                    checkHistogram("first", 0, lowerMillis, intervalMillis, 0);
                    checkHistogram("first", 0, lowerMillis, intervalMillis, 300);
                    checkHistogram("second", SECOND_FIELD_OFFSET_MILLIS, lowerMillis, intervalMillis, 0);
                }
            }
        }
    }

    private void checkHistogram(
            String field, long fieldOffsetMillis, long lowerMillis, long intervalMillis, long offsetMillis)
            throws IOException {
        assertThat(countBuckets(
                        "{'range':{'first':{'gte':" + lowerMillis + ",'format':'epoch_millis'}}}",
                        "{'date_histogram':{'field':'%s','fixed_interval':'%dms','offset':'%dms','min_doc_count':1}}"
                                .formatted(field, intervalMillis, offsetMillis)))
                .isEqualTo(timesById.values().stream()
                        .filter(millis -> millis >= lowerMillis)
                        .map(millis -> millis + fieldOffsetMillis)
                        .collect(Collectors.groupingBy(
                                millis -> Long.toString(millis - (millis - offsetMillis) % intervalMillis),
                                Collectors.counting())));
    }
}
