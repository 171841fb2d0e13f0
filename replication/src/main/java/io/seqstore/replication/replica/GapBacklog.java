package io.seqstore.replication.replica;

import io.seqstore.common.batch.Batch;
import io.seqstore.replication.copy.HostContext;
import io.seqstore.replication.message.ToReplica;
import java.util.TreeMap;

/**
 * The bytes that a copy holds above its first gap. They stay in the heap until the gap is filled, and each primary limits only its
 * own, so the host limits their sum. A range that continues the confirmed slots is never refused, which guarantees progress.
 */
final class GapBacklog {
    private final HostContext host;
    private final TreeMap<Long, Long> bytesByLastSeqNo = new TreeMap<>();

    GapBacklog(HostContext host) {
        this.host = host;
    }

    /** Returns false if the caller must discard {@code range} like a lost message. One range may exceed the limit. */
    boolean tryAddRange(ToReplica.Replicate range, long confirmedCheckpoint) {
        if (range.fromSeqNo() <= confirmedCheckpoint + 1 || range.batches().isEmpty()) {
            return true;
        }
        releaseThrough(confirmedCheckpoint);
        if (host.getBytesAboveGaps() >= host.getConfig().limits().maxBytesAboveGaps()) {
            return false;
        }
        long byteCount =
                range.batches().stream().mapToLong(Batch::getEncodedLength).sum();
        bytesByLastSeqNo.merge(range.toSeqNo(), byteCount, Long::sum);
        host.addBytesAboveGaps(byteCount);
        return true;
    }

    void releaseThrough(long seqNo) {
        while (!bytesByLastSeqNo.isEmpty() && bytesByLastSeqNo.firstKey() <= seqNo) {
            host.addBytesAboveGaps(-bytesByLastSeqNo.pollFirstEntry().getValue());
        }
    }
}
