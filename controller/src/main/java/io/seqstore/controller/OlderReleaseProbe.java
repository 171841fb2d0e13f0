package io.seqstore.controller;

import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.port.Network;
import io.seqstore.transport.Handshake;
import io.seqstore.transport.MessageTypes;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A registration raises the feature level to this release's minimum, which ends the rollback. It waits until the older nodes have stopped. */
final class OlderReleaseProbe {
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_LISTED_NODES = 20;

    private OlderReleaseProbe() {}

    /** Fails while the cluster is below this release's levels, and a process of an older release answers for one of its nodes. */
    static CompletableFuture<?> requireOlderNodesStopped(Network network, ClusterMetadata metadata) {
        if (FeatureLevels.hasLevel(metadata, Release.CURRENT.minFeatureLevel())) {
            return CompletableFuture.completedFuture(true);
        }
        Map<String, CompletableFuture<Boolean>> probes = new TreeMap<>();
        metadata.getNodes().forEach(node -> probes.put(node.name(), probeNode(network, node)));
        return CompletableFuture.allOf(probes.values().toArray(CompletableFuture[]::new))
                .thenRun(() -> {
                    List<String> runningNames = probes.entrySet().stream()
                            .filter(probe -> probe.getValue().join())
                            .map(Map.Entry::getKey)
                            .limit(MAX_LISTED_NODES)
                            .toList();
                    if (!runningNames.isEmpty()) {
                        throw StoreException.ofIllegalArgument("nodes " + runningNames + " still run at feature level "
                                + FeatureLevels.getClusterLevel(metadata) + ", which " + Release.CURRENT
                                + " does not support; stop them to upgrade all nodes at once, or roll this node back");
                    }
                });
    }

    /** Returns whether an older release runs the node. A process of this release has no incarnation yet, and answers with 0. */
    private static CompletableFuture<Boolean> probeNode(Network network, NodeMetadata node) {
        return network.request(node.getAddress(), MessageTypes.PING, new WireWriter(0), PING_TIMEOUT)
                .handle((response, failure) -> failure == null
                        ? response.readVarLong() != 0
                        : Handshake.isReleaseRefusal(
                                StoreException.from(failure).getReason()));
    }
}
