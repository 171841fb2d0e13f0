package io.seqstore.node.write;

import io.seqstore.common.Endpoint;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MappingVersion;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

final class TestClusters {
    private TestClusters() {}

    /** Shard {@code i} of the index {@code logs} has its only copy on {@code "node-" + i % nodeCount}. */
    static ClusterMetadata createMetadata(int nodeCount, int shardCount) {
        IndexSettings settings = IndexSettings.parse(
                Map.of("index.number_of_shards", Integer.toString(shardCount), "index.number_of_replicas", "0"));
        IndexMetadata index = new IndexMetadata(1, "logs", 0, settings, List.of(new MappingVersion("{}", 1000)));
        List<NodeMetadata> nodes = IntStream.range(0, nodeCount)
                .mapToObj(nodeIndex -> createNode("node-" + nodeIndex))
                .toList();
        List<ShardMetadata> shards = index.getShardIds().stream()
                .map(shardId -> {
                    String nodeName =
                            nodes.get(shardId.shardNumber() % nodeCount).name();
                    return ShardMetadata.createUnassigned(shardId)
                            .withAssignedCopy(AssignedCopy.of(1, nodeName))
                            .withInSyncCopies(List.of(new InSyncCopy(1, nodeName, 1)))
                            .withPrimary(nodeName);
                })
                .toList();
        return ClusterMetadata.EMPTY.applyDelta(new MetadataDelta(
                0, 1, "uuid", nodes, List.of(), List.of(index), List.of(), shards, List.of(), List.of()));
    }

    /** Returns {@code metadata} after the switch of the index {@code logs} to an archive. */
    static ClusterMetadata archiveIndex(ClusterMetadata metadata) {
        IndexMetadata index = metadata.getIndex("logs");
        Map<String, String> settings = new HashMap<>(index.settings().getValues());
        settings.put(IndexArchive.SETTING_KEY, new IndexArchive("cold", "snapshot", true, List.of()).formatSetting());
        return metadata.applyDelta(new MetadataDelta(
                1,
                2,
                "uuid",
                List.of(),
                List.of(),
                List.of(new IndexMetadata(
                        1, "logs", 0, IndexSettings.parse(settings), List.of(new MappingVersion("{}", 1000)))),
                List.of(),
                index.getShardIds().stream()
                        .map(ShardMetadata::createUnassigned)
                        .toList(),
                List.of(),
                List.of()));
    }

    private static NodeMetadata createNode(String name) {
        Endpoint endpoint = new Endpoint(name, 9300);
        NodeDescriptor descriptor = new NodeDescriptor(name, "rack", name, endpoint, endpoint, false, true);
        return new NodeMetadata(descriptor, 1, 1, 1, NodeState.LIVE, 0, false, DiskState.NORMAL, false);
    }
}
