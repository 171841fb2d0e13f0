package io.seqstore.node.peer;

import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.replication.health.RouteSearch;
import io.seqstore.replication.health.RouteSearch.Probe;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import io.seqstore.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Runs a {@link RouteSearch} for each peer whose connection stops answering or closes. Thread-safe. */
public final class SilenceMonitor implements AutoCloseable {
    /** The RECOVERY lane carries the padded pings, and falls silent with the threads that it shares with searches. */
    private static final List<Lane> MONITORED_LANES = List.of(Lane.DATA, Lane.SEARCH);

    /** It exceeds a jumbo frame. */
    private static final int PADDING_BYTES = 16 * 1024;

    private final Peers peers;
    private final Set<String> monitoredNodes = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;

    public SilenceMonitor(Peers peers) {
        this.peers = peers;
        new RequestRelay(peers, Runtime.getRuntime().maxMemory() / 32).registerHandler();
        peers.getTransport().addSilenceListener((peer, lane) -> monitorPeer(peer.name(), lane));
        peers.getTransport().addDisconnectListener(disconnection -> {
            if (!disconnection.inbound()) {
                monitorPeer(disconnection.peer().name(), disconnection.lane());
            }
        });
    }

    @Override
    public void close() {
        closed = true;
    }

    private void monitorPeer(String nodeName, Lane lane) {
        if (MONITORED_LANES.contains(lane) && monitoredNodes.add(nodeName)) {
            Thread.ofVirtual().name("silence-" + nodeName).start(() -> {
                try {
                    var search = new RouteSearch(
                            peers.getLocalNodeName(),
                            nodeName,
                            peers.getRoutes(),
                            new ProbeSender(peers, lane, System.nanoTime()),
                            new SplittableRandom());
                    while (!closed && search.advanceSearch(peers.getMetadata())) {
                        Thread.sleep(RouteSearch.POLL_INTERVAL_MILLIS);
                    }
                } catch (InterruptedException e) {
                    Thread.currentThread().interrupt();
                } finally {
                    peers.getRoutes().clearSilence(nodeName);
                    monitoredNodes.remove(nodeName);
                }
            });
        }
    }

    private record ProbeSender(Peers peers, Lane silentLane, long startNanos) implements RouteSearch.Network {
        @Override
        public CompletableFuture<Boolean> sendPing(String nodeName, Probe probe, long timeoutMillis) {
            return peers.sendDirectRequest(
                            nodeName,
                            getLane(probe),
                            MessageTypes.PING,
                            createPayload(probe),
                            Duration.ofMillis(timeoutMillis))
                    .handle((_, failure) -> failure == null);
        }

        /** The probe reaches the relay on the DATA lane, so an overloaded node is not chosen. */
        @Override
        public CompletableFuture<Boolean> sendRelayedPing(String relayNode, String nodeName, Probe probe) {
            Duration timeout = Duration.ofMillis(RouteSearch.PING_TIMEOUT_MILLIS);
            WireWriter request = RequestRelay.Header.ofRequest(nodeName, getLane(probe), MessageTypes.PING, timeout)
                    .wrapPayload(createPayload(probe));
            return RequestRelay.unwrapResponse(
                            peers.sendDirectRequest(relayNode, Lane.DATA, MessageTypes.RELAY, request, timeout))
                    .handle((_, failure) -> failure == null);
        }

        @Override
        public boolean hasAnswered(NodeMetadata peer, Probe probe) {
            Transport transport = peers.getTransport();
            return probe == Probe.SMALL
                    ? transport.hasAnsweredSince(peer.getAddress(), startNanos)
                    : transport.hasAnsweredSince(peer.getAddress(), silentLane, startNanos);
        }

        @Override
        public void failRequests(NodeMetadata peer) {
            MONITORED_LANES.forEach(lane ->
                    peers.getTransport().failRequests(peer.getAddress(), lane, "the link to that node is broken"));
        }

        /** No load occupies the thread of the CONTROL lane, but a lost padded ping would block its heartbeats. */
        private static Lane getLane(Probe probe) {
            return probe == Probe.SMALL ? Lane.CONTROL : Lane.RECOVERY;
        }

        private static WireWriter createPayload(Probe probe) {
            int byteCount = probe == Probe.SMALL ? 0 : PADDING_BYTES;
            return new WireWriter(byteCount).writeRawBytes(new byte[byteCount], 0, byteCount);
        }
    }
}
