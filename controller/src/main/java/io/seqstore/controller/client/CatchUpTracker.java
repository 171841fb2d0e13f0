package io.seqstore.controller.client;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.port.EventLoop;
import io.seqstore.controller.state.Command;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the copies of one incarnation that have {@link AssignedCopy#indexBehind}, and reports each one whose search index has
 * caught up or has stopped gaining on its shard. So every in-sync copy becomes search-ready. Confined to its event loop.
 */
public final class CatchUpTracker {
    private static final Logger LOG = LoggerFactory.getLogger(CatchUpTracker.class);
    private static final long POLL_INTERVAL_MILLIS = 250;

    /** Far above one indexing task plus the pause of indexing while the node's other copies catch up. */
    private static final long STALL_TIMEOUT_MILLIS = 120_000;

    /** The total time per incarnation for which copies that are in sync keep searches off the node while its other copies replay. */
    private static final long MAX_DEFERRAL_MILLIS = 10_000;

    /** Since the copy's admission. Polls are counted, so a pause of this process is no stall. */
    private static final class Progress {
        long minBacklog = Long.MAX_VALUE;
        long stalledMillis;

        boolean isFinished() {
            return minBacklog == 0 || stalledMillis >= STALL_TIMEOUT_MILLIS;
        }
    }

    private final String nodeName;
    private final long incarnation;
    private final EventLoop loop;
    private final ShardRequestBatcher requests;
    private final ToLongFunction<ShardId> indexBacklog;
    private final Map<ShardId, Progress> progressByShard = new TreeMap<>();
    private ClusterMetadata metadata = ClusterMetadata.EMPTY;
    private boolean polling;
    private long deferralMillis;

    /** {@code indexBacklog} returns the operations that the search index of an in-sync copy lacks, or 0 once it has caught up. */
    public CatchUpTracker(
            String nodeName,
            long incarnation,
            EventLoop loop,
            ShardRequestBatcher requests,
            ToLongFunction<ShardId> indexBacklog) {
        this.nodeName = nodeName;
        this.incarnation = incarnation;
        this.loop = loop;
        this.requests = requests;
        this.indexBacklog = indexBacklog;
    }

    public void followMetadata(ClusterMetadata updated, MetadataDelta delta) {
        metadata = updated;
        delta.changedShards().stream()
                .map(ShardMetadata::shardId)
                .filter(this::isBehind)
                .forEach(shardId -> progressByShard.putIfAbsent(shardId, new Progress()));
        if (!polling) {
            pollCopies();
        }
    }

    private void pollCopies() {
        progressByShard.keySet().removeIf(shardId -> !isBehind(shardId));
        if (deferralMillis < MAX_DEFERRAL_MILLIS
                && !progressByShard.keySet().stream().allMatch(this::isInSync)) {
            deferralMillis += POLL_INTERVAL_MILLIS;
        } else {
            progressByShard.replaceAll(
                    (shardId, progress) -> isInSync(shardId) ? pollCopy(shardId, progress) : new Progress());
        }
        polling = !progressByShard.isEmpty();
        if (polling) {
            loop.schedule(POLL_INTERVAL_MILLIS, this::pollCopies);
        }
    }

    private Progress pollCopy(ShardId shardId, Progress progress) {
        if (!progress.isFinished()) {
            long backlog = indexBacklog.applyAsLong(shardId);
            progress.stalledMillis = backlog < progress.minBacklog ? 0 : progress.stalledMillis + POLL_INTERVAL_MILLIS;
            progress.minBacklog = Math.min(progress.minBacklog, backlog);
            if (progress.stalledMillis >= STALL_TIMEOUT_MILLIS) {
                LOG.warn(
                        "{} counts as search-ready, because its indexing backlog of {} operations has not shrunk for {} ms",
                        metadata.describeShard(shardId),
                        backlog,
                        STALL_TIMEOUT_MILLIS);
            }
        }
        // The controller ignores a report that meets a short absence from the in-sync set, so it is repeated.
        if (progress.isFinished()) {
            requests.submitCommand(shardId, new Command.MarkSearchReady(shardId, nodeName, incarnation));
        }
        return progress;
    }

    private boolean isInSync(ShardId shardId) {
        return metadata.getShard(shardId).isInSync(nodeName, incarnation);
    }

    private boolean isBehind(ShardId shardId) {
        ShardMetadata shard = metadata.findShard(shardId);
        AssignedCopy copy = shard == null ? null : shard.findAssignedCopy(nodeName);
        return copy != null && copy.indexBehind();
    }
}
