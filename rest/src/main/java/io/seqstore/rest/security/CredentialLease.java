package io.seqstore.rest.security;

import io.seqstore.common.FaultPoints;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Bounds the age of what a node knows about revocations. Requests renew it, so an idle node sends nothing. Thread-safe. */
final class CredentialLease {
    static final long DURATION_MILLIS = 5_000;

    private static final long RENEWAL_AGE_MILLIS = 1_500;

    private final Supplier<CompletableFuture<?>> renewer;
    private volatile @Nullable Renewal lastSuccess;
    private @Nullable Renewal lastAttempt;

    private record Renewal(long startNanos, long startWallClockMillis, CompletableFuture<Boolean> completion) {
        /** The monotonic clock stops while the machine is suspended. */
        long getAgeMillis() {
            return Math.max(
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                    FaultPoints.getWallClockMillis() - startWallClockMillis);
        }
    }

    /** @param renewer completes once the node knows every revocation that was announced before the call */
    CredentialLease(Supplier<CompletableFuture<?>> renewer) {
        this.renewer = renewer;
    }

    /** Completes once a renewal has succeeded that began less than {@link #DURATION_MILLIS} before this call. */
    CompletableFuture<?> confirmLease() {
        Renewal current = lastSuccess;
        long ageMillis = current == null ? Long.MAX_VALUE : current.getAgeMillis();
        CompletableFuture<?> renewal = ageMillis >= RENEWAL_AGE_MILLIS ? joinRenewal() : null;
        return renewal != null && ageMillis >= DURATION_MILLIS ? renewal : CompletableFuture.completedFuture(true);
    }

    private synchronized CompletableFuture<?> joinRenewal() {
        if (lastAttempt == null
                || lastAttempt.completion.isDone()
                || lastAttempt.getAgeMillis() >= RENEWAL_AGE_MILLIS) {
            var renewal = new Renewal(System.nanoTime(), FaultPoints.getWallClockMillis(), new CompletableFuture<>());
            lastAttempt = renewal;
            renewer.get().whenComplete((_, failure) -> {
                if (failure == null) {
                    lastSuccess = renewal;
                    renewal.completion.complete(true);
                } else {
                    renewal.completion.completeExceptionally(failure);
                }
            });
        }
        return lastAttempt.completion;
    }
}
