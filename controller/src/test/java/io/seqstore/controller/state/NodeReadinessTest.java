package io.seqstore.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.UnreachablePeers;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.controller.allocation.NodeReadiness;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NodeReadinessTest {
    private final ModelCluster cluster = new ModelCluster(3, 3);
    private long restartMillis;

    @BeforeEach
    void restartNode() {
        cluster.createIndex("logs", 6);
        cluster.settleShards();
        assertThat(findObstacle("n0", 0)).isNull();
        cluster.indexingNodes.add("n0");
        cluster.restartNode("n0", "disk", 0);
        restartMillis = cluster.getMetadata().getNode("n0").stateSinceMillis();
    }

    @Test
    void returningNodeIsReadyOnceItsCopiesAreInSyncWhateverItsSearchIndices() {
        assertThat(findObstacle("n0", 0)).isEqualTo("its copies are catching up");
        assertThat(findObstacle("n1", 0)).isNull();
        cluster.applyNodeResponses(shard -> shard.shardId().shardNumber() > 0);
        assertThat(findObstacle("n0", 0)).isNotNull();
        cluster.settleShards();
        assertThat(findObstacle("n0", 0)).isNull();
    }

    @Test
    void onlyImpairedLinksKeepANodeUnreadyForOverThirtySeconds() {
        assertThat(findObstacle("n0", 29_000)).isNotNull();
        assertThat(findObstacle("n0", 30_000)).isNull();
        cluster.applyCommand(new Command.SetLinksImpaired("n0", true));
        assertThat(findObstacle("n0", 300_000)).isEqualTo("its peers find it slow or unreachable");
    }

    @Test
    void nodeWithAFullDiskStillCoordinates() {
        cluster.applyCommand(new Command.SetDiskState("n0", DiskState.AT_FLOOD_STAGE));
        assertThat(findObstacle("n0", 0)).isNull();
    }

    @Test
    void lastLiveNodeIsReady() {
        for (NodeState state : List.of(NodeState.STOPPING, NodeState.ABSENT)) {
            cluster.setNodeState(state, List.of("n1", "n2"));
            assertThat(findObstacle("n0", 0)).isNull();
        }
    }

    @Test
    void cutOffNodeIsReadyOnceNoRequestNeedsThePeer() {
        UnreachablePeers unreachable = new UnreachablePeers(Set.of("n0"), /* cutOff= */ true);
        cluster.settleShards();
        assertThat(NodeReadiness.findObstacle(cluster.getMetadata(), "n1", unreachable, restartMillis))
                .isEqualTo("it cannot reach other data nodes");

        cluster.setNodeState(NodeState.ABSENT, List.of("n0"));
        cluster.settleShards();
        cluster.setNodeState(NodeState.LIVE, List.of("n0"));
        assertThat(NodeReadiness.findObstacle(cluster.getMetadata(), "n1", unreachable, restartMillis))
                .isNull();
    }

    @Test
    void stopMustLeaveAReadyNode() {
        assertThat(NodeReadiness.leavesOnlyUnreadyNodes(cluster.getMetadata(), Set.of("n1"), restartMillis))
                .isFalse();
        assertThat(NodeReadiness.leavesOnlyUnreadyNodes(cluster.getMetadata(), Set.of("n1", "n2"), restartMillis))
                .isTrue();
    }

    private String findObstacle(String nodeName, long millisSinceRestart) {
        return NodeReadiness.findObstacle(cluster.getMetadata(), nodeName, restartMillis + millisSinceRestart);
    }
}
