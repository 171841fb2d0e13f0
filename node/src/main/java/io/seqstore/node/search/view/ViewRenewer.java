package io.seqstore.node.search.view;

import io.seqstore.common.ShardId;
import io.seqstore.node.read.CopyChooser;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which sequence number the view of a local copy must cover: the result of a read barrier that began at most
 * {@code refresh_interval} ago and after the last explicit refresh. While a shard is being searched, the next barrier and
 * view are prepared before the current ones expire. Thread-safe.
 */
public final class ViewRenewer {
    /**
     * No barrier is used for longer, whatever the refresh interval. A refresh that cannot reach a copy waits this long,
     * and so takes effect on that copy too.
     */
    public static final Duration MAX_BARRIER_AGE = Duration.ofSeconds(1);

    public static final String NOT_READY_ERROR_TYPE = "shard_not_search_ready_exception";

    private static final Duration IDLE_TIMEOUT = Duration.ofNanos(CopyChooser.WARM_NANOS);
    private static final Duration MIN_RENEWAL_LEAD = Duration.ofMillis(50);
    private static final Duration DURATION_WINDOW = Duration.ofSeconds(5);

    /** A renewal may start this fraction of the maximum age early. */
    private static final int RENEWAL_SLACK_DIVISOR = 5;

    /** Background renewals of a shard overlap up to this number. Its read barriers would share one beyond four. */
    private static final int MAX_PENDING_RENEWALS = 3;

    /** The local copies. */
    public interface Copies {
        /** Returns a negative value if the index has no refresh interval. */
        long getRefreshIntervalMillis(ShardId shardId);

        /** Returns the highest acknowledged sequence number. */
        CompletableFuture<Long> passReadBarrier(ShardId shardId);

        /** @param searching false for an explicit refresh, for which CPU matters more than latency */
        CompletableFuture<?> prepareView(ShardId shardId, long seqNo, boolean searching);
    }

    interface Timer {
        /** Runs {@code action} after {@code delayNanos}, or up to {@code slackNanos} earlier. */
        void scheduleAction(Runnable action, long delayNanos, long slackNanos);
    }

    private record Renewal(long startNanos, long startMillis, CompletableFuture<Long> coveredSeqNo) {}

    private final Copies copies;
    private final LongSupplier nanoClock;

    /** The monotonic clock stops while the machine is suspended, so a barrier also expires by this one. */
    private final LongSupplier wallClock;

    private final Timer timer;
    private final Map<ShardId, ShardState> states = new ConcurrentHashMap<>();
    private long longestDurationNanos;
    private long longestEndNanos;

    public ViewRenewer(Copies copies, LongSupplier nanoClock, LongSupplier wallClock, Timer timer) {
        this.wallClock = wallClock;
        this.nanoClock = nanoClock;
        this.copies = copies;
        this.timer = timer;
    }

    /** Completes with the sequence number that a search starting now must see, once a view covers it. */
    public CompletableFuture<Long> awaitRecentView(ShardId shardId) {
        return states.computeIfAbsent(shardId, ShardState::new)
                .awaitRecentView()
                .copy();
    }

    /** Passes a barrier and prepares a view that covers it, without starting background renewal. */
    public CompletableFuture<Long> renewViewOnce(ShardId shardId) {
        return renewView(shardId, /* searching= */ false);
    }

    private CompletableFuture<Long> renewView(ShardId shardId, boolean searching) {
        return CompletableFuture.completedFuture(shardId)
                .thenCompose(copies::passReadBarrier)
                .thenCompose(
                        seqNo -> copies.prepareView(shardId, seqNo, searching).thenApply(_ -> seqNo));
    }

    /** Makes every later search pass a barrier that begins after this call. */
    public void invalidateBarrier(ShardId shardId) {
        states.remove(shardId);
    }

    /**
     * Returns the longest recent duration on this node. A shard's own says little about its next one, since writes reach it in bursts
     * and it shares threads with the others, and a search waits for the slowest of its shards.
     */
    private synchronized long recordDuration(long durationNanos) {
        long nowNanos = nanoClock.getAsLong();
        if (durationNanos >= longestDurationNanos || nowNanos - longestEndNanos > DURATION_WINDOW.toNanos()) {
            longestDurationNanos = durationNanos;
            longestEndNanos = nowNanos;
        }
        return longestDurationNanos;
    }

    private synchronized long getLongestDurationNanos() {
        return longestDurationNanos;
    }

    private final class ShardState {
        private final ShardId shardId;
        private @Nullable Renewal latestCompleted;
        private @Nullable Renewal latestStarted;

