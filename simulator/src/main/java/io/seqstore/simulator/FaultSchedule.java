package io.seqstore.simulator;

import io.seqstore.common.ShardId;
import io.seqstore.simulator.cluster.NodeProcess;
import io.seqstore.simulator.cluster.Scheduler;
import io.seqstore.simulator.cluster.SimulatedCluster;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides when and where faults occur: among bursts of requests, just after changes of the in-sync set, and at a few
 * protocol stages that each seed selects.
 */
final class FaultSchedule {
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final RandomFaults faults;
    private final RandomWorkload workload;
    private final Map<String, Double> faultProbabilitiesByStage = new HashMap<>();
    private SimulatedNode lastTarget;
    private int remainingFaultCount;

    /** The faults that may still follow the last independent one. */
    private int remainingFollowUpCount;

    FaultSchedule(SimulatedCluster cluster, RandomFaults faults) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.faults = faults;
        workload = new RandomWorkload(cluster);
        lastTarget = cluster.getNodes().getFirst();
    }

    void runFaults() {
        remainingFaultCount = scheduler.getRandom().nextInt(4, 40);
        double followUpProbability = scheduler.drawElement(List.of(0.0, 0.2, 0.5));
        double compactionProbability = scheduler.drawElement(List.of(0.0, 0.2, 0.8));
        cluster.getController().addShardListener((previous, shard) -> {
            if (shard.inSyncVersion() != previous.inSyncVersion() && drawFollowUp(followUpProbability)) {
                scheduleFaultInBurst(shard.shardId());
            }
        });
        cluster.setStageListener(this::onStage);
        while (remainingFaultCount > 0) {
            ShardId shardId = scheduler.drawElement(cluster.getShardIds());
            remainingFollowUpCount = scheduler.getRandom().nextInt(6);
            scheduleFaultInBurst(shardId);
            scheduler.runFor(scheduler.getRandom().nextInt(200));
            workload.scheduleBurst(shardId, 30);
            scheduler.runFor(scheduler.getRandom().nextInt(scheduler.drawBoolean(0.1) ? 2_500 : 400));
            for (SimulatedNode node : cluster.getNodes()) {
                NodeProcess process = node.findProcess();
                if (process != null && scheduler.drawBoolean(compactionProbability)) {
                    process.compactCopy(shardId);
                }
            }
        }
        remainingFollowUpCount = 0;
    }

    private void onStage(String stage, ShardId shardId, String nodeName, String peerName) {
        if (drawFollowUp(faultProbabilitiesByStage.computeIfAbsent(
                stage, _ -> scheduler.drawElement(List.of(0.0, 0.0, 0.0, 0.0, 0.05, 0.5))))) {
            scheduler.traceEvent("fault follows", stage, "on", nodeName);
            // Frequent stages would otherwise use up the faults before a rare one is reached.
            faultProbabilitiesByStage.computeIfPresent(stage, (_, probability) -> probability / 2);
            workload.scheduleBurst(shardId, 10);
            scheduleFault(shardId, scheduler.drawBoolean(0.5) ? nodeName : peerName, scheduler.drawMillis(15));
        }
    }

    private boolean drawFollowUp(double probability) {
        boolean drawn = remainingFollowUpCount > 0 && scheduler.drawBoolean(probability);
        remainingFollowUpCount -= drawn ? 1 : 0;
        return drawn;
    }

    private void scheduleFaultInBurst(ShardId shardId) {
        int spanMillis = scheduler.drawElement(List.of(4, 15, 60));
        workload.scheduleBurst(shardId, spanMillis);
        scheduleFault(
                shardId,
                cluster.getShard(shardId).primaryNode(),
                scheduler.getRandom().nextInt(spanMillis + 10));
    }

    private void scheduleFault(ShardId shardId, @Nullable String likelyNodeName, long delayMillis) {
        remainingFaultCount--;
        if (likelyNodeName != null && scheduler.drawBoolean(0.5)) {
            lastTarget = cluster.getNode(likelyNodeName);
        } else if (scheduler.drawBoolean(0.6)) {
            lastTarget = scheduler.drawElement(cluster.getNodes());
        }
        SimulatedNode target = lastTarget;
        scheduler.scheduleEvent(delayMillis, () -> faults.injectFault(shardId, target));
    }
}
