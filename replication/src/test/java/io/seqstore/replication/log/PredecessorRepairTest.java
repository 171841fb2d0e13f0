package io.seqstore.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.Batch;
import io.seqstore.replication.TestBatches;
import io.seqstore.replication.port.DocumentVersion;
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
                .repairBatch(TestBatches.createBatch(6, List.of("live", "deleted", "new", "new")));
        assertThat(IntStream.range(0, 4).mapToLong(repaired::getPreviousSeqNo)).containsExactly(3L, -1L, -1L, 8L);
    }

    @Test
    void pointsAtAnOperationOfAnEarlierTermThatAForcedPromotionKept() {
        Map<String, DocumentVersion> stable = Map.of("kept", new DocumentVersion(0, 1, 1, false));
        PredecessorRepair repair = new PredecessorRepair(-1, stable::get);
        repair.repairBatch(TestBatches.createBatch(1, 0, List.of("kept")));
        repair.repairBatch(TestBatches.createBatch(3, 1, List.of("other")));
        Batch repaired = repair.repairBatch(TestBatches.createBatch(3, 2, List.of("kept")));
        assertThat(repaired.getPreviousSeqNo(0)).isZero();
    }

    @Test
    void looksNothingUpWithoutAVoid() {
        List<String> lookedUpIds = new ArrayList<>();
        PredecessorRepair repair = new PredecessorRepair(-1, id -> {
            lookedUpIds.add(id);
            return null;
        });
        repair.repairBatch(TestBatches.createBatch(0, List.of("a")));
        repair.repairBatch(TestBatches.createBatch(1, List.of("b")));
        repair.repairBatch(TestBatches.createBatch(3, List.of("c")));
        assertThat(lookedUpIds).containsExactly("c");
    }
}
