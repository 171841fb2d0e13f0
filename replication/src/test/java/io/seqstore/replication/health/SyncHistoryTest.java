package io.seqstore.replication.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SyncHistoryTest {
    private final SyncHistory history = new SyncHistory("local");
    private long nowMillis;

    @Test
    void subtractsEachCollectionPauseFromOneCommit() {
        assertThat(measureWaitMillis(400, 0)).isEqualTo(400);
        assertThat(measureWaitMillis(755, 718)).isEqualTo(37);
        assertThat(measureWaitMillis(2, 1_018)).isZero();
        assertThat(measureWaitMillis(400, 1_018)).isEqualTo(400);
    }

    /** After a second, the mean is the last commit's time. */
    private int measureWaitMillis(long commitMillis, long totalPauseMillis) {
        nowMillis += 1_000;
        history.recordLocalSync(commitMillis, totalPauseMillis, nowMillis);
        return history.getSyncTimes("local").meanMillis();
    }
}
