package io.seqstore.replication.flow;

import java.util.HashMap;
import java.util.Map;

/** The bytes that each index holds of one resource. An index is never refused an equal share of the limit. */
final class SharedBytes {
    private final Map<Long, Long> bytesByIndexId = new HashMap<>();
    private long totalBytes;

    boolean hasRoom(long indexId, long limitBytes) {
        return totalBytes < limitBytes || getBytes(indexId) * bytesByIndexId.size() < limitBytes;
    }

    /** A negative {@code byteCount} releases bytes. */
    void addBytes(long indexId, long byteCount) {
        totalBytes += byteCount;
        bytesByIndexId.merge(indexId, byteCount, (held, added) -> held + added == 0 ? null : held + added);
    }

    /** Releases up to {@code byteCount} bytes, in equal parts from all indices. */
    void releaseEqually(long byteCount) {
        long partBytes = Math.ceilDiv(byteCount, Math.max(1, bytesByIndexId.size()));
        Map.copyOf(bytesByIndexId).forEach((indexId, heldBytes) -> addBytes(indexId, -Math.min(heldBytes, partBytes)));
    }

    long getBytes(long indexId) {
        return bytesByIndexId.getOrDefault(indexId, 0L);
    }

    long getTotalBytes() {
        return totalBytes;
    }
}
