package io.seqstore.node.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DiskWaitEstimatorTest {
    @Test
    void subtractsEachCollectionPauseFromOneCommit() {
        AtomicLong totalPauseMillis = new AtomicLong(5_000);
        DiskWaitEstimator estimator = new DiskWaitEstimator(totalPauseMillis::get);
        assertThat(estimator.estimateWaitMillis(MILLISECONDS.toNanos(400))).isEqualTo(400);

        totalPauseMillis.addAndGet(718);
        assertThat(estimator.estimateWaitMillis(MILLISECONDS.toNanos(755))).isEqualTo(37);

        totalPauseMillis.addAndGet(300);
        assertThat(estimator.estimateWaitMillis(MILLISECONDS.toNanos(2))).isZero();
        assertThat(estimator.estimateWaitMillis(MILLISECONDS.toNanos(400))).isEqualTo(400);
    }
}
