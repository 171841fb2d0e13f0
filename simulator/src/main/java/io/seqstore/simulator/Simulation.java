package io.seqstore.simulator;

import io.seqstore.common.Release;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.controller.raft.RaftSettings;
import io.seqstore.controller.state.Command;
import io.seqstore.replication.port.ReplicationLimits;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.simulator.check.InvariantViolation;
import io.seqstore.simulator.cluster.ClusterSpec;
import io.seqstore.simulator.cluster.ControllerSpec;
import io.seqstore.simulator.cluster.Scheduler;
import io.seqstore.simulator.cluster.SimulatedCluster;
import io.seqstore.simulator.cluster.SimulatedNetwork;
import io.seqstore.simulator.cluster.SimulatedSearches;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One seeded run: a random cluster under random requests and faults, then repair and the checks of liveness. */
public final class Simulation {
    private Simulation() {}

    /** Runs {@code seed} and returns the states that it reached, or throws {@link InvariantViolation}. */
    public static Coverage runSeed(long seed, @Nullable Consumer<String> traceSink) {
        return runSeed(seed, Release.CURRENT.maxFeatureLevel(), traceSink);
    }

    static Coverage runSeed(long seed, int storageFeatureLevel, @Nullable Consumer<String> traceSink) {
        Scheduler scheduler = new Scheduler(seed, traceSink);
        SimulatedCluster cluster =
                SimulatedCluster.start(drawSpec(scheduler, seed), drawControllers(scheduler), scheduler);
        cluster.setStorageFeatureLevel(storageFeatureLevel);
        cluster.getNetwork().setDelayingLazyMessages(seed % 2 == 1);
        if (seed % 16 == 12) {
            cluster.startHealthMonitors();
        }
        SimulatedSearches.start(cluster, seed);
        runFaultsAndRepair(cluster, scheduler);
        return cluster.getCoverage();
    }

    private static void runFaultsAndRepair(SimulatedCluster cluster, Scheduler scheduler) {
        drawConditions(cluster, scheduler);
        scheduler.runFor(scheduler.drawBoolean(0.1) ? 0 : 400);
        RandomFaults faults = new RandomFaults(cluster);
        new FaultSchedule(cluster, faults).runFaults();
        if (scheduler.drawBoolean(0.05)) {
            cluster.getCoverage().countState(Coverage.State.INDEX_DELETION);
            MetadataChange deletion = new MetadataChange.DeleteIndex(
                    cluster.getShardIds().getFirst().indexId());
            cluster.getController()
                    .commitCommand(new Command.Transaction(scheduler.getRandom().nextLong(), List.of(deletion)));
        }
        scheduler.runFor(scheduler.drawMillis(200));
        scheduler.traceEvent("faults end");
        faults.repairCluster();
        cluster.getClient().setTiming(3_000, 0);
        cluster.getClient().setWrongClockProbability(0);
        new LivenessCheck(cluster).checkRecovery();
    }

    private static ClusterSpec drawSpec(Scheduler scheduler, long seed) {
        ReplicationLimits limits = new ReplicationLimits(
                // The largest window makes request ids old enough to expire after one promotion.
                scheduler.drawElement(List.of(RandomWorkload.MAX_ITEM_COUNT, 8, 32, ReplicationLimits.WINDOW, 1 << 20)),
                scheduler.drawElement(List.of(100, 1 << 20, 1 << 20)),
                scheduler.drawElement(List.of(1, 500, 1 << 20)),
                scheduler.drawElement(List.of(200, 1 << 20)),
                1 << 20,
                scheduler.drawElement(List.of(0, 2, 16_384)),
                // With a limit of 1 byte, a host accepts one range above a gap and discards the next.
                seed % 5 == 3 ? 1 : Long.MAX_VALUE);
        int replicaCount = scheduler.drawElement(List.of(0, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3));
        ClusterSpec spec = new ClusterSpec(
                Math.max(2, replicaCount + 1) + (scheduler.drawBoolean(0.4) ? 1 : 0),
                scheduler.drawBoolean(0.85) ? 1 : 2,
                replicaCount,
                Math.min(replicaCount + 1, scheduler.drawElement(List.of(1, 1, 1, 2, 2, 2, 2, 3))),
                scheduler.drawElement(List.of(20L, ClusterSpec.UNLIMITED_MILLIS)),
                scheduler.drawElement(List.of(0L, 300L, ClusterSpec.UNLIMITED_MILLIS)),
                scheduler.drawElement(List.of(0L, ClusterSpec.UNLIMITED_MILLIS)),
                limits);
        scheduler.traceEvent(spec);
        return spec;
    }

    /** Most seeds spend their time on the shards. A seed with Raft takes several times as long. */
    private static ControllerSpec drawControllers(Scheduler scheduler) {
        ControllerSpec spec = new ControllerSpec(
                scheduler.drawBoolean(0.9) ? 0 : scheduler.drawElement(List.of(1, 3, 3, 3, 3, 5)),
                scheduler.drawElement(List.of(8, 32, RaftSettings.DEFAULT_SNAPSHOT_INTERVAL)),
                scheduler.drawElement(List.of(-1L, 0L, 1_000L)));
        scheduler.traceEvent(spec);
        return spec;
    }

    private static void drawConditions(SimulatedCluster cluster, Scheduler scheduler) {
        List<Double> probabilities = List.of(0.0, 0.0, 0.02, 0.1, 0.2);
        cluster.getNetwork()
                .setConditions(new SimulatedNetwork.Conditions(
                        scheduler.drawElement(List.of(0, 3, 12)),
                        scheduler.drawElement(probabilities),
                        scheduler.drawElement(probabilities),
                        scheduler.drawElement(probabilities),
                        scheduler.drawElement(probabilities),
                        scheduler.drawElement(List.of(0.0, 0.5))));
        cluster.getClient()
                .setTiming(
                        scheduler.drawElement(List.of(40L, 400L, 3_000L)),
                        scheduler.drawElement(List.of(0L, 50L, 1_000L)));
        cluster.getClient().setWrongClockProbability(scheduler.drawElement(List.of(0.0, 0.0, 0.3, 1.0)));
        cluster.getNodes().forEach(node -> node.setWithholdingLogPositions(scheduler.drawBoolean(0.5)));
        cluster.getController().setBatchMillis(scheduler.drawElement(List.of(0, 10, 200)));
        cluster.getNodes().forEach(node -> node.setSyncMillis(scheduler.drawElement(List.of(0, 1, 10))));
    }
}
