package io.seqstore.node.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BlockingBudgetTest {
    private final BlockingBudget budget = new BlockingBudget(0);
    private long nowNanos;

    @Test
    void permitsShortAndRareCommits() {
        assertThat(countPermittedCommits(600, 9_000)).isEqualTo(100);
    }

    @Test
    void refusesOnABusyLog() {
        countPermittedCommits(600, 1_000);
        assertThat(countPermittedCommits(600, 1_000)).isZero();
    }

    @Test
    void refusesOnASlowDiskUntilItIsFastAgain() {
        assertThat(countPermittedCommits(10_000, 1_000_000)).isEqualTo(1);
        assertThat(countPermittedCommits(600, 9_000)).isBetween(90, 99);
    }

    @Test
    void pausesAfterOneSlowCommitInProportionToItsDuration() {
        nowNanos = 50_000_000;
        budget.recordCommit(nowNanos, nowNanos);
        assertThat(countPermittedCommits(600, 39_400)).isZero();
        assertThat(countPermittedCommits(600, 39_400)).isEqualTo(75);
    }

    private int countPermittedCommits(long commitMicros, long pauseMicros) {
        int permittedCount = 0;
        for (int index = 0; index < 100; index++) {
            nowNanos += pauseMicros * 1_000;
            permittedCount += budget.permitsCommit(nowNanos) ? 1 : 0;
            nowNanos += commitMicros * 1_000;
            budget.recordCommit(commitMicros * 1_000, nowNanos);
        }
        return permittedCount;
    }
}
