package io.seqstore.simulator.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.simulator.cluster.ControllerGroup;
import io.seqstore.simulator.cluster.ControllerMachine;
import io.seqstore.simulator.cluster.ControllerSpec;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three controllers on Raft, whose round trip exceeds the normal election timeout. */
class SlowControllerLinkScenarioTest extends Scenario {
    private ControllerGroup group;
    private List<ControllerMachine> machines;

    @Override
    ControllerSpec getControllerSpec() {
        return new ControllerSpec(3, 8, -1);
    }

    @BeforeEach
    void beginFaults() {
        group = (ControllerGroup) controller;
        machines = group.beginFaults();
    }

    @ParameterizedTest
    @ValueSource(longs = {400, 600, 1_000, 2_000})
    void remainingControllersElectALeaderAndKeepIt(long roundTripMillis) {
        delayLinks(roundTripMillis);
        requireNonNull(group.findLeader()).killProcess();
        scheduler.runFor(30_000);

        assertQuorumLasts(roundTripMillis);
        primary.killProcess();
        assertThat(scheduler.runUntil(() -> !primary.getName().equals(getShard().primaryNode()), 10_000))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {600, 2_000})
    void controllersRejoinAfterAPowerLoss(long roundTripMillis) {
        delayLinks(roundTripMillis);
        machines.forEach(ControllerMachine::cutPower);
        machines.forEach(ControllerMachine::startProcess);
        scheduler.runFor(30_000);

        assertQuorumLasts(roundTripMillis);
    }

    private void delayLinks(long roundTripMillis) {
        machines.forEach(sender -> machines.stream()
                .filter(receiver -> !receiver.equals(sender))
                .forEach(receiver -> network.delayLink(sender.getName(), receiver.getName(), roundTripMillis / 2)));
    }

    private void assertQuorumLasts(long roundTripMillis) {
        ControllerMachine leader = group.findLeader();
        assertThat(leader).isNotNull();
        long term = leader.getLeaderTerm();
        for (int round = 0; round < 30; round++) {
            AtomicBoolean confirmed = new AtomicBoolean();
            replicaA.getProcess().fetchLatestMetadata(_ -> confirmed.set(true));
            assertThat(scheduler.runUntil(confirmed::get, 2 * roundTripMillis))
                    .as("the read of round %d", round)
                    .isTrue();
            scheduler.runFor(2_000);
        }
        assertThat(leader.getLeaderTerm()).isEqualTo(term);
    }
}