        /** In the order of their start. */
        private final List<Renewal> pendingRenewals = new ArrayList<>(1);

        private long lastSearchNanos;

        ShardState(ShardId shardId) {
            this.shardId = shardId;
        }

        private long getMaxAgeNanos() {
            long intervalMillis = copies.getRefreshIntervalMillis(shardId);
            return Math.min(
                    MAX_BARRIER_AGE.toNanos(),
                    intervalMillis < 0 ? Long.MAX_VALUE : TimeUnit.MILLISECONDS.toNanos(intervalMillis));
        }

        CompletableFuture<Long> awaitRecentView() {
            long maxAgeNanos = getMaxAgeNanos();
            Renewal renewal;
            synchronized (this) {
                lastSearchNanos = nanoClock.getAsLong();
                if (latestCompleted != null && isRecent(latestCompleted, maxAgeNanos)) {
                    return latestCompleted.coveredSeqNo;
                }
                for (Renewal candidate : pendingRenewals) {
                    if (isRecent(candidate, maxAgeNanos)) {
                        return candidate.coveredSeqNo;
                    }
                }
                renewal = createRenewal();
            }
            runRenewal(renewal);
            return renewal.coveredSeqNo;
        }

        private boolean isRecent(Renewal renewal, long maxAgeNanos) {
            return lastSearchNanos - renewal.startNanos < maxAgeNanos
                    && TimeUnit.MILLISECONDS.toNanos(wallClock.getAsLong() - renewal.startMillis) < maxAgeNanos;
        }

        private Renewal createRenewal() {
            latestStarted = new Renewal(nanoClock.getAsLong(), wallClock.getAsLong(), new CompletableFuture<>());
            pendingRenewals.add(latestStarted);
            return latestStarted;
        }

        private void runRenewal(Renewal renewal) {
            renewView(shardId, /* searching= */ true).whenComplete((seqNo, failure) -> {
                if (failure != null) {
                    states.remove(shardId, this);
                    renewal.coveredSeqNo.completeExceptionally(failure);
                } else {
                    renewal.coveredSeqNo.complete(seqNo);
                    scheduleNextRenewal(renewal);
                }
            });
            // A successor that waited for a slow renewal would be ready twice that duration after this one began.
            long intervalNanos = getMaxAgeNanos() / 2;
            if (intervalNanos >= MIN_RENEWAL_LEAD.toNanos() && getLongestDurationNanos() > intervalNanos) {
                timer.scheduleAction(
                        () -> {
                            if (!renewal.coveredSeqNo.isDone()) {
                                renewInBackground(renewal);
                            }
                        },
                        intervalNanos,
                        0);
            }
        }

        private synchronized void scheduleNextRenewal(Renewal completed) {
            pendingRenewals.remove(completed);
            // Without writes a search waits only for a barrier, so an idle shard is not renewed beyond its last search.
            if (latestCompleted != null
                    && completed.startNanos - lastSearchNanos > MAX_BARRIER_AGE.toNanos()
                    && latestCompleted.coveredSeqNo.join().equals(completed.coveredSeqNo.join())) {
                states.remove(shardId, this);
                return;
            }
            if (latestCompleted == null || completed.startNanos - latestCompleted.startNanos > 0) {
                latestCompleted = completed;
            }
            long maxAgeNanos = getMaxAgeNanos();
            long durationNanos = nanoClock.getAsLong() - completed.startNanos;
            long leadNanos = Math.min(maxAgeNanos / 2, MIN_RENEWAL_LEAD.toNanos() + 2 * recordDuration(durationNanos));
            // Renewals that run together delay each other, so only quick ones may move to join others.
            long slackNanos = durationNanos < MIN_RENEWAL_LEAD.toNanos() ? maxAgeNanos / RENEWAL_SLACK_DIVISOR : 0;
            timer.scheduleAction(
                    () -> renewInBackground(completed), maxAgeNanos - leadNanos - durationNanos, slackNanos);
        }

        private void renewInBackground(Renewal previous) {
            Renewal renewal;
            synchronized (this) {
                if (!previous.equals(latestStarted)
                        || pendingRenewals.size() >= MAX_PENDING_RENEWALS
                        || !equals(states.get(shardId))) {
                    return;
                }
                if (nanoClock.getAsLong() - lastSearchNanos > IDLE_TIMEOUT.toNanos()
                        || getMaxAgeNanos() < 2 * MIN_RENEWAL_LEAD.toNanos()) {
                    states.remove(shardId, this);
                    return;
                }
                renewal = createRenewal();
            }
            runRenewal(renewal);
        }
    }
}
