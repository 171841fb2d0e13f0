package io.seqstore.rest.http;

import io.seqstore.common.StoreException;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the heap that one class of HTTP requests holds. Thread-safe. */
public final class MemoryBudget {
    private final String settingName;
    private final long limitBytes;
    private final AtomicLong reservedBytes = new AtomicLong();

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
