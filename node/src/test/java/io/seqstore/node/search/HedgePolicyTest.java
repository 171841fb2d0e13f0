package io.seqstore.node.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class HedgePolicyTest {
    private static final long MILLISECOND = 1_000_000;

    private int probeCount;

    /**
     * Returns the milliseconds, up to 10,000, at which request 0 is reported as late.
     *
     * @param slowCount the requests without a response, which answer probes with {@code timing} unless that is null
     */
    private List<Long> listHedgeMillis(
            int requestCount, int slowCount, long othersMillis, LongFunction<@Nullable NodeTiming> timing) {
        HedgePolicy<Integer> policy = new HedgePolicy<>();
        for (int request = 0; request < requestCount; request++) {
            policy.addRequest(request, false, 0);
        }
        List<Long> hedgeMillis = new ArrayList<>();
        for (long nanos = HedgePolicy.TICK_NANOS; nanos <= 10_000 * MILLISECOND; nanos += HedgePolicy.TICK_NANOS) {
            for (int request = slowCount; request < requestCount && nanos >= othersMillis * MILLISECOND; request++) {
                policy.recordResponse(request, othersMillis * MILLISECOND);
            }
            HedgePolicy.Actions<Integer> actions = policy.decideActions(nanos);
            for (int request : actions.probes()) {
                probeCount++;
                NodeTiming progress = timing.apply(nanos);
                if (progress != null) {
                    policy.recordProgress(request, progress);
                }
            }
            if (actions.lateRequests().contains(0)) {
                hedgeMillis.add(nanos / MILLISECOND);
            }
        }
        return hedgeMillis;
    }

    @Test
    void hedgesASilentOrQueuedRequestWithExponentialBackoff() {
        assertThat(listHedgeMillis(400, 40, 10, _ -> null))
                .startsWith(50L, 100L, 200L)
                .hasSizeLessThan(10);
        assertThat(listHedgeMillis(3, 1, 10, age -> new NodeTiming(age, 0, 0, 0)))
                .startsWith(50L);
        assertThat(listHedgeMillis(1, 1, 0, _ -> null)).startsWith(50L);
    }

    @Test
    void waitsLongerIfTheOtherNodesWereSlowToo() {
        assertThat(listHedgeMillis(400, 1, 80, _ -> null).getFirst()).isBetween(160L, 200L);
    }

    @Test
    void neverHedgesWorkThatAnotherCopyWouldRepeat() {
        assertThat(listHedgeMillis(3, 1, 10, age -> new NodeTiming(age, 0, 0, age)))
                .isEmpty();
        assertThat(probeCount).isLessThan(10);
        assertThat(listHedgeMillis(3, 1, 10, age -> new NodeTiming(age, 0, 0, age / 4)))
                .isEmpty();
        assertThat(listHedgeMillis(3, 1, 10, age -> new NodeTiming(age, age, 0, 0)))
                .isEmpty();
    }

    @Test
    void hedgesIndexingOnlyIfItTakesLong() {
        assertThat(listHedgeMillis(3, 1, 10, age -> new NodeTiming(age, 0, age, 0))
                        .getFirst())
                .isBetween(400L, 800L);
    }

    @Test
    void doesNotHedgeIfManyNodesAreLate() {
        assertThat(listHedgeMillis(400, 41, 10, age -> new NodeTiming(age, 0, 0, 0)))
                .isEmpty();
        assertThat(listHedgeMillis(3, 2, 10, _ -> null)).isEmpty();
    }

    @Test
    void hedgesAtMostATenthOfAnOverloadedFanOut() {
        SplittableRandom random = new SplittableRandom(1);
        HedgePolicy<Integer> policy = new HedgePolicy<>();
        long[] latenciesNanos = new long[100];
        for (int request = 0; request < latenciesNanos.length; request++) {
            policy.addRequest(request, false, 0);
            latenciesNanos[request] = (long) (300 * MILLISECOND * Math.exp(random.nextGaussian()));
        }
        Set<Integer> hedgedRequests = new HashSet<>();
        for (long nanos = 0; nanos <= 10_000 * MILLISECOND; nanos += HedgePolicy.TICK_NANOS) {
            for (int request = 0; request < latenciesNanos.length; request++) {
                if (latenciesNanos[request] <= nanos) {
                    policy.recordResponse(request, latenciesNanos[request]);
                }
            }
            hedgedRequests.addAll(policy.decideActions(nanos).lateRequests());
        }
        assertThat(hedgedRequests).hasSizeBetween(1, 10);
    }

    @Test
    void busyNodeRefusesAHedgeAndAnUnindexedCopyDefersIt() {
        assertThat(HedgePolicy.acceptsHedge(50 * MILLISECOND, 0, 1_000)).isTrue();
        assertThat(HedgePolicy.acceptsHedge(5_000 * MILLISECOND, 51 * MILLISECOND, 0))
                .isFalse();
        assertThat(HedgePolicy.acceptsHedge(400 * MILLISECOND, 0, 15_000)).isFalse();
        assertThat(HedgePolicy.acceptsHedge(800 * MILLISECOND, 0, 15_000)).isTrue();
    }

    @Test
    void sendsNoProbeInAUniformlySlowFanOut() {
        listHedgeMillis(400, 0, 900, _ -> null);
        assertThat(probeCount).isZero();
    }
}
