package io.seqstore.simulator.cluster;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.controller.ControllerClient;
import io.seqstore.replication.ShardHost;
import io.seqstore.replication.health.HealthPolicy;
import io.seqstore.replication.health.HealthPolicy.Decision;
import io.seqstore.replication.health.HealthVerdict;
import io.seqstore.replication.health.KeepAlive;
import io.seqstore.replication.health.NodeLoad;
import io.seqstore.replication.health.NodeSample;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Drives the production {@link HealthPolicy} of one process. Like a server's monitor, it runs while the shard thread is blocked. */
public final class SimulatedHealthMonitor {
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final String nodeName;
    private final NodeProcess process;
    private final HealthPolicy policy;
    private final SimulatedRoutes routes;
    private final Map<String, NodeLoad> peerLoads = new TreeMap<>();
    private Decision decision = Decision.INITIAL;
    private long lastTickMillis;
    private double runMillis;
    private double runQueueMillis;
    private double runShare;
    private double runQueueShare;
    private double waitingThreadsPerProcessor;
    private long lastAccountingMillis;
    private int backlogPercent;
    private int congestedLinkCount;
    private int overloadSampleCount;

    SimulatedHealthMonitor(SimulatedCluster cluster, String nodeName, NodeProcess process) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.nodeName = nodeName;
        this.process = process;
        policy = new HealthPolicy(nodeName);
        lastTickMillis = scheduler.getNowMillis();
        ControllerClient client = process.getControlClient().getClient();
        client.setImpairedPeers(
                () -> getVerdict().impairedPeers(), () -> getVerdict().findOutlierPeers());
        routes = new SimulatedRoutes(cluster, nodeName, process);
        client.setUnreachablePeers(routes::getUnreachablePeers);
        client.setShardThreadStalled(() -> decision.isLoopStalled(scheduler.getNowMillis() - lastTickMillis));
        scheduleSample();
    }

    /** Sets the shares of the time for which the shard thread runs, and waits for a processor. */
    public void setCpuShares(double newRunShare, double newRunQueueShare) {
        accountCpuTime();
        runShare = newRunShare;
        runQueueShare = newRunQueueShare;
    }

    public void setWaitingThreadsPerProcessor(double threadCount) {
        waitingThreadsPerProcessor = threadCount;
    }

    public void setBacklogPercent(int percent) {
        backlogPercent = percent;
    }

    public void setCongestedLinkCount(int linkCount) {
        congestedLinkCount = linkCount;
    }

    public HealthVerdict getVerdict() {
        return decision.verdict();
    }

    public SimulatedRoutes getRoutes() {
        return routes;
    }

    public int getOverloadSampleCount() {
        return overloadSampleCount;
    }

    NodeLoad getLoad() {
        return decision.load();
    }

    void recordPeerLoad(String peerName, NodeLoad load) {
        peerLoads.put(peerName, load);
    }

    void onTick(ShardHost host) {
        lastTickMillis = scheduler.getNowMillis();
        policy.watchNodes(host.drainLaggingNodes(), lastTickMillis);
        host.setHealthVerdict(getVerdict());
        host.setUnreachableNodes(decision.unroutedPeers());
    }

    private void accountCpuTime() {
        long elapsedMillis = scheduler.getNowMillis() - lastAccountingMillis;
        lastAccountingMillis += elapsedMillis;
        runMillis += runShare * (double) elapsedMillis;
        runQueueMillis += runQueueShare * (double) elapsedMillis;
    }

    private void scheduleSample() {
        scheduler.scheduleEvent(
                HealthPolicy.SAMPLE_INTERVAL_MILLIS,
                () -> process.runOnOtherThread(() -> {
                    evaluateSample();
                    scheduleSample();
                }));
    }

    private void evaluateSample() {
        accountCpuTime();
        ClusterMetadata metadata = process.getControlClient().getClient().getMetadata();
        policy.setUnreachablePeers(routes.getUnreachablePeers().nodeNames());
        decision = policy.evaluateSample(new NodeSample(
                scheduler.getNowMillis(),
                List.of(new NodeSample.Loop((long) runMillis, (long) runQueueMillis, lastTickMillis)),
                0,
                waitingThreadsPerProcessor,
                backlogPercent,
                congestedLinkCount,
                process.getDurablePosition(),
                process.getStorage().getAppendedPosition(),
                Map.copyOf(peerLoads),
                metadata,
                cluster.getShardIds().stream()
                        .filter(shardId -> process.findStore(shardId) != null)
                        .toList()));
        if (decision.shortOfCapacity()) {
            process.getControlClient().getClient().recordLoad();
        }
        overloadSampleCount += getVerdict().overloaded() ? 1 : 0;
        decision.pingTargets().forEach(this::sendPing);
        // A server polls the peers under load, since that can stop their frames.
        peerLoads.values().removeIf(NodeLoad.NONE::equals);
        peerLoads.keySet().forEach(this::pollPeer);
        KeepAlive keepAlive =
                KeepAlive.readFrom(decision.createKeepAlive().encode().toReader());
        for (String target : decision.keepAliveTargets()) {
            sendMessage(target, peer -> peer.policy.recordKeepAlive(nodeName, keepAlive, scheduler.getNowMillis()));
        }
        decision.silentReplicaNodes().forEach(silentNode -> process.runOnHost(host -> host.onPeerSilent(silentNode)));
    }

    private void sendPing(String peerName) {
        var _ = pollPeer(peerName).thenAccept(roundTripMillis -> policy.recordPing(peerName, roundTripMillis));
    }

    /** Completes with the round trip. */
    private CompletableFuture<Long> pollPeer(String peerName) {
        long sendMillis = scheduler.getNowMillis();
        CompletableFuture<NodeLoad> answer = new CompletableFuture<>();
        sendMessage(peerName, peer -> {
            NodeLoad load = peer.getLoad();
            cluster.getNetwork()
                    .sendResponse(peerName, nodeName, () -> process.runOnOtherThread(() -> answer.complete(load)));
        });
        scheduler.scheduleEvent(
                HealthPolicy.PING_TIMEOUT_MILLIS, () -> process.runOnOtherThread(() -> answer.complete(NodeLoad.NONE)));
        return answer.thenApply(load -> {
            recordPeerLoad(peerName, load);
            return scheduler.getNowMillis() - sendMillis;
        });
    }

    private void sendMessage(String peerName, Consumer<SimulatedHealthMonitor> handler) {
        cluster.getNetwork().sendAtMostOnce(nodeName, peerName, () -> {
            NodeProcess receiver = cluster.getNode(peerName).findProcess();
            SimulatedHealthMonitor monitor = receiver == null ? null : receiver.findHealthMonitor();
            if (receiver != null && monitor != null) {
                receiver.runOnOtherThread(() -> handler.accept(monitor));
            }
        });
    }
}
