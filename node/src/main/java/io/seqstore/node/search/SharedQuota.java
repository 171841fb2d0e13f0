package io.seqstore.node.search;

import io.seqstore.common.StoreException;
import java.util.HashMap;
import java.util.Map;

/**
 * A limit that several owners share. An owner never holds more than remains free, so the first gets half, the next a quarter, and an
 * owner who holds little is served while others ask for everything. Thread-safe.
 */
public final class SharedQuota {
    private final long limit;
    private final String unit;
    private final String settingKey;
    private final Map<String, Long> amountsByOwner = new HashMap<>();
    private long totalAmount;

    /** @param unit names what is counted in error messages, such as "open scrolls" */
    public SharedQuota(long limit, String unit, String settingKey) {
        this.limit = limit;
        this.unit = unit;
        this.settingKey = settingKey;
    }

    /** Throws status 429 if there is no room. {@link SearchRequest#NO_OWNER} may use the whole limit. */
    synchronized void acquireShare(String owner, long amount) {
        long freeAmount = limit - totalAmount;
        if (amount > freeAmount) {
            throw StoreException.ofOverload("this node has [" + totalAmount + "] " + unit + ", and [" + amount
                    + "] more would exceed the limit of [" + limit + "] that follows from [" + settingKey + "]");
        }
        if (owner.equals(SearchRequest.NO_OWNER)) {
            addAmount(owner, amount);
        } else if (!tryAcquireShare(owner, amount)) {
            throw StoreException.ofOverload(owner + " has [" + amountsByOwner.getOrDefault(owner, 0L) + "] " + unit
                    + " on this node, and may hold no more than the [" + freeAmount + "] that [" + settingKey
                    + "] leaves for others; close the scrolls and points in time that are no longer used");
        }
    }

    /** As {@link #acquireShare} for an owner other than {@link SearchRequest#NO_OWNER}, but returns whether there was room. */
    public synchronized boolean tryAcquireShare(String owner, long amount) {
        boolean hasRoom = amountsByOwner.getOrDefault(owner, 0L) + amount <= limit - totalAmount;
        if (hasRoom) {
            addAmount(owner, amount);
        }
        return hasRoom;
    }

    synchronized long getTotalAmount() {
        return totalAmount;
    }

    public synchronized void releaseShare(String owner, long amount) {
        addAmount(owner, -amount);
    }

    private void addAmount(String owner, long amount) {
        totalAmount += amount;
        if (amountsByOwner.merge(owner, amount, Long::sum) == 0) {
            amountsByOwner.remove(owner);
        }
    }
}
