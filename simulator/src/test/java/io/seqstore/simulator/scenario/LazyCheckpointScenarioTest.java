package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.WriteAction;
import io.seqstore.replication.copy.Timeouts;
import io.seqstore.replication.message.ToPrimary;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The global checkpoint reaches a replica at once when a read waits, and is otherwise sent and persisted within 1 s. */
class LazyCheckpointScenarioTest extends Scenario {
    @BeforeEach
    void delayLazyMessages() {
        scheduler.runFor(2_000);
        network.setDelayingLazyMessages(true);
    }

    @Test
    void readOnAReplicaDoesNotWaitForALazyAnnouncement() {
        indexDocument("a");
        scheduler.runFor(5);
        assertThat(getStatus(replicaA).globalCheckpoint()).isEqualTo(-1);

        assertThat(measureMillis(() -> assertThat(readSeqNo(replicaA, "a")).isZero()))
                .isLessThan(15);
    }

    @Test
    void checkpointIsAnnouncedAtOnceToAReadThatSelectedAnUnstableVersion() {
        network.holdMessages(envelope -> envelope.message().payload() instanceof ToPrimary.Acknowledgment);
        startWrite(WriteAction.INDEX, "a");
        var read = sendGet(replicaA, "a");
        scheduler.runFor(15);
        assertThat(read.isDone()).isFalse();

        network.stopHolding();
        network.deliverHeldMessages();
        // The delivery takes up to 20 ms, which is no part of the announcement.
        assertThat(scheduler.runUntil(() -> getStatus(primary).globalCheckpoint() == 0, 20))
                .isTrue();
        assertThat(measureMillis(() -> assertThat(awaitResult(read)).isPresent()))
                .isLessThan(15);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50, 100, 150, 200, 250, 300, 350})
    void checkpointIsPersistedWithinOneSecondEvenIfItsAnnouncementIsLost(int phaseMillis) {
        scheduler.runFor(phaseMillis);
        network.holdMessages(envelope -> envelope.message().payload() instanceof ToReplica.Checkpoint);
        indexDocument("a");
        scheduler.runFor(1_000);

        assertCheckpointAfterPowerLoss(0);
    }

    private void assertCheckpointAfterPowerLoss(long expectedCheckpoint) {
        network.holdMessages(_ -> true);
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        cluster.runUntil(
                "the copies are open", () -> cluster.getNodes().stream().allMatch(node -> getStatus(node) != null));
        assertThat(cluster.getNodes()).allMatch(node -> getStatus(node).globalCheckpoint() == expectedCheckpoint);
    }

    @Test
    void checkpointsOfRegularWritesNeedNoFsyncOfTheirOwn() {
        long initialSyncCount = countSyncs();
        int writeCount = 20;
        for (int index = 0; index < writeCount; index++) {
            indexDocument("document-" + index);
            // A host reads its clock every 50 ms, so a checkpoint may wait only 150 ms. The write takes up to 10 ms.
            scheduler.runFor(135);
        }
        assertThat(countSyncs() - initialSyncCount).isEqualTo(3L * writeCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200, 300})
    void closeWritesSendNoAnnouncementsAndPersistTheirCheckpointWithinOneSecond(int phaseMillis) {
        scheduler.runFor(phaseMillis);
        indexDocument("first");
        scheduler.runFor(50);
        indexDocument("second");
        AtomicInteger announcementCount = new AtomicInteger();
        network.holdMessages(envelope -> {
            if (envelope.message().payload() instanceof ToReplica.Checkpoint) {
                announcementCount.incrementAndGet();
            }
            return false;
        });
        for (int index = 0; index < 10; index++) {
            scheduler.runFor(50);
            indexDocument("document-" + index);
        }
        scheduler.runFor(1_000);

        assertThat(announcementCount).hasValue(0);
        assertCheckpointAfterPowerLoss(11);
    }

    @Test
    void readOnAReplicaDoesNotWaitForTheProbeAfterCloseWrites() {
        indexDocument("a");
        indexDocument("a");
        scheduler.runFor(5);

        assertThat(measureMillis(() -> assertThat(readSeqNo(replicaA, "a")).isOne()))
                .isLessThan(15);
    }

    @Test
    void smallBatchesShareCheckpointsThatNoReadWaitsFor() {
        Set<Long> carriedCheckpoints = new HashSet<>();
        network.holdMessages(envelope -> {
            if (envelope.message().payload() instanceof ToReplica.Replicate replicate) {
                carriedCheckpoints.add(replicate.globalCheckpoint());
            }
            return false;
        });
        int writeCount = 50;
        long elapsedMillis = measureMillis(() -> {
            for (int index = 0; index < writeCount; index++) {
                indexDocument("a");
            }
        });

        assertThat((long) carriedCheckpoints.size())
                .isBetween(2L, 1 + elapsedMillis / Timeouts.CHECKPOINT_STEP_MILLIS)
                .isLessThan(writeCount / 4);
        assertThat(measureMillis(() -> assertThat(readSeqNo(replicaA, "a")).isEqualTo(writeCount - 1)))
                .isLessThan(15);
    }

    @Test
    void quietShardAnnouncesItsRetentionFloorThenSendsAndSyncsNothing() {
        indexDocument("a");
        scheduler.runFor(2_000);
        assertThat(cluster.getNodes()).allMatch(node -> getStatus(node).retentionFloor() == 0);

        long messageCount = network.getShardMessageCount();
        long syncCount = countSyncs();
        scheduler.runFor(60_000);
        assertThat(network.getShardMessageCount()).isEqualTo(messageCount);
        assertThat(countSyncs()).isEqualTo(syncCount);
    }

    private long countSyncs() {
        return cluster.getNodes().stream()
                .mapToLong(node -> node.getProcess().getSyncCount())
                .sum();
    }
}
