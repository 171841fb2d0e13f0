package io.seqstore.node.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.read.Preference;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** One shard on the nodes a, b and c, with its primary on b. */
class CopySelectorTest {
    private static final ShardId SHARD_ID = new ShardId(1, 0);

    private final CopySelector selector = new CopySelector();
    private Preference preference = Preference.DEFAULT;
    private Set<String> lateNodes = Set.of();
    private String behindNode = "";
    private NodeState primaryState = NodeState.LIVE;

    private String listCandidates(long nowNanos) {
        List<NodeMetadata> nodes = new ArrayList<>();
        List<InSyncCopy> inSyncCopies = new ArrayList<>();
        List<AssignedCopy> assignedCopies = new ArrayList<>();
        for (String name : List.of("a", "b", "c")) {
            Endpoint endpoint = new Endpoint(name, 9300);
            NodeDescriptor descriptor = new NodeDescriptor(name, name, name, endpoint, endpoint, false, true);
            NodeState state = name.equals("b") ? primaryState : NodeState.LIVE;
            nodes.add(new NodeMetadata(descriptor, 1, 1, 1, state, 0, false, DiskState.NORMAL, false));
            inSyncCopies.add(new InSyncCopy(nodes.size(), name, 1));
            assignedCopies.add(AssignedCopy.of(nodes.size(), name).withIndexBehind(name.equals(behindNode)));
        }
        ShardMetadata shard = ShardMetadata.createUnassigned(SHARD_ID)
                .withAssignedCopies(assignedCopies)
                .withInSyncCopies(inSyncCopies)
                .withPrimary("b");
        ClusterMetadata metadata = ClusterMetadata.EMPTY.applyDelta(new MetadataDelta(
                0, 1, "uuid", nodes, List.of(), List.of(), List.of(), List.of(shard), List.of(), List.of()));
        return String.join("", selector.listCandidates(metadata, shard, preference, lateNodes, nowNanos));
    }

    @Test
    void prefersThePrimaryWhileItIsSearchReadyAndLive() {
        assertThat(listCandidates(0)).isEqualTo("bac");
        behindNode = "b";
        assertThat(listCandidates(0)).isEqualTo("acb");
        behindNode = "a";
        primaryState = NodeState.STOPPING;
        assertThat(listCandidates(0)).isEqualTo("cba");
        primaryState = NodeState.ABSENT;
        assertThat(listCandidates(0)).isEqualTo("ca");
    }

    @Test
    void prefersTheWinnerOfAHedgeUntilItsTimeout() {
        selector.recordWinner(List.of(new ShardTarget(0, SHARD_ID)), "c", 0);
        assertThat(listCandidates(CopySelector.WINNER_TIMEOUT_NANOS - 1)).isEqualTo("cba");
        assertThat(listCandidates(CopySelector.WINNER_TIMEOUT_NANOS)).isEqualTo("bac");
        behindNode = "c";
        assertThat(listCandidates(0)).isEqualTo("bac");
    }

    @Test
    void followsAPreferenceAndOmitsLateNodes() {
        selector.recordWinner(List.of(new ShardTarget(0, SHARD_ID)), "c", 0);
        preference = Preference.parse("_local", "a");
        assertThat(listCandidates(0)).isEqualTo("abc");
        lateNodes = Set.of("a");
        assertThat(listCandidates(0)).isEqualTo("bc");
    }
}
