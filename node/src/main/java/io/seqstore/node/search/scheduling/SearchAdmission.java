package io.seqstore.node.search.scheduling;

import io.seqstore.common.StoreException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Refuses searches on a data node by the time that its requests have queued. It refuses on arrival, before any node has spent time
 * on the search. A burst is admitted whole: the node is overloaded only once requests have been late for seconds while further ones
 * arrived. A share that uses much less than those with late requests is always admitted. It has no clock or threads. Thread-safe.
 */
public final class SearchAdmission {
    /** Tells a coordinator that another node might serve the request. */
    public static final String OVERLOAD_ERROR_TYPE = "search_queue_timeout_exception";

    /** Fewer requests are no overload however long they queue, so that a few clients that wait for their answers are never refused. */
    static final int MIN_REQUEST_COUNT = 16;

    /** A request that has queued for this long is late. On an overloaded node, half of it is. */
    private static final long LATE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** On an overloaded node, this wait is late also among few requests. Arrivals of idle shares would otherwise keep passing it. */
    private static final long STARVED_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** How long requests must be late without a break until the node is overloaded. */
    private static final long ONSET_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** When the overload begins, younger requests are refused too. Their clients then still learn of it within 2 s. */
    private static final long MAX_REVOKED_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(1800);

    /** The overload ends once no arrival has found a late request for this long. */
    private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The time constant with which a share's usage decays. */
    private static final long USAGE_DECAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A share is light if the share of the median late request has used this many times as much. */
    private static final int LIGHT_SHARE_FACTOR = 2;

    private static final long SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A request that waits or runs on this node. Its methods are called with the lock of the admission held. */
    public interface Request {
        /** Returns the wait that its own cost does not explain. */
        long getQueuedNanos(long nowNanos);

        /** Returns the time for which its jobs have held slots. */
        long getSlotNanos();

        void cancel(StoreException error);
    }

    /** An admitted request. */
    public static final class Permit {
        private final String shareKey;
        private final Request request;
        private final long arrivalNanos;
        private long chargedNanos;

        private Permit(String shareKey, Request request, long arrivalNanos) {
            this.arrivalNanos = arrivalNanos;
            this.shareKey = shareKey;
            this.request = request;
        }
    }

    private enum State {
        NORMAL,
        LATE,
        OVERLOADED
    }

    private final Set<Permit> permits = new LinkedHashSet<>();
    private final Set<String> lateShareKeys = new HashSet<>();

    /** The decayed slot time of each share since requests became late. */
    private final Map<String, Double> usageNanosByShare = new HashMap<>();

    private State state = State.NORMAL;
    private double lightUsageNanos;
    private long scanNanos;
    private long firstLateNanos;
    private long lastLateNanos;

    public SearchAdmission(long nowNanos) {
        scanNanos = nowNanos;
    }

    /** Throws status 429 with {@link #OVERLOAD_ERROR_TYPE} if the request is refused. The caller must release the permit. */
    public synchronized Permit admitRequest(String shareKey, Request request, long nowNanos) {
        if (nowNanos - scanNanos >= SCAN_INTERVAL_NANOS) {
            boolean wasOverloaded = state == State.OVERLOADED;
            scanRequests(nowNanos);
            if (!wasOverloaded && state == State.OVERLOADED) {
                revokeRecentPermits(nowNanos);
            }
        }
        if (isRefused(shareKey)) {
            throw createOverloadError();
        }
        Permit permit = new Permit(shareKey, request, nowNanos);
        permits.add(permit);
        return permit;
    }

    public synchronized void releasePermit(Permit permit) {
        permits.remove(permit);
        if (state != State.NORMAL) {
            chargeUsage(permit);
        }
    }

    private boolean isRefused(String shareKey) {
        return state == State.OVERLOADED
                && !lateShareKeys.isEmpty()
                && (lateShareKeys.contains(shareKey) || getUsageNanos(shareKey) >= lightUsageNanos);
    }

    /** The arrivals of the onset can be a minute of work. The newest go first, since the least has been spent on them. */
    private void revokeRecentPermits(long nowNanos) {
        for (Permit permit : List.copyOf(permits).reversed()) {
            if (nowNanos - permit.arrivalNanos < MAX_REVOKED_AGE_NANOS
                    && permits.size() > MIN_REQUEST_COUNT
                    && isRefused(permit.shareKey)) {
                permits.remove(permit);
                permit.request.cancel(createOverloadError());
            }
        }
    }

    private static StoreException createOverloadError() {
        return new StoreException(
                429,
                OVERLOAD_ERROR_TYPE,
                "searches arrive faster than a data node serves them, and have queued there for over ["
                        + TimeUnit.NANOSECONDS.toMillis(LATE_NANOS / 2) + "ms]; retry later");
    }

    private double getUsageNanos(String shareKey) {
        return usageNanosByShare.getOrDefault(shareKey, 0.0);
    }

    private void chargeUsage(Permit permit) {
        long slotNanos = permit.request.getSlotNanos();
        usageNanosByShare.merge(permit.shareKey, (double) (slotNanos - permit.chargedNanos), Double::sum);
        permit.chargedNanos = slotNanos;
    }

    private void scanRequests(long nowNanos) {
        double decayFactor = Math.exp((double) (scanNanos - nowNanos) / USAGE_DECAY_NANOS);
        scanNanos = nowNanos;
        if (nowNanos - lastLateNanos > RECOVERY_NANOS) {
            state = State.NORMAL;
        }
        List<Permit> latePermits = listLatePermits(nowNanos);
        updateState(!latePermits.isEmpty() && permits.size() >= MIN_REQUEST_COUNT, nowNanos);
        lateShareKeys.clear();
        if (state == State.NORMAL) {
            usageNanosByShare.clear();
            return;
        }
        usageNanosByShare.replaceAll((_, usageNanos) -> usageNanos * decayFactor);
        usageNanosByShare.values().removeIf(usageNanos -> usageNanos < TimeUnit.MILLISECONDS.toNanos(1));
        permits.forEach(this::chargeUsage);
        latePermits.forEach(permit -> lateShareKeys.add(permit.shareKey));
        // A request's own time is left out, so that an overload by shares with one request each has no light ones.
        double[] otherUsageNanos = latePermits.stream()
                .mapToDouble(permit -> getUsageNanos(permit.shareKey) - permit.chargedNanos)
                .sorted()
                .toArray();
        lightUsageNanos = latePermits.isEmpty() ? 0 : otherUsageNanos[otherUsageNanos.length / 2] / LIGHT_SHARE_FACTOR;
    }

    private List<Permit> listLatePermits(long nowNanos) {
        boolean hasManyRequests = permits.size() >= MIN_REQUEST_COUNT;
        if (!hasManyRequests && state != State.OVERLOADED) {
            return List.of();
        }
        long limitNanos = !hasManyRequests ? STARVED_NANOS : state == State.OVERLOADED ? LATE_NANOS / 2 : LATE_NANOS;
        return permits.stream()
                .filter(permit -> permit.request.getQueuedNanos(nowNanos) > limitNanos)
                .toList();
    }

    private void updateState(boolean hasLateRequest, long nowNanos) {
        if (!hasLateRequest) {
            state = state == State.LATE ? State.NORMAL : state;
            return;
        }
        lastLateNanos = nowNanos;
        if (state == State.NORMAL) {
            state = State.LATE;
            firstLateNanos = nowNanos;
        } else if (nowNanos - firstLateNanos >= ONSET_NANOS) {
            state = State.OVERLOADED;
        }
    }
}
