package io.seqstore.node.indexing;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The heap of the open tails of a node's copies. While they exceed the limit, those of at least average size are sealed. Queued
 * searches and scrolls retain tails that have been sealed. While those exceed the limit, no tail is kept. Thread-safe.
 */
final class TailBudget<C> {
    private final long limitBytes;
    private final long bufferBytes;
    private final Map<C, Long> bytesByCopy = new HashMap<>();
    private long totalBytes;
    private long retainedBytes;

    /** @param bufferBytes by how much tails may exceed the limit while they wait for an indexing thread */
    TailBudget(long limitBytes, long bufferBytes) {
        this.bufferBytes = bufferBytes;
        this.limitBytes = limitBytes;
    }

    /** Records the size of a tail, and returns whether {@code copy} may keep it. */
    synchronized boolean recordTail(C copy, long tailBytes) {
        Long previousBytes = tailBytes > 0 ? bytesByCopy.put(copy, tailBytes) : bytesByCopy.remove(copy);
        totalBytes += tailBytes - (previousBytes == null ? 0 : previousBytes);
        return tailBytes == 0
                || (retainedBytes <= limitBytes
                        && (totalBytes <= limitBytes || tailBytes * bytesByCopy.size() < totalBytes));
    }

    /** As {@link #recordTail}, but also returns true if views may use the tail until an indexing thread has sealed it. */
    synchronized boolean mayPublishTail(C copy, long tailBytes) {
        return recordTail(copy, tailBytes) || (retainedBytes <= limitBytes && totalBytes <= limitBytes + bufferBytes);
    }

    synchronized void addRetainedBytes(long byteCount) {
        retainedBytes += byteCount;
    }

    /** Returns the copy with the largest tail, or null if the tails are within the limit. */
    synchronized @Nullable C findCopyToSeal() {
        return totalBytes <= limitBytes
                ? null
                : Collections.max(bytesByCopy.entrySet(), Map.Entry.comparingByValue())
                        .getKey();
    }
}
