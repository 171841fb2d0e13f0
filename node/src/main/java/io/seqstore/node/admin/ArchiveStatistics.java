package io.seqstore.node.admin;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.archive.ServingNodes;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.shard.DerivedIndices;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The statistics of archived shards. They come from the metadata, except for the search time on the node that serves each. Thread-safe. */
final class ArchiveStatistics {
    private final Peers peers;
    private final Duration timeout;

    ArchiveStatistics(Peers peers, Duration timeout) {
        this.peers = peers;
        this.timeout = timeout;
    }

    /** Returns a list for each node that serves an archived shard of {@code indices}. It never fails. */
    CompletableFuture<List<List<CopyStatistics>>> fetchStatistics(Collection<IndexMetadata> indices) {
        ClusterMetadata metadata = peers.getMetadata();
        Map<String, List<ShardId>> shardsByNode = new TreeMap<>();
        for (IndexMetadata index : indices) {
            if (index.settings().getArchive() != null && metadata.findIndex(index.indexId()) != null) {
                for (ShardId shardId : index.getShardIds()) {
                    ServingNodes.listNodes(metadata, shardId, _ -> true, peers::isSilent, 1)
                            .forEach(nodeName -> shardsByNode
                                    .computeIfAbsent(nodeName, _ -> new ArrayList<>())
                                    .add(shardId));
                }
            }
        }
        return Futures.collectSuccesses(
                shardsByNode.entrySet(), entry -> fetchNodeStatistics(metadata, entry.getKey(), entry.getValue()));
    }

    private CompletableFuture<List<CopyStatistics>> fetchNodeStatistics(
            ClusterMetadata metadata, String nodeName, List<ShardId> shardIds) {
        WireWriter request =
                new WireWriter().writeCollection(shardIds, (shardId, writer) -> writer.writeVarLong(shardId.indexId()));
        return peers.sendRequest(nodeName, Lane.SEARCH, MessageTypes.ARCHIVE_SEARCH_TIMES, request, timeout)
                .thenApply(response -> response.readList(WireReader::readVarLong))
                .exceptionally(_ -> Collections.nCopies(shardIds.size(), DerivedIndices.UNMEASURED))
                .thenApply(cpuNanos -> IntStream.range(0, shardIds.size())
                        .mapToObj(index -> {
                            ShardId shardId = shardIds.get(index);
                            return CopyStatistics.ofArchive(
                                    nodeName,
                                    metadata.getShard(shardId),
                                    requireNonNull(IndexArchive.findArchive(metadata, shardId))
                                            .getShard(shardId),
                                    cpuNanos.get(index));
                        })
                        .toList());
    }
}
