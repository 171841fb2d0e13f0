package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.WriteItem;
import io.seqstore.simulator.check.CheckedStore;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.simulator.cluster.SimulatedNode;
import io.seqstore.storage.StoredCopy;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class SealingScenarioTest extends Scenario {
    /** The simulated encoder falsifies a quarter of the ranges that it sends. */
    @Test
    void replicasRejectFalsifiedRanges() {
        for (int round = 0; round < 40; round++) {
            appendDocuments();
            scheduler.runFor(1_000);
        }

        assertThat(cluster.getCoverage().getEventCount(Coverage.State.SEALED_RANGE_SHARED))
                .isGreaterThan(20);
        cluster.getNodes().forEach(node -> getStore(node).checkStableHistory());
    }

    @Test
    void copiesSurvivePowerLossBeforeAndAfterTheCommitOfARange() {
        for (int round = 0; round < 12; round++) {
            appendDocuments();
            cluster.runUntilConverged();
            flushCopies();
            scheduler.runFor(2_000);
            if (round % 2 == 0) {
                flushCopies();
            }

            cluster.getNodes().forEach(SimulatedNode::cutPower);
            cluster.getNodes().forEach(SimulatedNode::startProcess);

            cluster.runUntilConverged();
        }
        assertThat(cluster.getCoverage().getEventCount(Coverage.State.SEALED_RANGE_SHARED))
                .isGreaterThan(6);
    }

    private void appendDocuments() {
        awaitResult(sendWrite(Collections.nCopies(12, WriteItem.GENERATED)));
    }

    private void flushCopies() {
        cluster.getNodes().forEach(node -> ((StoredCopy) getStore(node).getCheckedStore()).flush());
    }

    private CheckedStore getStore(SimulatedNode node) {
        return node.getProcess().findStore(shardId);
    }
}
