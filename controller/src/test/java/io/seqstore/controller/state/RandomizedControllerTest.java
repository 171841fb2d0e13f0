package io.seqstore.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.allocation.PlacementRule;
import io.seqstore.controller.allocation.Rebalancer;
import io.seqstore.controller.server.RebalanceScheduler;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

class RandomizedControllerTest {
    private static final int CLUSTER_SIZE = 7;

    private final ModelCluster cluster = new ModelCluster(CLUSTER_SIZE, 3);
    private final Planner follower = new Planner(PlacementRule.DEFAULT);
    private StateChange lastChange;
    private byte[] snapshot = encodeSnapshot(cluster.getState());

    @RepeatedTest(40)
    void replicasAgreeAcrossSnapshotsAndTheClusterConverges(RepetitionInfo repetition) {
        Random random = new Random(repetition.getCurrentRepetition());
        cluster.setEntryListener(this::verifyEntry);
        cluster.createIndex("logs", 6);
        for (int step = 0; step < 300; step++) {
            applyRandomEvent(random);
        }
        for (NodeMetadata node : cluster.getMetadata().getNodes()) {
            cluster.applyCommand(new Command.SetDraining(node.name(), false));
            cluster.restartNode(node.name(), "disk", 0);
        }
        cluster.settleShards();
        assertThat(ClusterHealth.ofCluster(cluster.getMetadata()))
                .isEqualTo(new ClusterHealth(ClusterHealth.Status.GREEN, 6, 18, 0, 0, 0, 0));
    }

    private void applyRandomEvent(Random random) {
        String node = "n" + random.nextInt(CLUSTER_SIZE);
        String otherNode = "n" + random.nextInt(CLUSTER_SIZE);
        ShardMetadata shard = cluster.getMetadata().getShard(new ShardId(1, random.nextInt(6)));
        switch (random.nextInt(12)) {
            case 0, 1 -> cluster.setNodeState(NodeState.values()[random.nextInt(3)], List.of(node, otherNode));
            case 2, 3 -> cluster.restartNode(node, "disk", 0);
            case 4 -> cluster.advanceTime(random.nextBoolean() ? random.nextInt(-1_000, 4_000) : 400_000);
            case 5 ->
                cluster.applyCommands(List.of(
                        new Command.MoveCopy(shard.shardId(), node, otherNode),
                        new Command.MovePrimary(shard.shardId(), node)));
            case 6 -> cluster.applyCommand(cluster.createReport(shard, node, false, -1));
            case 7 -> cluster.applyCommand(new Command.SetDraining(node, random.nextInt(4) == 0));
            case 8 ->
                cluster.applyCommands(RebalanceScheduler.toCommands(
                        Rebalancer.planMoves(cluster.getMetadata(), Map.of(), ignored -> true)));
            default -> cluster.applyNodeResponses(ignored -> random.nextBoolean());
        }
    }

    /** Plans the entry again from the previous snapshot and on a follower, and checks the invariants. */
    private void verifyEntry(long timeMillis, List<? extends Command> commands) {
        ControllerState restored = ControllerState.readSnapshot(new WireReader(snapshot));
        ClusterMetadata before = restored.getMetadata();
        List<Command> decoded = new WireWriter()
                .writeCollection(commands, Command::writeTo)
                .toReader()
                .readList(Command::readFrom);
        StateChange change = new Planner(PlacementRule.DEFAULT)
                .planChange(restored, timeMillis, decoded)
                .change();
        follower.followState(restored, lastChange);
        assertThat(follower.computeNextDeadlineMillis(restored))
                .isEqualTo(new Planner(PlacementRule.DEFAULT).computeNextDeadlineMillis(restored));
        if (change.sequence() % 5 == 0) {
            assertThat(follower.planChange(restored, timeMillis, decoded).change())
                    .isEqualTo(change);
        }
        lastChange = change;
        ControllerState replica = restored.applyChange(
                StateChange.readFrom(change.writeTo(new WireWriter()).toReader()));
        MetadataDelta delta = change.delta();
        snapshot = encodeSnapshot(cluster.getState());
        assertThat(encodeSnapshot(replica)).isEqualTo(snapshot);
        ClusterMetadata after = delta == null ? before : before.applyDelta(delta);
        assertThat(after.computeDeltaFrom(ClusterMetadata.EMPTY))
                .isEqualTo(cluster.getMetadata().computeDeltaFrom(ClusterMetadata.EMPTY));
        for (NodeMetadata node : after.getNodes()) {
            assertThat(after.getShardsOfNode(node.name()))
                    .isEqualTo(after.getShards().stream()
                            .filter(shard -> shard.findAssignedCopy(node.name()) != null)
                            .toList());
        }
        for (ShardMetadata previous : before.getShards()) {
            ShardMetadata shard = after.getShard(previous.shardId());
            assertThat(shard.inSyncCopies()).allMatch(copy -> shard.findAssignedCopy(copy.nodeName()) != null);
            if (commands.stream().noneMatch(Command.ChangeInSyncSet.class::isInstance)) {
                assertThat(previous.inSyncCopies()).allMatch(copy -> shard.findInSyncCopy(copy.nodeName()) != null);
            }
            if (previous.primaryTerm() > 0
                    && shard.primaryNode() != null
                    && !shard.findPrimary().equals(previous.findPrimary())) {
                assertThat(shard.primaryTerm()).isGreaterThan(previous.primaryTerm());
                assertThat(shard.inSyncVersion()).isGreaterThan(previous.inSyncVersion());
            }
        }
    }

    private static byte[] encodeSnapshot(ControllerState state) {
        WireWriter writer = new WireWriter();
        state.writeSnapshot(writer);
        return writer.toByteArray();
    }
}
