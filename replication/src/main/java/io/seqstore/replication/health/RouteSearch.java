package io.seqstore.replication.health;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.seqstore.common.Release;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.NodeMetadata;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a relay to one peer whose connection has stopped answering, until it answers again. The peer is <em>silent</em> while it
 * answers no ping. It gets a relay only if it answers another node meanwhile, so a slow or paused peer gets no request twice. It is
 * <em>unreachable</em> while no relay reaches it either.
 *
 * <p>A link can also drop only large packets, as with a wrong MTU. So if the peer answers a small ping while the connection stays
 * silent, the test is repeated with padded pings.
 *
 * <p>Polls are counted, not timed, so a pause of this process makes no peer silent. Deterministic and not thread-safe.
 */
public final class RouteSearch {
    public static final long POLL_INTERVAL_MILLIS = 100;
    public static final long PING_TIMEOUT_MILLIS = 1_000;

    private static final Logger LOG = LoggerFactory.getLogger(RouteSearch.class);
    private static final int SILENCE_POLL_COUNT = 10;

    /** A peer whose pause has just ended answers a relay and this node within this many polls of each other. */
    private static final int CONFIRMATION_POLL_COUNT = 3;

    /** The controllers declare a dead or paused peer absent well within this many polls of silence. */
    private static final int UNREACHABLE_POLL_COUNT = 30;

    /** The search continues after this many failed relays, but the peer counts as unreachable meanwhile. */
    private static final int MAX_FAILED_RELAY_COUNT = 3;

    /** It covers one lost ping of a witness. */
    private static final int WITNESS_POLL_COUNT = 45;

    public enum Probe {
        SMALL(SILENCE_POLL_COUNT, PING_TIMEOUT_MILLIS),

        /** Its polls outlast the 2 s between the pongs of a saturated link, and its timeout the life of a silent connection. */
        LARGE(25, 10_000);

        private final int initialPollCount;
        private final long timeoutMillis;

        Probe(int initialPollCount, long timeoutMillis) {
            this.initialPollCount = initialPollCount;
            this.timeoutMillis = timeoutMillis;
        }
    }

    /** Each future completes with whether the ping was answered. */
    public interface Network {
        CompletableFuture<Boolean> sendPing(String nodeName, Probe probe, long timeoutMillis);

        /** Times out after {@link #PING_TIMEOUT_MILLIS}. */
        CompletableFuture<Boolean> sendRelayedPing(String relayNode, String nodeName, Probe probe);

        /** Returns whether the peer has sent bytes since the search began: on any connection, or for a large probe on the silent one. */
        boolean hasAnswered(NodeMetadata peer, Probe probe);

        /** Fails the pending requests of the direct link, so that they are sent again through the relay. */
        void failRequests(NodeMetadata peer);
    }

    private final String localNode;
    private final String peerNode;
    private final RouteTable routes;
    private final Network network;
    private final RandomGenerator random;
    private Phase phase = new Phase(Probe.SMALL);

    public RouteSearch(String localNode, String peerNode, RouteTable routes, Network network, RandomGenerator random) {
        this.localNode = localNode;
        this.peerNode = peerNode;
        this.routes = routes;
        this.network = network;
        this.random = random;
    }

    /** Call it every {@link #POLL_INTERVAL_MILLIS}, until it returns false because the peer has answered or is absent. */
    public boolean advanceSearch(ClusterMetadata metadata) {
        NodeMetadata peer = metadata.findNode(peerNode);
        if (peer != null && peer.isReachable() && phase.probe == Probe.SMALL && phase.hasAnswered(peer)) {
            routes.clearSilence(peerNode);
            phase = new Phase(Probe.LARGE);
        }
        if (peer == null || !peer.isReachable() || (phase.probe == Probe.LARGE && phase.hasAnswered(peer))) {
            routes.clearSilence(peerNode);
            return false;
        }
        phase.advancePhase(metadata, peer);
        return true;
    }

    /** Lists first the nodes that are in sync with the peer, since they have working connections to it. */
    private List<String> listRelayCandidates(ClusterMetadata metadata) {
        Set<String> replicationPeers = metadata.getShardsOfNode(peerNode).stream()
                .filter(shard -> shard.findInSyncCopy(peerNode) != null)
                .flatMap(shard -> shard.inSyncCopies().stream())
                .map(InSyncCopy::nodeName)
                .collect(Collectors.toSet());
        List<String> candidates = metadata.getNodes().stream()
                .filter(node -> node.isLive() && node.descriptor().hasDataRole())
                .map(NodeMetadata::name)
                .filter(name -> !name.equals(peerNode)
                        && !name.equals(localNode)
                        && !routes.isSilent(name)
                        && FeatureLevels.isSupportedByNode(metadata, name, Release.FEATURE_LEVEL_0_4_0))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(candidates, random);
        candidates.sort(Comparator.comparing(name -> !replicationPeers.contains(name)));
        return candidates;
    }

