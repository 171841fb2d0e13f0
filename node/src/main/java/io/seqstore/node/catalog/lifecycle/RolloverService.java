package io.seqstore.node.catalog.lifecycle;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.admin.AdminService;
import io.seqstore.node.admin.CopyStatistics;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.lifecycle.RolloverPlanner.WriteIndexChangedException;
import io.seqstore.node.catalog.template.IndexDefinition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the write index of an alias or data stream in two transactions: the first creates the successor, and the second
 * switches to it once its shards accept writes. Ingest therefore never waits for shard allocation. A successor left by an
 * interrupted rollover is adopted by the next one that asks for the same index, unless its templates have changed.
 */
public final class RolloverService {
    private static final Duration POLICY_SHARD_START_TIMEOUT = Duration.ofSeconds(30);
    private static final Logger LOGGER = LoggerFactory.getLogger(RolloverService.class);

    /** Covers the detection of an absent primary, and its failover. */
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(10);

    /** How long a rollover waits for its confirmation, which then continues in the background. */
    private static final Duration MAX_RESPONSE_DELAY = Duration.ofSeconds(1);

    private final Catalog catalog;
    private final AdminService admin;

    /** @param newIndexName null to increment the number that ends the current name */
    public record Request(
            String groupName,
            @Nullable String newIndexName,
            IndexDefinition definition,
            RolloverConditions conditions,
            boolean isDryRun,
            boolean acceptsDataLoss,
            Duration timeout) {
        static Request ofPolicy(String groupName, RolloverConditions conditions) {
            return new Request(
                    groupName,
                    null,
                    IndexDefinition.EMPTY,
                    conditions.withDefaultMinimum(),
                    /* isDryRun= */ false,
                    /* acceptsDataLoss= */ false,
                    POLICY_SHARD_START_TIMEOUT);
        }
    }

    /** Limits the names that a rollover creates. It is consulted only once the conditions hold, so it may be expensive. */
    @FunctionalInterface
    public interface SuccessorRule {
        Predicate<String> selectAllowedNames(ClusterMetadata metadata, String sourceIndexName);
    }

    /** The outcome of a request. */
    public record Result(
            String oldIndexName, String newIndexName, boolean isRolledOver, Map<String, Boolean> conditions) {}

    public RolloverService(Catalog catalog, AdminService admin) {
        this.catalog = catalog;
        this.admin = admin;
    }

    /** Rolls over if the conditions hold. A request that loses against another starts again with the new write index. Blocks. */
    public Result rollOverIndex(Request request, Predicate<String> isAllowed) {
        return rollOverIndex(request, isAllowed, (_, _) -> isAllowed, _ -> {});
    }

    /** @param precondition sees the metadata of each attempt and transaction, and throws to end the rollover */
    Result rollOverIndex(
            Request request,
            Predicate<String> isAllowed,
            SuccessorRule successorRule,
            Consumer<ClusterMetadata> precondition) {
        while (true) {
            try {
                return attemptRollover(request, isAllowed, successorRule, precondition);
            } catch (WriteIndexChangedException changed) {
                LOGGER.debug("the write index of [{}] changed during its rollover", request.groupName);
            }
        }
    }

    private Result attemptRollover(
            Request request,
            Predicate<String> isAllowed,
            SuccessorRule successorRule,
            Consumer<ClusterMetadata> precondition) {
        ClusterMetadata metadata =
                catalog.getMetadataAccess().fetchConfirmedMetadata().join();
        precondition.accept(metadata);
        IndexMetadata source = Catalog.findWriteIndex(metadata, request.groupName, isAllowed);
        if (source == null || source.name().equals(request.groupName)) {
            throw StoreException.ofIllegalArgument(
                    "rollover target [" + request.groupName + "] is not an alias or data stream");
        }
        String plannedName = RolloverPlanner.previewSuccessor(metadata, request, source, isAllowed);
        RolloverConditions.Evaluation evaluation = request.conditions.evaluateIndex(
                computeAgeMillis(source, request.conditions),
                request.conditions.conditions().isEmpty() ? List.of() : fetchStatistics(List.of(source)));
        if (request.isDryRun || !evaluation.isSatisfied()) {
            return new Result(source.name(), plannedName, false, evaluation.results());
        }
        ClusterMetadata committed = catalog.commitGroupPlan(
                request.groupName,
                /* acceptsDataLoss= */ false,
                planner -> {
                    precondition.accept(planner.getMetadata());
                    RolloverPlanner.planSuccessor(
                            planner,
                            request,
                            source,
                            successorRule.selectAllowedNames(planner.getMetadata(), source.name()));
                });
        String successorName =
                RolloverPlanner.findSuccessor(committed, request, source).orElseThrow(WriteIndexChangedException::new);
        if (!catalog.waitForActiveShards(successorName, 1, request.timeout)) {
            throw StoreException.ofUnavailableShard(
                    "the shards of index [" + successorName + "] did not start within timeout="
                            + request.timeout.toMillis() + "ms; [" + source.name() + "] is still the write index");
        }
        catalog.commitGroupPlan(request.groupName, request.acceptsDataLoss, planner -> {
            precondition.accept(planner.getMetadata());
            RolloverPlanner.planSwitch(planner, request, source, successorName);
        });
        CompletableFuture.runAsync(() -> confirmDate(request.groupName, source.indexId()), Thread::startVirtualThread)
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        LOGGER.debug(
                                "a later lifecycle check confirms the rollover of index [{}]", source.name(), failure);
                    }
                })
                .exceptionally(_ -> null)
                .completeOnTimeout(null, MAX_RESPONSE_DELAY.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        return new Result(source.name(), successorName, true, evaluation.results());
    }

    /** Starts the unconfirmed age of an index once its primaries know of any rollover. Blocks. */
    void confirmDate(@Nullable String groupName, long indexId) {
        ClusterMetadata metadata = catalog.getMetadataAccess().getMetadata();
        IndexMetadata index = metadata.findIndex(indexId);
        if (index == null
                || !catalog.getMetadataAccess()
                        .waitForPrimaries(
                                LifecyclePlanner.listShardsWithPrimary(metadata, index), CONFIRMATION_TIMEOUT)) {
            return;
        }
        catalog.commitGroupPlan(
                groupName,
                /* acceptsDataLoss= */ false,
                planner -> {
                    // The primaries have not confirmed a rollover that followed the wait.
                    IndexMetadata current = planner.getMetadata().findIndex(indexId);
                    if (current != null && getRolloverMillis(current) == getRolloverMillis(index)) {
                        LifecyclePlanner.planDateConfirmation(planner, indexId);
                    }
                });
    }

    private static long getRolloverMillis(IndexMetadata index) {
        return index.settings().get(LifecyclePolicy.ROLLOVER_DATE);
    }

    /** Blocks. */
    List<CopyStatistics> fetchStatistics(List<IndexMetadata> indices) {
        return admin.getCopyStatistics(indices).join();
    }

    /** The other clocks can only lower the age, so they are sampled only if the local one satisfies a condition. */
    private long computeAgeMillis(IndexMetadata index, RolloverConditions conditions) {
        long startMillis = LifecyclePolicy.getStartMillis(index);
        long ageMillis = FaultPoints.getWallClockMillis() - startMillis;
        if (conditions.reachesAnyAge(ageMillis)) {
            ageMillis = catalog.getMetadataAccess().sampleClocks().earliestMillis() - startMillis;
        }
        return Math.max(0, ageMillis);
    }
}
