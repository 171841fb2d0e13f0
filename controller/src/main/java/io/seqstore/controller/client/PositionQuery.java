package io.seqstore.controller.client;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.port.Network;
import io.seqstore.transport.MessageTypes;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Asks the other controllers for the highest log position that they have received from this node's previous incarnation. A follower
 * that is cut off from the leader cannot commit that position. Thread-safe.
 */
public final class PositionQuery {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final Network network;
    private final long previousIncarnation;
    private final Set<String> answeredNames = ConcurrentHashMap.newKeySet();
    private final AtomicLong highestPosition = new AtomicLong();

    /** {@code previousIncarnation} is 0 for a new node, which asks nobody. */
    public PositionQuery(Network network, long previousIncarnation) {
        this.network = network;
        this.previousIncarnation = previousIncarnation;
    }

    /** Asks the controllers that have not answered yet. The future gives whether all have answered now, and never fails. */
    public CompletableFuture<Boolean> askControllers(ClusterMetadata metadata) {
        return CompletableFuture.allOf(streamSilentControllers(metadata)
                        .map(this::askController)
                        .toArray(CompletableFuture[]::new))
                .handle((_, failure) -> failure == null);
    }

    public long getPreviousIncarnation() {
        return previousIncarnation;
    }

    /** Returns the highest answer. A controller answers 0 for a position that is committed. */
    public long getHighestPosition() {
        return highestPosition.get();
    }

    private Stream<NodeMetadata> streamSilentControllers(ClusterMetadata metadata) {
        return metadata.getNodes().stream()
                .filter(node -> previousIncarnation > 0
                        && node.descriptor().hasControllerRole()
                        && !node.name().equals(network.getLocalAddress().name())
                        && !answeredNames.contains(node.name()));
    }

    private CompletableFuture<?> askController(NodeMetadata controller) {
        WireWriter request = new WireWriter().writeVarLong(previousIncarnation);
        return network.request(controller.getAddress(), MessageTypes.READ_LOG_POSITION, request, TIMEOUT)
                .thenAccept(response -> {
                    highestPosition.accumulateAndGet(response.readLong(), Math::max);
                    answeredNames.add(controller.name());
                });
    }
}
