package io.seqstore.rest.http;

import io.seqstore.common.StoreException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the heap that one class of HTTP requests holds. Thread-safe. */
public final class MemoryBudget {
    /** One part in this many is kept for the tenants that hold less than such a part. */
    private static final int RESERVE_DIVISOR = 8;

    private final String settingName;
    private final long limitBytes;
    private final AtomicLong reservedBytes = new AtomicLong();
    private final Map<String, Long> bytesByTenant = new ConcurrentHashMap<>();

    /** @param settingName the setting of {@code limitBytes}, for error messages */
    public MemoryBudget(String settingName, long limitBytes) {
        this.settingName = settingName;
        this.limitBytes = limitBytes;
    }

    public long getReservedBytes() {
        return reservedBytes.get();
    }

    /**
     * Reserves {@code byteCount} for a request that already holds {@code heldBytes}.
     *
     * @throws StoreException 413 if the request can never fit, or 429 if it does not fit now
     */
    void reserveBytes(long byteCount, long heldBytes) {
        if (heldBytes + byteCount > limitBytes) {
            throw new StoreException(
                    413,
                    "content_too_long_exception",
                    "request needs more than " + settingName + "=" + limitBytes + " bytes of memory");
        }
        if (reservedBytes.addAndGet(byteCount) > limitBytes) {
            reservedBytes.addAndGet(-byteCount);
            throw StoreException.ofOverload(
                    "requests in flight would exceed " + settingName + "=" + limitBytes + "; retry later");
        }
    }

    /** Returns whether requests must name their tenant, which costs time. */
    boolean isContended() {
        return reservedBytes.get() > limitBytes / 4;
    }

    /**
     * Attributes reserved bytes to the tenant of a request that has already attributed {@code heldBytes}, even if it throws.
     *
     * @throws StoreException 429 if the request would take memory that is kept for other tenants
     */
    void attributeBytes(String tenant, long byteCount, long heldBytes) {
        long otherRequestBytes = bytesByTenant.merge(tenant, byteCount, Long::sum) - byteCount - heldBytes;
        long reserveBytes = limitBytes / RESERVE_DIVISOR;
        if (reservedBytes.get() > limitBytes - reserveBytes && otherRequestBytes > reserveBytes) {
            throw StoreException.ofOverload("requests in flight to index [" + tenant + "] would exceed their share of "
                    + settingName + "=" + limitBytes + "; retry later");
        }
    }

    void releaseTenantBytes(String tenant, long byteCount) {
        bytesByTenant.computeIfPresent(tenant, (_, heldBytes) -> heldBytes == byteCount ? null : heldBytes - byteCount);
    }

    long getLimitBytes() {
        return limitBytes;
    }

    void chargeBytes(long byteCount) {
        reservedBytes.addAndGet(byteCount);
    }

    void releaseBytes(long byteCount) {
        reservedBytes.addAndGet(-byteCount);
    }
}
