package io.seqstore.node.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InFlightLimiterTest {
    private static final ShardId FIRST_SHARD = new ShardId(1, 0);
    private static final ShardId SECOND_SHARD = new ShardId(1, 1);

    private final List<ShardId> saturatedShards = new ArrayList<>();
    private final InFlightLimiter limiter = new InFlightLimiter(40, 10, saturatedShards::contains);
    private final List<String> startedWrites = new ArrayList<>();
    private final List<String> rejectedWrites = new ArrayList<>();

    @Test
    void stalledShardDoesNotStopAnother() {
        submitWrites(FIRST_SHARD, "a", 6);
        submitWrites(SECOND_SHARD, "b", 3);
        limiter.releaseBytes(SECOND_SHARD, 10);
        limiter.releaseBytes(SECOND_SHARD, 10);

        assertThat(startedWrites).containsExactly("a0", "a1", "a2", "a3", "b0", "b1", "b2");
    }

    @Test
    void idleShardWaitsForItsSaturatedLink() {
        saturatedShards.add(FIRST_SHARD);
        submitWrites(FIRST_SHARD, "a", 2);
        submitWrites(SECOND_SHARD, "b", 1);
        limiter.rejectExpiredWrites(0);
        limiter.startWaitingWrites();
        assertThat(startedWrites).containsExactly("b0");

        saturatedShards.clear();
        limiter.startWaitingWrites();
        assertThat(startedWrites).containsExactly("b0", "a1");
        assertThat(rejectedWrites).containsExactly("a0");
    }

    @Test
    void servesWaitingShardsInTurn() {
        submitWrites(FIRST_SHARD, "a", 6);
        submitWrites(SECOND_SHARD, "b", 3);
        startedWrites.clear();
        for (int releaseCount = 0; releaseCount < 5; releaseCount++) {
            limiter.releaseBytes(FIRST_SHARD, 10);
        }

        assertThat(startedWrites).containsExactly("a4", "b1", "a5", "b2");
    }

    @Test
    void rejectsWaitingWritesAtTheirDeadlineUnlessTheyHavePriority() {
        submitWrites(FIRST_SHARD, "a", 7);
        limiter.submitWrite(new RecordedWrite(FIRST_SHARD, "retry", true, 0, startedWrites, rejectedWrites));
        limiter.rejectExpiredWrites(5);
        for (int releaseCount = 0; releaseCount < 6; releaseCount++) {
            limiter.releaseBytes(FIRST_SHARD, 10);
        }

        assertThat(rejectedWrites).containsExactly("a4", "a5");
        assertThat(startedWrites).containsExactly("a0", "a1", "a2", "a3", "retry", "a6");
    }

    /** The deadline of each write is its index. */
    private void submitWrites(ShardId shardId, String prefix, int writeCount) {
        IntStream.range(0, writeCount)
                .forEach(index -> limiter.submitWrite(
                        new RecordedWrite(shardId, prefix + index, false, index, startedWrites, rejectedWrites)));
    }

    private record RecordedWrite(
            ShardId shardId,
            String name,
            boolean hasPriority,
            long deadlineMillis,
            List<String> startedWrites,
            List<String> rejectedWrites)
            implements InFlightLimiter.Write {
        @Override
        public ShardId getShardId() {
            return shardId;
        }

        @Override
        public long getInFlightBytes() {
            return 10;
        }

        @Override
        public long getDeadlineMillis() {
            return deadlineMillis;
        }

        @Override
        public void start() {
            startedWrites.add(name);
        }

        @Override
        public void reject() {
            rejectedWrites.add(name);
        }
    }
}
