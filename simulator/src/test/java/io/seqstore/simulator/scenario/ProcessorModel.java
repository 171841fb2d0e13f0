package io.seqstore.simulator.scenario;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.simulator.cluster.SimulatedCluster;
import io.seqstore.simulator.cluster.SimulatedHealthMonitor;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.random.RandomGenerator;

/**
 * The finite processor time of one node. Clients' work is refused once the queue is full, but that of a promotion or a catch-up is
 * not. The longer the queue, the more threads wait, and the longer are the delays of messages and the pauses of the process.
 * Work is measured in milliseconds of all the node's processors.
 */
final class ProcessorModel {
    private static final long STEP_MILLIS = 100;
    private static final double MAX_CLIENT_QUEUE_MILLIS = 3_000;
    private static final double MAX_DELAYING_QUEUE_MILLIS = 6_000;

    /** A primary indexes, so it costs as much as its two replicas together. */
    private static final int PRIMARY_WEIGHT = 2;

    private static final double PROMOTION_MILLIS = 2_000;
    private static final double CATCH_UP_MILLIS = 200;

    // These three are per waiting thread per processor, of which there is one for each second of the queue.
    private static final double RUN_QUEUE_SHARE = 0.1;
    private static final double MEAN_MESSAGE_DELAY_MILLIS = 40;
    private static final double MEAN_PAUSE_MILLIS = 60;

    private static final double PAUSE_PROBABILITY = 0.05;
    private static final double SHARD_THREAD_SHARE = 0.2;

    private final SimulatedCluster cluster;
    private final SimulatedNode node;
    private final RandomGenerator random;
    private final double withheldShare;
    private boolean reportingWaitingThreads = true;
    private double offeredShare;
    private double queueMillis;
    private double acceptedMillis;
    private boolean stopped;

    /** @param withheldShare the share of the processors that the host gives to other machines */
    ProcessorModel(SimulatedCluster cluster, SimulatedNode node, double withheldShare, RandomGenerator random) {
        this.cluster = cluster;
        this.node = node;
        this.withheldShare = withheldShare;
        this.random = random;
        cluster.getController().addShardListener(this::chargeChange);
        cluster.getScheduler().scheduleRepeatedly(STEP_MILLIS, () -> {
            if (!stopped) {
                runStep();
            }
            return !stopped;
        });
    }

    /** Sets the clients' demand, as a share of what the nodes could do if their hosts withheld nothing. */
    void setOfferedShare(double share) {
        offeredShare = share;
    }

    /** Leaves the health policy with the times of the shard thread as its only evidence of this load. */
    void hideWaitingThreads() {
        reportingWaitingThreads = false;
    }

    double getAcceptedMillis() {
        return acceptedMillis;
    }

    /** Ends the model's influence, so that a test can inject a fault. */
    void stopModel() {
        stopped = true;
    }

    private void chargeChange(ShardMetadata before, ShardMetadata after) {
        String name = node.getName();
        if (after.primaryTerm() > before.primaryTerm() && name.equals(after.primaryNode())) {
            queueMillis += PROMOTION_MILLIS;
        }
        if (before.findInSyncCopy(name) == null && after.findInSyncCopy(name) != null) {
            queueMillis += CATCH_UP_MILLIS;
        }
    }

    private void runStep() {
        double clientMillis = Math.clamp(
                MAX_CLIENT_QUEUE_MILLIS - queueMillis, 0, STEP_MILLIS * offeredShare * computeRelativeWeight());
        acceptedMillis += clientMillis;
        queueMillis = Math.max(0, queueMillis + clientMillis - STEP_MILLIS * (1 - withheldShare));

        double waitingThreads = Math.min(MAX_DELAYING_QUEUE_MILLIS, queueMillis / (1 - withheldShare)) / 1_000;
        SimulatedHealthMonitor monitor = requireNonNull(node.getProcess().findHealthMonitor());
        monitor.setWaitingThreadsPerProcessor(reportingWaitingThreads ? waitingThreads : 0);
        monitor.setCpuShares(SHARD_THREAD_SHARE, RUN_QUEUE_SHARE * waitingThreads);
        long delayMillis = (long) (MEAN_MESSAGE_DELAY_MILLIS * waitingThreads * random.nextExponential());
        cluster.getNodes().forEach(peer -> cluster.getNetwork().delayLink(node.getName(), peer.getName(), delayMillis));
        if (random.nextDouble() < PAUSE_PROBABILITY && !node.getProcess().isPaused()) {
            node.getProcess().setPaused(true);
            cluster.getScheduler()
                    .scheduleEvent((long) (MEAN_PAUSE_MILLIS * waitingThreads * random.nextExponential()), () -> {
                        if (!stopped) {
                            node.getProcess().setPaused(false);
                        }
                    });
        }
    }

    /** Returns the node's work relative to that of a node in a balanced cluster. */
    private double computeRelativeWeight() {
        int weight = 0;
        for (ShardMetadata shard : cluster.getController().getMetadata().getShardsOfNode(node.getName())) {
            if (shard.findInSyncCopy(node.getName()) != null) {
                weight += node.getName().equals(shard.primaryNode()) ? PRIMARY_WEIGHT : 1;
            }
        }
        int shardWeight = PRIMARY_WEIGHT + cluster.getSpec().replicaCount();
        return (double) (weight * cluster.getNodes().size())
                / (shardWeight * cluster.getSpec().shardCount());
    }
}
