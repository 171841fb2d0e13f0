package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.common.metadata.InSyncRequest;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.allocation.PromotionAdvisor;
import io.seqstore.controller.state.Command;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.replication.port.CopyStatus;
import io.seqstore.replication.port.StoredOperation;
import io.seqstore.simulator.cluster.ClusterSpec;
import io.seqstore.simulator.cluster.ControllerSpec;
import io.seqstore.simulator.cluster.Reply;
import io.seqstore.simulator.cluster.Scheduler;
import io.seqstore.simulator.cluster.SimulatedClient;
import io.seqstore.simulator.cluster.SimulatedCluster;
import io.seqstore.simulator.cluster.SimulatedController;
import io.seqstore.simulator.cluster.SimulatedNetwork;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.function.Executable;

/** The base of scripted scenarios: one shard on three nodes, with all of the simulator's invariants checked throughout. */
abstract class Scenario {
    final Scheduler scheduler = new Scheduler(1, null);
    SimulatedCluster cluster;
    SimulatedNetwork network;
    SimulatedController controller;
    ShardId shardId;

    /** The nodes by their role in term 1. */
    SimulatedNode primary;

    SimulatedNode replicaA;
    SimulatedNode replicaB;

    ClusterSpec getSpec() {
        return ClusterSpec.DEFAULT;
    }

    ControllerSpec getControllerSpec() {
        return ControllerSpec.IDEAL;
    }

    List<NodeDescriptor> listExternalNodes() {
        return List.of();
    }

    @BeforeEach
    void startCluster() {
        cluster = SimulatedCluster.start(getSpec(), getControllerSpec(), listExternalNodes(), scheduler);
        cluster.runUntilConverged();
        scheduler.runFor(500);
        network = cluster.getNetwork();
        controller = cluster.getController();
        shardId = cluster.getShardIds().getFirst();
        primary = cluster.getNode(getShard().primaryNode());
        List<SimulatedNode> replicas = cluster.getNodes().stream()
                .filter(node -> !node.equals(primary))
                .toList();
        replicaA = replicas.get(0);
        replicaB = replicas.get(1);
    }

    ShardMetadata getShard() {
        return cluster.getShard(shardId);
    }

    CopyStatus getStatus(SimulatedNode node) {
        return cluster.findStatus(node.getName(), shardId);
    }

    boolean isInSyncSet(SimulatedNode node) {
        return getShard().findInSyncCopy(node.getName()) != null;
    }

    Reply<WriteResults> sendWrite(List<WriteItem> items) {
        return cluster.getClient().sendWrite(shardId, cluster.getClient().createRequest(shardId, items));
    }

    /** Sends a write and lets it run as far as the held messages allow. */
    Reply<WriteResults> startWrite(WriteAction action, String id) {
        Reply<WriteResults> reply = sendWrite(List.of(WriteItem.of(action, id, null)));
        scheduler.runFor(15);
        return reply;
    }

    /** Sends a new document to each of {@code shardIds} five times a second, from now on. */
    void writePeriodically(Supplier<List<ShardId>> shardIds) {
        scheduler.scheduleRepeatedly(200, () -> {
            for (ShardId id : shardIds.get()) {
                WriteItem item = WriteItem.of(WriteAction.INDEX, "id-" + scheduler.getNowMillis(), null);
                cluster.getClient().sendWrite(id, cluster.getClient().createRequest(id, List.of(item)));
            }
            return true;
        });
    }

    WriteResults writeItems(WriteItem... items) {
        return awaitResult(sendWrite(List.of(items)));
    }

    WriteResults indexDocument(String id) {
        return writeItems(WriteItem.of(WriteAction.INDEX, id, null));
    }

    Reply<Optional<StoredOperation>> sendGet(SimulatedNode node, String id) {
        return cluster.getClient().sendGet(node, shardId, id);
    }

    /** Returns the sequence number of a document on a node's copy, or -1. */
    long readSeqNo(SimulatedNode node, String id) {
        return awaitResult(sendGet(node, id))
                .map(stored -> stored.getVersion().seqNo())
                .orElse(-1L);
    }

    void assertSeqNoOnAllCopies(String id, long expectedSeqNo) {
        cluster.runUntilConverged();
        for (SimulatedNode node : cluster.getNodes()) {
            assertThat(readSeqNo(node, id)).as("%s on %s", id, node.getName()).isEqualTo(expectedSeqNo);
        }
    }

    <T> T awaitResult(Reply<T> reply) {
        cluster.runUntil("the request is answered", reply::isDone);
        return reply.getResult();
    }

