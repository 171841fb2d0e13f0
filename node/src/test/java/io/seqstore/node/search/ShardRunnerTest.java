package io.seqstore.node.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.StoreException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ShardRunnerTest {
    private static final Duration TIMEOUT = Duration.ofMillis(5);

    private final CompletableFuture<Long> view = new CompletableFuture<>();
    private final AtomicInteger checkCount = new AtomicInteger();

    @Test
    void waitForAViewOutlastsItsTimeoutWhileIndexingProgresses() {
        CompletableFuture<Long> result = ShardRunner.awaitWhileProgressing(
                view, TIMEOUT, Duration.ofHours(1), () -> checkCount.incrementAndGet() < 3 || view.complete(7L));
        assertThat(result.join()).isEqualTo(7);
    }

    @Test
    void waitEndsAtTheFirstTimeoutWithoutProgress() {
        CompletableFuture<Long> result = ShardRunner.awaitWhileProgressing(
                view, TIMEOUT, Duration.ofHours(1), () -> checkCount.incrementAndGet() < 3);
        assertThatThrownBy(result::join).hasCauseInstanceOf(TimeoutException.class);
        assertThat(checkCount).hasValue(3);
        assertThat(view).isNotDone();
    }

    @Test
    void waitEndsWhenAnErrorIsDetected() {
        StoreException error = StoreException.ofUnavailableShard("paused");
        CompletableFuture<Long> result = ShardRunner.failIfDetected(
                view, TIMEOUT, () -> Optional.of(error).filter(_ -> checkCount.incrementAndGet() == 3));
        assertThatThrownBy(result::join).hasCause(error);
        assertThat(view).isNotDone();
    }

    @Test
    void detectionEndsWithTheTimeoutOfTheView() {
        CompletableFuture<Long> result =
                ShardRunner.failIfDetected(view.orTimeout(20, TimeUnit.MILLISECONDS), TIMEOUT, Optional::empty);
        assertThatThrownBy(result::join).hasCauseInstanceOf(TimeoutException.class);
    }

    @Test
    void waitEndsAtItsMaximumDespiteProgress() {
        CompletableFuture<Long> result = ShardRunner.awaitWhileProgressing(
                view, TIMEOUT, TIMEOUT.multipliedBy(4), () -> checkCount.incrementAndGet() > 0);
        assertThatThrownBy(result::join).hasCauseInstanceOf(TimeoutException.class);
        assertThat(checkCount).hasValue(3);
    }
}
