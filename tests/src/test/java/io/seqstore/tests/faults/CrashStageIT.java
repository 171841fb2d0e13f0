package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.waitUntil;
import static io.seqstore.tests.faults.FaultScenario.ROUND_COUNT;
import static io.seqstore.tests.faults.FaultScenario.selectVariants;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.injection.Fault;
import io.seqstore.tests.workload.WorkloadOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A power loss at each stage of the multi-step procedures. A stage that is never reached fails the test. */
class CrashStageIT {
    static final List<String> PROMOTION_STAGES = List.of(
            "promotion.started",
            "promotion.term_persisted",
            "reconciliation.term_persisted",
            "reconciliation.report_received",
            "reconciliation.finished",
            "promotion.reconciled");
    static final List<String> CATCH_UP_STAGES = List.of(
            "reconciliation.rolled_back",
            "catch_up.range_read",
            "catch_up.joined_live_stream",
            "catch_up.admission_started",
            "catch_up.admission_requested");
    static final List<String> FILE_COPY_STAGES = List.of(
            "file_copy.snapshot_opened",
            "file_copy.chunk_written",
            "file_copy.before_manifest",
            "file_copy.after_manifest",
            "file_copy.installed");
    static final List<String> STORAGE_STAGES = List.of(
            "flush.segment_synced",
            "flush.before_manifest",
            "flush.after_manifest",
            "compaction.segments_written",
            "compaction.runs_merged",
            "compaction.before_manifest",
            "compaction.after_manifest",
            "wal.file_created",
            "wal.trim_committed");

    private interface Step {
        void run() throws Exception;
    }

    /** Lost messages leave acknowledged writes above the global checkpoint, which only the third copy then has. */
    @Test
    void thirdCopyKeepsAllWritesAfterACrashAtEachPromotionStage() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            for (String stage : selectVariants(PROMOTION_STAGES)) {
                String primary = scenario.findPrimaryNode();
                String crashedNode = crashAtStage(scenario, stage, scenario.getDataNodesExcept(primary), () -> {
                    scenario.triggerFault(new Fault.MessageLoss(0.2, Integer.MAX_VALUE), primary);
                    scenario.cutPower(primary);
                });
                scenario.cutPower(scenario.getDataNodesExcept(primary, crashedNode));
                scenario.eraseDisk(primary);
                scenario.eraseDisk(crashedNode);
                scenario.recoverCluster();
            }
            scenario.checkPromisesAllowingFileCopy();
        }
    }

    @Test
    void unacknowledgedOperationsOfAnOldPrimaryStayRolledBackAfterACrashAtEachCatchUpStage() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            for (String stage : selectVariants(CATCH_UP_STAGES)) {
                String primary = scenario.findPrimaryNode();
                scenario.blockOneWay(primary, scenario.getDataNodesExcept(primary));
                storeUnreplicatedWrites(scenario, primary);
                scenario.killNodes(primary);
                scenario.waitForWrites();
                scenario.healNetwork();
                crashAtStage(scenario, stage, scenario.getDataNodesExcept(), () -> scenario.launchNodes(primary));
                scenario.recoverCluster();
            }
            scenario.checkPromises();
        }
    }

    @Test
    void survivesACrashAtEachFileCopyStage() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            for (String stage : selectVariants(FILE_COPY_STAGES)) {
                String primary = scenario.findPrimaryNode();
                String target = scenario.getDataNodesExcept(primary)[0];
                scenario.compactHistoryPast(0, primary);
                scenario.killNodes(target);
                scenario.eraseDisk(target);
                crashAtStage(scenario, stage, scenario.getDataNodesExcept(), () -> scenario.launchNodes(target));
                scenario.recoverCluster();
            }
            scenario.checkPromisesAllowingFileCopy();
        }
    }

    @Test
    void reopensWithoutAFileCopyAfterACrashAtEachFlushAndCompactionStage() throws Exception {
        try (FaultScenario scenario = FaultScenario.start(
                TestCluster.builder(3).withSetting("storage.wal.size", "1mb"), new WorkloadOptions())) {
            Random random = new Random(FaultScenario.SEED);
            List<Fault> faults = new ArrayList<>();
            selectVariants(STORAGE_STAGES).forEach(stage -> faults.add(new Fault.PowerLossAtStage(stage)));
            for (int index = 0; index < 2 * ROUND_COUNT; index++) {
                faults.add(new Fault.PowerLossAtFsync("(?!.*/wal/).*", random.nextInt(24)));
            }
            for (Fault fault : faults) {
                String primary = scenario.findPrimaryNode();
                scenario.triggerFault(fault, primary, () -> scenario.requestCompaction(primary));
                scenario.waitForExit(primary);
                scenario.recoverCluster();
            }
            scenario.checkPromises();
        }
    }

    /** Writes for 1.5 s, and until the cut-off {@code primary} has fsynced an operation that no replica can have. */
    private static void storeUnreplicatedWrites(FaultScenario scenario, String primary) {
        long startNanos = System.nanoTime();
        long maxSentSeqNo = getCopyColumn(scenario, primary, "seq_no.max");
        waitUntil(primary + " stores a write above " + maxSentSeqNo, () -> {
            scenario.sendExtraWrites(200, 50);
            return getCopyColumn(scenario, primary, "seq_no.local_checkpoint") > maxSentSeqNo;
        });
        scenario.sendExtraWrites(1_500 - (System.nanoTime() - startNanos) / 1_000_000, 50);
    }

    private static long getCopyColumn(FaultScenario scenario, String node, String column) {
        return scenario
                .getTableRows("controller-1", "shards/" + FaultScenario.REGISTERS, "shard,node," + column)
                .stream()
                .filter(row -> row.path("shard").asInt() == 0
                        && row.path("node").asText().equals(node))
                .mapToLong(row -> Long.parseLong(row.path(column).asText()))
                .findFirst()
                .orElseThrow();
    }

    /** Returns one of the {@code candidates} that reached the stage after {@code cause}. */
    private static String crashAtStage(FaultScenario scenario, String stage, String[] candidates, Step cause)
            throws Exception {
        List<Long> previousCounts =
                Stream.of(candidates).map(scenario::countTriggeredFaults).toList();
        Supplier<List<String>> crashedNodes = () -> IntStream.range(0, candidates.length)
                .filter(index -> scenario.countTriggeredFaults(candidates[index]) > previousCounts.get(index))
                .mapToObj(index -> candidates[index])
                .toList();
        scenario.injectFault(new Fault.PowerLossAtStage(stage), candidates);
        cause.run();
        waitUntil("a node reaches " + stage, () -> !crashedNodes.get().isEmpty());
        scenario.injectFault(new Fault.None(), candidates);
        for (String node : crashedNodes.get()) {
            scenario.waitForExit(node);
        }
        return crashedNodes.get().getFirst();
    }
}
