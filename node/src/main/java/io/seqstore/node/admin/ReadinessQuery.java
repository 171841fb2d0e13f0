package io.seqstore.node.admin;

import io.seqstore.common.Release;
import io.seqstore.common.UnreachablePeers;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.allocation.NodeReadiness;
import io.seqstore.node.peer.Peers;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Applies {@link NodeReadiness} to other nodes, each of which alone knows the peers that it cannot reach. Thread-safe. */
public final class ReadinessQuery {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Peers peers;

    public ReadinessQuery(Peers peers) {
        this.peers = peers;
        peers.registerHandler(MessageTypes.READ_UNREACHABLE_PEERS, _ -> {
            UnreachablePeers unreachable = peers.getRoutes().getUnreachablePeers();
            return CompletableFuture.completedFuture(new WireWriter()
                    .writeCollection(unreachable.nodeNames(), (name, writer) -> writer.writeString(name))
                    .writeBoolean(unreachable.cutOff()));
        });
    }

    /** Returns whether a ready data node would remain without {@code stoppedNodes}, or none at all. One that does not answer is not ready. */
    public CompletableFuture<Boolean> keepsReadyNode(ClusterMetadata metadata, Set<String> stoppedNodes) {
        List<String> nodeNames = NodeReadiness.listRemainingNodes(metadata, stoppedNodes);
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        var _ = CompletableFuture.allOf(nodeNames.stream()
                        .map(nodeName -> fetchUnreachablePeers(metadata, nodeName)
                                .thenAcceptAsync(
                                        unreachable -> {
                                            if (!result.isDone() && isReady(metadata, nodeName, unreachable)) {
                                                result.complete(true);
                                            }
                                        },
                                        Thread::startVirtualThread))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> result.complete(nodeNames.isEmpty()));
        return result;
    }

    private static boolean isReady(ClusterMetadata metadata, String nodeName, UnreachablePeers unreachable) {
        return NodeReadiness.findObstacle(metadata, nodeName, unreachable, System.currentTimeMillis()) == null;
    }

    /** The readiness of an earlier release does not depend on its peers. */
    private CompletableFuture<UnreachablePeers> fetchUnreachablePeers(ClusterMetadata metadata, String nodeName) {
        if (!FeatureLevels.isSupportedByNode(metadata, nodeName, Release.FEATURE_LEVEL_0_5_0)) {
            return CompletableFuture.completedFuture(UnreachablePeers.NONE);
        }
        return peers.sendRequest(
                        nodeName, Lane.CONTROL, MessageTypes.READ_UNREACHABLE_PEERS, new WireWriter(0), TIMEOUT)
                .thenApply(reader -> new UnreachablePeers(
                        Set.copyOf(reader.readList(WireReader::readString)), reader.readBoolean()));
    }
}
