package io.seqstore.node.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LoopStallDetectorTest {
    private final AtomicLong clockMillis = new AtomicLong(100_000);
    private final LoopStallDetector detector = new LoopStallDetector(2, clockMillis::get);

    @Test
    void reportsOneStalledLoopUntilItTicks() {
        assertThat(detector.isAnyLoopStalled(false)).isFalse();
        clockMillis.addAndGet(2_000);
        detector.recordTick(0);
        assertThat(detector.isAnyLoopStalled(false)).isTrue();

        detector.recordTick(1);
        assertThat(detector.isAnyLoopStalled(false)).isFalse();
    }

    @Test
    void overloadExtendsTheTimeout() {
        clockMillis.addAndGet(7_000);
        assertThat(detector.isAnyLoopStalled(true)).isFalse();

        clockMillis.addAndGet(2_000);
        assertThat(detector.isAnyLoopStalled(true)).isTrue();
    }
}
