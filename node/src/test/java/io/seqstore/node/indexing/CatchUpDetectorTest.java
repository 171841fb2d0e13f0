package io.seqstore.node.indexing;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatchUpDetectorTest {
    private final CatchUpDetector detector = new CatchUpDetector("local");

    @Test
    void extendsTheLocalCatchUpOnlyForANodeOfTheSameHost() {
        ClusterMetadata sameHost = createMetadataWithOutOfSyncPeer("local-host");
        assertThat(detector.updateState(sameHost, true)).isFalse();
        assertThat(detector.updateState(sameHost, false)).isTrue();
        assertThat(detector.updateState(sameHost, true)).isTrue();
        assertThat(detector.updateState(createMetadataWithOutOfSyncPeer("other-host"), true))
                .isFalse();
    }

    private static ClusterMetadata createMetadataWithOutOfSyncPeer(String peerHostId) {
        List<NodeMetadata> nodes = List.of(createNode("local", "local-host"), createNode("peer", peerHostId));
        ShardMetadata shard =
                ShardMetadata.createUnassigned(new ShardId(1, 0)).withAssignedCopy(AssignedCopy.of(1, "peer"));
        return ClusterMetadata.EMPTY.applyDelta(new MetadataDelta(
                0, 1, "uuid", nodes, List.of(), List.of(), List.of(), List.of(shard), List.of(), List.of()));
    }

    private static NodeMetadata createNode(String name, String hostId) {
        Endpoint endpoint = new Endpoint(hostId, 9300);
        NodeDescriptor descriptor = new NodeDescriptor(name, "rack", hostId, endpoint, endpoint, false, true);
        return new NodeMetadata(descriptor, 1, 1, 1, NodeState.LIVE, 0, false, DiskState.NORMAL, false);
    }
}
