package io.seqstore.rest.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class UnsentResponsesTest {
    private final UnsentResponses<String> responses = new UnsentResponses<>(100);

    @Test
    void countsAPauseAsOneStepOfTheGracePeriod() {
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.freezeTime();
        AtomicInteger runCount = new AtomicInteger();
        var _ = UnsentResponses.runAfterGracePeriod(channel.eventLoop(), runCount::incrementAndGet);
        var cancelled = UnsentResponses.runAfterGracePeriod(channel.eventLoop(), runCount::incrementAndGet);

        advanceTime(channel, 1, 60_000);
        advanceTime(channel, 6, 250);
        assertThat(runCount).hasValue(0);

        cancelled.cancel(false);
        advanceTime(channel, 1, 250);
        assertThat(runCount).hasValue(1);
        assertThat(channel.runScheduledPendingTasks())
                .as("the delay of the next task")
                .isEqualTo(-1);
    }

    private static void advanceTime(EmbeddedChannel channel, int stepCount, long stepMillis) {
        for (int step = 0; step < stepCount; step++) {
            channel.advanceTimeBy(stepMillis, TimeUnit.MILLISECONDS);
            channel.runPendingTasks();
        }
    }

    @Test
    void keepsASingleSlowResponseOfAnySize() {
        assertThat(responses.tryAddResponse("large", 500)).isFalse();
        assertThat(responses.addSlowResponse("large", 500)).isEmpty();
        assertThat(responses.addSlowResponse("small", 10)).containsExactly("large");
    }

    @Test
    void evictsNoResponseInItsGracePeriod() {
        assertThat(responses.tryAddResponse("recent", 70)).isTrue();
        assertThat(responses.addSlowResponse("small", 20)).isEmpty();
        assertThat(responses.addSlowResponse("medium", 30)).containsExactly("medium");
    }

    @Test
    void countsAResponseOnceAndUntilItsRemoval() {
        assertThat(responses.tryAddResponse("first", 60)).isTrue();
        assertThat(responses.addSlowResponse("first", 60)).isEmpty();
        assertThat(responses.tryAddResponse("second", 40)).isTrue();
        assertThat(responses.tryAddResponse("third", 60)).isFalse();
        responses.removeResponse("first");
        assertThat(responses.tryAddResponse("third", 60)).isTrue();
    }
}
