package io.seqstore.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeState;
import java.util.List;
import org.junit.jupiter.api.Test;

class RemovedNodesTest {
    private final ModelCluster cluster = new ModelCluster(4, 1);

    @Test
    void recordsARemovalWithoutAFinalPositionInASecuredCluster() {
        cluster.recordFinalPosition("n1", 0);
        cluster.setNodeState(NodeState.ABSENT, List.of("n0", "n1", "n2"));
        cluster.applyCommand(new Command.RemoveNode("n0"));
        createLeaseQuorum();
        cluster.applyCommand(new Command.RemoveNode("n1"));
        cluster.applyCommand(new Command.RemoveNode("n2"));

        assertThat(RemovedNodes.listNames(cluster.getMetadata())).containsExactly("n2");
    }

    @Test
    void recordsAReplacementOnlyIfBothAddressAndDiskAreNew() {
        createLeaseQuorum();
        cluster.setNodeState(NodeState.ABSENT, List.of("n0", "n1", "n2"));
        cluster.restartNode("n0", "new-disk", 0);
        registerAtNewAddress("n1", "disk");
        registerAtNewAddress("n2", "new-disk");

        assertThat(RemovedNodes.listNames(cluster.getMetadata())).containsExactly("n2");
    }

    private void createLeaseQuorum() {
        EntryKey key = RemovedNodes.LEASE_QUORUM_KEY;
        cluster.executeTransaction(new MetadataChange.PutEntry(key.kind(), key.name(), "{}", MetadataEntry.ABSENT));
    }

    private void registerAtNewAddress(String name, String diskId) {
        Endpoint endpoint = new Endpoint("new-" + name, 9300);
        long incarnation = cluster.getMetadata().getNode(name).incarnation();
        var descriptor = new NodeDescriptor(name, "rack-0", name, endpoint, endpoint, false, true);
        cluster.applyCommand(new Command.RegisterNode(descriptor, incarnation, -1, diskId, incarnation, 0));
    }
}
