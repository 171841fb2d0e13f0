package io.seqstore.node.catalog.transaction;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.ControllerClient;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.node.peer.Peers;
import io.seqstore.replication.primary.PrimaryConfirmation;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads current metadata and commits changes to it, so that a client sees its change through every node. */
public final class MetadataAccess {
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration REQUIRED_NODE_TIMEOUT = Duration.ofSeconds(5);
    /** Longer than the election that follows the silent failure of a controller leader. */
    private static final Duration QUORUM_CHECK_TIMEOUT = Duration.ofSeconds(3);

    /** Several intervals of a readiness probe, since some pings of a slow link are fast. */
    private static final Duration SLOW_LINK_DURATION = Duration.ofMinutes(1);

    private static final Duration CONFIRMATION_RETRY_INTERVAL = Duration.ofMillis(200);
    private static final int SAMPLED_PEER_COUNT = 8;

    private final List<NodeAddress> configuredControllers;
    private final ControllerClient controller;
    private final Peers peerMessenger;
    private final UUID processId = UUID.randomUUID();
    private volatile boolean hadQuorum;
    private volatile long slowLinkEndNanos = System.nanoTime();

    // Concurrent transactions share these requests to all peers. Guarded by this.
    private long announcedVersion = -1;
    private CompletableFuture<?> announcement = CompletableFuture.completedFuture(true);
    private CompletableFuture<List<PeerState>> peerSample = CompletableFuture.completedFuture(List.of());

    private record PeerState(String nodeName, long wallClockMillis, boolean isUnconfigured) {}

    public MetadataAccess(List<NodeAddress> configuredControllers, ControllerClient controller, Peers peerMessenger) {
        this.configuredControllers = configuredControllers;
        this.controller = controller;
        this.peerMessenger = peerMessenger;
        peerMessenger.getTransport().registerHandler(MessageTypes.WAIT_FOR_VERSION, message -> {
            long version = message.getPayload().readVarLong();
            message.respondWhenComplete(controller
                    .waitForMetadata(metadata -> metadata.getVersion() >= version, PEER_TIMEOUT)
                    .thenApply(_ -> new WireWriter()
                            .writeVarLong(controller.getWitnessedVersion())
                            .writeLong(FaultPoints.getWallClockMillis())
                            .writeBoolean(configuredControllers.isEmpty())));
        });
    }

    /** Returns the local metadata, which may be stale. */
    public ClusterMetadata getMetadata() {
        return controller.getMetadata();
    }

    /** Returns metadata that the controller confirmed after this call, or fails with status 503. */
    public CompletableFuture<ClusterMetadata> fetchConfirmedMetadata() {
        return controller.fetchLatestMetadata();
    }

    /**
     * Returns whether a controller quorum confirms the local metadata in time. Without that, the metadata can show dead
     * nodes as in sync, so no report may call a shard healthy. Blocks.
     */
    public boolean checkQuorum() {
        return confirmQuorum().join();
    }

