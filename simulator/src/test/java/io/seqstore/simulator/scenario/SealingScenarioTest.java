package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The simulator's source of sealed batches falsifies some of them. */
class SealingScenarioTest extends Scenario {
    private int documentCount;

    @Test
    void replicasStoreOnlyTheirOwnOperations() {
        writeRequests(150, 30);
        scheduler.runFor(5_000);
        assertThat(cluster.getCoverage().getEventCount(Coverage.State.SEALED_BATCH_FETCHED))
                .isGreaterThan(20);
        assertAllCopiesComplete();
    }

    @Test
    void powerLossAtEveryFileOperationLosesNothing() {
        for (int operationCount = 0; operationCount < 40; operationCount++) {
            // Flushed in parts, so that sealing replaces a listed segment and ends inside it.
            for (int part = 0; part < 5; part++) {
                writeRequests(2, 0);
                replicaA.flushCopies();
            }
            replicaA.crashAfterFileOperations(operationCount);
            scheduler.runFor(1_000);
            replicaA.cutPower();
            replicaA.startProcess();
            assertThat(replicaA.hasUnrecoveredCopy()).isFalse();
            cluster.runUntilConverged();
        }
        assertAllCopiesComplete();
    }

    @Test
    void returningCopyReceivesOnlyTheOperationsThatItMissed() {
        writeRequests(3, 30);
        cluster.runUntilConverged();
        scheduler.runFor(1_500);
        stopAndAwaitRemoval(replicaA);
        int heldCount = documentCount;
        writeRequests(60, 30);
        scheduler.runFor(5_000);
        replicaA.startProcess();
        cluster.runUntilConverged();
        assertThat(getStatus(replicaA).recovery().receivedOperationCount()).isEqualTo(documentCount - heldCount);
        assertThat(cluster.getCoverage().getEventCount(Coverage.State.FILE_COPY))
                .isZero();
        assertAllCopiesComplete();
    }

    private void writeRequests(int requestCount, long pauseMillis) {
        for (int index = 0; index < requestCount; index++) {
            writeItems(IntStream.range(0, 3)
                    .mapToObj(_ -> WriteItem.of(WriteAction.INDEX, "id-" + documentCount++, null))
                    .toArray(WriteItem[]::new));
            scheduler.runFor(pauseMillis);
        }
    }

    private void assertAllCopiesComplete() {
        cluster.runUntilConverged();
        for (SimulatedNode node : cluster.getNodes()) {
            var store = node.getProcess().findStore(shardId);
            store.checkStableHistory();
            assertThat(store.listStableIds()).hasSize(documentCount);
        }
    }
}
