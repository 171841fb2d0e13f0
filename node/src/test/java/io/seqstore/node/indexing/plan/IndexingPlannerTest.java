package io.seqstore.node.indexing.plan;

import static io.seqstore.node.KnownBug.expectFailure;
import static io.seqstore.node.indexing.plan.SimulatedShard.BATCH_OPERATION_COUNT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.node.indexing.plan.Observation.Demand;
import io.seqstore.node.indexing.plan.Observation.FieldTypes;
import io.seqstore.node.indexing.plan.Observation.Role;
import io.seqstore.replication.port.ReplicationLimits;
import io.seqstore.search.index.segment.SegmentInfo;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class IndexingPlannerTest {
    private static final Demand NO_DEMAND = new Demand(Demand.NONE, Demand.NONE, false, false);
    private static final Role BUILDER = new Role(true, null, 1, Set.of());

    private final SimulatedShard shard = new SimulatedShard(1);
    private final SimulatedCopy primary = shard.copies.get(0);
    private final SimulatedCopy replica = shard.copies.get(1);

    @Test
    void aSearchedShardParsesEachOperationOnceAndSealsOncePerDelay() {
        shard.runLoad(150, 30, () -> primary.requestView(true));

        assertThat(primary.segments).hasSize(2);
        assertThat(primary.longestViewWaitNanos).isLessThan(MILLISECONDS.toNanos(30));
        assertThat(replica.pullCount)
                .as("the first listing, two seals and one pending")
                .isEqualTo(4);
        assertThat(replica.planCount).as("plans for 1,500 writes").isLessThan(25);
        assertConvergence(shard);
        assertThat(primary.parsedCount).isEqualTo(shard.stableSeqNo + 1);
        assertThat(replica.parsedCount).isZero();
    }

    @Test
    void aViewWaitsNeitherForASegmentNorForAllOperationsSinceTheLastView() {
        primary.segmentWriteNanos = MILLISECONDS.toNanos(800);
        shard.runLoad(2, 10, () -> primary.requestView(true));
        shard.runLoad(30, BATCH_OPERATION_COUNT / 2, () -> primary.requestView(true));

        assertThat(primary.sealedSeqNo).isGreaterThan(10L * BATCH_OPERATION_COUNT);
        assertThat(primary.longestViewWaitNanos).isLessThan(MILLISECONDS.toNanos(30));
        assertConvergence(shard);
    }

    @Test
    void sealsALargeTailSoonAfterItsLastOperation() {
        shard.runLoad(4, 400, () -> primary.requestView(true));
        shard.advanceMillis(2_500);
        assertThat(primary.segments).isEmpty();

        shard.advanceMillis(1_000);
        assertThat(replica.committedSeqNo).isEqualTo(shard.stableSeqNo);
    }

    @Test
    void aTurnOfGeneratedIdsBecomesOneSegmentAlthoughItIsSearched() {
        shard.runLoad(9, BATCH_OPERATION_COUNT / 10, () -> primary.requestView(true));
        shard.advanceMillis(7_000);

        assertThat(primary.segments).hasSize(1);
        assertThat(replica.committedSeqNo).isEqualTo(shard.stableSeqNo);
    }

    @Test
    void replicasOfAHotShardKeepUpWithoutIndexingOrMerging() {
        shard.runLoad(60, 50_000, () -> {
            for (SimulatedCopy copy : shard.copies) {
                assertThat(shard.stableSeqNo - copy.committedSeqNo).isLessThan(6L * BATCH_OPERATION_COUNT);
            }
        });

        assertConvergence(shard);
        assertThat(primary.mergedCount).isPositive();
        assertThat(replica.parsedCount + replica.mergedCount).isZero();
        assertThat(replica.getFileNames()).isEqualTo(primary.getFileNames());
    }

    @Test
    void aFirstSearchOnAReplicaDoesNotDependOnThePrimary() {
        shard.runLoad(50, 50, () -> {});
        shard.messageLossPercent = 100;
        replica.requestView(true);
        shard.advanceMillis(50);

        assertThat(replica.viewWaiters).isEmpty();
        assertThat(replica.segments).isEmpty();
    }

    @Test
    void aRefreshPullsWhatASearchWouldIndex() {
        shard.runLoad(50, 50, () -> {});
        replica.requestView(false);
        shard.advanceMillis(200);

        assertThat(replica.viewWaiters).isEmpty();
        assertThat(replica.parsedCount).isZero();
    }

    @Test
    void aReplicaBuildsForASearchWhenThePrimaryDoesNotAnswer() {
        shard.messageLossPercent = 100;
        shard.runLoad(1, BATCH_OPERATION_COUNT, () -> {});
        replica.requestView(true);
        shard.advanceMillis(1_900);
        assertThat(replica.parsedCount).isZero();

        shard.advanceMillis(300);
        assertThat(replica.viewWaiters).isEmpty();
    }

    @Test
    void aReplicaLeavesMergesToThePrimaryDespiteSingleFailures() {
        for (int round = 0; round < 10; round++) {
            shard.runLoad(10, 10_000, () -> {});
            shard.messageLossPercent = 100;
            shard.writeOperations(BATCH_OPERATION_COUNT);
            shard.advanceMillis(20);
            replica.requestView(true);
            shard.advanceMillis(1_000);
            shard.messageLossPercent = 0;
            shard.runLoad(5, 10_000, () -> {});
        }

        assertThat(replica.parsedCount).isPositive();
        assertThat(replica.mergedCount).isZero();
    }

    @Test
    void theVoidRangeOfAPromotionCausesNoSegment() {
        shard.runLoad(10, 50, () -> {});
        shard.promoteCopy(replica);
        shard.advanceMillis(1_000);
        shard.writeOperations(ReplicationLimits.WINDOW);
        shard.runLoad(10, 50, () -> replica.requestView(true));

        assertThat(replica.indexedSeqNo).isGreaterThan(ReplicationLimits.WINDOW);
        assertThat(shard.copies).allMatch(copy -> copy.segments.isEmpty());
        assertConvergence(shard);
        assertThat(primary.getFileNames()).hasSize(1).isEqualTo(replica.getFileNames());
    }

    /** The wait grows with the tail, and adds up over the new primaries of a node. */
    @Test
    void aSearchAfterAFailoverWaitsNoLongerThanBefore() {
        shard.runLoad(20, 300, () -> primary.requestView(true));
        assertThat(primary.longestViewWaitNanos).isLessThan(MILLISECONDS.toNanos(30));
        primary.restartNode(/* emptyDisk= */ false);
        shard.promoteCopy(replica);
        replica.observeMetadata();

        replica.requestView(true);
        shard.advanceMillis(10_000);

        assertThat(replica.viewWaiters).isEmpty();
        expectFailure("open-47", () -> assertThat(replica.longestViewWaitNanos).isLessThan(MILLISECONDS.toNanos(30)));
    }

    @Test
    void aHandoffParsesEachOperationOnce() {
        shard.runLoad(10, 300, () -> primary.requestView(true));
        shard.advanceMillis(100);
        handOffToReplica();
        replica.requestView(true);
        shard.advanceMillis(200);

        assertThat(replica.viewWaiters).isEmpty();
        assertThat(replica.parsedCount).isZero();
        shard.runLoad(10, 300, () -> replica.requestView(true));
        assertConvergence(shard);
        assertThat(shard.copies.stream().mapToLong(copy -> copy.parsedCount).sum())
                .isEqualTo(shard.stableSeqNo + 1);
    }

    @Test
    void aSearchWaitsOnlyBrieflyForASlowPredecessor() {
        shard.runLoad(10, 300, () -> primary.requestView(true));
        primary.segmentWriteNanos = SECONDS.toNanos(5);
        handOffToReplica();
        replica.requestView(true);
        shard.advanceMillis(120);

        assertThat(replica.viewWaiters).isEmpty();
        assertConvergence(shard);
    }

    @Test
    void aPredecessorWithoutATailBuildsNothingAndDelaysNoSearch() {
        shard.runLoad(10, 300, () -> {});
        handOffToReplica();
        replica.requestView(true);
        shard.advanceMillis(45);

        assertThat(replica.viewWaiters).isEmpty();
        assertConvergence(shard);
        assertThat(primary.parsedCount).isZero();
    }

    @Test
    void aSearchDoesNotWaitForAPredecessorThatHasFailed() {
        shard.runLoad(10, 300, () -> primary.requestView(true));
        shard.advanceMillis(100);
        shard.messageLossPercent = 100;
        primary.inSync = false;
        handOffToReplica();
        replica.requestView(true);
        shard.advanceMillis(45);

        assertThat(replica.viewWaiters).isEmpty();
    }

    @Test
    void aReturningCopyIsSearchReadyWithoutANewSegment() {
        shard.runLoad(5, 50, () -> primary.requestView(true));
        replica.restartNode(false);
        shard.runLoad(70, 50, () -> primary.requestView(true));
        List<SegmentInfo> segments = List.copyOf(primary.segments);
        replica.setInSync(true);
        shard.advanceMillis(200);

        assertThat(replica.searchReady).isTrue();
        assertThat(replica.segments).isNotEmpty().isEqualTo(segments).isEqualTo(primary.segments);
    }

    private void handOffToReplica() {
        shard.advanceMillis(20);
        shard.primary = replica;
        shard.copies.forEach(SimulatedCopy::observeMetadata);
    }

    @Test
    void aNewCopyIsSearchReadyOnceItHasPulledTheWholeIndex() {
        shard.runLoad(20, 5_000, () -> {});
        replica.restartNode(true);
        shard.runLoad(5, 5_000, () -> {});
        replica.setInSync(true);
        assertThat(replica.searchReady).isFalse();

        shard.runLoad(1, 5_000, () -> {});
        assertThat(replica.searchReady).isTrue();
        assertThat(replica.parsedCount).isZero();
    }

    @Test
    void aReturningCopyPullsTheSegmentsThatItMissed() {
        shard.runLoad(20, 5_000, () -> {});
        replica.restartNode(false);
        shard.runLoad(20, 5_000, () -> {});
        replica.setInSync(true);
        assertThat(replica.searchReady).isFalse();

        shard.runLoad(1, 5_000, () -> {});
        assertThat(replica.searchReady).isTrue();
        assertConvergence(shard);
        assertThat(replica.parsedCount + replica.mergedCount).isZero();
    }

    @Test
    void aCopyIsNotSearchReadyWithTheBacklogThatGrewDuringItsRecovery() {
        IndexingPlanner planner = SimulatedShard.createPlanner();
        var _ = planner.createPlan(observe(9, createIndex(-1, FieldTypes.SETTLED, false)));
        long stableSeqNo = 3L * BATCH_OPERATION_COUNT;
        Observation behind = observe(stableSeqNo, createIndex(9, FieldTypes.SETTLED, false));
        var _ = planner.createPlan(behind);
        assertThat(planner.isSearchReady(behind)).isFalse();

        Observation current = observe(stableSeqNo, createIndex(stableSeqNo - 9, FieldTypes.SETTLED, false));
        var _ = planner.createPlan(current);
        assertThat(planner.isSearchReady(current)).isTrue();
    }

    @Test
    void onlyACallerEndsThePauseOfARecovery() {
        shard.runLoad(1, 100, () -> {});
        replica.restartNode(false);
        shard.runLoad(10, 5_000, () -> {});
        replica.setRecoveryPaused(true);
        replica.setInSync(true);
        shard.advanceMillis(10_000);
        assertThat(replica.indexedSeqNo).isEqualTo(replica.committedSeqNo).isLessThan(1_000);

        replica.requestView(true);
        shard.advanceMillis(1_000);
        assertThat(replica.viewWaiters).isEmpty();
    }

    @Test
    void sealsATailWhoseMemoryTheNodeNeeds() {
        IndexingPlanner planner = SimulatedShard.createPlanner();
        assertThat(planner.createPlan(observe(-1, createIndex(-1, FieldTypes.SETTLED, false)))
                        .getTasks())
                .isEmpty();
        assertThat(planner.createPlan(observe(9, createIndex(9, FieldTypes.SETTLED, false)))
                        .getTasks())
                .isEmpty();
        assertThat(planner.createPlan(observe(9, createIndex(9, FieldTypes.SETTLED, true)))
                        .getTasks())
                .containsExactly(new Task.Seal(Long.MAX_VALUE, Priority.BACKGROUND, false));
    }

    @Test
    void pollsOnlyWhileFieldTypesAreUndecided() {
        IndexingPlanner planner = SimulatedShard.createPlanner();
        assertThat(planner.createPlan(observe(-1, createIndex(-1, FieldTypes.SETTLED, false)))
                        .getWakeNanos())
                .isEmpty();
        IndexingPlan undecided = planner.createPlan(observe(-1, createIndex(-1, FieldTypes.UNDECIDED, false)));
        assertThat(undecided.getWakeNanos()).isPresent();
        assertThat(undecided.getTasks()).isEmpty();
        assertThat(planner.createPlan(observe(-1, createIndex(-1, FieldTypes.DECIDABLE, false)))
                        .getTasks())
                .containsExactly(new Task.Reindex());
    }

    @Test
    void anIndexThatKeepsFailingDoesNotKeepItsCopyFromBeingSearchReady() {
        IndexingPlanner planner = SimulatedShard.createPlanner();
        Observation closed = observe(9, null);
        assertThat(planner.createPlan(closed).getTasks()).containsExactly(new Task.Open());
        assertThat(planner.isSearchReady(closed)).isFalse();
        for (int attempt = 0; attempt < 5; attempt++) {
            planner.recordIndexFailure(0);
        }
        assertThat(planner.isSearchReady(closed)).isTrue();
    }

    @Test
    void aReplicaThatHasBuiltPastAListingAsksAgainForTheMerges() {
        IndexingPlanner planner = SimulatedShard.createPlanner();
        LongFunction<IndexingPlan> planAtSealedSeqNo = sealedSeqNo -> planner.createPlan(new Observation(
                0,
                9,
                new Role(true, "primary", 1, Set.of()),
                new Observation.Index(
                        sealedSeqNo,
                        sealedSeqNo,
                        -1,
                        BATCH_OPERATION_COUNT,
                        false,
                        limitSeqNo -> limitSeqNo >= 0,
                        FieldTypes.SETTLED,
                        false),
                NO_DEMAND,
                _ -> true));
        assertThat(planner.recordListing(planAtSealedSeqNo.apply(0).getPull().id(), 5, 1, false))
                .isTrue();
        Task importTask = planAtSealedSeqNo.apply(9).getTasks().getFirst();
        planner.recordImport(-1, -1);
        planner.recordCompletion(importTask);

        assertThat(planAtSealedSeqNo.apply(9).getPull()).isNotNull();
    }

    /** Run more with {@code -Dseeds=100000}. */
    @Test
    void convergesAndSleepsAfterRandomFaults() {
        for (int seed = 0; seed < Integer.getInteger("seeds", 300); seed++) {
            SimulatedShard simulated = new SimulatedShard(seed);
            try {
                for (int step = 0; step < 60; step++) {
                    runRandomStep(simulated);
                }
                simulated.messageLossPercent = 0;
                simulated.taskFailurePercent = 0;
                for (SimulatedCopy copy : simulated.copies) {
                    copy.setRecoveryPaused(false);
                    copy.setInSync(true);
                }
                assertConvergence(simulated);
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed=" + seed + ": " + e.getMessage(), e);
            }
        }
    }

    private static void runRandomStep(SimulatedShard simulated) {
        Random random = simulated.random;
        SimulatedCopy copy = simulated.copies.get(random.nextInt(3));
        boolean isPrimary = copy.equals(simulated.primary);
        switch (random.nextInt(14)) {
            case 0 -> copy.requestView(random.nextBoolean());
            case 1 -> copy.requestFlush();
            case 2 -> copy.corruptIndex();
            case 3 -> simulated.messageLossPercent = List.of(0, 0, 20, 100).get(random.nextInt(4));
            case 4 -> simulated.taskFailurePercent = List.of(0, 0, 30).get(random.nextInt(3));
            case 5 -> copy.setRecoveryPaused(random.nextInt(4) == 0);
            case 6 -> {
                if (!isPrimary) {
                    copy.restartNode(random.nextInt(3) == 0);
                }
            }
            case 7, 8 -> copy.setInSync(isPrimary || !copy.inSync || random.nextBoolean());
            case 9 -> {
                if (copy.inSync) {
                    simulated.promoteCopy(copy);
                    simulated.writeOperations(ReplicationLimits.WINDOW);
                }
            }
            case 10 -> simulated.advanceMillis(1L << random.nextInt(18));
            default ->
                simulated.runLoad(1 + random.nextInt(3), 10 << random.nextInt(12), () -> {
                    if (copy.inSync && random.nextBoolean()) {
                        copy.requestView(true);
                    }
                });
        }
    }

    /** Without further input, every copy must finish all work, and then have no timer or request left. */
    private static void assertConvergence(SimulatedShard simulated) {
        simulated.advanceMillis(300_000);
        assertThat(simulated.hasEvents()).as("has events").isFalse();
        for (SimulatedCopy copy : simulated.copies) {
            assertThat(copy.committedSeqNo).as(copy.name).isEqualTo(simulated.stableSeqNo);
            assertThat(copy.viewWaiters).isEmpty();
            assertThat(copy.flushWaiters).isEmpty();
            assertThat(copy.searchReady).as("searchReady").isTrue();
            assertThat(copy.merging).as("merging").isFalse();
            assertThat(copy.segments).hasSizeLessThan(simulated.primary.segments.size() + 30);
        }
    }

    private static Observation observe(long stableSeqNo, Observation.Index index) {
        return new Observation(0, stableSeqNo, BUILDER, index, NO_DEMAND, _ -> true);
    }

    private static Observation.Index createIndex(long indexedSeqNo, FieldTypes types, boolean tailTooLarge) {
        return new Observation.Index(
                -1, indexedSeqNo, -1, BATCH_OPERATION_COUNT, false, _ -> false, types, tailTooLarge);
    }
}
