package io.seqstore.node.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BacklogPacerTest {
    private static final long FLOOD_INDEX_ID = 1;
    private static final long OTHER_INDEX_ID = 2;
    private static final long TIMEOUT_MILLIS = 5_000;

    private final Map<String, Integer> percentsByNode = new HashMap<>(Map.of("slow", 80, "other", 60));
    private final BacklogPacer pacer = new BacklogPacer(nodeName -> percentsByNode.getOrDefault(nodeName, 0));
    private long nowMillis = 1_000_000;

    @ParameterizedTest
    @ValueSource(ints = {10_000, 100_000, 1_000_000})
    void theRateDependsOnNeitherTheSizeNorTheNumberOfRequests(int costBytes) {
        List<TestWrite> writes = submitWrites(100_000_000 / costBytes, FLOOD_INDEX_ID, "slow", costBytes);
        advanceTime(4_000);

        double startedBytes = (double) costBytes
                * writes.stream().filter(TestWrite::isStarted).count();
        assertThat(startedBytes / 4).isCloseTo(8 << 20, withinPercentage(8));
    }

    @Test
    void aFloodDelaysNeitherAScatteredBulkNorAnotherNode() {
        assertThat(submitWrites(100, FLOOD_INDEX_ID, "slow", 1_000_000)
                        .getLast()
                        .isStarted())
                .isFalse();

        assertThat(submitWrites(100, OTHER_INDEX_ID, "slow", 3_000)).allMatch(write -> write.delayMillis == 0);
        assertThat(submitWrites(5, FLOOD_INDEX_ID, "other", 1_000_000)).allMatch(write -> write.delayMillis == 0);
    }

    @Test
    void oneLargeRequestDelaysItsSuccessorByAtMostASecond() {
        percentsByNode.put("slow", 98);
        List<TestWrite> writes = submitWrites(2, FLOOD_INDEX_ID, "slow", 2_000_000);
        advanceTime(1_000);

        assertThat(writes.getLast().delayMillis).isBetween(800L, 1_000L);
    }

    @Test
    void writesStopAtTheLimitUnlessExemptAndExpire() {
        percentsByNode.put("slow", 100);
        TestWrite stopped = submitWrites(1, FLOOD_INDEX_ID, "slow", 1).getFirst();
        TestWrite exempt = submitWrites(1, OTHER_INDEX_ID, "slow", 1).getFirst();
        exempt.hasExemption = true;
        advanceTime(TIMEOUT_MILLIS);

        assertThat(exempt.delayMillis).isEqualTo(25);
        assertThat(stopped.isStarted()).isFalse();
        assertThat(stopped.isRejected).isTrue();
        assertThat(pacer.hasWaitingWrites()).isFalse();
    }

    @Test
    void allWritesStartOnceTheBacklogIsGone() {
        List<TestWrite> writes = submitWrites(1000, FLOOD_INDEX_ID, "slow", 1_000_000);
        percentsByNode.remove("slow");
        advanceTime(25);

        assertThat(writes).allMatch(TestWrite::isStarted);
    }

    private List<TestWrite> submitWrites(int count, long indexId, String nodeName, long costBytes) {
        List<TestWrite> writes = Stream.generate(() -> new TestWrite(costBytes, nowMillis + TIMEOUT_MILLIS))
                .limit(count)
                .toList();
        writes.forEach(write -> pacer.submitWrite(indexId, nodeName, write, nowMillis));
        return writes;
    }

    private void advanceTime(long durationMillis) {
        for (long tick = 0; tick < durationMillis / 25; tick++) {
            nowMillis += 25;
            pacer.advanceFlows(nowMillis);
        }
    }

    private static final class TestWrite implements BacklogPacer.Write {
        private final long costBytes;
        private final long deadlineMillis;
        long delayMillis = -1;
        boolean hasExemption;
        boolean isRejected;

        TestWrite(long costBytes, long deadlineMillis) {
            this.costBytes = costBytes;
            this.deadlineMillis = deadlineMillis;
        }

        boolean isStarted() {
            return delayMillis >= 0;
        }

        @Override
        public long getCostBytes() {
            return costBytes;
        }

        @Override
        public long getDeadlineMillis() {
            return deadlineMillis;
        }

        @Override
        public boolean isExempt(int backlogPercent) {
            return hasExemption;
        }

        @Override
        public void endPacing(long actualDelayMillis) {
            delayMillis = actualDelayMillis;
        }

        @Override
        public void rejectForBacklog(String nodeName, int backlogPercent) {
            isRejected = true;
        }
    }
}
