package io.seqstore.rest.document;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Simulates a cluster that serves its admitted requests in order, one every 10 ms. */
class AdmissionQueueTest {
    private static final long STEP_MILLIS = 10;
    private static final long MAX_QUEUE_MILLIS = 1_000;

    private long nowMillis = 1_000_000;
    private boolean isLoaded = true;
    private boolean isStalled;
    private final AdmissionQueue queue = new AdmissionQueue(() -> nowMillis, () -> isLoaded);
    private final Queue<Request> waitingRequests = new ArrayDeque<>();
    private final Queue<Request> runningRequests = new ArrayDeque<>();
    private final List<Long> latenciesMillis = new ArrayList<>();
    private int refusalCount;
    private int tenantCount = 1;

    private final class Request {
        final long arrivalMillis = nowMillis;
        AdmissionQueue.@Nullable Ticket ticket;
        boolean isAdmitted;
    }

    @Test
    void twiceTheCapacityKeepsTheRateAndBoundsTheLatency() {
        offerLoad(15_000, 2);
        offerLoad(10_000, 2);
        assertThat(latenciesMillis).hasSize(1000).allMatch(latency -> latency <= 1_600);
        assertThat(refusalCount).isBetween(950, 1050);

        offerLoad(4_000, 0.5);
        offerLoad(1_000, 0.5);
        assertThat(latenciesMillis).hasSize(50).allMatch(latency -> latency <= STEP_MILLIS);
        assertThat(refusalCount).isZero();
    }

    /** Four requests of each tenant would take 2 s. The latency oscillates around the one that lowers the minimum. */
    @Test
    void manyTenantsWithFewRequestsAreLimitedToo() {
        tenantCount = 50;
        offerLoad(20_000, 2);
        offerLoad(10_000, 2);

        assertThat(latenciesMillis).hasSize(1000);
        assertThat(latenciesMillis.stream().mapToLong(Long::longValue).average().orElseThrow())
                .isLessThan(MAX_QUEUE_MILLIS + 1.25 * AdmissionQueue.MAX_LATENCY_MILLIS);
    }

    @Test
    void anotherTenantIsAdmittedAtOnce() {
        offerLoad(15_000, 2);

        assertThat(submitRequest("flood").isAdmitted).isFalse();
        for (int count = 0; count < 100; count++) {
            assertThat(submitRequest("small").isAdmitted).isTrue();
        }
    }

    @Test
    void aFailoverRefusesNothing() {
        offerLoad(5_000, 0.2);
        isStalled = true;
        offerLoad(3_000, 0.2);
        assertThat(refusalCount).isZero();
        isStalled = false;
        offerLoad(5_000, 0.2);
        assertThat(refusalCount).isZero();
    }

    @Test
    void slowWritesAreNotLimitedWithoutLoad() {
        isLoaded = false;
        offerLoad(15_000, 2);

        assertThat(refusalCount).isZero();
    }

    @Test
    void requestsOfAFailedShardDoNotBlockTheirTenant() {
        offerLoad(15_000, 2);
        isStalled = true;
        offerLoad(AdmissionQueue.MAX_COUNTED_MILLIS + MAX_QUEUE_MILLIS, 0);

        assertThat(submitRequest("flood").isAdmitted).isTrue();
    }

    /** Resets the results first. {@code loadFactor} is relative to the capacity. */
    private void offerLoad(long durationMillis, double loadFactor) {
        latenciesMillis.clear();
        refusalCount = 0;
        int submittedCount = 0;
        for (int step = 1; step <= durationMillis / STEP_MILLIS; step++) {
            for (; submittedCount < step * loadFactor; submittedCount++) {
                waitingRequests.add(
                        submitRequest(tenantCount == 1 ? "flood" : "tenant-" + submittedCount % tenantCount));
            }
            nowMillis += STEP_MILLIS;
            Request served = isStalled ? null : runningRequests.poll();
            if (served != null) {
                latenciesMillis.add(nowMillis - served.arrivalMillis);
                queue.finishRequest(requireNonNull(served.ticket), true);
            }
            while (!waitingRequests.isEmpty()
                    && nowMillis - waitingRequests.element().arrivalMillis >= MAX_QUEUE_MILLIS) {
                refusalCount += queue.tryWithdrawRequest(requireNonNull(waitingRequests.remove().ticket)) ? 1 : 0;
            }
        }
    }

    private Request submitRequest(String tenant) {
        Request request = new Request();
        request.ticket = queue.submitRequest(tenant, 100_000, () -> {
            request.isAdmitted = true;
            runningRequests.add(request);
        });
        return request;
    }
}
