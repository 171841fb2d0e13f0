package io.seqstore.tests.faults;

import static io.seqstore.tests.faults.FaultScenario.ROUND_COUNT;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.workload.WorkloadOptions;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Overlapping faults drawn from {@code -Dfaults.seed}, which also selects the node and replica counts. */
class CombinedFaultIT {
    @Test
    void survivesRandomOverlappingFaults() throws Exception {
        WorkloadOptions options = new WorkloadOptions();
        options.shardCount = 3;
        options.replicaCount = List.of(2, 2, 1, 4).get(Math.floorMod(FaultScenario.SEED, 4));
        options.clientGroupCount = 5;
        options.bulkWriterCount = 5;
        options.maxBulkSize = 40;
        try (FaultScenario scenario = FaultScenario.start(
                TestCluster.builder(FaultScenario.SEED % 2 == 0 ? 3 : 5).withSetting("storage.wal.size", "1mb"),
                options)) {
            RandomFaults faults = new RandomFaults(scenario, new Random(FaultScenario.SEED));
            for (int round = 0; round < 4 * ROUND_COUNT; round++) {
                faults.runRound();
            }
            scenario.recoverCluster();
            scenario.checkPromises();
        }
    }
}