    /** The search with one size of pings. */
    private final class Phase {
        private final Probe probe;
        private final Queue<String> candidates = new ArrayDeque<>();
        private CompletableFuture<Boolean> ping = completedFuture(false);

        /** The test of the first candidate. */
        private @Nullable CompletableFuture<Boolean> relayedPing;

        private boolean confirmingRelay;
        private boolean linkBroken;
        private int remainingPollCount;
        private int unroutedPollCount;
        private int failedRelayCount;

        /** A candidate that is pinged directly, to tell which end of the link is at fault. It is kept while it answers. */
        private @Nullable String witnessNode;

        private @Nullable CompletableFuture<Boolean> witnessPing;
        private int remainingWitnessPollCount;

        Phase(Probe probe) {
            this.probe = probe;
            remainingPollCount = probe.initialPollCount;
        }

        /** Small frames pass a link that drops large packets, so only a padded ping shows its repair. */
        boolean hasAnswered(NodeMetadata peer) {
            return ping.getNow(false) || ((probe == Probe.SMALL || !linkBroken) && network.hasAnswered(peer, probe));
        }

        void advancePhase(ClusterMetadata metadata, NodeMetadata peer) {
            // A ping that is answered after hasAnswered must be seen by the next poll.
            if (ping.isDone() && !ping.join()) {
                ping = network.sendPing(peerNode, probe, probe.timeoutMillis);
            }
            if (remainingPollCount > 0) {
                remainingPollCount--;
            } else if (confirmingRelay) {
                useRelay(peer);
            } else if (relayedPing == null) {
                testNextCandidate(metadata);
            } else if (relayedPing.isDone()) {
                confirmingRelay = relayedPing.join();
                relayedPing = null;
                if (confirmingRelay) {
                    remainingPollCount = CONFIRMATION_POLL_COUNT - 1;
                    failedRelayCount = 0;
                    unroutedPollCount = 0;
                } else {
                    rejectCandidate();
                }
            }
            updateWitness();
            if (routes.isSilent(peerNode) && (failedRelayCount > 0 || !linkBroken)) {
                unroutedPollCount++;
            }
            if (unroutedPollCount >= UNREACHABLE_POLL_COUNT && failedRelayCount >= MAX_FAILED_RELAY_COUNT) {
                linkBroken = true;
                if (routes.markUnreachable(peerNode, remainingWitnessPollCount > 0)) {
                    LOG.warn("node [{}] answers this node neither directly nor through a relay", peerNode);
                }
            }
        }

        private void testNextCandidate(ClusterMetadata metadata) {
            routes.markSilent(peerNode);
            if (candidates.isEmpty()) {
                candidates.addAll(listRelayCandidates(metadata));
            }
            String candidate = candidates.peek();
            if (candidate == null) {
                rejectCandidate();
                return;
            }
            relayedPing = network.sendRelayedPing(candidate, peerNode, probe);
            if (witnessPing == null) {
                witnessNode = witnessNode == null ? candidate : witnessNode;
                witnessPing = network.sendPing(witnessNode, probe, PING_TIMEOUT_MILLIS);
            }
        }

        private void rejectCandidate() {
            candidates.poll();
            failedRelayCount = candidates.isEmpty() ? MAX_FAILED_RELAY_COUNT : failedRelayCount + 1;
            remainingPollCount = candidates.isEmpty() ? SILENCE_POLL_COUNT - 1 : 0;
        }

        private void updateWitness() {
            remainingWitnessPollCount = Math.max(0, remainingWitnessPollCount - 1);
            if (witnessPing != null && witnessPing.isDone()) {
                if (witnessPing.join()) {
                    remainingWitnessPollCount = WITNESS_POLL_COUNT;
                } else {
                    witnessNode = null;
                }
                witnessPing = null;
            }
        }

        private void useRelay(NodeMetadata peer) {
            confirmingRelay = false;
            linkBroken = true;
            unroutedPollCount = 0;
            remainingPollCount = SILENCE_POLL_COUNT - 1;
            if (routes.setRelay(peerNode, candidates.element())) {
                LOG.warn(
                        "node [{}] does not answer this node, so requests go through node [{}]",
                        peerNode,
                        candidates.element());
            }
            network.failRequests(peer);
        }
    }
}
