package io.seqstore.replication.primary;

import io.seqstore.common.metadata.InSyncRequest;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.replication.copy.CopyContext;
import io.seqstore.replication.copy.Role;
import io.seqstore.replication.message.ShardMessage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A former primary whose stable history another copy contradicts. Either may lack acknowledged writes, so it answers nothing,
 * and has the controller revoke the primary, also one that has succeeded it meanwhile.
 */
public final class ConflictRole implements Role {
    private static final Logger LOG = LoggerFactory.getLogger(ConflictRole.class);

    private final CopyContext copy;
    private final String conflictNode;
    private final String reason;
    private long requestedInSyncVersion = -1;

    public ConflictRole(CopyContext copy, String conflictNode) {
        this.copy = copy;
        this.conflictNode = conflictNode;
        reason = "history conflict with the copy on node " + conflictNode;
        LOG.error(
                "shard {} stops answering in term {}: {}",
                copy.getShardId(),
                copy.getLog().getTerm(),
                reason);
    }

    @Override
    public void onMessage(String senderNode, ShardMessage message) {}

    @Override
    public void requestBarrier(long barrierId) {}

    @Override
    public void flush() {
        copy.getReads().failAllReads(reason);
        ShardMetadata shard = copy.getShard();
        if (shard.primaryNode() != null && shard.inSyncVersion() != requestedInSyncVersion) {
            requestedInSyncVersion = shard.inSyncVersion();
            copy.getHost()
                    .getPorts()
                    .controller()
                    .submitInSyncRequest(new InSyncRequest(
                            shard.shardId(),
                            shard.primaryTerm(),
                            shard.inSyncVersion(),
                            shard.inSyncCopies(),
                            shard.eligibleCopies(),
                            null,
                            conflictNode));
        }
    }

    @Override
    public void tick() {}

    @Override
    public boolean isIdle() {
        return true;
    }

    @Override
    public void close(String closeReason) {}
}
