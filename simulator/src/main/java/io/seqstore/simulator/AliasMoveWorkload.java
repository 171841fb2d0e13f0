package io.seqstore.simulator;

import static io.seqstore.simulator.check.InvariantViolation.checkRule;

import io.seqstore.common.ShardId;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.controller.state.Command;
import io.seqstore.replication.primary.AliasFence;
import io.seqstore.replication.primary.PrimaryConfirmation;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.simulator.cluster.NodeProcess;
import io.seqstore.simulator.cluster.Reply;
import io.seqstore.simulator.cluster.Scheduler;
import io.seqstore.simulator.cluster.SimulatedCluster;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Takes aliases from the index, acknowledges each move as a coordinator does, and checks that no later write through such
 * an alias is acknowledged.
 */
final class AliasMoveWorkload {
    private static final long CONFIRMATION_POLL_MILLIS = 10;
    private static final String LOCK_KIND = "alias_move_lock";
    private static final int MAX_POLL_COUNT = 300;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final double moveProbability;
    private long acknowledgedEpoch;

    AliasMoveWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        scheduler = cluster.getScheduler();
        moveProbability = scheduler.drawElement(List.of(0.0, 0.0, 0.0, 0.1));
    }

    /** Sends {@code request}. In seeds that move aliases, it may go through one that was resolved before the last move. */
    Reply<WriteResults> sendWrite(ShardId shardId, WriteRequest request) {
        if (moveProbability == 0 || scheduler.drawBoolean(0.5)) {
            return cluster.getClient().sendWrite(shardId, request);
        }
        IndexMetadata index = cluster.getController().getMetadata().getIndex(shardId.indexId());
        if (scheduler.drawBoolean(moveProbability)) {
            startMove(index);
        }
        long epoch =
                Math.max(0, AliasFence.getEpoch(index) - scheduler.getRandom().nextInt(2));
        Reply<WriteResults> reply = cluster.getClient().sendWrite(shardId, request.withAliasEpoch(epoch));
        if (epoch < acknowledgedEpoch) {
            reply.addSuccessListener(results -> checkRefusal(request, results));
        }
        return reply;
    }

    private void checkRefusal(WriteRequest request, WriteResults results) {
        cluster.getCoverage().countState(Coverage.State.WRITE_THROUGH_MOVED_ALIAS);
        for (int index = 0; index < request.getItemCount(); index++) {
            checkRule(
                    AliasFence.isRefusal(results, index)
                            || (results.getOutcome(index) == WriteOutcome.FAILED
                                    && results.getFailure(index).getStatus() == 503),
                    "P7: a write through an alias was answered after the alias had moved",
                    request.getRequestId(),
                    results.getOutcome(index));
        }
    }

    /** Like the catalog, it makes the transaction conditional, because a delayed one would otherwise lower the epoch. */
    private void startMove(IndexMetadata index) {
        MetadataEntry lock = cluster.getController().getMetadata().findEntry(LOCK_KIND, index.name());
        MetadataChange lockChange = new MetadataChange.PutEntry(
                LOCK_KIND,
                index.name(),
                Long.toString(AliasFence.getEpoch(index)),
                lock == null ? MetadataEntry.ABSENT : lock.version());
        cluster.getController()
                .submitCommand(new Command.Transaction(
                        scheduler.getRandom().nextLong(), List.of(lockChange, AliasFence.createEpochChange(index))));
        pollConfirmation(index.indexId(), AliasFence.getEpoch(index) + 1, MAX_POLL_COUNT);
    }

    private void pollConfirmation(long indexId, long epoch, int remainingCount) {
        ClusterMetadata metadata = cluster.getController().getMetadata();
        IndexMetadata index = metadata.findIndex(indexId);
        if (index == null || remainingCount == 0) {
            return;
        }
        if (AliasFence.getEpoch(index) >= epoch
                && PrimaryConfirmation.isConfirmed(
                        metadata, index.getShardIds(), names -> selectInformedNodes(names, metadata))) {
            scheduler.traceEvent("alias move acknowledged, epoch", epoch);
            acknowledgedEpoch = Math.max(acknowledgedEpoch, epoch);
        } else {
            scheduler.scheduleEvent(
                    CONFIRMATION_POLL_MILLIS, () -> pollConfirmation(indexId, epoch, remainingCount - 1));
        }
    }

    private Set<String> selectInformedNodes(Set<String> nodeNames, ClusterMetadata metadata) {
        return nodeNames.stream()
                .filter(name -> {
                    NodeProcess process = cluster.getNode(name).findProcess();
                    return process != null && process.getMetadataVersion() >= metadata.getVersion();
                })
                .collect(Collectors.toSet());
    }
}
