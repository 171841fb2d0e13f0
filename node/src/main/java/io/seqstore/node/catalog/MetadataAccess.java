package io.seqstore.node.catalog;

import io.seqstore.common.Endpoint;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.ControllerClient;
import io.seqstore.node.shard.Futures;
import io.seqstore.transport.Lane;
import io.seqstore.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;

/** Reads current metadata and commits changes to it, so that a client sees its change through every node. */
public final class MetadataAccess {
    private static final int WAIT_FOR_VERSION_MESSAGE = 120;
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(1);
    private static final long READ_FETCH_TIMEOUT_MILLIS = 500;
    private static final Duration CONFLICT_RETRY_TIMEOUT = Duration.ofSeconds(30);
    private static final int SAMPLED_PEER_COUNT = 8;

    private final ControllerClient controller;
    private final Transport transport;

    private record PeerState(long metadataVersion, long wallClockMillis) {}

    MetadataAccess(ControllerClient controller, Transport transport) {
        this.controller = controller;
        this.transport = transport;
        transport.registerHandler(WAIT_FOR_VERSION_MESSAGE, message -> {
            long version = message.getPayload().readVarLong();
            message.respondWhenComplete(controller
                    .waitForMetadata(metadata -> metadata.getVersion() >= version, PEER_TIMEOUT)
                    .thenApply(metadata -> new WireWriter()
                            .writeVarLong(metadata.getVersion())
                            .writeLong(FaultPoints.getWallClockMillis())));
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
     * As {@link #fetchConfirmedMetadata}, but keeps reads available without a controller quorum: the local metadata is
     * then used if every other data node answers and has no newer version, because no newer index can hold a document.
     */
    public CompletableFuture<ClusterMetadata> fetchReadMetadata() {
        return fetchConfirmedMetadata()
                .copy()
                .orTimeout(READ_FETCH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .exceptionallyCompose(failure -> confirmMetadataWithDataNodes());
    }

    private CompletableFuture<ClusterMetadata> confirmMetadataWithDataNodes() {
        ClusterMetadata local = getMetadata();
        List<Endpoint> dataNodes = listPeers(node -> node.descriptor().hasDataRole());
        return queryPeers(dataNodes, 0).thenCompose(peers -> {
            boolean isCurrent = local.getVersion() > 0
                    && peers.size() == dataNodes.size()
                    && peers.stream().allMatch(peer -> peer.metadataVersion <= local.getVersion());
            return isCurrent ? CompletableFuture.completedFuture(local) : fetchConfirmedMetadata();
        });
    }

    /** Commits the changes that {@code planner} derives from current metadata, planning again after a conflict. Blocks. */
    public ClusterMetadata commitChanges(Function<ClusterMetadata, List<MetadataChange>> planner) {
        long deadlineNanos = System.nanoTime() + CONFLICT_RETRY_TIMEOUT.toNanos();
        while (true) {
            ClusterMetadata current = fetchConfirmedMetadata().join();
            List<MetadataChange> changes = planner.apply(current);
            try {
                ClusterMetadata committed = changes.isEmpty()
                        ? current
                        : controller.executeTransaction(changes).join();
                // A peer that lacks a new index asks the controller, so only other changes need to reach it first.
                if (!changes.stream()
                        .allMatch(change -> change instanceof MetadataChange.CreateIndex
                                || change instanceof MetadataChange.RequireEntry)) {
                    queryPeers(listPeers(NodeMetadata::isReachable), committed.getVersion())
                            .join();
                }
                return committed;
            } catch (CompletionException failure) {
                // The planner reports an existing index itself, unless that outcome is acceptable to it.
                String type = StoreException.from(failure).getType();
                boolean isConflict =
                        type.equals(MetadataChange.CONFLICT_TYPE) || type.equals(IndexPlanner.ALREADY_EXISTS_TYPE);
                if (!isConflict || System.nanoTime() - deadlineNanos > 0) {
                    throw failure;
                }
            }
        }
    }

    /** Blocks until {@code condition} holds for some metadata and returns that, or nothing after {@code timeout}. */
    public Optional<ClusterMetadata> waitUntil(Predicate<ClusterMetadata> condition, Duration timeout) {
        return controller
                .waitForMetadata(condition, timeout)
                .handle((metadata, failure) -> Optional.ofNullable(metadata))
                .join();
    }

    /**
     * Returns the wall clocks of some nodes. An age starts at the latest and ends at the earliest, so that one wrong clock
     * expires no data. Blocks.
     */
    LongSummaryStatistics sampleClocksMillis() {
        LongSummaryStatistics clocks = samplePeers().join().stream()
                .mapToLong(PeerState::wallClockMillis)
                .summaryStatistics();
        clocks.accept(FaultPoints.getWallClockMillis());
        return clocks;
    }

    private List<Endpoint> listPeers(Predicate<NodeMetadata> filter) {
        return getMetadata().getNodes().stream()
                .filter(filter)
                .map(NodeMetadata::transportEndpoint)
                .filter(endpoint -> !endpoint.equals(transport.getLocalEndpoint()))
                .toList();
    }

    private CompletableFuture<List<PeerState>> samplePeers() {
        List<Endpoint> peers = new ArrayList<>(listPeers(NodeMetadata::isReachable));
        Collections.shuffle(peers);
        return queryPeers(peers.subList(0, Math.min(peers.size(), SAMPLED_PEER_COUNT)), 0);
    }

    /** Returns the states of the peers that reach {@code minimumVersion} in time. */
    private CompletableFuture<List<PeerState>> queryPeers(List<Endpoint> peers, long minimumVersion) {
        return Futures.collectSuccesses(
                peers,
                peer -> transport
                        .request(
                                peer,
                                Lane.SEARCH,
                                WAIT_FOR_VERSION_MESSAGE,
                                new WireWriter().writeVarLong(minimumVersion),
                                PEER_TIMEOUT)
                        .thenApply(reader -> new PeerState(reader.readVarLong(), reader.readLong())));
    }
}
