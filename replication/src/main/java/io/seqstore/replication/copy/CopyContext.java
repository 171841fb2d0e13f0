package io.seqstore.replication.copy;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.replication.log.CopyLog;
import io.seqstore.replication.message.Payload;
import io.seqstore.replication.message.ShardMessage;
import io.seqstore.replication.port.CopyStore;
import io.seqstore.replication.port.ReplicationLimits;

/** The state and services of an open copy that outlive its roles. */
public final class CopyContext {
    /** A shard that refuses writes for lack of copies catches up this many times faster than the others. */
    private static final int URGENT_CATCH_UP_WEIGHT = 8;

    private final HostContext host;
    private final CopyExecutor executor;
    private final long copyId;
    private final CopyLog log;
    private final ReadQueue reads;
    private final RecoveryTracker recovery;
    private final AbsenceTimer absenceTimer;
    private ShardMetadata shard;
    private IndexMetadata index;

    // Derived from the metadata, whose lists and settings would cost every flush several cache misses.
    private boolean isInSync;
    private boolean isNamedPrimary;
    private boolean permitsWrites;
    private boolean hasEligibleCopies;
    private long gcDeletesMillis;

    public CopyContext(HostContext host, ShardMetadata shard, CopyStore store, CopyExecutor executor) {
        this.host = host;
        this.shard = shard;
        this.executor = executor;
        ShardId shardId = shard.shardId();
        index = host.getMetadata().getIndex(shardId.indexId());
        copyId = store.getState().copyId();
        log = new CopyLog(
                store,
                checkpoint -> host.getPorts().listener().onGlobalCheckpointAdvanced(shardId, checkpoint),
                () -> host.getPorts().listener().onBatchArrived(shardId));
        reads = new ReadQueue(host, shardId, log);
        recovery = new RecoveryTracker(host, shardId);
        absenceTimer = new AbsenceTimer(host, shard);
        deriveFields();
    }

    public void setShard(ShardMetadata newShard) {
        if (!newShard.equals(shard)) {
            absenceTimer.applyMetadata(newShard);
        }
        shard = newShard;
        index = host.getMetadata().getIndex(newShard.shardId().indexId());
        deriveFields();
    }

    private void deriveFields() {
        isInSync = shard.isInSync(getNodeName(), getIncarnation());
        isNamedPrimary = shard.isPrimary(getNodeName(), getIncarnation());
        permitsWrites = shard.permitsWrites(getMinInSyncCopies());
        hasEligibleCopies = !shard.eligibleCopies().isEmpty();
        gcDeletesMillis = index.settings().getGcDeletesMillis();
    }

    public void sendMessage(String nodeName, long replicaIncarnation, long sessionId, Payload payload) {
        sendMessage(nodeName, replicaIncarnation, sessionId, payload, false);
    }

    /** As {@link #sendMessage}, but may wait for a frame to the same node if {@code lazy}. */
    public void sendMessage(String nodeName, long replicaIncarnation, long sessionId, Payload payload, boolean lazy) {
        // Where only large packets are lost, a copy could otherwise be admitted between two stalls of the connection.
        if (host.isUnreachable(nodeName) && !(isInSync && getShard().findInSyncCopy(nodeName) != null)) {
            return;
        }
        ShardMessage message = new ShardMessage(getShardId(), log.getTerm(), replicaIncarnation, sessionId, payload);
        if (lazy) {
            host.getPorts().outbox().sendMessageLazily(nodeName, message);
        } else {
            host.getPorts().outbox().sendMessage(nodeName, message);
        }
    }

    /** Returns whether the metadata lists this copy as in sync in its present incarnation. */
    public boolean isInSync() {
        return isInSync;
    }

    /** Returns whether the metadata names this copy, in its present incarnation, as the primary. */
    public boolean isNamedPrimary() {
        return isNamedPrimary;
    }

    public long getGcDeletesMillis() {
        return gcDeletesMillis;
    }

    public boolean permitsWrites() {
        return permitsWrites;
    }

    public boolean hasEligibleCopies() {
        return hasEligibleCopies;
    }

    public int getMinInSyncCopies() {
        return index.settings().getMinInSyncCopies();
    }

    public int getCatchUpWeight() {
        if (isInSync() || host.getReplayTracker().hasFinished(getShardId())) {
            return 0;
        }
        return permitsWrites() ? 1 : URGENT_CATCH_UP_WEIGHT;
    }

    public HostContext getHost() {
        return host;
    }

    public CopyExecutor getExecutor() {
        return executor;
    }

    public ReplicationLimits getLimits() {
        return host.getConfig().limits();
    }

    public long getNowMillis() {
        return host.getNowMillis();
    }

    public String getNodeName() {
        return host.getConfig().nodeName();
    }

    public long getIncarnation() {
        return host.getConfig().incarnation();
    }

    public long getCopyId() {
        return copyId;
    }

    public ShardId getShardId() {
        return shard.shardId();
    }

    public ShardMetadata getShard() {
        return shard;
    }

    public IndexMetadata getIndex() {
        return index;
    }

    public CopyLog getLog() {
        return log;
    }

    public ReadQueue getReads() {
        return reads;
    }

    public RecoveryTracker getRecovery() {
        return recovery;
    }

    public AbsenceTimer getAbsenceTimer() {
        return absenceTimer;
    }
}
