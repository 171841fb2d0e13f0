package io.seqstore.controller.client;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.controller.port.ControllerPorts;
import io.seqstore.controller.port.Network;
import io.seqstore.controller.protocol.ClusterWitness;
import io.seqstore.controller.protocol.ControllerMembership;
import io.seqstore.controller.protocol.MetadataPoll;
import io.seqstore.controller.state.DivergedStateException;
import io.seqstore.transport.MessageTypes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the committed metadata, and learns the leader, through one {@link MetadataPoll} per controller. */
public final class MetadataSubscription {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataSubscription.class);
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(30);
    private static final long RETRY_DELAY_MILLIS = 200;
    private static final int FAST_RETRY_COUNT = 50;

    /** Half the minimum {@code cluster.node_timeout}, so that a returning controller does not find this node silent. */
    private static final long SLOW_RETRY_DELAY_MILLIS = 500;

    private static final long REFUSAL_DELAY_MILLIS = 2_000;
    private static final long WARNING_INTERVAL_MILLIS = 10_000;
    private static final long DISK_STALL_MILLIS = 1_800;

    private record Update(ClusterMetadata metadata, MetadataDelta delta) {}

    private final CompletableFuture<DivergedStateException> divergence = new CompletableFuture<>();
    private final ControllerPorts ports;
    private final Network network;
    private final MonitoredLoop loop;
    private final LeaderRequests leaderRequests;
    private final List<NodeAddress> configuredControllers;
    private final WitnessStore witnessStore;
    private final List<BiConsumer<ClusterMetadata, MetadataDelta>> listeners = new ArrayList<>();
    private final Set<Runnable> waiters = new LinkedHashSet<>();
    private final Set<NodeAddress> polledControllers = new HashSet<>();
    private final Set<NodeAddress> unreachableControllers = ConcurrentHashMap.newKeySet();
    private final Map<NodeAddress, List<NodeAddress>> reportedVoters = new HashMap<>();
    /** The controllers whose configured and learned addresses differ. */
    private final Set<String> namesWithTwoAddresses = new HashSet<>();

    private final Set<String> namesAtLearnedAddress = new HashSet<>();
    private volatile List<NodeAddress> controllers;
    private volatile ClusterMetadata metadata = ClusterMetadata.EMPTY;
    private long nextWarningMillis;

    public MetadataSubscription(
            ControllerPorts ports,
            MonitoredLoop loop,
            LeaderRequests leaderRequests,
            List<NodeAddress> configuredControllers,
            WitnessStore witnessStore) {
        this.ports = ports;
        network = ports.getNetwork();
        nextWarningMillis = ports.getMonotonicMillis() + WARNING_INTERVAL_MILLIS / 5;
        this.loop = loop;
        this.leaderRequests = leaderRequests;
        this.configuredControllers = configuredControllers;
        this.witnessStore = witnessStore;
        controllers = configuredControllers;
        if (!witnessStore.getClusterUuid().isEmpty()) {
            network.setClusterUuid(witnessStore.getClusterUuid());
        }
    }

    public ClusterMetadata getMetadata() {
        return metadata;
    }

    /** Completes if this node's metadata differs from the leader's. No further version is then published. */
    public CompletableFuture<DivergedStateException> getDivergence() {
        return divergence;
    }

    /** Omits the controllers that wait for the retry of a poll, so that only the polls try to reconnect. */
    public List<NodeAddress> getReachableControllers() {
        return controllers.stream()
                .filter(controller -> !unreachableControllers.contains(controller))
                .toList();
    }

    public void addListener(BiConsumer<ClusterMetadata, MetadataDelta> listener) {
        loop.execute(() -> {
            listeners.add(listener);
            if (metadata.getVersion() > 0) {
                listener.accept(metadata, metadata.computeDeltaFrom(ClusterMetadata.EMPTY));
            }
        });
    }

    public CompletableFuture<ClusterMetadata> waitUntil(Predicate<ClusterMetadata> condition) {
        CompletableFuture<ClusterMetadata> result = new CompletableFuture<>();
        Runnable waiter = () -> completeIfSatisfied(result, condition);
        loop.execute(() -> {
            waiters.add(waiter);
            result.whenCompleteAsync((_, _) -> waiters.remove(waiter), loop);
            waiter.run();
        });
        return result;
    }

    /** Polls the configured controllers and those that the metadata or a controller lists. Runs on the event loop. */
    public void pollControllers() {
        pollControllers(0);
    }

    private void pollControllers(long failureCount) {
        Map<String, NodeAddress> byName = new TreeMap<>();
        reportedVoters.values().stream().flatMap(List::stream).forEach(voter -> byName.put(voter.name(), voter));
        for (NodeMetadata node : metadata.getNodes()) {
            if (node.descriptor().hasControllerRole()) {
                byName.put(node.name(), node.getAddress());
            }
        }
        namesWithTwoAddresses.clear();
        for (NodeAddress configured : configuredControllers) {
            NodeAddress learned = byName.getOrDefault(configured.name(), configured);
            byName.put(configured.name(), namesAtLearnedAddress.contains(configured.name()) ? learned : configured);
            if (!learned.equals(configured)) {
                namesWithTwoAddresses.add(configured.name());
            }
        }
        controllers = List.copyOf(byName.values());
        controllers.stream().filter(polledControllers::add).forEach(controller -> sendPoll(controller, failureCount));
    }

    /** Either address can be the newer one, and both can lead to one process, so failed polls alternate between them. */
    private void switchAddress(NodeAddress failed, long failureCount) {
        if (controllers.contains(failed) && namesWithTwoAddresses.contains(failed.name())) {
            if (!namesAtLearnedAddress.remove(failed.name())) {
                namesAtLearnedAddress.add(failed.name());
            }
            pollControllers(failureCount);
        }
    }

    private void sendPoll(NodeAddress controller, long failureCount) {
        unreachableControllers.remove(controller);
        if (!controllers.contains(controller)) {
            polledControllers.remove(controller);
            return;
        }
        MetadataPoll poll = new MetadataPoll(
                witnessStore.getWitness(), metadata.getVersion(), leaderRequests.getLeaderTerm(), true);
        network.request(controller, MessageTypes.POLL_METADATA, poll.encode(), POLL_TIMEOUT)
                .thenAcceptAsync(response -> handleResponse(controller, response), loop)
                .whenCompleteAsync(
                        (ignored, failure) -> {
                            if (failure == null) {
                                sendPoll(controller, 0);
                            } else {
                                retryPoll(controller, failureCount + 1, StoreException.from(failure));
                            }
                        },
                        loop);
    }

    private void retryPoll(NodeAddress controller, long failureCount, StoreException failure) {
        reportedVoters.remove(controller);
        boolean unreachable = failure.getStatus() == 503;
        if ((!unreachable || metadata.getVersion() == 0) && ports.getMonotonicMillis() >= nextWarningMillis) {
            nextWarningMillis = ports.getMonotonicMillis() + WARNING_INTERVAL_MILLIS;
            LOG.warn("no metadata from controller [{}]: {}", controller, failure.getReason());
        }
        long delayMillis = REFUSAL_DELAY_MILLIS;
        if (unreachable && failureCount <= FAST_RETRY_COUNT) {
            delayMillis = RETRY_DELAY_MILLIS;
        } else if (unreachable) {
            unreachableControllers.add(controller);
            delayMillis = SLOW_RETRY_DELAY_MILLIS;
        }
        loop.schedule(delayMillis, () -> {
            switchAddress(controller, failureCount);
            sendPoll(controller, failureCount);
        });
    }

    private void handleResponse(NodeAddress controller, WireReader response) {
        long leaderTerm = response.readVarLong();
        if (leaderTerm == 0) {
            reportedVoters.put(controller, ControllerMembership.readVoters(response));
            pollControllers();
            return;
        }
        ClusterWitness witness = ClusterWitness.readFrom(response);
        long checksum = response.readLong();
        List<MetadataDelta> deltas = MetadataPoll.readDeltas(response);
        List<Update> updates = computeUpdates(deltas);
        ClusterMetadata latest =
                updates.isEmpty() ? metadata : updates.getLast().metadata();
        try {
            if (witness.metadataVersion() >= latest.getVersion()) {
                DivergedStateException.verifyChecksum(
                        "metadata version=" + latest.getVersion(), latest.getChecksum(), checksum);
            }
        } catch (DivergedStateException e) {
            divergence.complete(e);
        }
        if (divergence.isDone()) {
            throw divergence.join();
        }
        boolean newer = witness.metadataVersion() > metadata.getVersion();
        if (newer) {
            updateWitness(witness, deltas);
        }
        // Controllers that recover from the loss of most of their disks can continue in a lower term.
        if (newer || leaderTerm > leaderRequests.getLeaderTerm()) {
            leaderRequests.setLeader(controller, leaderTerm);
        }
        updates.forEach(update -> publishMetadata(update.metadata(), update.delta()));
        waiters.forEach(Runnable::run);
    }

    private List<Update> computeUpdates(List<MetadataDelta> deltas) {
        List<Update> updates = new ArrayList<>();
        for (MetadataDelta delta : deltas) {
            ClusterMetadata base =
                    updates.isEmpty() ? metadata : updates.getLast().metadata();
            if (delta.baseVersion() == base.getVersion()) {
                updates.add(new Update(base.applyDelta(delta), delta));
            } else if (delta.version() > base.getVersion()) {
                ClusterMetadata snapshot = ClusterMetadata.EMPTY.applyDelta(delta);
                updates.add(new Update(snapshot, snapshot.computeDeltaFrom(base)));
            }
        }
        return updates;
    }

    /**
     * Metadata that has lost an index would make this node delete its copies, so the witness is durable before the node
     * acts on a new index. A sole controller's log has no replica, so then this applies to every change but that of a
     * node's state, which a stall in this write would cause again and again.
     */
    private void updateWitness(ClusterWitness newest, List<MetadataDelta> deltas) {
        ClusterWitness seen = witnessStore.getWitness();
        if (!witnessStore.getClusterUuid().isEmpty()
                && (!seen.clusterUuid().equals(newest.clusterUuid())
                        || newest.metadataVersion() < seen.metadataVersion())) {
            throw new IllegalStateException("refusing " + newest + ": this node has seen " + seen);
        }
        witnessStore.recordWitness(newest);
        network.setClusterUuid(newest.clusterUuid());
        if (metadata.getVersion() == 0
                || (controllers.size() == 1 && !deltas.stream().allMatch(this::changesOnlyNodeStates))
                || deltas.stream().anyMatch(delta -> !delta.changedIndices().isEmpty())) {
            loop.runWithTimeout(DISK_STALL_MILLIS, witnessStore::persistWitness);
        }
    }

    private boolean changesOnlyNodeStates(MetadataDelta delta) {
        return Stream.of(
                                delta.deletedNodes(),
                                delta.changedIndices(),
                                delta.deletedIndexIds(),
                                delta.changedShards(),
                                delta.changedEntries(),
                                delta.deletedEntries())
                        .allMatch(List::isEmpty)
                && delta.changedNodes().stream().allMatch(node -> {
                    NodeMetadata previous = metadata.findNode(node.name());
                    return previous != null
                            && previous.incarnation() == node.incarnation()
                            && previous.draining() == node.draining();
                });
    }

    private void publishMetadata(ClusterMetadata updated, MetadataDelta delta) {
        metadata = updated;
        // A power loss closes no socket, and an idle connection sends nothing.
        delta.changedNodes().forEach(node -> network.probeConnections(node.getAddress()));
        if (!delta.changedNodes().isEmpty() || !delta.deletedNodes().isEmpty()) {
            pollControllers();
        }
        for (var listener : listeners) {
            try {
                listener.accept(updated, delta);
            } catch (RuntimeException e) {
                LOG.error("a listener failed on metadata version={}", updated.getVersion(), e);
            }
        }
    }

    private void completeIfSatisfied(CompletableFuture<ClusterMetadata> result, Predicate<ClusterMetadata> condition) {
        try {
            if (!result.isDone() && condition.test(metadata)) {
                result.complete(metadata);
            }
        } catch (RuntimeException e) {
            result.completeExceptionally(e);
        }
    }
}
