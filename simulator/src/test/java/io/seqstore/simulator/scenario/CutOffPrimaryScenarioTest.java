package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A primary that reaches only the controllers, after both of its replicas have restarted. */
class CutOffPrimaryScenarioTest extends BrokenLinkScenarioTest.LinkScenario {
    private void restartReplicasBehindBrokenLinks() {
        assertThat(getShard().eligibleCopies()).isNotEmpty();
        for (SimulatedNode replica : List.of(replicaA, replicaB)) {
            network.blockLink(primary.getName(), replica.getName());
            network.blockLink(replica.getName(), primary.getName());
            replica.startProcess();
        }
    }

    private void waitUntilOnlyThePrimaryIsInSync() {
        cluster.runUntil("both replicas are removed", () -> !isInSyncSet(replicaA) && !isInSyncSet(replicaB));
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void restartedEligibleCopySucceedsItWithEveryAcknowledgedWrite(boolean oneCopyIsStale, boolean hasPendingWrite) {
        if (oneCopyIsStale) {
            stopAndAwaitRemoval(replicaA);
        }
        indexDocument("acknowledged");
        long seqNo = readSeqNo(primary, "acknowledged");
        if (!oneCopyIsStale) {
            replicaA.killProcess();
        }
        replicaB.killProcess();
        if (hasPendingWrite) {
            var _ = startWrite(WriteAction.INDEX, "pending");
        }
        waitUntilOnlyThePrimaryIsInSync();

        restartReplicasBehindBrokenLinks();
        scheduler.runFor(10_000);

        assertWriteSucceeds(getShard());
        assertThat(getShard().inSyncCopies())
                .extracting(InSyncCopy::nodeName)
                .containsExactlyInAnyOrder(replicaA.getName(), replicaB.getName());
        assertThat(readSeqNo(replicaA, "acknowledged")).isEqualTo(seqNo);
        assertThat(readSeqNo(replicaB, "acknowledged")).isEqualTo(seqNo);
        scheduler.runFor(30_000);
        assertThat(getShard().primaryTerm()).isEqualTo(2);
    }

    /** The other copy has a proven disk, but left the in-sync set before the write. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsItsTermIfTheEligibleCopyIsErasedOrAnOldImage(boolean isErased) {
        stopAndAwaitRemoval(replicaA);
        Runnable restoreImage = captureRecentImages(replicaB);
        indexDocument("acknowledged");
        long seqNo = readSeqNo(primary, "acknowledged");
        replicaB.cutPower();
        if (isErased) {
            replicaB.eraseDisk();
        } else {
            restoreImage.run();
        }
        waitUntilOnlyThePrimaryIsInSync();

        restartReplicasBehindBrokenLinks();
        scheduler.runFor(30_000);

        assertThat(controller.getMetadata().getNode(primary.getName()).linksImpaired())
                .isTrue();
        assertThat(getShard().primaryTerm()).isEqualTo(1);
        assertThat(readSeqNo(primary, "acknowledged")).isEqualTo(seqNo);
    }

    @Test
    void resumesIfTheEligibleCopyEndsBeforeItsReport() {
        stopAndAwaitRemoval(replicaA);
        indexDocument("acknowledged");
        long seqNo = readSeqNo(primary, "acknowledged");
        stopAndAwaitRemoval(replicaB);
        restartReplicasBehindBrokenLinks();
        cluster.runUntil("the shard has no primary", () -> getShard().primaryNode() == null);

        replicaB.killProcess();
        scheduler.runFor(10_000);

        assertThat(getShard().primaryNode()).isEqualTo(primary.getName());
        assertThat(readSeqNo(primary, "acknowledged")).isEqualTo(seqNo);
    }
}
