package io.seqstore.node.search;

import io.seqstore.common.StoreException;
import io.seqstore.search.task.SearchTask;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Charges the heap that the views of scrolls and points in time keep reachable, such as the deletions of each segment. Views share
 * these objects until the index changes, so an owner is charged once for each, until its last view of it closes. Thread-safe.
 */
final class RetainedViewMemory {
    private record Key(String owner, Object retainedObject) {}

    private record Charge(long byteCount, int referenceCount) {}

    private final long limitBytes;
    private final SharedQuota heapQuota;
    private final SearchTask task;
    private final Map<Key, Charge> charges = new HashMap<>();
    private long totalBytes;

    /** @param task holds the charges in the budget of all searches, and is never closed */
    RetainedViewMemory(long limitBytes, SharedQuota heapQuota, SearchTask task) {
        this.limitBytes = limitBytes;
        this.heapQuota = heapQuota;
        this.task = task;
    }

    /** Throws status 429 if the objects that {@code owner} does not retain yet exceed the limit or its quota. */
    synchronized SearchContexts.Reservation reserveObjects(String owner, Map<?, Long> bytesByObject) {
        long addedBytes = bytesByObject.entrySet().stream()
                .filter(entry -> !charges.containsKey(new Key(owner, entry.getKey())))
                .mapToLong(Map.Entry::getValue)
                .sum();
        if (totalBytes + addedBytes > limitBytes) {
            throw StoreException.ofOverload("scrolls and points in time retain [" + totalBytes
                    + "] bytes of index versions on this node, and [" + addedBytes
                    + "] more would exceed the limit of [" + limitBytes + "] that follows from ["
                    + SearchSettings.MEMORY_LIMIT.key() + "]; close those that are no longer used");
        }
        heapQuota.acquireShare(owner, addedBytes);
        task.recordBytes(addedBytes);
        totalBytes += addedBytes;
        bytesByObject.forEach((object, byteCount) -> charges.merge(
                new Key(owner, object),
                new Charge(byteCount, 1),
                (charge, _) -> new Charge(charge.byteCount, charge.referenceCount + 1)));
        List<?> objects = List.copyOf(bytesByObject.keySet());
        return () -> releaseObjects(owner, objects);
    }

    private synchronized void releaseObjects(String owner, List<?> objects) {
        for (Object object : objects) {
            charges.computeIfPresent(new Key(owner, object), (_, charge) -> {
                if (charge.referenceCount > 1) {
                    return new Charge(charge.byteCount, charge.referenceCount - 1);
                }
                heapQuota.releaseShare(owner, charge.byteCount);
                task.releaseBytes(charge.byteCount);
                totalBytes -= charge.byteCount;
                return null;
            });
        }
    }
}
