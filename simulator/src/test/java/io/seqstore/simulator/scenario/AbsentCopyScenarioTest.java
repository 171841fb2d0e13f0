package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.simulator.cluster.ClusterSpec;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One shard with three copies, and a spare node. */
class AbsentCopyScenarioTest extends Scenario {
    private static final long DELAYED_TIMEOUT_MILLIS = 60_000;
    private static final long RETENTION_MILLIS = 120_000;

    @Override
    ClusterSpec getSpec() {
        return new ClusterSpec(
                4, 1, 2, 2, RETENTION_MILLIS, DELAYED_TIMEOUT_MILLIS, 60_000, ClusterSpec.DEFAULT.limits());
    }

    @Test
    void absentCopiesKeepTheirAssignmentsAndTheExtraCopyIsDropped() {
        List<Long> originalCopyIds = listCopyIds();
        List<SimulatedNode> replicas = replaceBothReplicas();
        SimulatedNode extra =
                cluster.getNode(getShard().assignedCopies().getLast().nodeName());
        // The primary is otherwise the last choice for a surplus copy.
        promoteCopy(extra);

        for (SimulatedNode replica : replicas) {
            indexDocument("a");
            scheduler.runFor(2_000);
            extra.getProcess().compactCopy(shardId);
            replica.startProcess();
            cluster.runUntil("the copy is admitted", () -> isInSyncSet(replica));
            assertThat(getStatus(replica).recovery().receivedFileBytes()).isZero();
        }

        cluster.runUntilConverged();
        assertThat(listCopyIds()).isEqualTo(originalCopyIds);
    }

    @Test
    void extraCopyReplacesACopyThatStaysAbsentForTheRetentionPeriod() {
        List<SimulatedNode> replicas = replaceBothReplicas();
        replicas.getFirst().startProcess();

        scheduler.runFor(DELAYED_TIMEOUT_MILLIS);
        assertThat(getShard().findAssignedCopy(replicas.getLast().getName())).isNotNull();
        scheduler.runFor(RETENTION_MILLIS - DELAYED_TIMEOUT_MILLIS);

        cluster.runUntilConverged();
        assertThat(getShard().findAssignedCopy(replicas.getLast().getName())).isNull();
        assertThat(getShard().assignedCopies()).noneMatch(AssignedCopy::extra);
    }

    @Test
    void copyWhoseFilesCannotBeReplacedIsRebuiltElsewhere() {
        SimulatedNode victim = failDirectoryOfReplica();

        scheduler.runFor(DELAYED_TIMEOUT_MILLIS);

        assertThat(getShard().inSyncCopies()).hasSize(3);
        assertThat(getShard().findAssignedCopy(victim.getName())).isNull();
    }

    @Test
    void copyWhoseFilesCanBeReplacedAgainIsAdmitted() {
        List<Long> originalCopyIds = listCopyIds();

        SimulatedNode victim = failDirectoryOfReplica();
        assertThat(getShard().findAssignedCopy(victim.getName()).failed()).isTrue();

        victim.repairDisk();

        cluster.runUntilConverged();
        assertThat(getShard().assignedCopies()).noneMatch(AssignedCopy::failed);
        assertThat(listCopyIds()).isEqualTo(originalCopyIds);
    }

    private SimulatedNode failDirectoryOfReplica() {
        indexDocument("a");
        SimulatedNode victim = isInSyncSet(replicaA) ? replicaA : replicaB;
        victim.failCopyDirectory(shardId);
        victim.getProcess().reportCorruption(shardId);
        scheduler.runFor(10_000);
        assertThat(isInSyncSet(victim)).isFalse();
        return victim;
    }

    @Test
    void clockJumpOfThePrimaryDoesNotEndTheRetentionWindow() {
        indexDocument("a");
        scheduler.runFor(1_000);
        SimulatedNode replica = listReplicas().getFirst();
        stopAndAwaitRemoval(replica);
        indexDocument("a");
        indexDocument("a");

        primary.setClockOffsetMillis(2 * ClusterSpec.UNLIMITED_MILLIS);
        scheduler.runFor(5_000);
        primary.getProcess().compactCopy(shardId);
        replica.startProcess();

        cluster.runUntilConverged();
        assertThat(getStatus(replica).recovery().receivedOperationCount()).isEqualTo(2);
    }

    /** Compacts the shard, kills its replicas, and returns them once the spare node has a copy. */
    private List<SimulatedNode> replaceBothReplicas() {
        indexDocument("a");
        indexDocument("a");
        scheduler.runFor(2_000);
        primary.getProcess().compactCopy(shardId);
        List<SimulatedNode> replicas = listReplicas();
        replicas.forEach(this::stopAndAwaitRemoval);
        cluster.runUntil("the shard accepts writes", () -> getShard().permitsWrites(2));
        return replicas;
    }

    private List<SimulatedNode> listReplicas() {
        return cluster.getNodes().stream()
                .filter(node -> isInSyncSet(node) && !node.equals(primary))
                .toList();
    }

    private List<Long> listCopyIds() {
        return getShard().assignedCopies().stream().map(AssignedCopy::copyId).toList();
    }
}
