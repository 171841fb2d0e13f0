package io.seqstore.simulator.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.protocol.ClusterWitness;
import io.seqstore.controller.protocol.MetadataPoll;
import io.seqstore.controller.state.Command;
import io.seqstore.simulator.cluster.ControllerGroup;
import io.seqstore.simulator.cluster.ControllerMachine;
import io.seqstore.simulator.cluster.ControllerSpec;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Three controllers on Raft. */
class ControllerScenarioTest extends Scenario {
    private final List<String> stoppedNames = new ArrayList<>();

    @Override
    ControllerSpec getControllerSpec() {
        return new ControllerSpec(3, 8, -1);
    }

    @Test
    void controllerThatMisreadsADecisionStops() {
        controller.setDivergenceListener((name, _) -> stoppedNames.add(name));
        ControllerGroup group = (ControllerGroup) controller;
        ControllerMachine follower = group.beginFaults().stream()
                .filter(machine -> !machine.equals(group.findLeader()))
                .findFirst()
                .orElseThrow();
        follower.setEntryDecoder(replaceText(replicaA.getName(), replicaB.getName()));

        requestHandoff(replicaA);

        assertThat(stoppedNames).containsExactly(follower.getName());
        assertThat(indexDocument("a").getOutcome(0)).isEqualTo(WriteOutcome.CREATED);
        follower.setEntryDecoder(UnaryOperator.identity());
        group.repairControllers();
        assertThat(stoppedNames).hasSize(1);
    }

    @Test
    void nodeThatMisreadsAnAssignmentStopsAndKeepsItsFiles() {
        controller.setDivergenceListener((name, _) -> stoppedNames.add(name));
        indexDocument("a");
        long version = replicaB.getProcess().getMetadataVersion();
        replicaB.getProcess()
                .setPollDecoder(
                        bytes -> replaceText(replicaB.getName(), "node-9").apply(decompressDeltas(bytes)));

        requestHandoff(replicaA);

        assertThat(stoppedNames).containsExactly(replicaB.getName());
        assertThat(replicaB.getProcess().getMetadataVersion()).isEqualTo(version);
        assertThat(replicaB.hasCopyFiles()).isTrue();
    }

    /** Otherwise the erased controller would take two reports of the lagging one for those of both its peers. */
    @Test
    void controllerOnAnotherControllersAddressDoesNotAnswerForIt() {
        ControllerGroup group = (ControllerGroup) controller;
        ControllerMachine leader = group.findLeader();
        List<ControllerMachine> followers = group.beginFaults().stream()
                .filter(machine -> !machine.equals(leader))
                .toList();
        ControllerMachine lagging = followers.get(0);
        ControllerMachine erased = followers.get(1);
        // Its own node must have witnessed nothing that its log lacks.
        scheduler.runFor(2_000);
        lagging.killProcess();
        requestHandoff(replicaA);
        assertThat(getShard().primaryNode()).isEqualTo(replicaA.getName());

        leader.killProcess();
        erased.replaceDisk(false);
        network.reassignAddress(leader.getName(), lagging.getName());
        // A witness from a node, also in a message that is still under way, would prevent the election too.
        cluster.getNodes().forEach(SimulatedNode::killProcess);
        scheduler.runFor(2_000);
        lagging.startProcess();
        erased.startProcess();
        scheduler.runFor(20_000);

        assertThat(group.findLeader()).isNull();
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        group.repairControllers();
        cluster.runUntilConverged();
        assertThat(indexDocument("a").getOutcome(0)).isEqualTo(WriteOutcome.CREATED);
    }

    /** Each controller's node reads the metadata periodically, and each result is checked against the committed version. */
    @Test
    void deposedLeaderConfirmsNoMetadata() {
        ControllerGroup group = (ControllerGroup) controller;
        ControllerMachine deposed = group.findLeader();
        deposed.stallRaftThread(20_000);
        // The witness in a heartbeat would end its leadership without any confirmation.
        cluster.getNodes().forEach(node -> network.blockLink(node.getName(), deposed.getName()));
        for (ControllerMachine peer : group.beginFaults()) {
            if (!peer.equals(deposed)) {
                network.blockLink(peer.getName(), deposed.getName());
                network.blockLink(deposed.getName(), peer.getName());
            }
        }
        scheduler.runFor(3_000);

        requestHandoff(replicaA);
        scheduler.runFor(10_000);

        assertThat(getShard().primaryNode()).isEqualTo(replicaA.getName());
    }

