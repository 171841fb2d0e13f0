package io.seqstore.simulator;

import io.seqstore.common.ShardId;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.state.Command;
import io.seqstore.replication.port.ReplicationLimits;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.simulator.check.InvariantViolation;
import io.seqstore.simulator.cluster.ClusterSpec;
import io.seqstore.simulator.cluster.NodeProcess;
import io.seqstore.simulator.cluster.Reply;
import io.seqstore.simulator.cluster.Scheduler;
import io.seqstore.simulator.cluster.SimulatedClient;
import io.seqstore.simulator.cluster.SimulatedCluster;
import io.seqstore.simulator.cluster.SimulatedNetwork;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One seeded run: a random cluster under random requests and faults, then repair, convergence and a last write. */
public final class Simulation {
    private static final long SETTLE_MILLIS = 100;

    private final Scheduler scheduler;
    private final SimulatedCluster cluster;

    private Simulation(long seed, @Nullable Consumer<String> traceSink) {
        scheduler = new Scheduler(seed, traceSink);
        cluster = SimulatedCluster.start(drawSpec(scheduler), scheduler);
    }

    /** Runs {@code seed} and returns the states that it reached, or throws {@link InvariantViolation}. */
    public static Coverage runSeed(long seed, @Nullable Consumer<String> traceSink) {
        Simulation simulation = new Simulation(seed, traceSink);
        simulation.runFaults();
        simulation.checkRecovery();
        return simulation.cluster.getCoverage();
    }

    private static ClusterSpec drawSpec(Scheduler scheduler) {
        ReplicationLimits limits = new ReplicationLimits(
                scheduler.drawElement(List.of(RandomWorkload.MAX_ITEM_COUNT, 8, 32, ReplicationLimits.WINDOW)),
                scheduler.drawElement(List.of(100, 1 << 20, 1 << 20)),
                scheduler.drawElement(List.of(500, 1 << 20)),
                scheduler.drawElement(List.of(200, 1 << 20)),
                1 << 20,
                16_384);
        int replicaCount = scheduler.drawBoolean(0.85) ? 2 : 1;
        ClusterSpec spec = new ClusterSpec(
                scheduler.drawBoolean(0.7) ? 3 : 4,
                scheduler.drawBoolean(0.85) ? 1 : 2,
                replicaCount,
                scheduler.drawBoolean(0.7) ? replicaCount : 1,
                scheduler.drawElement(List.of(20L, ClusterSpec.UNLIMITED_MILLIS)),
                scheduler.drawElement(List.of(300L, ClusterSpec.UNLIMITED_MILLIS)),
                limits);
        scheduler.traceEvent(spec);
        return spec;
    }

    private void runFaults() {
        List<Double> probabilities = List.of(0.0, 0.02, 0.1, 0.2);
        cluster.getNetwork()
                .setConditions(new SimulatedNetwork.Conditions(
                        scheduler.drawElement(List.of(0, 3, 12)),
                        scheduler.drawElement(probabilities),
                        scheduler.drawElement(probabilities),
                        scheduler.drawElement(probabilities)));
        cluster.getClient()
                .setTiming(
                        scheduler.drawElement(List.of(40L, 400L, 3_000L)),
                        scheduler.drawElement(List.of(0L, 50L, 1_000L)));
        cluster.getNodes().forEach(node -> node.setSyncMillis(scheduler.drawElement(List.of(0, 1, 10))));
        scheduler.runFor(scheduler.drawBoolean(0.1) ? 0 : 400);
        RandomWorkload workload = new RandomWorkload(cluster);
        RandomFaults faults =
                new RandomFaults(cluster, workload, scheduler.getRandom().nextInt(2, 10));
        while (faults.hasRemainingFaults()) {
            ShardId shardId = scheduler.drawElement(cluster.getShardIds());
            faults.scheduleFault(shardId);
            scheduler.runFor(scheduler.getRandom().nextInt(300));
            workload.scheduleBurst(shardId, 30);
            scheduler.runFor(scheduler.getRandom().nextInt(scheduler.drawBoolean(0.2) ? 2_500 : 500));
            NodeProcess process = scheduler.drawElement(cluster.getNodes()).findProcess();
            if (process != null && scheduler.drawBoolean(0.5)) {
                process.compactCopy(shardId);
            }
        }
        scheduler.runFor(SETTLE_MILLIS);
        scheduler.traceEvent("faults end");
        faults.repairCluster();
        cluster.getClient().setTiming(3_000, 0);
    }

    private void checkRecovery() {
        cluster.runUntil("all writes are answered", () -> !cluster.getClient().hasPendingWrites());
        scheduler.scheduleRepeatedly(500, () -> {
            // A graceful stop can end after the repair.
            cluster.getNodes().forEach(SimulatedNode::startProcess);
            cluster.getShardIds().forEach(this::forcePromotionIfLost);
            return true;
        });
        cluster.runUntilConverged();
        for (ShardId shardId : cluster.getShardIds()) {
            SimulatedClient client = cluster.getClient();
            Reply<WriteResults> reply =
                    client.sendWrite(shardId, client.createRequest(shardId, List.of(WriteItem.GENERATED)));
            cluster.runUntil("the last write is answered", reply::isDone);
            InvariantViolation.checkRule(
                    reply.getFailure() == null, "P6: a repaired shard refuses writes", reply.getFailure());
        }
        cluster.runUntil("idle shards send nothing", this::isSilentForOneSecond);
    }

    private boolean isSilentForOneSecond() {
        long messageCount = cluster.getNetwork().getShardMessageCount();
        scheduler.runFor(1_000);
        return cluster.getNetwork().getShardMessageCount() == messageCount;
    }

    /** Acts as the operator when the disks of all in-sync copies are gone. */
    private void forcePromotionIfLost(ShardId shardId) {
        ShardMetadata shard = cluster.getShard(shardId);
        if (shard.primaryTerm() > 0
                && shard.primaryNode() == null
                && !cluster.getChecker().hasSurvivingCopy(shard)) {
            cluster.getCoverage().countState(Coverage.State.FORCED_PROMOTION);
            cluster.getModel(shardId).abandonHistory();
            cluster.getController()
                    .commitCommand(new Command.PromoteStaleCopy(
                            shardId,
                            shard.historyId(),
                            scheduler.drawElement(cluster.getNodes()).getName()));
        }
    }
}
