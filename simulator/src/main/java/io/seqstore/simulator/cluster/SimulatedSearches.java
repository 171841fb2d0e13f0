package io.seqstore.simulator.cluster;

import static io.seqstore.simulator.check.InvariantViolation.checkRule;

import io.seqstore.common.ShardId;
import io.seqstore.common.TimeBounds;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.replication.idle.IdleShardChanges;
import io.seqstore.replication.idle.IdleShardLog;
import io.seqstore.replication.idle.IdleShardTable;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.simulator.check.ShardModel;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Has primaries declare themselves idle, and a coordinator search with the production {@link IdleShardTable}. The timestamp of an
 * operation is its sequence number. It has its own random numbers and changes no node, so a seed has the same faults without it.
 */
public final class SimulatedSearches {
    private static final long INTERVAL_MILLIS = 20;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final int searchesPerMetadataUpdate;
    private final IdleShardTable table = new IdleShardTable();
    private ClusterMetadata tableMetadata = ClusterMetadata.EMPTY;

    private SimulatedSearches(SimulatedCluster cluster, long seed) {
        this.cluster = cluster;
        scheduler = cluster.getScheduler();
        random = new SplittableRandom(seed);
        searchesPerMetadataUpdate = random.nextInt(4) == 0 ? 50 : 1;
    }

    /** Runs until the index is deleted. */
    public static void start(SimulatedCluster cluster, long seed) {
        SimulatedSearches searches = new SimulatedSearches(cluster, seed);
        searches.scheduler.scheduleRepeatedly(INTERVAL_MILLIS, () -> {
            if (cluster.hasIndex()) {
                ShardId shardId = cluster.getShardIds()
                        .get(searches.random.nextInt(cluster.getShardIds().size()));
                cluster.getNodes().forEach(node -> searches.scheduleAction(() -> searches.declareShard(node, shardId)));
                searches.startSearch(shardId);
            }
            return cluster.hasIndex();
        });
    }

    /** Most delays are short, and some outlast a failover. */
    private void scheduleAction(Runnable action) {
        scheduler.scheduleEvent(random.nextLong(1 + (2_048 >> random.nextInt(12))), action);
    }

    private void declareShard(SimulatedNode node, ShardId shardId) {
        NodeProcess process = node.findProcess();
        IdleShardLog.Candidate candidate =
                process == null || random.nextInt(4) > 0 ? null : process.registerIdleCandidate(shardId);
        if (process != null && candidate != null) {
            scheduleAction(() ->
                    process.getIdleShardLog().declareShard(candidate, new TimeBounds(-1, candidate.getStableSeqNo())));
        }
    }

    private void startSearch(ShardId shardId) {
        ShardModel model = cluster.getModel(shardId);
        long acknowledgedSeqNo = model.getHighestAcknowledgedSeqNo();
        ClusterMetadata confirmed = cluster.getController().getMetadata();
        if (random.nextInt(searchesPerMetadataUpdate) == 0) {
            scheduleAction(() -> applyMetadata(confirmed));
        }
        Set<IdleShardTable.LogReplica> answeredLogs = new HashSet<>();
        for (SimulatedNode node : cluster.getNodes()) {
            IdleShardTable.Poll poll = table.createPoll(node.getName());
            scheduleAction(() -> answerPoll(node, poll, answeredLogs));
        }
        scheduleAction(() -> {
            if (tableMetadata.findShard(shardId) == null) {
                return;
            }
            TimeBounds bounds = table.createEvidence(answeredLogs, confirmed.getVersion())
                    .getBounds(new IdleShardTable.Entry[] {table.getEntry(shardId)})[0];
            if (!bounds.equals(TimeBounds.ALL) && acknowledgedSeqNo >= 0 && !model.isAbandoned()) {
                cluster.getCoverage().countState(Coverage.State.IDLE_SHARD_OMITTED);
                checkRule(
                        bounds.maxMillis() >= acknowledgedSeqNo,
                        "P7: the bounds of an idle shard miss an acknowledged write",
                        bounds,
                        acknowledgedSeqNo);
            }
        });
    }

    /** A node answers whatever its links to the others, which is the worst case. */
    private void answerPoll(SimulatedNode node, IdleShardTable.Poll poll, Set<IdleShardTable.LogReplica> answeredLogs) {
        NodeProcess process = node.findProcess();
        if (process == null || process.isPaused()) {
            return;
        }
        var response = process.getIdleShardLog().readChanges(poll.cursor()).encode();
        scheduleAction(() -> {
            IdleShardTable.LogReplica log = table.applyAnswer(poll, IdleShardChanges.readFrom(response.toReader()));
            if (log != null) {
                answeredLogs.add(log);
            }
        });
    }

    private void applyMetadata(ClusterMetadata metadata) {
        if (metadata.getVersion() > tableMetadata.getVersion()) {
            table.applyMetadata(metadata, metadata.computeDeltaFrom(tableMetadata));
            tableMetadata = metadata;
        }
    }
}
