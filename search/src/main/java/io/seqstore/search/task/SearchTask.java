package io.seqstore.search.task;

import io.seqstore.common.RequestTrace;
import io.seqstore.common.StoreException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The deadline, cancellation flag, trace and heap reservation of one search on one node. Thread-safe. */
public final class SearchTask implements AutoCloseable {
    public static final String TIMEOUT_ERROR_TYPE = "search_timeout_exception";

    /** A request that reserves at most this much, such as a count, is not refused because of large ones. */
    private static final long SMALL_REQUEST_BYTES = 256 * 1024;

    private static final long MAX_SHARED_BYTES = 1 << 20;

    /** The heap that all searches of a node may reserve together. Small requests may exceed it by an eighth. */
    public static final class Budget {
        private final long limitBytes;
        private final AtomicLong reservedBytes = new AtomicLong();
        private final AtomicLong excessBytes = new AtomicLong();

        public Budget(long limitBytes) {
            this.limitBytes = limitBytes;
        }

        public long getReservedBytes() {
            return reservedBytes.get();
        }

        /** Returns whether searches should finish before further ones grow. */
        public boolean isScarce() {
            return reservedBytes.get() > limitBytes / 4;
        }
    }

    private final Budget budget;
    private final Duration timeout;
    private final long deadlineNanos;
    private final RequestTrace trace;
    private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();
    private volatile @Nullable StoreException cancellationError;
    private final Map<Object, Object> sharedValues = new ConcurrentHashMap<>();
    private final AtomicLong sharedBytes = new AtomicLong();
    private boolean closed;
    private long reservedBytes;
    private long excessBytes;

    public SearchTask(Budget budget, Duration timeout) {
        this(budget, timeout, new RequestTrace());
    }

    public SearchTask(Budget budget, Duration timeout, RequestTrace trace) {
        this.trace = trace;
        this.budget = budget;
        this.timeout = timeout;
        this.deadlineNanos = System.nanoTime() + timeout.toNanos();
    }

    public void cancel() {
        cancellation.complete(true);
    }

    /** As {@link #cancel}, with an error that clients do not retry. */
    public void cancelPermanently() {
        cancelWithError(createCancellationError(400));
    }

    /** As {@link #cancel}, with {@code error} as the failure of the remaining work. */
    public void cancelWithError(StoreException error) {
        cancellationError = error;
        cancel();
    }

    /** Status 503 makes a coordinator try another copy when this node is stopping. */
    private StoreException getCancellationError() {
        return Objects.requireNonNullElseGet(cancellationError, () -> createCancellationError(503));
    }

    private static StoreException createCancellationError(int status) {
        return new StoreException(status, "task_cancelled_exception", "the search was cancelled");
    }

    /** Completes as {@code future} does, or fails as soon as the task is cancelled. */
    public <T> CompletableFuture<T> failIfCancelled(CompletableFuture<T> future) {
        CompletableFuture<T> result = future.copy();
        var _ = cancellation.thenRun(() -> {
            if (!result.isDone()) {
                result.completeExceptionally(getCancellationError());
            }
        });
        return result;
    }

    /** Throws if the search was cancelled. It never pauses. */
    public void checkNotCancelled() {
        if (cancellation.isDone()) {
            throw getCancellationError();
        }
    }

    public RequestTrace getTrace() {
        return trace;
    }

    public Duration getRemainingTime() {
        return Duration.ofNanos(Math.max(0, deadlineNanos - System.nanoTime()));
    }

    /** Returns whether the search is neither cancelled nor past its deadline. */
    public boolean isActive(long nowNanos) {
        return !cancellation.isDone() && nowNanos - deadlineNanos <= 0;
    }

    /**
     * Throws if the search was cancelled or is past its deadline. Long loops call this every few thousand documents. A {@link
     * PreemptibleThread} can pause here, so the caller should hold no lock that other searches need.
     */
    public void checkActive() {
        long nowNanos = System.nanoTime();
        if (Thread.currentThread() instanceof PreemptibleThread thread) {
            thread.pauseIfPreempted(nowNanos);
        }
        checkNotCancelled();
        if (nowNanos - deadlineNanos > 0) {
            throw createTimeoutError(timeout);
        }
    }

    public static StoreException createTimeoutError(Duration timeout) {
        return new StoreException(
                504, TIMEOUT_ERROR_TYPE, "the search exceeded its timeout of [" + timeout.toMillis() + "ms]");
    }

    /** Call before allocating. Throws status 429 if the node's budget has no room. */
    public synchronized void reserveBytes(long byteCount) {
        if (closed) {
            checkActive();
        }
        long totalBytes = budget.reservedBytes.addAndGet(byteCount);
        if (totalBytes > budget.limitBytes && !tryReserveExcess(byteCount)) {
            budget.reservedBytes.addAndGet(-byteCount);
            throw StoreException.ofOverload(
                    "searches would use [" + totalBytes + "] bytes, [" + (reservedBytes + byteCount)
                            + "] of them for this request, which exceeds [search.memory_limit] of [" + budget.limitBytes
                            + "] bytes");
        }
        reservedBytes += byteCount;
    }

    private boolean tryReserveExcess(long byteCount) {
        if (closed || byteCount <= 0 || reservedBytes + byteCount > SMALL_REQUEST_BYTES) {
            return false;
        }
        if (budget.excessBytes.addAndGet(byteCount) > budget.limitBytes / 8) {
            budget.excessBytes.addAndGet(-byteCount);
            return false;
        }
        excessBytes += byteCount;
        return true;
    }

    /** Counts memory that is already allocated, even beyond the budget. */
    public synchronized void recordBytes(long byteCount) {
        budget.reservedBytes.addAndGet(byteCount);
        reservedBytes += byteCount;
    }

    public synchronized void releaseBytes(long byteCount) {
        long releasedBytes = Math.min(byteCount, reservedBytes);
        reservedBytes -= releasedBytes;
        budget.reservedBytes.addAndGet(-releasedBytes);
    }

    /**
     * Returns what an earlier call with an equal {@code key} has loaded, so that the shards of a node compile a query's parts once.
     * Returns null if the values of the task would exceed {@link #MAX_SHARED_BYTES}.
     *
     * @param byteCount the heap of the value, which stays reserved until the task is closed
     */
    public <T> @Nullable T findOrShareValue(Object key, Class<T> valueClass, long byteCount, Supplier<T> loader) {
        return valueClass.cast(sharedValues.computeIfAbsent(key, _ -> {
            if (sharedBytes.get() + byteCount > MAX_SHARED_BYTES) {
                return null;
            }
            sharedBytes.addAndGet(byteCount);
            reserveBytes(byteCount);
            return loader.get();
        }));
    }

    /** Cancels remaining work and releases all reservations. */
    @Override
    public synchronized void close() {
        closed = true;
        cancel();
        releaseBytes(reservedBytes);
        budget.excessBytes.addAndGet(-excessBytes);
        excessBytes = 0;
    }
}
