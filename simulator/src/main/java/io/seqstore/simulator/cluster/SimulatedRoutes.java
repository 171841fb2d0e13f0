package io.seqstore.simulator.cluster;

import io.seqstore.common.UnreachablePeers;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.replication.health.RouteSearch;
import io.seqstore.replication.health.RouteSearch.Probe;
import io.seqstore.replication.health.RouteTable;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Drives the production {@link RouteSearch}es of one process. */
public final class SimulatedRoutes implements RouteSearch.Network {
    /** A server's transport reports a silent connection at its first check if a request is pending, and otherwise at its second. */
    private static final long CHECK_INTERVAL_MILLIS = 1_000;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SimulatedNetwork network;
    private final String nodeName;
    private final NodeProcess process;
    private final RouteTable table = new RouteTable();
    private final Set<String> monitoredNodes = new HashSet<>();

    SimulatedRoutes(SimulatedCluster cluster, String nodeName, NodeProcess process) {
        this.cluster = cluster;
        this.nodeName = nodeName;
        this.process = process;
        scheduler = cluster.getScheduler();
        network = cluster.getNetwork();
    }

    public UnreachablePeers getUnreachablePeers() {
        return table.getUnreachablePeers();
    }

    /** Sends a large request with a small response, as the coordinator of a bulk does. Completes with whether it is answered within a second. */
    public CompletableFuture<Boolean> sendBulkRequest(String peerName) {
        if (peerName.equals(nodeName)) {
            return CompletableFuture.completedFuture(true);
        }
        String relayNode = selectRelay(peerName, true, CHECK_INTERVAL_MILLIS);
        return sendRequest(
                relayNode == null ? List.of(nodeName, peerName) : List.of(nodeName, relayNode, peerName),
                true,
                false,
                RouteSearch.PING_TIMEOUT_MILLIS);
    }

    /** Returns the relay of a replication message, if it has one. */
    @Nullable
    String selectRelay(String peerName, boolean large) {
        return selectRelay(peerName, large, 2 * CHECK_INTERVAL_MILLIS);
    }

    private @Nullable String selectRelay(String peerName, boolean large, long detectionMillis) {
        String relayNode = table.findRelay(peerName);
        String nextNode = relayNode == null ? peerName : relayNode;
        if (network.isConnectionSilent(nodeName, nextNode, large) && monitoredNodes.add(nextNode)) {
            schedulePoll(
                    nextNode, new RouteSearch(nodeName, nextNode, table, this, scheduler.getRandom()), detectionMillis);
        }
        return relayNode;
    }

    private void schedulePoll(String peerName, RouteSearch search, long delayMillis) {
        scheduler.scheduleEvent(
                delayMillis,
                () -> process.runOnOtherThread(() -> {
                    if (search.advanceSearch(
                            process.getControlClient().getClient().getMetadata())) {
                        schedulePoll(peerName, search, RouteSearch.POLL_INTERVAL_MILLIS);
                    } else {
                        monitoredNodes.remove(peerName);
                    }
                }));
    }

    @Override
    public CompletableFuture<Boolean> sendPing(String peerName, Probe probe, long timeoutMillis) {
        boolean large = probe == Probe.LARGE;
        return sendRequest(List.of(nodeName, peerName), large, large, timeoutMillis);
    }

    @Override
    public CompletableFuture<Boolean> sendRelayedPing(String relayNode, String peerName, Probe probe) {
        boolean large = probe == Probe.LARGE;
        return sendRequest(List.of(nodeName, relayNode, peerName), large, large, RouteSearch.PING_TIMEOUT_MILLIS);
    }

    /** Simulated connections carry no pongs. */
    @Override
    public boolean hasAnswered(NodeMetadata peer, Probe probe) {
        return false;
    }

    /** Simulated requests end by their timeouts. */
    @Override
    public void failRequests(NodeMetadata peer) {}

    private CompletableFuture<Boolean> sendRequest(
            List<String> path, boolean largeRequest, boolean largeResponse, long timeoutMillis) {
        CompletableFuture<Boolean> answer = new CompletableFuture<>();
        forwardRequest(path, largeRequest, largeResponse, () -> answer.complete(true));
        scheduler.scheduleEvent(timeoutMillis, () -> process.runOnOtherThread(() -> answer.complete(false)));
        return answer;
    }

    private void forwardRequest(List<String> path, boolean largeRequest, boolean largeResponse, Runnable onResponse) {
        String sender = path.getFirst();
        if (path.size() == 1) {
            onResponse.run();
            return;
        }
        String receiver = path.get(1);
        Runnable respond = () -> {
            if (!(largeResponse && network.dropsLargePackets(/* sender= */ receiver, /* receiver= */ sender))) {
                network.sendResponse(
                        /* sender= */ receiver, /* receiver= */ sender, () -> runOnNode(sender, onResponse));
            }
        };
        if (!(largeRequest && network.dropsLargePackets(sender, receiver))) {
            network.sendAtMostOnce(
                    sender,
                    receiver,
                    () -> runOnNode(
                            receiver,
                            () -> forwardRequest(path.subList(1, path.size()), largeRequest, largeResponse, respond)));
        }
    }

    private void runOnNode(String name, Runnable task) {
        NodeProcess receiver = cluster.getNode(name).findProcess();
        if (receiver != null) {
            receiver.runOnOtherThread(task);
        }
    }
}
