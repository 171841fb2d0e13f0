package io.seqstore.node.peer;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.Release;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import io.seqstore.transport.Transport;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the peers that the controllers reach but this node does not, and a relay for each. A peer is <em>silent</em> while it
 * answers nothing, not even a ping on the CONTROL lane, whose thread no load occupies. Its pending requests are failed, and
 * so sent again, only if it answers another node meanwhile. A slow or paused peer therefore gets no request twice.
 *
 * <p>A link can also drop only large packets, as with a wrong MTU. So if the peer answers that ping while the requests' own connection
 * stays silent, the same test is repeated with padded pings. Thread-safe.
 */
public final class SilenceMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SilenceMonitor.class);
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(1);

    /** Polls are counted, not timed, so a pause of this process makes no peer silent. */
    private static final long POLL_INTERVAL_MILLIS = 100;

    private static final int SILENCE_POLL_COUNT = 10;

    /** A peer whose pause has just ended answers a relay and this node within this many polls of each other. */
    private static final int CONFIRMATION_POLL_COUNT = 3;

    private enum Probe {
        SMALL(Lane.CONTROL, 0, SILENCE_POLL_COUNT, PING_TIMEOUT),

        /**
         * It exceeds a jumbo frame. A lost one blocks its connection, so it avoids the lane of the heartbeats. Its polls outlast the 2 s
         * between the pongs of a saturated link, and its timeout the life of a silent connection.
         */
        LARGE(Lane.RECOVERY, 16 * 1024, 25, Duration.ofSeconds(10));

        final Lane lane;
        final int paddingBytes;
        final int initialPollCount;
        final Duration timeout;

        Probe(Lane lane, int paddingBytes, int initialPollCount, Duration timeout) {
            this.lane = lane;
            this.paddingBytes = paddingBytes;
            this.initialPollCount = initialPollCount;
            this.timeout = timeout;
        }

        WireWriter createPayload() {
            return new WireWriter(paddingBytes).writeRawBytes(new byte[paddingBytes], 0, paddingBytes);
        }
    }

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
        if (RequestRelay.LANES.contains(lane) && monitoredNodes.add(nodeName)) {
            Thread.ofVirtual().name("silence-" + nodeName).start(() -> {
                try {
                    long startNanos = System.nanoTime();
                    new Silence(nodeName, lane, Probe.SMALL, startNanos).monitorUntilAnswer();
                    peers.clearSilence(nodeName);
                    new Silence(nodeName, lane, Probe.LARGE, startNanos).monitorUntilAnswer();
                } catch (InterruptedException e) {
                    Thread.currentThread().interrupt();
                } finally {
                    peers.clearSilence(nodeName);
                    monitoredNodes.remove(nodeName);
                }
            });
        }
    }

    /** Lists first the nodes that are in sync with {@code nodeName}, since they have working connections to it. */
    private List<String> listRelayCandidates(String nodeName) {
        ClusterMetadata metadata = peers.getMetadata();
        Set<String> replicationPeers = metadata.getShardsOfNode(nodeName).stream()
                .filter(shard -> shard.findInSyncCopy(nodeName) != null)
                .flatMap(shard -> shard.inSyncCopies().stream())
                .map(InSyncCopy::nodeName)
                .collect(Collectors.toSet());
        List<String> candidates = metadata.getNodes().stream()
                .filter(node -> node.isLive() && node.descriptor().hasDataRole())
                .map(NodeMetadata::name)
                .filter(name -> !name.equals(nodeName)
                        && !name.equals(peers.getLocalNodeName())
                        && !peers.isSilent(name)
                        && FeatureLevels.isSupportedByNode(metadata, name, Release.FEATURE_LEVEL_0_4_0))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(candidates);
        candidates.sort(Comparator.comparing(name -> !replicationPeers.contains(name)));
        return candidates;
    }

    /** Owned by one virtual thread, which it blocks. */
    private final class Silence {
        private final String nodeName;
        private final Lane silentLane;
        private final Probe probe;
        private final long startNanos;
        private CompletableFuture<Boolean> ping = CompletableFuture.completedFuture(false);
        private boolean relaying;

        Silence(String nodeName, Lane silentLane, Probe probe, long startNanos) {
            this.nodeName = nodeName;
            this.silentLane = silentLane;
            this.probe = probe;
            this.startNanos = startNanos;
        }

        void monitorUntilAnswer() throws InterruptedException {
            Queue<String> candidates = new ArrayDeque<>();
            int pollCount = probe.initialPollCount;
            while (remainsSilent(pollCount)) {
                peers.markSilent(nodeName);
                if (candidates.isEmpty()) {
                    candidates.addAll(listRelayCandidates(nodeName));
                }
                String candidate = candidates.peek();
                if (candidate == null || !isAnsweringThrough(candidate)) {
                    candidates.poll();
                    pollCount = candidates.isEmpty() ? SILENCE_POLL_COUNT : 1;
                } else if (remainsSilent(CONFIRMATION_POLL_COUNT)) {
                    relayThrough(candidate);
                    pollCount = SILENCE_POLL_COUNT;
                }
            }
        }

        /** Returns false as soon as the peer has answered, or is absent. */
        private boolean remainsSilent(int pollCount) throws InterruptedException {
            for (int pollNumber = 0; ; pollNumber++) {
                NodeMetadata node = peers.getMetadata().findNode(nodeName);
                if (closed || node == null || !node.isReachable() || hasAnswered(node.getAddress())) {
                    return false;
                } else if (pollNumber == pollCount) {
                    return true;
                } else if (ping.isDone()) {
                    ping = peers.sendRequest(
                                    nodeName, probe.lane, MessageTypes.PING, probe.createPayload(), probe.timeout)
                            .handle((_, failure) -> failure == null);
                }
                Thread.sleep(POLL_INTERVAL_MILLIS);
            }
        }

        /** Small frames pass a link that drops large packets, so only a padded ping ends its relay. */
        private boolean hasAnswered(NodeAddress address) {
            Transport transport = peers.getTransport();
            return switch (probe) {
                case SMALL -> transport.hasAnsweredSince(address, startNanos);
                case LARGE ->
                    ping.getNow(false) || (!relaying && transport.hasAnsweredSince(address, silentLane, startNanos));
            };
        }

        /** The probe reaches the relay on the DATA lane, so an overloaded node is not chosen. */
        private boolean isAnsweringThrough(String relayNode) {
            WireWriter request = RequestRelay.Header.ofRequest(nodeName, probe.lane, MessageTypes.PING, PING_TIMEOUT)
                    .wrapPayload(probe.createPayload());
            return RequestRelay.unwrapResponse(
                            peers.sendDirectRequest(relayNode, Lane.DATA, MessageTypes.RELAY, request, PING_TIMEOUT))
                    .handle((_, failure) -> failure == null)
                    .join();
        }

        private void relayThrough(String relayNode) {
            relaying = true;
            if (peers.setRelay(nodeName, relayNode)) {
                LOG.warn("node [{}] does not answer this node, so requests go through node [{}]", nodeName, relayNode);
            }
            NodeMetadata node = peers.getMetadata().findNode(nodeName);
            if (node != null) {
                RequestRelay.LANES.forEach(lane ->
                        peers.getTransport().failRequests(node.getAddress(), lane, "the link to that node is broken"));
            }
        }
    }
}
