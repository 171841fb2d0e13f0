package io.seqstore.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.Batch;
import io.seqstore.replication.TestBatches;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.replication.port.ReplicationLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PredecessorRepairTest {
    @Test
    void pointsAtTheSurvivingVersionAboveAVoid() {
        Map<String, DocumentVersion> stable =
                Map.of("live", new DocumentVersion(3, 1, 1, false), "deleted", new DocumentVersion(4, 1, 2, true));
        Batch repaired = new PredecessorRepair(4, stable::get)
                .repairBatch(TestBatches.createBatch(6, List.of("live", "deleted", "new", "new")), 1);
        assertThat(IntStream.range(0, 4).mapToLong(repaired::getPreviousSeqNo)).containsExactly(3L, -1L, -1L, 8L);
    }

    @Test
    void pointsAtAnOperationOfAnEarlierTermThatAForcedPromotionKept() {
        Map<String, DocumentVersion> stable = Map.of("kept", new DocumentVersion(0, 1, 1, false));
        PredecessorRepair repair = new PredecessorRepair(-1, stable::get);
        repair.repairBatch(TestBatches.createBatch(1, 0, List.of("kept")), 1);
        repair.repairBatch(TestBatches.createBatch(3, 1, List.of("other")), 1);
        Batch repaired = repair.repairBatch(TestBatches.createBatch(3, 2, List.of("kept")), 1);
        assertThat(repaired.getPreviousSeqNo(0)).isZero();
    }

    @Test
    void repairsBeyondOneWindowOnlyAfterAForcedPromotion() {
        Map<String, DocumentVersion> stable = Map.of("kept", new DocumentVersion(0, 1, 1, false));
        for (long historyId : List.of(1L, 2L)) {
            PredecessorRepair repair = new PredecessorRepair(0, stable::get);
            int lastSeqNo = Math.toIntExact(ReplicationLimits.WINDOW + 1);
            for (int seqNo = 1; seqNo < lastSeqNo; seqNo++) {
                repair.repairBatch(TestBatches.createBatch(seqNo, List.of("other")), historyId);
            }
            Batch repaired = repair.repairBatch(TestBatches.createBatch(lastSeqNo, List.of("kept")), historyId);
            assertThat(repaired.getPreviousSeqNo(0)).isEqualTo(historyId == 1 ? -1 : 0);
        }
    }

    @Test
    void looksNothingUpWithoutAVoid() {
        List<String> lookedUpIds = new ArrayList<>();
        PredecessorRepair repair = new PredecessorRepair(-1, id -> {
            lookedUpIds.add(id);
            return null;
        });
        repair.repairBatch(TestBatches.createBatch(0, List.of("a")), 1);
        repair.repairBatch(TestBatches.createBatch(1, List.of("b")), 1);
        repair.repairBatch(TestBatches.createBatch(3, List.of("c")), 1);
        assertThat(lookedUpIds).containsExactly("c");
    }
}
