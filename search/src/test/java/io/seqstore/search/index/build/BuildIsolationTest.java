package io.seqstore.search.index.build;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BuildIsolationTest {
    private static final int MEMORY_LIMIT_BYTES = 1 << 20;
    private static final int HALF_SOURCE_BYTES = BuildIsolation.MAX_SOURCE_BYTES / 2;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsOnlyForALargeSourceThatDoesNotFit(boolean fits) throws Exception {
        FutureTask<Boolean> secondBuild = new FutureTask<>(() -> BuildIsolation.callIsolated(() -> {
            try (SegmentBuilder builder = new SegmentBuilder(MEMORY_LIMIT_BYTES)) {
                builder.startSource(fits ? HALF_SOURCE_BYTES : Integer.MAX_VALUE);
                return SegmentBuilder.LARGE_DOCUMENT_LOCK.isHeldByCurrentThread();
            }
        }));

        boolean hasFinished = BuildIsolation.callIsolated(() -> {
            try (SegmentBuilder builder = new SegmentBuilder(MEMORY_LIMIT_BYTES)) {
                builder.startSource(HALF_SOURCE_BYTES);
                Thread thread = Thread.ofPlatform().daemon().start(secondBuild);
                while (thread.getState() != Thread.State.WAITING && !secondBuild.isDone()) {
                    Thread.onSpinWait();
                }
                return secondBuild.isDone();
            }
        });

        assertThat(hasFinished).isEqualTo(fits);
        assertThat(secondBuild.get(1, TimeUnit.MINUTES))
                .as("holds the lock of the shared threads")
                .isFalse();
    }
}
