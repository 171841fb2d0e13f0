package io.seqstore.node.search;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides which requests of one phase of a search are late, so that other copies are asked too. Only time that another copy
 * would save counts: the node is first probed for its progress. It has no clock and sends nothing. Not thread-safe.
 *
 * @param <T> identifies a request
 */
final class HedgePolicy<T> {
    /** No request is late before it has waited for this long without progress. */
    private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The period of {@link #decideActions}, and the least time that a node gets to answer a probe. */
    static final long TICK_NANOS = MIN_DELAY_NANOS / 2;

    /** Applies until half of the requests have been answered, so that a slow fan-out sends few probes. */
    private static final long INITIAL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A large fan-out hedges at most one in this many requests. */
    private static final int REQUESTS_PER_HEDGE = 10;

    /** A copy that is not being searched has at least as much to index, so only a longer wait indicates a slow node. */
    private static final long INDEXING_ALLOWANCE_NANOS = 4 * MIN_DELAY_NANOS;

    /** Heavy searches share the threads, and a hedge would start one again from its beginning. */
    private static final int EXECUTION_TOLERANCE_FACTOR = 8;

    /** About twice the time to index one operation for a search, because the copy then renews its view for a while. */
    private static final long HEDGE_NANOS_PER_UNINDEXED_OPERATION = 40_000;

    /** The requests to probe, and those to hedge. */
    record Actions<T>(List<T> probes, List<T> lateRequests) {}

    private static final class RequestState {
        final long sentNanos;
        final boolean isHedge;
        /** The time that the node has accounted for, and the waiting beyond it that is still normal. */
        long progressNanos;

        long toleranceNanos;
        /** The age of the request at its last probe and hedge, or 0. */
        long probeAgeNanos;

        long hedgeAgeNanos;

        RequestState(long sentNanos, boolean isHedge) {
            this.isHedge = isHedge;
            this.sentNanos = sentNanos;
        }

        boolean needsBudget() {
            return !isHedge && hedgeAgeNanos == 0;
        }
    }

    private final Map<T, RequestState> outstanding = new HashMap<>();
    private final List<Long> latenciesNanos = new ArrayList<>();
    /** These counts and the latencies omit hedges, whose number the copies of a shard limit. */
    private int requestCount;

    private int hedgedCount;

    /**
     * Decides on the receiving node. A hedge that would be late itself only adds load, and so does one whose copies must index
     * for longer than the search has waited. The coordinator asks again when the wait has doubled.
     */
    static boolean acceptsHedge(long waitedNanos, long queueNanos, long unindexedOperationCount) {
        return queueNanos <= MIN_DELAY_NANOS
                && unindexedOperationCount * HEDGE_NANOS_PER_UNINDEXED_OPERATION <= waitedNanos;
    }

    void addRequest(T request, boolean isHedge, long nowNanos) {
        outstanding.put(request, new RequestState(nowNanos, isHedge));
        requestCount += isHedge ? 0 : 1;
    }

    void recordResponse(T request, long nowNanos) {
        RequestState state = outstanding.remove(request);
        if (state != null && !state.isHedge) {
            latenciesNanos.add(nowNanos - state.sentNanos);
        }
    }

    /** Forgets a request that failed or was cancelled. */
    void removeRequest(T request) {
        outstanding.remove(request);
    }

    /** A read barrier involves every copy of the shard, so another copy would wait for it too. */
    void recordProgress(T request, NodeTiming timing) {
        RequestState state = outstanding.get(request);
        if (state != null) {
            state.progressNanos = timing.barrierNanos()
                    + timing.executionNanos()
                    + Math.min(timing.indexingNanos(), INDEXING_ALLOWANCE_NANOS);
            state.toleranceNanos = 2 * state.progressNanos + EXECUTION_TOLERANCE_FACTOR * timing.executionNanos();
        }
    }

    /** A request is probed, and reported as late, at most once for each doubling of its age. */
    Actions<T> decideActions(long nowNanos) {
        long delayNanos = getDelayNanos(requestCount / 2);
        List<T> probes = new ArrayList<>();
        Map<T, RequestState> dueRequests = new HashMap<>();
        int newlyLateCount = 0;
        for (Map.Entry<T, RequestState> entry : outstanding.entrySet()) {
            RequestState state = entry.getValue();
            long ageNanos = nowNanos - state.sentNanos;
            boolean isLate = state.probeAgeNanos > 0
                    && ageNanos - state.progressNanos >= Math.max(delayNanos, state.toleranceNanos);
            newlyLateCount += isLate && state.needsBudget() ? 1 : 0;
            if (isLate && ageNanos - state.probeAgeNanos >= TICK_NANOS && ageNanos >= 2 * state.hedgeAgeNanos) {
                dueRequests.put(entry.getKey(), state);
            } else if (ageNanos >= Math.max(delayNanos / 2, 2 * state.probeAgeNanos)) {
                state.probeAgeNanos = ageNanos;
                probes.add(entry.getKey());
            }
        }
        // Many late nodes indicate overload or a fault of this node, and hedging only some of them would gain nothing.
        if (hedgedCount + newlyLateCount > getBudget()) {
            dueRequests.values().removeIf(RequestState::needsBudget);
        }
        for (RequestState state : dueRequests.values()) {
            hedgedCount += state.needsBudget() ? 1 : 0;
            state.hedgeAgeNanos = nowNanos - state.sentNanos;
        }
        return new Actions<>(probes, List.copyOf(dueRequests.keySet()));
    }

    /** Returns how many requests may be hedged in all. */
    private int getBudget() {
        return Math.max(Math.clamp(requestCount / 2, 1, 2), requestCount / REQUESTS_PER_HEDGE);
    }

    private long getDelayNanos(int halfCount) {
        if (latenciesNanos.size() < halfCount) {
            return INITIAL_DELAY_NANOS;
        }
        latenciesNanos.sort(null);
        return Math.max(MIN_DELAY_NANOS, halfCount == 0 ? 0 : 2 * latenciesNanos.get(halfCount - 1));
    }
}
