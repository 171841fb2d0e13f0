package io.seqstore.node.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LoopTimerTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private int tickCount;

    @Test
    void slowsDownWhileIdleAndResumesWithTheNextTask() {
        channel.freezeTime();
        LoopTimer timer = new LoopTimer(channel.eventLoop(), () -> tickCount++);
        timer.start();
        assertThat(countTicks(4_000)).isEqualTo(160);
        assertThat(timer.recordTask()).isFalse();
        assertThat(countTicks(LoopTimer.IDLE_DELAY_MILLIS)).isEqualTo(200);
        assertThat(countTicks(10_000)).isEqualTo(40);
        assertThat(timer.recordTask()).isTrue();
        assertThat(countTicks(1_000)).isEqualTo(40);
    }

    private int countTicks(long durationMillis) {
        tickCount = 0;
        for (long millis = 0; millis < durationMillis; millis++) {
            channel.advanceTimeBy(1, TimeUnit.MILLISECONDS);
            channel.runScheduledPendingTasks();
        }
        return tickCount;
    }
}
