package io.seqstore.node.indexing;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The heap of the open tails of a node's copies. While they exceed the limit, only as many are evicted as cover the excess, in the order of
 * their size times their age. That order writes the fewest segments: it evicts a tail that has stopped growing before one that will become large.
 *
 * <p>Evicted tails that wait for a thread, and sealed ones that searches and scrolls retain, may take another half of the limit. Only a tail that
 * no view has seen adds nothing to them, so beyond that an append is sealed instead of published, the large ones first. Thread-safe.
 */
final class TailBudget<C> {
    /** The fixed cost of a segment exceeds that of its documents below about this growth of a tail. */
    static final long MIN_SEGMENT_GROWTH_BYTES = 1 << 20;

    private record Tail(long byteCount, long startNanos, boolean evicted) {}

    private final long limitBytes;
    private final long bufferBytes;
    private final LongSupplier nanoClock;
    private final Map<C, Tail> tailsByCopy = new HashMap<>();
    private long totalBytes;

    /** The part of {@link #totalBytes} that awaits its segment. */
    private long evictedBytes;

    private long retainedBytes;

    /** @param bufferBytes the further heap in which only small appends are published */
    TailBudget(long limitBytes, long bufferBytes, LongSupplier nanoClock) {
        this.bufferBytes = bufferBytes;
        this.limitBytes = limitBytes;
        this.nanoClock = nanoClock;
    }

    /** Records the size of a tail, and returns whether {@code copy} may keep it. A smaller size is that of a new tail. */
    synchronized boolean recordTail(C copy, long tailBytes) {
        Tail previous = tailsByCopy.get(copy);
        Tail tail = previous == null || tailBytes < previous.byteCount
                ? new Tail(tailBytes, nanoClock.getAsLong(), false)
                : new Tail(tailBytes, previous.startNanos, previous.evicted);
        putTail(copy, tail);
        return !tail.evicted;
    }

    /** Records the size of a tail after an append, and returns whether views may use it. Otherwise the caller seals it at once. */
    synchronized boolean mayPublishTail(C copy, long tailBytes) {
        long previousTotalBytes = totalBytes;
        var _ = recordTail(copy, tailBytes);
        long excessBytes = totalBytes + retainedBytes - limitBytes - limitBytes / 2;
        return excessBytes <= 0
                || (excessBytes <= bufferBytes && totalBytes - previousTotalBytes < MIN_SEGMENT_GROWTH_BYTES);
    }

    synchronized void addRetainedBytes(long byteCount) {
        retainedBytes += byteCount;
    }

    /** Returns a further copy that must seal its tail, or null if the tails that remain are within the limit. */
    synchronized @Nullable C evictTail() {
        if (totalBytes - evictedBytes <= limitBytes) {
            return null;
        }
        long nowNanos = nanoClock.getAsLong();
        Map.Entry<C, Tail> selected = tailsByCopy.entrySet().stream()
                .filter(entry -> !entry.getValue().evicted)
                .max(Map.Entry.comparingByValue(Comparator.comparingDouble(
                        tail -> (double) tail.byteCount * (double) (1 + nowNanos - tail.startNanos))))
                .orElseThrow();
        putTail(selected.getKey(), new Tail(selected.getValue().byteCount, selected.getValue().startNanos, true));
        return selected.getKey();
    }

    private void putTail(C copy, Tail tail) {
        Tail previous = tail.byteCount > 0 ? tailsByCopy.put(copy, tail) : tailsByCopy.remove(copy);
        addBytes(tail, 1);
        if (previous != null) {
            addBytes(previous, -1);
        }
    }

    private void addBytes(Tail tail, int sign) {
        totalBytes += sign * tail.byteCount;
        evictedBytes += tail.evicted ? sign * tail.byteCount : 0;
    }
}