    @Test
    void imageBehindAPositionThatOnlyFollowersHeardIsNotPromoted() {
        String leaderName = ((ControllerGroup) controller).findLeader().getName();
        cluster.getNodes().forEach(node -> network.blockLink(node.getName(), leaderName));
        Runnable restoreImage = replicaA.captureDiskImage();
        indexDocument("a");
        scheduler.runFor(10_000);
        assertThat(isInSyncSet(replicaA)).isTrue();
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        restoreImage.run();
        List.of(primary, replicaB).forEach(SimulatedNode::eraseDisk);
        network.unblockAllLinks();

        cluster.getNodes().forEach(SimulatedNode::startProcess);
        scheduler.runFor(20_000);

        assertImageIsDetected();
    }

    @Test
    void imageBehindAPositionThatOnlyACutOffFollowerHeardIsNotPromoted() {
        restoreImageBehindCutOffFollower();

        cluster.getNodes().forEach(SimulatedNode::startProcess);
        scheduler.runFor(20_000);

        assertThat(controller.getMetadata().getNode(replicaA.getName()).isLive())
                .isTrue();
        assertImageIsDetected();
    }

    @Test
    void imageBehindAPositionThatOnlyAnUnreachableFollowerHeardIsNotPromoted() {
        String followerName = restoreImageBehindCutOffFollower();
        network.blockLink(replicaA.getName(), followerName);

        cluster.getNodes().forEach(SimulatedNode::startProcess);
        scheduler.runFor(20_000);

        assertThat(controller.getMetadata().getNode(replicaA.getName()).isLive())
                .isTrue();
        assertThat(getShard().primaryNode()).isNull();
    }

    private void assertImageIsDetected() {
        assertThat(getShard().primaryNode()).isNull();
        assertThat(controller.getMetadata().isDiskTrusted(getShard(), getShard().findAssignedCopy(replicaA.getName())))
                .isFalse();
    }

    /** Leaves an old image of {@code replicaA} as the only copy, and returns the only controller that received a later position. */
    private String restoreImageBehindCutOffFollower() {
        ControllerGroup group = (ControllerGroup) controller;
        List<String> names =
                group.beginFaults().stream().map(ControllerMachine::getName).toList();
        String followerName = names.get((names.indexOf(group.findLeader().getName()) + 1) % names.size());
        for (String name : names) {
            if (!name.equals(followerName)) {
                cluster.getNodes().forEach(node -> network.blockLink(node.getName(), name));
                network.blockLink(name, followerName);
                network.blockLink(followerName, name);
            }
        }
        Runnable restoreImage = replicaA.captureDiskImage();
        indexDocument("a");
        scheduler.runFor(10_000);
        assertThat(isInSyncSet(replicaA)).isTrue();
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        restoreImage.run();
        List.of(primary, replicaB).forEach(SimulatedNode::eraseDisk);
        network.unblockAllLinks();
        names.stream()
                .filter(name -> !name.equals(followerName))
                .forEach(name -> network.blockLink(name, followerName));
        return followerName;
    }

    /** Without a leader, the nodes' witnesses start rounds of the recovery, which find nothing lost. */
    @Test
    void powerLossOfAllControllersStartsNoRecovery() {
        ControllerGroup group = (ControllerGroup) controller;
        // The second change is in no snapshot.
        List.of(replicaA, replicaB).forEach(this::requestHandoff);
        List<ControllerMachine> machines = group.beginFaults();
        machines.forEach(ControllerMachine::cutPower);
        network.blockLink(machines.get(1).getName(), machines.get(2).getName());
        machines.forEach(ControllerMachine::startProcess);
        scheduler.runFor(5_000);

        network.unblockAllLinks();
        group.repairControllers();

        assertThat(group.findLeader().getLeaderTerm()).isLessThan(1_000_000);
    }

    private void requestHandoff(SimulatedNode successor) {
        controller.submitCommand(new Command.MovePrimary(shardId, successor.getName()));
        scheduler.runFor(3_000);
    }

    private static byte[] decompressDeltas(byte[] pollResponse) {
        WireReader reader = new WireReader(pollResponse);
        if (reader.readVarLong() == 0) {
            return pollResponse;
        }
        ClusterWitness.readFrom(reader);
        reader.readLong();
        return new WireWriter()
                .writeRawBytes(pollResponse, 0, reader.getPosition())
                .writeCollection(MetadataPoll.readDeltas(reader), MetadataDelta::writeTo)
                .toByteArray();
    }

    private static UnaryOperator<byte[]> replaceText(String text, String replacement) {
        return bytes -> new String(bytes, ISO_8859_1).replace(text, replacement).getBytes(ISO_8859_1);
    }
}
