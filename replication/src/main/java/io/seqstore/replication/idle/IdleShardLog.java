package io.seqstore.replication.idle;

import io.seqstore.common.ShardId;
import io.seqstore.common.TimeBounds;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.replication.idle.IdleShardChanges.Change;
import io.seqstore.replication.idle.IdleShardChanges.Cursor;
import io.seqstore.replication.port.CopyStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The declarations of one process's idle primaries, as a log that keeps the latest change of each shard. Thread-safe. */
public final class IdleShardLog {
    /** A primary that held no operation above {@code stableSeqNo}, while it was in sync in {@code inSyncVersion}. Compared by identity. */
    public static final class Candidate {
        private final ShardId shardId;
        private final long inSyncVersion;
        private final long stableSeqNo;

        private Candidate(ShardId shardId, long inSyncVersion, long stableSeqNo) {
            this.shardId = shardId;
            this.inSyncVersion = inSyncVersion;
            this.stableSeqNo = stableSeqNo;
        }

        public long getStableSeqNo() {
            return stableSeqNo;
        }
    }

    private final long logId;
    private final int maxRevocationCount;

    /** Includes the declared shards. Modified under the lock, and read without it on the write path. */
    private final Map<ShardId, Candidate> candidates = new ConcurrentHashMap<>();

    private final NavigableMap<Long, Change> changesByPosition = new TreeMap<>();
    private final Map<ShardId, Long> positionsByShard = new HashMap<>();
    private long lastPosition;

    /** The revocations up to this position have been dropped. */
    private long compactedPosition;

    /**
     * @param logId random
     * @param maxRevocationCount past this many revocations, the log drops them, and each coordinator needs a snapshot
     */
    public IdleShardLog(long logId, int maxRevocationCount) {
        this.logId = logId;
        this.maxRevocationCount = maxRevocationCount;
    }

    /**
     * Revokes any declaration of the shard, and returns a candidate for a new one unless the copy is no primary or has unstable
     * operations. Call on the shard's thread, with the host's current status and metadata.
     */
    public synchronized @Nullable Candidate registerCandidate(CopyStatus status, ShardMetadata shard) {
        revokeShard(shard.shardId());
        boolean isPrimary = status.primary() && status.term() == shard.primaryTerm() && shard.primaryNode() != null;
        if (!isPrimary || !status.heldSlots().isEmpty()) {
            return null;
        }
        Candidate candidate = new Candidate(shard.shardId(), shard.inSyncVersion(), status.globalCheckpoint());
        candidates.put(shard.shardId(), candidate);
        return candidate;
    }

    /** Declares the {@code bounds} of the operations through the candidate's stable number, unless it has been revoked. */
    public synchronized void declareShard(Candidate candidate, TimeBounds bounds) {
        if (candidate.equals(candidates.get(candidate.shardId))) {
            appendChange(new Change(candidate.shardId, candidate.inSyncVersion, bounds));
        }
    }

    /** Call on the shard's thread, before a copy without unstable operations stores a batch, and when it closes. */
    public void revokeShard(ShardId shardId) {
        if (candidates.containsKey(shardId)) {
            synchronized (this) {
                candidates.remove(shardId);
                if (positionsByShard.containsKey(shardId)) {
                    appendChange(new Change(shardId, 0, null));
                    compactIfDue();
                }
            }
        }
    }

    public synchronized IdleShardChanges readChanges(Cursor cursor) {
        boolean isSnapshot = cursor.logId() != logId || cursor.position() < compactedPosition;
        return new IdleShardChanges(
                new Cursor(logId, lastPosition),
                isSnapshot,
                List.copyOf(changesByPosition
                        .tailMap(isSnapshot ? 0 : cursor.position(), false)
                        .values()));
    }

    private void appendChange(Change change) {
        Long previousPosition = positionsByShard.put(change.shardId(), ++lastPosition);
        if (previousPosition != null) {
            changesByPosition.remove(previousPosition);
        }
        changesByPosition.put(lastPosition, change);
    }

    private void compactIfDue() {
        if (positionsByShard.size() - candidates.size() > maxRevocationCount) {
            changesByPosition.values().removeIf(change -> change.bounds() == null);
            positionsByShard.values().retainAll(changesByPosition.keySet());
            compactedPosition = lastPosition;
        }
    }
}
