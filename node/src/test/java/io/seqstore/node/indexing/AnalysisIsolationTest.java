package io.seqstore.node.indexing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.mapping.LinearPattern;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.util.IOSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnalysisIsolationTest {
    private static final String SLOW_PATTERN = "(a*)".repeat(190) + "b|a";

    private final AtomicInteger checkCount = new AtomicInteger();
    private long nowNanos;
    private final AnalysisIsolation isolation =
            new AnalysisIsolation(() -> checkCount.incrementAndGet() > 2, () -> {}, () -> nowNanos);

    /** Each case would take minutes. */
    @ParameterizedTest
    @CsvSource({"1, 1000000", "1000000, 20"})
    void abortsSlowAnalysisOnASharedThread(int valueCount, int valueLength) {
        assertThatThrownBy(() -> isolation.callOnSharedThread(createWork(SLOW_PATTERN, valueCount, valueLength)))
                .isInstanceOfSatisfying(
                        StoreException.class,
                        error -> assertThat(error.getStatus()).isEqualTo(503));

        assertThatThrownBy(() -> isolation.callOnSharedThread(() -> true)).isInstanceOf(StoreException.class);
        nowNanos += AnalysisIsolation.DURATION_NANOS;
        assertThat(isolation.isActive()).isFalse();
    }

    @Test
    void keepsAnOrdinaryPatternOnASharedThread() throws IOException {
        assertThat(isolation.callOnSharedThread(createWork("\\W+", 10, 1_000_000)))
                .isTrue();
        assertThat(isolation.isActive()).isFalse();
    }

    @Test
    void continuesAnIsolatedTaskUntilItMustAbort() {
        IOSupplier<Boolean> work = isolation.prepareIsolatedWork(createWork(SLOW_PATTERN, 1, 1_000_000));

        assertThatThrownBy(work::get).isInstanceOf(StoreException.class);

        assertThat(checkCount).hasValue(3);
    }

    @Test
    void usesNoSharedThreadWhileAnIsolatedTaskWaits() throws IOException {
        List<Runnable> sharedActions = new ArrayList<>();
        IOSupplier<Boolean> work = isolation.prepareIsolatedWork(() -> true);
        nowNanos += AnalysisIsolation.DURATION_NANOS;

        isolation.createHelperExecutor(sharedActions::add).execute(() -> {});
        assertThat(sharedActions).isEmpty();

        assertThat(work.get()).isTrue();
        isolation.createHelperExecutor(sharedActions::add).execute(() -> {});
        assertThat(sharedActions).hasSize(1);
    }

    private static IOSupplier<Boolean> createWork(String expression, int valueCount, int valueLength) {
        LinearPattern pattern =
                LinearPattern.parse(expression, new JsonFields("pattern", Json.MAPPER.createObjectNode()));
        String value = "a".repeat(valueLength);
        return () -> {
            for (int count = 0; count < valueCount; count++) {
                var _ = pattern.removeMatches(value);
            }
            return true;
        };
    }
}
