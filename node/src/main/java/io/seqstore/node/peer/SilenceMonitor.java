package io.seqstore.node.peer;

import io.seqstore.common.Release;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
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
 * so sent again, only if it answers another node meanwhile. A slow or paused peer therefore gets no request twice. Thread-safe.
 */
public final class SilenceMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SilenceMonitor.class);
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(1);

    /** Polls are counted, not timed, so a pause of this process makes no peer silent. */
    private static final long POLL_INTERVAL_MILLIS = 100;

    private static final int SILENCE_POLL_COUNT = 10;

    /** A peer whose pause has just ended answers a relay and this node within this many polls of each other. */
    private static final int CONFIRMATION_POLL_COUNT = 3;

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
                    new Silence(nodeName).monitorUntilAnswer();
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
        private final long startNanos = System.nanoTime();
        private CompletableFuture<?> ping = CompletableFuture.allOf();

        Silence(String nodeName) {
            this.nodeName = nodeName;
        }

        void monitorUntilAnswer() throws InterruptedException {
            Queue<String> candidates = new ArrayDeque<>();
            int pollCount = SILENCE_POLL_COUNT;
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
                if (closed
                        || node == null
                        || !node.isReachable()
                        || peers.getTransport().hasAnsweredSince(node.getAddress(), startNanos)) {
                    return false;
                } else if (pollNumber == pollCount) {
                    return true;
                } else if (ping.isDone()) {
                    ping = peers.sendRequest(
                            nodeName, Lane.CONTROL, MessageTypes.PING, new WireWriter(0), PING_TIMEOUT);
                }
                Thread.sleep(POLL_INTERVAL_MILLIS);
            }
        }

        /** The probe reaches the relay on the DATA lane, so an overloaded node is not chosen. */
        private boolean isAnsweringThrough(String relayNode) {
            WireWriter probe = RequestRelay.Header.ofRequest(nodeName, Lane.CONTROL, MessageTypes.PING, PING_TIMEOUT)
                    .wrapPayload(new WireWriter(0));
            return RequestRelay.unwrapResponse(
                            peers.sendDirectRequest(relayNode, Lane.DATA, MessageTypes.RELAY, probe, PING_TIMEOUT))
                    .handle((_, failure) -> failure == null)
                    .join();
        }

        private void relayThrough(String relayNode) {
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
