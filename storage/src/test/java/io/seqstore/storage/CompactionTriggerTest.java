package io.seqstore.storage;

import static io.seqstore.storage.CompactionTrigger.ESTIMATE_INTERVAL_MILLIS_PER_SEGMENT;
import static io.seqstore.storage.CompactionTrigger.RECENT_COMPACTION_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.storage.CompactionTrigger.HistorySummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompactionTriggerTest {
    private static final int SEGMENT_BYTES = 4_000;
    private static final long OPERATION_COUNT = 900;
    private static final long LAST_SEQ_NO = OPERATION_COUNT - 1;

    private final CompactionTrigger trigger = new CompactionTrigger(SEGMENT_BYTES, 500);
    private final RecordingProbe probe = new RecordingProbe();

    /** The operations below {@code droppableCount} are superseded. */
    private static final class RecordingProbe implements CompactionTrigger.Probe {
        final List<String> calls = new ArrayList<>();
        long droppableCount;
        long obsoleteBytes;
        long maxOutputBytes = Long.MAX_VALUE;

        @Override
        public long countDroppableOperations(long fromSeqNo, long toSeqNo) {
            calls.add("count " + fromSeqNo + "-" + toSeqNo);
            return Math.max(0, Math.min(toSeqNo + 1, droppableCount) - fromSeqNo);
        }

        @Override
        public long estimateObsoleteBytes(long limitSeqNo) {
            calls.add("estimate " + limitSeqNo);
            return obsoleteBytes;
        }

        @Override
        public long getMaxOutputBytes() {
            return maxOutputBytes;
        }
    }

    private boolean isDue(long sizeBytes, long retentionLimitSeqNo, long nowMillis) throws IOException {
        return trigger.isDue(
                new HistorySummary(
                        2,
                        sizeBytes,
                        OPERATION_COUNT,
                        probe.droppableCount,
                        -1,
                        LAST_SEQ_NO,
                        retentionLimitSeqNo,
                        false),
                probe,
                nowMillis);
    }

    @Test
    void compactsAtAThirdOfTheOperationsAndReadsNothingBefore() throws IOException {
        probe.droppableCount = 299;
        assertThat(isDue(9_000, LAST_SEQ_NO, 0)).isFalse();
        assertThat(probe.calls).isEmpty();
        probe.droppableCount = 300;
        assertThat(isDue(9_000, LAST_SEQ_NO, 0)).isTrue();
    }

    @Test
    void waitsForTwoThirdsSoonAfterACompaction() throws IOException {
        trigger.recordCompletion(0);
        probe.droppableCount = 599;
        assertThat(isDue(9_000, LAST_SEQ_NO, RECENT_COMPACTION_MILLIS - 1)).isFalse();
        assertThat(isDue(9_000, LAST_SEQ_NO, RECENT_COMPACTION_MILLIS)).isTrue();
    }

    @Test
    void smallCopyNeedsTheMinimumOperationCount() throws IOException {
        probe.obsoleteBytes = 999;
        probe.droppableCount = 499;
        assertThat(isDue(999, LAST_SEQ_NO, 1_000_000)).isFalse();
        probe.droppableCount = 500;
        assertThat(isDue(999, LAST_SEQ_NO, 1_000_000)).isTrue();
    }

    @Test
    void countsEachOperationOnceAndNoneAboveTheRetentionLimit() throws IOException {
        probe.droppableCount = 800;
        assertThat(isDue(9_000, 99, 0)).isFalse();
        assertThat(isDue(9_000, 99, 0)).isFalse();
        assertThat(isDue(9_000, 299, 0)).isTrue();
        assertThat(isDue(9_000, 199, 0))
                .as("due after a new lease lowered the limit")
                .isFalse();
        assertThat(probe.calls).containsExactly("count 0-99", "count 100-299");
    }

    @Test
    void compactsAtAThirdOfTheBytesOnceAnEstimateIsDue() throws IOException {
        probe.obsoleteBytes = 3_000;
        assertThat(isDue(9_000, LAST_SEQ_NO, 2 * ESTIMATE_INTERVAL_MILLIS_PER_SEGMENT - 1))
                .isFalse();
        assertThat(isDue(9_000, LAST_SEQ_NO, 2 * ESTIMATE_INTERVAL_MILLIS_PER_SEGMENT))
                .isTrue();
    }

    @Test
    void measuresRetainedBytesOnceWithoutCompacting() throws IOException {
        assertThat(isDue(9_000, 99, 100_000)).isFalse();
        probe.obsoleteBytes = 9_000;
        assertThat(isDue(9_000, 99, 200_000)).isFalse();
        assertThat(isDue(9_000, 99, 300_000)).isFalse();
        assertThat(probe.calls).containsExactly("estimate 99", "estimate " + LAST_SEQ_NO);
    }

    @Test
    void retriesAfterALackOfSpaceWhenTheOutputFitsOrTheDelayHasPassed() throws IOException {
        probe.droppableCount = 800;
        probe.maxOutputBytes = 999;
        trigger.recordAttempt(0);
        assertThat(trigger.checkOutputFits(1_000, probe.maxOutputBytes)).isFalse();
        assertThat(isDue(9_000, LAST_SEQ_NO, RECENT_COMPACTION_MILLIS - 1)).isFalse();
        assertThat(isDue(9_000, LAST_SEQ_NO, RECENT_COMPACTION_MILLIS)).isTrue();
        probe.maxOutputBytes = 1_000;
        assertThat(isDue(9_000, LAST_SEQ_NO, 1)).isTrue();
    }

    @Test
    void resumesAPartialCompactionWithoutMeasuring() throws IOException {
        assertThat(trigger.isDue(
                        new HistorySummary(2, 9_000, OPERATION_COUNT, 0, -1, LAST_SEQ_NO, LAST_SEQ_NO, true), probe, 0))
                .isTrue();
        assertThat(probe.calls).isEmpty();
    }
}
