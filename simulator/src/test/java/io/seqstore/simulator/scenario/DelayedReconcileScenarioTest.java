package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.metadata.NodeState;
import io.seqstore.replication.message.ToReplica;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A {@code Reconcile} message that arrives after its session has ended. */
class DelayedReconcileScenarioTest extends Scenario {
    @Test
    void corruptMergeTargetKeepsItsFiles() {
        long seqNo = indexDocument("a").getSeqNo(0);
        stopAndAwaitRemoval(replicaA);
        AtomicBoolean held = new AtomicBoolean();
        network.holdMessages(envelope -> envelope.message().payload() instanceof ToReplica.Reconcile request
                && !request.candidate()
                && envelope.message().replicaIncarnation() == controller.getIncarnation(replicaA.getName())
                && replicaA.findProcess() != null
                && !held.getAndSet(true));
        replicaA.startProcess();
        cluster.runUntil("the copy is admitted", () -> isInSyncSet(replicaA));
        stopAndAwaitRemoval(replicaB);

        controller.setNodeState(replicaA.getName(), NodeState.ABSENT);
        primary.getProcess().reportCorruption(shardId);
        cluster.runUntil("the merge begins", () -> getShard().isMergeTarget(replicaA.getName()));
        waitForMetadata(replicaA);
        replicaA.getProcess().reportCorruption(shardId);
        assertThat(network.deliverHeldMessages()).isEqualTo(1);
        scheduler.runFor(1_000);

        assertThat(isInSyncSet(replicaA)).isTrue();
        assertThat(getStatus(replicaA).maxSeqNo()).isEqualTo(seqNo);
    }
}
