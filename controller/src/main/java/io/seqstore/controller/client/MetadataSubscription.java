package io.seqstore.controller.client;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.settings.ControllerAddress;
import io.seqstore.common.wire.WireReader;
import io.seqstore.controller.protocol.MessageTypes;
import io.seqstore.controller.protocol.MetadataPoll;
import io.seqstore.transport.Lane;
import io.seqstore.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the committed metadata, and learns the leader, through one {@link MetadataPoll} per controller. */
public final class MetadataSubscription {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataSubscription.class);
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(30);
    private static final long RETRY_DELAY_MILLIS = 200;
    private static final long REFUSAL_DELAY_MILLIS = 2_000;
    private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Transport transport;
    private final ScheduledExecutorService executor;
    private final LeaderRequests leaderRequests;
    private final List<ControllerAddress> configuredControllers;
    private final Path witnessPath;
    private final List<BiConsumer<ClusterMetadata, MetadataDelta>> listeners = new ArrayList<>();
    private final Set<Runnable> waiters = ConcurrentHashMap.newKeySet();
    private final Set<ControllerAddress> polledControllers = new HashSet<>();
    private volatile List<ControllerAddress> controllers;
    private volatile ClusterMetadata metadata = ClusterMetadata.EMPTY;
    private volatile ClusterWitness witness;
    private ClusterWitness persistedWitness;
    private long nextWarningNanos = System.nanoTime() + WARNING_INTERVAL_NANOS / 5;

    public MetadataSubscription(
            Transport transport,
            ScheduledExecutorService executor,
            LeaderRequests leaderRequests,
            List<ControllerAddress> configuredControllers,
            Path witnessPath)
            throws IOException {
        this.transport = transport;
        this.executor = executor;
        this.leaderRequests = leaderRequests;
        this.configuredControllers = configuredControllers;
        this.witnessPath = witnessPath;
        controllers = configuredControllers;
        witness = ClusterWitness.readFile(witnessPath);
        persistedWitness = witness;
        if (!witness.clusterUuid().isEmpty()) {
            transport.setClusterUuid(witness.clusterUuid());
        }
    }

    public ClusterMetadata getMetadata() {
        return metadata;
    }

    public List<ControllerAddress> getControllers() {
        return controllers;
    }

    public long getWitnessedRaftIndex() {
        return witness.raftIndex();
    }

    public void addListener(BiConsumer<ClusterMetadata, MetadataDelta> listener) {
        executor.execute(() -> {
            listeners.add(listener);
            if (metadata.getVersion() > 0) {
                listener.accept(metadata, metadata.computeDeltaFrom(ClusterMetadata.EMPTY));
            }
        });
    }

    public CompletableFuture<ClusterMetadata> waitUntil(Predicate<ClusterMetadata> condition) {
        CompletableFuture<ClusterMetadata> result = new CompletableFuture<>();
        Runnable waiter = () -> completeIfSatisfied(result, condition);
        waiters.add(waiter);
        result.whenComplete((ignored, failure) -> waiters.remove(waiter));
        executor.execute(waiter);
        return result;
    }

    /** Polls the configured controllers and those that the metadata lists. Runs on the executor. */
    public void pollControllers() {
        Map<String, ControllerAddress> byName = new TreeMap<>();
        for (NodeMetadata node : metadata.getNodes()) {
            if (node.descriptor().hasControllerRole()) {
                byName.put(node.name(), new ControllerAddress(node.name(), node.transportEndpoint()));
            }
        }
        configuredControllers.forEach(controller -> byName.put(controller.name(), controller));
        controllers = List.copyOf(byName.values());
        controllers.stream().filter(polledControllers::add).forEach(this::sendPoll);
    }

    /** A failure is only logged, because a node with a full disk must still learn that an index was deleted. */
    public synchronized void persistWitness() {
        ClusterWitness current = witness;
        if (current.metadataVersion() > persistedWitness.metadataVersion()) {
            try {
                current.writeFile(witnessPath);
                persistedWitness = current;
            } catch (IOException e) {
                LOG.warn("cannot write [{}]: {}", witnessPath, e.toString());
            }
        }
    }

    private void sendPoll(ControllerAddress controller) {
        if (!controllers.contains(controller)) {
            polledControllers.remove(controller);
            return;
        }
        MetadataPoll poll = new MetadataPoll(metadata.getVersion(), leaderRequests.getLeaderTerm());
        transport
                .request(controller.endpoint(), Lane.CONTROL, MessageTypes.POLL_METADATA, poll.encode(), POLL_TIMEOUT)
                .thenAcceptAsync(response -> handleResponse(controller, response), executor)
                .whenCompleteAsync(
                        (ignored, failure) -> {
                            if (failure == null) {
                                sendPoll(controller);
                            } else {
                                retryPoll(controller, StoreException.from(failure));
                            }
                        },
                        executor);
    }

    private void retryPoll(ControllerAddress controller, StoreException failure) {
        boolean unreachable = failure.getStatus() == 503;
        if ((!unreachable || metadata.getVersion() == 0) && System.nanoTime() - nextWarningNanos >= 0) {
            nextWarningNanos = System.nanoTime() + WARNING_INTERVAL_NANOS;
            LOG.warn("no metadata from controller [{}]: {}", controller, failure.getReason());
        }
        executor.schedule(
                () -> sendPoll(controller),
                unreachable ? RETRY_DELAY_MILLIS : REFUSAL_DELAY_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    private void handleResponse(ControllerAddress controller, WireReader response) {
        if (!response.hasRemaining()) {
            return;
        }
        long leaderTerm = response.readVarLong();
        long raftIndex = response.readVarLong();
        List<MetadataDelta> deltas = response.readList(MetadataDelta::readFrom);
        if (!deltas.isEmpty() && deltas.getLast().version() > metadata.getVersion()) {
            updateWitness(deltas, raftIndex);
        }
        leaderRequests.setLeader(controller, leaderTerm);
        for (MetadataDelta delta : deltas) {
            if (delta.baseVersion() == metadata.getVersion()) {
                publishMetadata(metadata.applyDelta(delta), delta);
            } else if (delta.version() > metadata.getVersion()) {
                ClusterMetadata snapshot = ClusterMetadata.EMPTY.applyDelta(delta);
                publishMetadata(snapshot, snapshot.computeDeltaFrom(metadata));
            }
        }
        waiters.forEach(Runnable::run);
    }

    /**
     * Metadata that has lost an index would make this node delete its copies, so the witness is durable before the node
     * acts on a new index. A sole controller's log has no replica, so then this applies to every change.
     */
    private void updateWitness(List<MetadataDelta> deltas, long raftIndex) {
        MetadataDelta newest = deltas.getLast();
        boolean foreign =
                !witness.clusterUuid().isEmpty() && !witness.clusterUuid().equals(newest.clusterUuid());
        if (foreign || newest.version() < witness.metadataVersion()) {
            throw new IllegalStateException("refusing metadata with clusterUuid=" + newest.clusterUuid()
                    + " and version=" + newest.version() + ": this data directory has seen " + witness);
        }
        witness = new ClusterWitness(newest.clusterUuid(), newest.version(), raftIndex);
        transport.setClusterUuid(newest.clusterUuid());
        if (metadata.getVersion() == 0
                || controllers.size() == 1
                || deltas.stream().anyMatch(delta -> !delta.changedIndices().isEmpty())) {
            persistWitness();
        }
    }

    private void publishMetadata(ClusterMetadata updated, MetadataDelta delta) {
        metadata = updated;
        // A power loss closes no socket, and an idle connection sends nothing.
        delta.changedNodes().forEach(node -> transport.probeConnections(node.transportEndpoint()));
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
            if (condition.test(metadata)) {
                result.complete(metadata);
            }
        } catch (RuntimeException e) {
            result.completeExceptionally(e);
        }
    }
}