    /** As {@link #checkQuorum}, without blocking. */
    public CompletableFuture<Boolean> confirmQuorum() {
        return fetchConfirmedMetadata()
                .handle((metadata, failure) -> failure == null)
                .completeOnTimeout(false, QUORUM_CHECK_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .thenApply(hasQuorum -> hadQuorum = hasQuorum);
    }

    /**
     * As {@link #confirmQuorum}, within {@code timeout}. An election or a busy leader takes longer, so without a confirmation in half of
     * that time, it suffices that the previous check succeeded and a majority of the controllers answers a ping.
     */
    public CompletableFuture<Boolean> estimateQuorum(Duration timeout) {
        Duration stepTimeout = timeout.dividedBy(2);
        return confirmQuorum()
                .copy()
                .orTimeout(stepTimeout.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionallyCompose(
                        _ -> hadQuorum ? pingControllers(stepTimeout) : CompletableFuture.completedFuture(false));
    }

    /** Completes with true as soon as a majority has answered. After {@code timeout}, it suffices that one has recently answered late. */
    private CompletableFuture<Boolean> pingControllers(Duration timeout) {
        CompletableFuture<Boolean> majority = new CompletableFuture<>();
        AtomicInteger answerCount = new AtomicInteger();
        AtomicInteger failureCount = new AtomicInteger();
        for (NodeAddress address : configuredControllers) {
            var _ = peerMessenger
                    .getTransport()
                    .request(address, Lane.CONTROL, MessageTypes.PING, new WireWriter(0), QUORUM_CHECK_TIMEOUT)
                    .whenComplete((_, failure) -> {
                        if (failure == null && 2 * answerCount.incrementAndGet() > configuredControllers.size()) {
                            majority.complete(true);
                        } else if (failure != null
                                && 2 * failureCount.incrementAndGet() >= configuredControllers.size()) {
                            majority.complete(false);
                        }
                    });
        }
        CompletableFuture<Boolean> result = new CompletableFuture<Boolean>()
                .completeOnTimeout(
                        configuredControllers.isEmpty() || System.nanoTime() - slowLinkEndNanos < 0,
                        timeout.toMillis(),
                        TimeUnit.MILLISECONDS);
        var _ = majority.thenAccept(hasAnswered -> {
            if (!result.complete(hasAnswered) && hasAnswered) {
                slowLinkEndNanos = System.nanoTime() + SLOW_LINK_DURATION.toNanos();
            }
        });
        return result;
    }

    /** Returns the other registered nodes that do not answer this one. It needs no quorum. Blocks. */
    public List<String> listSilentNodes() {
        List<NodeMetadata> peers = listPeers(_ -> true);
        Set<String> answeringNames = queryPeers(peers, 0, PEER_TIMEOUT).join().stream()
                .map(PeerState::nodeName)
                .collect(Collectors.toSet());
        return peers.stream()
                .map(NodeMetadata::name)
                .filter(name -> !answeringNames.contains(name))
                .toList();
    }

    /** As {@link #commitUnannouncedChanges}, and waits for the reachable nodes to have the changes. */
    public ClusterMetadata commitChanges(Function<ClusterMetadata, List<MetadataChange>> planner) {
        return commitChanges(null, planner);
    }

    /** @param groupName see {@link CatalogTransaction} */
    public ClusterMetadata commitChanges(
            @Nullable String groupName, Function<ClusterMetadata, List<MetadataChange>> planner) {
        List<MetadataChange> changes = new ArrayList<>();
        ClusterMetadata committed = commitUnannouncedChanges(groupName, metadata -> {
            changes.clear();
            changes.addAll(planner.apply(metadata));
            return changes;
        });
        // A peer that lacks a new index asks the controller, so only other changes need to reach it first.
        if (!changes.stream()
                .allMatch(change -> change instanceof MetadataChange.CreateIndex
                        || change instanceof MetadataChange.RequireEntry)) {
            announceVersion(committed.getVersion()).join();
        }
        return committed;
    }

    private synchronized CompletableFuture<?> announceVersion(long version) {
        if (announcedVersion < version) {
            announcedVersion = Math.max(version, getMetadata().getVersion());
            announcement = queryPeers(listPeers(NodeMetadata::isReachable), announcedVersion, PEER_TIMEOUT);
        }
        return announcement;
    }

    /** Commits the changes that {@code planner} derives from current metadata, planning again after a conflict. Blocks. */
    public ClusterMetadata commitUnannouncedChanges(
            @Nullable String groupName, Function<ClusterMetadata, List<MetadataChange>> planner) {
        return new CatalogTransaction(controller, processId, groupName, planner).commitChanges();
    }

    /** Blocks until {@code condition} holds for some metadata and returns that, or nothing after {@code timeout}. */
    public Optional<ClusterMetadata> waitUntil(Predicate<ClusterMetadata> condition, Duration timeout) {
        return controller
                .waitForMetadata(condition, timeout)
                .handle((metadata, failure) -> Optional.ofNullable(metadata))
                .join();
    }

    /**
     * Returns whether {@code cluster.controllers} is empty on this node, or on the only node that it lists. Throws status 503 if
     * that node does not answer. Blocks.
     */
    public boolean isClusterUnconfigured() {
        if (configuredControllers.size() != 1) {
            return configuredControllers.isEmpty();
        }
        String controllerName = configuredControllers.getFirst().name();
        List<NodeMetadata> peers = listPeers(node -> node.name().equals(controllerName));
        List<PeerState> states = queryPeers(peers, 0, REQUIRED_NODE_TIMEOUT).join();
        if (states.size() < peers.size()) {
            throw StoreException.ofUnavailableShard(
                    "node [" + controllerName + "], which decides the default number of replicas, does not answer");
        }
        return states.stream().anyMatch(PeerState::isUnconfigured);
    }

    /** Returns the earliest of several nodes' wall clocks, or 0 if too few answer. Blocks. */
    public long sampleEarliestClockMillis() {
        ClockSample clocks = sampleClocks();
        return clocks.isConfirmed() ? clocks.earliestMillis() : 0;
    }

    /** Returns the latest of several nodes' wall clocks. Blocks. */
    public long sampleLatestClockMillis() {
        return sampleClocks().getCurrentLatestMillis();
    }

    /** Blocks. */
    public ClockSample sampleClocks() {
        LongSummaryStatistics clocks = samplePeers().join().stream()
                .mapToLong(PeerState::wallClockMillis)
                .summaryStatistics();
        clocks.accept(FaultPoints.getWallClockMillis());
        boolean isConfirmed =
                2 * clocks.getCount() > 1 + Math.min(listPeers(_ -> true).size(), SAMPLED_PEER_COUNT);
        return new ClockSample(clocks.getMin(), clocks.getMax(), isConfirmed, System.nanoTime());
    }

    /** Blocks until every write to {@code shardIds} follows the local metadata. Returns false after {@code timeout}. */
    public boolean waitForPrimaries(List<ShardId> shardIds, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        do {
            ClusterMetadata metadata = getMetadata();
            if (PrimaryConfirmation.isConfirmed(
                    metadata, shardIds, nodeNames -> findNodesWithVersion(nodeNames, metadata.getVersion()))) {
                return true;
            }
            if (shardIds.stream()
                    .map(metadata::findShard)
                    .anyMatch(shard -> shard != null && shard.primaryTerm() > 0 && shard.primaryNode() == null)) {
                return false;
            }
            waitUntil(next -> next.getVersion() > metadata.getVersion(), CONFIRMATION_RETRY_INTERVAL);
        } while (System.nanoTime() - deadlineNanos < 0);
        return false;
    }

    /** Returns the other nodes that do not confirm the local metadata, the absent ones included. Blocks. */
    public List<String> listUnconfirmedNodes() {
        Set<String> nodeNames =
                listPeers(_ -> true).stream().map(NodeMetadata::name).collect(Collectors.toSet());
        Set<String> confirmedNames =
                findNodesWithVersion(nodeNames, getMetadata().getVersion());
        return nodeNames.stream()
                .filter(name -> !confirmedNames.contains(name))
                .sorted()
                .toList();
    }

    /** Returns those of {@code nodeNames} that reach {@code minimumVersion} in time. Blocks. */
    public Set<String> findNodesWithVersion(Set<String> nodeNames, long minimumVersion) {
        List<NodeMetadata> nodes = getMetadata().getNodes().stream()
                .filter(node -> node.isReachable() && nodeNames.contains(node.name()))
                .toList();
        return queryPeers(nodes, minimumVersion, REQUIRED_NODE_TIMEOUT).join().stream()
                .map(PeerState::nodeName)
                .collect(Collectors.toSet());
    }

    private List<NodeMetadata> listPeers(Predicate<NodeMetadata> filter) {
        return getMetadata().getNodes().stream()
                .filter(filter)
                .filter(node ->
                        !node.getAddress().equals(peerMessenger.getTransport().getLocalAddress()))
                .toList();
    }

    private synchronized CompletableFuture<List<PeerState>> samplePeers() {
        if (peerSample.isDone()) {
            List<NodeMetadata> peers = new ArrayList<>(listPeers(NodeMetadata::isReachable));
            Collections.shuffle(peers);
            peerSample = queryPeers(peers.subList(0, Math.min(peers.size(), SAMPLED_PEER_COUNT)), 0, PEER_TIMEOUT);
        }
        return peerSample;
    }

    /** Returns the states of the peers that reach {@code minimumVersion} in time. */
    private CompletableFuture<List<PeerState>> queryPeers(
            List<NodeMetadata> peers, long minimumVersion, Duration timeout) {
        return Futures.collectSuccesses(
                peers,
                peer -> peerMessenger
                        .sendIdempotentRequest(
                                peer.name(),
                                Lane.SEARCH,
                                MessageTypes.WAIT_FOR_VERSION,
                                () -> new WireWriter().writeVarLong(minimumVersion),
                                timeout)
                        .thenApply(reader -> {
                            // The witnessed version, which only release 0.3.0 uses.
                            reader.readVarLong();
                            return new PeerState(
                                    peer.name(), reader.readLong(), reader.hasRemaining() && reader.readBoolean());
                        }));
    }
}