    StoreException awaitFailure(Reply<?> reply) {
        cluster.runUntil("the request is answered", reply::isDone);
        assertThat(reply.getFailure()).isNotNull();
        return reply.getFailure();
    }

    /** Starts the next term on {@code successor}, with the in-sync set unchanged. */
    void promoteCopy(SimulatedNode successor) {
        ShardMetadata shard = getShard();
        controller.commitCommand(new Command.ChangeInSyncSet(new InSyncRequest(
                shardId, shard.primaryTerm(), shard.inSyncVersion(), shard.inSyncCopies(), successor.getName())));
        assertThat(getShard().primaryNode()).isEqualTo(successor.getName());
    }

    /** Acts as the operator of a shard whose only usable candidate has lost power. */
    void acceptUnprovenCopy(SimulatedNode node) {
        cluster.runUntil(
                "the copy awaits an operator",
                () -> new PromotionAdvisor(controller.getMetadata(), getShard()).isUnprovenLastCopy(node.getName()));
        controller.commitCommand(
                new Command.PromoteStaleCopy(shardId, getShard().historyId(), node.getName()));
    }

    /** Forces a promotion as a coordinator or a leader of a release before 0.5.0 does. */
    void promoteWithoutConditions(SimulatedNode node) {
        assertThat(controller.commitCommand(
                        new Command.PromoteStaleCopy(shardId, getShard().historyId(), node.getName())))
                .isPresent();
        scheduler.runFor(2_000);
    }

    /** Returns the action that restores the images, whose age no heartbeat reveals. */
    static Runnable captureRecentImages(SimulatedNode... nodes) {
        Stream.of(nodes).forEach(node -> node.setWithholdingLogPositions(true));
        List<Runnable> restorations =
                Stream.of(nodes).map(SimulatedNode::captureDiskImage).toList();
        return () -> restorations.forEach(Runnable::run);
    }

    void stopAndAwaitRemoval(SimulatedNode node) {
        node.killProcess();
        cluster.runUntil("the copy is removed", () -> !isInSyncSet(node));
    }

    /** Stops each node as SIGTERM does, once the others have noticed that the previous one is gone. */
    void stopInTurn(SimulatedNode... nodes) {
        for (SimulatedNode node : nodes) {
            node.stopGracefully();
            cluster.runUntil("the node stops", () -> node.findProcess() == null);
            scheduler.runFor(2_000);
        }
    }

    /** The failure detector waits four times as long while most nodes are silent. */
    void waitUntilAbsent(SimulatedNode... nodes) {
        cluster.runUntil(
                "the nodes are absent",
                () -> Stream.of(nodes)
                        .noneMatch(node ->
                                controller.getMetadata().getNode(node.getName()).isReachable()));
    }

    void waitForMetadata(SimulatedNode node) {
        cluster.runUntil(
                "the node has the metadata",
                () -> node.getProcess().getMetadataVersion()
                        == controller.getMetadata().getVersion());
    }

    void cutOffFromController(SimulatedNode node) {
        network.blockLink(node.getName(), SimulatedController.ADDRESS);
        network.blockLink(SimulatedController.ADDRESS, node.getName());
    }

    /** Keeps coordinators from retrying their pending writes. */
    void blockClients() {
        cluster.getNodes().forEach(node -> network.blockLink(SimulatedClient.ADDRESS, node.getName()));
    }

    /** Marks the main assertion of a test that shows an open bug. The setup stays outside, so that its failure fails the test. */
    static void expectFailure(String bugId, Executable mainAssertion) {
        AssertionError failure =
                assertThrows(AssertionError.class, mainAssertion, "known bug " + bugId + " no longer shows");
        System.out.println("known bug " + bugId + ": " + failure.getMessage());
    }

    long countTermChanges() {
        return controller.getMetadata().getShards().stream()
                .mapToLong(shard -> shard.primaryTerm() - 1)
                .sum();
    }

    long measureMillis(Runnable action) {
        long startMillis = scheduler.getNowMillis();
        action.run();
        return scheduler.getNowMillis() - startMillis;
    }

    /** Matches the messages of term 1 that carry slot {@code seqNo} to {@code receiver}. */
    static Predicate<SimulatedNetwork.Envelope> matchSlot(SimulatedNode receiver, long seqNo) {
        return envelope -> envelope.receiver().equals(receiver.getName())
                && envelope.message().term() == 1
                && envelope.message().payload() instanceof ToReplica.Replicate replicate
                && replicate.fromSeqNo() <= seqNo
                && seqNo <= replicate.toSeqNo();
    }
}
