package io.seqstore.transport;

import static io.seqstore.transport.LoopPacer.CYCLE_NANOS_PER_CONNECTION;
import static io.seqstore.transport.LoopPacer.FREE_CONNECTION_COUNT;
import static io.seqstore.transport.LoopPacer.MAX_BALANCE_NANOS;
import static io.seqstore.transport.LoopPacer.MAX_CYCLE_NANOS;
import static io.seqstore.transport.LoopPacer.MIN_SCATTERED_REQUEST_COUNT;
import static io.seqstore.transport.LoopPacer.SCATTERED_READ_COST_NANOS;
import static io.seqstore.transport.LoopPacer.WINDOW_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LoopPacerTest {
    private static final long WORK_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

    private final List<LoopPacer.ConnectionState> connections =
            Stream.generate(LoopPacer.ConnectionState::new).limit(100).toList();

    private long nowNanos = -TimeUnit.DAYS.toNanos(1);
    private LoopPacer pacer = new LoopPacer(1, new AtomicInteger(), nowNanos);

    @Test
    void neverDelaysALoopWithFewConnections() {
        assertThat(runIterations(1000, FREE_CONNECTION_COUNT, FREE_CONNECTION_COUNT, 100))
                .isZero();
        assertThat(pacer.isPacing()).isFalse();
    }

    @Test
    void neverDelaysRequestsThatArriveSinglyOrInPairs() {
        assertThat(runIterations(1000, 100, 100, MIN_SCATTERED_REQUEST_COUNT - 1))
                .isZero();
    }

    @Test
    void neverDelaysLargeBulksBelowTheRateLimit() {
        for (int bulk = 0; bulk < 1000; bulk++) {
            assertThat(runIterations(1, 100, 4, 500)).isZero();
            nowNanos += 4 * SCATTERED_READ_COST_NANOS;
        }
    }

    @Test
    void lengthensTheCycleWithTheConnectionsUpToTheMaximum() {
        assertThat(measureDelay(FREE_CONNECTION_COUNT + 10)).isEqualTo(10 * CYCLE_NANOS_PER_CONNECTION - WORK_NANOS);
        assertThat(pacer.isPacing()).isTrue();
        assertThat(measureDelay(100)).isEqualTo(MAX_CYCLE_NANOS - WORK_NANOS);
    }

    @Test
    void forgetsIdleConnections() {
        measureDelay(100);
        for (int window = 0; window < 2; window++) {
            nowNanos += WINDOW_NANOS;
            runIterations(1, 1, 0, 0);
        }

        assertThat(measureDelay(FREE_CONNECTION_COUNT)).isZero();
    }

    @Test
    void sharesTheCycleAmongLoops() {
        pacer = new LoopPacer(4, /* nodeConnectionCount= */ new AtomicInteger(100), nowNanos);

        assertThat(measureDelay(1)).isEqualTo(MAX_CYCLE_NANOS / 4 - WORK_NANOS);
    }

    @Test
    void neverDelaysASaturatedLoop() {
        measureDelay(100);
        assertThat(pacer.isSaturated()).isFalse();
        nowNanos += MAX_CYCLE_NANOS;

        assertThat(runIterations(1, 100, 6, 100)).isZero();
        assertThat(pacer.isPacing()).isTrue();
        assertThat(pacer.isSaturated()).isTrue();
    }

    @Test
    void keepsTheRateLimitForClientsThatWait() {
        runIterations(1000, 100, 1, 100);

        assertThat(runIterations(1, 100, 1, 100)).isEqualTo(SCATTERED_READ_COST_NANOS - WORK_NANOS);
    }

    @Test
    void stopsSoonAfterTheBulksEnd() {
        measureDelay(100);

        assertThat(runIterations(1000, 100, 0, 0)).isLessThan(MAX_BALANCE_NANOS);
        assertThat(pacer.isPacing()).isFalse();
    }

    @Test
    void neverDelaysALoopWithAsManyGetsAsScatteredReads() {
        for (int iteration = 0; iteration < 1000; iteration++) {
            pacer.recordGet();
            assertThat(runIterations(1, 100, 1, 100)).isZero();
        }
    }

    private long measureDelay(int writtenConnectionCount) {
        runIterations(100, writtenConnectionCount, 6, MIN_SCATTERED_REQUEST_COUNT);
        return runIterations(1, writtenConnectionCount, 6, MIN_SCATTERED_REQUEST_COUNT);
    }

    /** Returns the sum of the delays. */
    private long runIterations(
            int iterationCount, int writtenConnectionCount, int readConnectionCount, int requestsPerConnection) {
        long totalDelayNanos = 0;
        for (int iteration = 0; iteration < iterationCount; iteration++) {
            for (int request = 0; request < requestsPerConnection; request++) {
                connections.subList(0, readConnectionCount).forEach(pacer::recordShardRequest);
            }
            connections.subList(0, writtenConnectionCount).forEach(pacer::recordSocketWrite);
            nowNanos += WORK_NANOS;
            long delayNanos = pacer.finishIteration(nowNanos);
            nowNanos += delayNanos;
            totalDelayNanos += delayNanos;
        }
        return totalDelayNanos;
    }
}
