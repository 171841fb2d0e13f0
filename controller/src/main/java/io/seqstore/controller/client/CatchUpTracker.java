package io.seqstore.controller.client;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.port.EventLoop;
import io.seqstore.controller.state.Command;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Follows the copies of one incarnation that have {@link AssignedCopy#indexBehind}, and reports those that have caught up. */
public final class CatchUpTracker {
    private static final long POLL_INTERVAL_MILLIS = 250;

    /** A copy may take hours to rebuild, or never be admitted, while its node coordinates requests well. */
    private static final long CATCH_UP_TIMEOUT_MILLIS = 30_000;

    private final String nodeName;
    private final long incarnation;
    private final EventLoop loop;
    private final ShardRequestBatcher requests;
    private final Predicate<ShardId> isIndexCurrent;
    private final Set<ShardId> behindShardIds = new TreeSet<>();
    private ClusterMetadata metadata = ClusterMetadata.EMPTY;
    private boolean polling;
    private volatile boolean caughtUp;

    public CatchUpTracker(
            String nodeName,
            long incarnation,
            EventLoop loop,
            ShardRequestBatcher requests,
            Predicate<ShardId> isIndexCurrent) {
        this.nodeName = nodeName;
        this.incarnation = incarnation;
        this.loop = loop;
        this.requests = requests;
        this.isIndexCurrent = isIndexCurrent;
        loop.schedule(CATCH_UP_TIMEOUT_MILLIS, () -> caughtUp = true);
    }

    /** Returns whether at some time no local copy was behind another node's, or the timeout has passed. Thread-safe. */
    public boolean hasCaughtUp() {
        return caughtUp;
    }

    public void followMetadata(ClusterMetadata updated, MetadataDelta delta) {
        metadata = updated;
        delta.changedShards().stream()
                .map(ShardMetadata::shardId)
                .filter(this::isBehind)
                .forEach(behindShardIds::add);
        if (!polling) {
            pollCopies();
        }
    }

    private void pollCopies() {
        behindShardIds.removeIf(shardId -> !isBehind(shardId));
        boolean behindPeer = false;
        for (ShardId shardId : behindShardIds) {
            ShardMetadata shard = metadata.getShard(shardId);
            behindPeer |=
                    shard.inSyncCopies().stream().anyMatch(copy -> metadata.isCopySearchReady(shard, copy.nodeName()));
            if (shard.isInSync(nodeName, incarnation) && isIndexCurrent.test(shardId)) {
                requests.submitCommand(shardId, new Command.MarkSearchReady(shardId, nodeName, incarnation));
            }
        }
        if (!behindPeer) {
            caughtUp = true;
        }
        polling = !behindShardIds.isEmpty();
        if (polling) {
            loop.schedule(POLL_INTERVAL_MILLIS, this::pollCopies);
        }
    }

    private boolean isBehind(ShardId shardId) {
        ShardMetadata shard = metadata.findShard(shardId);
        AssignedCopy copy = shard == null ? null : shard.findAssignedCopy(nodeName);
        return copy != null && copy.indexBehind();
    }
}
