package io.seqstore.node.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LoopTimerTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final List<Long> expiryMillis = new ArrayList<>();
    private long nowMillis;

    @Test
    void expiresOnceAtTheLatestSetDeadline() {
        channel.freezeTime();
        LoopTimer timer = new LoopTimer(channel.eventLoop(), () -> expiryMillis.add(nowMillis));

        timer.setDeadline(25, nowMillis);
        advanceTo(10);
        timer.setDeadline(400, nowMillis);
        advanceTo(1_000);
        timer.setDeadline(30_000, nowMillis);
        timer.setDeadline(1_025, nowMillis);
        advanceTo(1_100);
        timer.setDeadline(1_025, nowMillis);
        advanceTo(1_200);
        timer.setDeadline(1_300, nowMillis);
        timer.setDeadline(50_000, nowMillis);
        advanceTo(40_000);

        assertThat(expiryMillis).containsExactly(400L, 1_025L, 1_101L);
    }

    private void advanceTo(long endMillis) {
        while (nowMillis < endMillis) {
            nowMillis++;
            channel.advanceTimeBy(1, TimeUnit.MILLISECONDS);
            channel.runScheduledPendingTasks();
        }
    }
}
