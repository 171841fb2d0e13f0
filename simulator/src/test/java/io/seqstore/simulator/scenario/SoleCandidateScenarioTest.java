package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.controller.allocation.AllocationExplainer;
import io.seqstore.simulator.cluster.ClusterSpec;
import io.seqstore.simulator.cluster.ControllerGroup;
import io.seqstore.simulator.cluster.ControllerMachine;
import io.seqstore.simulator.cluster.ControllerSpec;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A shard without replicas after a power loss, with three controllers on Raft. */
class SoleCandidateScenarioTest extends Scenario {
    @Override
    ClusterSpec getSpec() {
        long unlimited = ClusterSpec.UNLIMITED_MILLIS;
        return new ClusterSpec(3, 1, 0, 1, unlimited, unlimited, 60_000, ClusterSpec.DEFAULT.limits());
    }

    @Override
    ControllerSpec getControllerSpec() {
        return new ControllerSpec(3, 8, -1);
    }

    @Test
    void rebootedCopyIsPromotedOnceEveryControllerHasAnswered() {
        long seqNo = indexDocument("a").getSeqNo(0);
        primary.cutPower();
        network.blockLink(primary.getName(), findFollowerName());
        primary.startProcess();
        assertNoPromotion("Start the absent controllers");

        network.unblockAllLinks();
        cluster.runUntilConverged();

        assertThat(readSeqNo(primary, "a")).isEqualTo(seqNo);
        assertThat(getShard().historyId()).isOne();
    }

    @Test
    void killedCopyDoesNotWaitForASilentController() {
        long seqNo = indexDocument("a").getSeqNo(0);
        primary.killProcess();
        network.blockLink(primary.getName(), findFollowerName());
        primary.startProcess();
        cluster.runUntilConverged();

        assertThat(readSeqNo(primary, "a")).isEqualTo(seqNo);
    }

    @Test
    void imageBehindAPositionThatOnlyASilentControllerReceivedNeedsAnOperator() {
        startImageWithoutTheInformedController();
        assertNoPromotion("Start the absent controllers");
        network.unblockAllLinks();
        assertNoPromotion("have not confirmed");

        acceptUnprovenCopy(primary);
        cluster.runUntilConverged();
        assertThat(getShard().historyId()).isEqualTo(2);
    }

    @Test
    void restartDoesNotConfirmAnEarlierStart() {
        startImageWithoutTheInformedController();
        scheduler.runFor(5_000);
        primary.killProcess();
        network.unblockAllLinks();
        primary.startProcess();

        assertNoPromotion("have not confirmed");
    }

    /** The image lacks a write whose position reached one follower, which stays cut off. */
    private void startImageWithoutTheInformedController() {
        String followerName = findFollowerName();
        List<String> otherNames = listControllerNames().stream()
                .filter(name -> !name.equals(followerName))
                .toList();
        for (String name : otherNames) {
            network.blockLink(name, followerName);
            network.blockLink(followerName, name);
        }
        List<Runnable> repairs = otherNames.stream()
                .map(name -> network.blockLink(primary.getName(), name))
                .toList();
        Runnable restoreImage = primary.captureDiskImage();
        indexDocument("a");
        scheduler.runFor(10_000);
        primary.cutPower();
        restoreImage.run();
        repairs.forEach(Runnable::run);
        network.blockLink(primary.getName(), followerName);
        primary.startProcess();
    }

    private List<String> listControllerNames() {
        return ((ControllerGroup) controller)
                .beginFaults().stream().map(ControllerMachine::getName).toList();
    }

    private String findFollowerName() {
        List<String> names = listControllerNames();
        String leaderName = ((ControllerGroup) controller).findLeader().getName();
        return names.get((names.indexOf(leaderName) + 1) % names.size());
    }

    private void assertNoPromotion(String expectedExplanation) {
        scheduler.runFor(20_000);
        assertThat(getShard().primaryNode()).isNull();
        assertThat(AllocationExplainer.explainShard(controller.getMetadata(), getShard()))
                .contains(expectedExplanation);
    }
}
