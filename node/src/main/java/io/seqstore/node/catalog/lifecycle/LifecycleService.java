package io.seqstore.node.catalog.lifecycle;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.PeriodicTasks;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ArchiveRequest;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.common.settings.Setting;
import io.seqstore.common.settings.Settings;
import io.seqstore.node.admin.CopyStatistics;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.WriteBlocks;
import io.seqstore.node.catalog.lifecycle.ExpiryPlanner.Decision;
import io.seqstore.node.catalog.lifecycle.LifecyclePlanner.Action;
import io.seqstore.node.catalog.lifecycle.LifecyclePlanner.BlockWrites;
import io.seqstore.node.catalog.lifecycle.LifecyclePlanner.ConfirmDate;
import io.seqstore.node.catalog.lifecycle.LifecyclePlanner.Delete;
import io.seqstore.node.catalog.lifecycle.LifecyclePlanner.ExpandReplicas;
import io.seqstore.node.catalog.lifecycle.LifecyclePlanner.RequestArchive;
import io.seqstore.node.catalog.lifecycle.LifecyclePlanner.RollOver;
import io.seqstore.node.catalog.lifecycle.LifecyclePlanner.WithdrawArchiveRequest;
import io.seqstore.node.catalog.transaction.ClockSample;
import io.seqstore.node.snapshot.blob.RepositoryLocations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies lifecycle policies and {@link ReplicaExpansion} periodically. The live node with the lowest name does the work, and the lowest data node
 * that which needs a repository. Every step is a conditional transaction, so two nodes that both consider themselves lowest do no harm. No step reads
 * a repository, so one that hangs occupies none of the shared threads.
 */
public final class LifecycleService implements AutoCloseable {
    public static final Setting<Duration> POLL_INTERVAL = Setting.ofDuration("indices.lifecycle.poll_interval", "30s");

    private static final Logger LOGGER = LoggerFactory.getLogger(LifecycleService.class);

    /** The steps of different data streams commute, and share log entries. */
    private static final int CONCURRENT_STREAM_STEP_COUNT = 256;

    /** The other steps commit one at a time. */
    private static final int CONCURRENT_INDEX_STEP_COUNT = 16;

    /** Bounds the size of one request for statistics. */
    private static final int STATISTICS_BATCH_SIZE = 1_000;

    private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor(
            Thread.ofVirtual().name("lifecycle").factory());
    /** A step can wait for shards or nodes, which must not delay the policies of other indices. */
    private final ExecutorService indexStepExecutor = createStepExecutor(CONCURRENT_INDEX_STEP_COUNT);

    private final ExecutorService streamStepExecutor = createStepExecutor(CONCURRENT_STREAM_STEP_COUNT);
    private final Set<Long> busyIndexIds = ConcurrentHashMap.newKeySet();
    private final String nodeName;
    private final Catalog catalog;
    private final RolloverService rolloverService;
    private final RolloverService.SuccessorRule successorRule;
    private final WriteBlocks writeBlocks;
    private final RepositoryReader repositoryReader;
    private final RepositoryChecks repositoryChecks;

    private record Step(IndexMetadata index, List<Action> actions) {}

    /** Starts polling, unless the interval is 0 or -1. */
    public LifecycleService(
            Settings settings,
            Catalog catalog,
            RolloverService rolloverService,
            RolloverService.SuccessorRule successorRule,
            WriteBlocks writeBlocks,
            RepositoryReader repositoryReader) {
        this.repositoryReader = repositoryReader;
        repositoryChecks = new RepositoryChecks(catalog.getMetadataAccess());
        this.nodeName = settings.get(NodeSettings.NODE_NAME);
        this.catalog = catalog;
        this.rolloverService = rolloverService;
        this.successorRule = successorRule;
        this.writeBlocks = writeBlocks;
        long intervalMillis = settings.get(POLL_INTERVAL).toMillis();
        if (intervalMillis > 0) {
            PeriodicTasks.scheduleTask(scheduler, Duration.ofMillis(intervalMillis), this::applyPolicies);
        }
    }

    private static ExecutorService createStepExecutor(int threadCount) {
        return Executors.newFixedThreadPool(
                threadCount, Thread.ofVirtual().name("lifecycle-step-", 0).factory());
    }

    private void applyPolicies() {
        ClusterMetadata metadata = catalog.getMetadataAccess().getMetadata();
        boolean isLowest = nodeName.equals(findLowestNode(metadata, _ -> true));
        // Only data nodes are known to have the mounts. One of an earlier release acts only if it is the lowest of all.
        String dataNodeName = findLowestNode(
                metadata,
                node -> node.descriptor().hasDataRole()
                        && FeatureLevels.isSupportedByNode(metadata, node.name(), Release.FEATURE_LEVEL_0_5_0));
        boolean readsRepositories = dataNodeName == null ? isLowest : dataNodeName.equals(nodeName);
        if (!isLowest && !readsRepositories) {
            return;
        }
        long nowMillis = FaultPoints.getWallClockMillis();
        List<Step> steps = new ArrayList<>();
        Map<String, List<IndexMetadata>> indicesBySnapshotPolicy = new HashMap<>();
        for (IndexMetadata index : metadata.getIndices()) {
            List<Action> actions = new ArrayList<>(selectActions(metadata, index, nowMillis));
            if (!actions.isEmpty() && actions.getLast() instanceof Delete(String policyName) && policyName != null) {
                actions.removeLast();
                indicesBySnapshotPolicy
                        .computeIfAbsent(policyName, _ -> new ArrayList<>())
                        .add(index);
            }
            if (isLowest && !actions.isEmpty() && !busyIndexIds.contains(index.indexId())) {
                steps.add(new Step(index, actions));
            }
        }
        steps.stream()
                .gather(Gatherers.windowFixed(STATISTICS_BATCH_SIZE))
                .forEach(batch -> startSteps(metadata, batch, nowMillis));
        if (readsRepositories) {
            startRepositoryChecks(metadata, indicesBySnapshotPolicy);
        }
        DeletionHold.recordStart(catalog.getMetadataAccess());
    }

    private static @Nullable String findLowestNode(ClusterMetadata metadata, Predicate<NodeMetadata> filter) {
        return metadata.getNodes().stream()
                .filter(filter.and(NodeMetadata::isLive))
                .map(NodeMetadata::name)
                .findFirst()
                .orElse(null);
    }

    private void startRepositoryChecks(
            ClusterMetadata metadata, Map<String, List<IndexMetadata>> indicesBySnapshotPolicy) {
        Map<String, RepositoryChecks.Check> checks = new HashMap<>();
        indicesBySnapshotPolicy.forEach((policyName, indices) -> checks.put(
                RepositoryChecks.formatPolicySubject(policyName),
                new RepositoryChecks.Check(
                        repositoryReader.identifyEvidenceSource(metadata, policyName),
                        () -> startDeletions(metadata, policyName, indices))));
        for (IndexMetadata index : metadata.getIndices()) {
            // An upload can wait for its turn or hang for hours, and reports nothing meanwhile.
            ArchiveRequest request = index.settings().getArchiveRequest();
            if (request != null) {
                checks.put(
                        RepositoryChecks.formatRepositorySubject(request.repositoryName()),
                        new RepositoryChecks.Check(
                                Stream.ofNullable(RepositoryLocations.ENTRIES.findValue(
                                                metadata, request.repositoryName()))
                                        .toList(),
                                () -> repositoryReader.verifyRepository(request.repositoryName())));
            }
        }
        repositoryChecks.retainFailures(checks.keySet());
        checks.forEach(repositoryChecks::startCheck);
    }

    /** The steps also follow a failed read, and then lift the fence of an interrupted deletion. */
    private void startDeletions(ClusterMetadata metadata, String policyName, List<IndexMetadata> indices) {
        SnapshotEvidence evidence = null;
        try {
            evidence = repositoryReader.findEvidence(policyName).orElse(null);
        } finally {
            for (IndexMetadata index : indices) {
                startStep(metadata, index, List.of(new Delete(policyName)), evidence);
            }
        }
    }

    private static List<Action> selectActions(ClusterMetadata metadata, IndexMetadata index, long nowMillis) {
        try {
            return LifecyclePlanner.selectActions(metadata, index, nowMillis);
        } catch (StoreException invalidSetting) {
            logFailure(index, invalidSetting);
            return List.of();
        }
    }

    /** Drops the rollovers that are not due, with one request for statistics to each node. */
    private void startSteps(ClusterMetadata metadata, List<Step> steps, long nowMillis) {
        Map<Long, List<CopyStatistics>> copiesByIndexId = rolloverService
                .fetchStatistics(steps.stream()
                        .filter(step -> step.actions.getLast() instanceof RollOver)
                        .map(Step::index)
                        .toList())
                .stream()
                .collect(Collectors.groupingBy(copy -> copy.status().shardId().indexId()));
        for (Step step : steps) {
            IndexMetadata index = step.index;
            List<CopyStatistics> copies = copiesByIndexId.getOrDefault(index.indexId(), List.of());
            List<Action> actions = step.actions.stream()
                    .filter(action ->
                            !(action instanceof RollOver rollover) || rollover.isDue(index, nowMillis, copies))
                    .toList();
            startStep(metadata, index, actions, null);
        }
    }

    private void startStep(
            ClusterMetadata metadata, IndexMetadata index, List<Action> actions, @Nullable SnapshotEvidence evidence) {
        if (!actions.isEmpty() && busyIndexIds.add(index.indexId())) {
            String streamName = LifecyclePlanner.findDataStream(metadata, index);
            (streamName != null ? streamStepExecutor : indexStepExecutor)
                    .execute(() -> runActions(index, streamName, actions, evidence));
        }
    }

    private void runActions(
            IndexMetadata index,
            @Nullable String streamName,
            List<Action> actions,
            @Nullable SnapshotEvidence evidence) {
        try {
            // The step may have waited for a thread, or for the previous step of its index.
            ClusterMetadata metadata = catalog.getMetadataAccess().getMetadata();
            IndexMetadata current = metadata.findIndex(index.indexId());
            List<Action> currentActions =
                    current == null ? List.of() : selectActions(metadata, current, FaultPoints.getWallClockMillis());
            for (Action action :
                    actions.stream().filter(currentActions::contains).toList()) {
                switch (action) {
                    case ExpandReplicas _ -> expandReplicas(index, streamName);
                    case ConfirmDate _ -> rolloverService.confirmDate(streamName, index.indexId());
                    case RollOver rollover -> rollOverIndex(index, rollover);
                    case BlockWrites _ -> blockWrites(index, streamName);
                    case LifecyclePlanner.Allocate _ -> changeReplicas(index, streamName);
                    case RequestArchive _ -> requestArchive(index);
                    case WithdrawArchiveRequest _ ->
                        ArchivePlanner.commitPlan(
                                catalog,
                                index.indexId(),
                                planner -> ArchivePlanner.planWithdrawal(planner, index.indexId()));
                    case Delete _ -> deleteIndex(index, streamName, evidence);
                }
            }
        } catch (RuntimeException failure) {
            logFailure(index, failure);
        } finally {
            busyIndexIds.remove(index.indexId());
        }
    }

    private static void logFailure(IndexMetadata index, RuntimeException failure) {
        LOGGER.warn(
                "lifecycle step for index [{}] failed and will be retried: {}",
                index.name(),
                StoreException.from(failure).getReason());
    }

    private void expandReplicas(IndexMetadata index, @Nullable String streamName) {
        catalog.getMetadataAccess()
                .commitChanges(
                        streamName, latest -> ReplicaExpansion.planChanges(latest.getIndex(index.indexId()), latest));
    }

    private void rollOverIndex(IndexMetadata index, RollOver rollover) {
        RolloverService.Result result = rolloverService.rollOverIndex(
                RolloverService.Request.ofPolicy(rollover.groupName(), rollover.conditions()),
                name -> true,
                successorRule,
                latest -> LifecyclePlanner.requireSameRollover(
                        latest, index, rollover.groupName(), rollover.conditions()));
        if (result.isRolledOver()) {
            LOGGER.info(
                    "rolled [{}] over to [{}]: {}", rollover.groupName(), result.newIndexName(), result.conditions());
        }
    }

    private void blockWrites(IndexMetadata index, @Nullable String streamName) {
        long earliestMillis = sampleEarliestMillis();
        catalog.commitGroupPlan(
                streamName,
                /* acceptsDataLoss= */ false,
                planner -> LifecyclePlanner.planWriteBlock(planner, index.indexId(), earliestMillis));
    }

    private void changeReplicas(IndexMetadata index, @Nullable String streamName) {
        long earliestMillis = sampleEarliestMillis();
        catalog.commitGroupPlan(
                streamName,
                /* acceptsDataLoss= */ false,
                planner -> LifecyclePlanner.planAllocation(planner, index.indexId(), earliestMillis));
    }

    private void requestArchive(IndexMetadata index) {
        long earliestMillis = sampleEarliestMillis();
        ArchivePlanner.commitPlan(
                catalog,
                index.indexId(),
                planner -> ArchivePlanner.planRequest(planner, index.indexId(), earliestMillis));
    }

    private long sampleEarliestMillis() {
        ClockSample clocks = catalog.getMetadataAccess().sampleClocks();
        if (!clocks.isConfirmed()) {
            throw StoreException.ofUnavailableShard(
                    "too few nodes have answered with their clocks, so the age of the index is unknown");
        }
        return clocks.earliestMillis();
    }

    private void deleteIndex(IndexMetadata index, @Nullable String streamName, @Nullable SnapshotEvidence evidence) {
        ClusterMetadata metadata = catalog.getMetadataAccess().getMetadata();
        IndexMetadata current = metadata.findIndex(index.indexId());
        if (current == null) {
            return;
        }
        long nowMillis = FaultPoints.getWallClockMillis();
        if (!ExpiryPlanner.isFenced(current)
                && ExpiryPlanner.decideDeletion(metadata, current, nowMillis, evidence, null)
                        == Decision.WAIT_FOR_SNAPSHOT) {
            return;
        }
        long earliestMillis = sampleEarliestMillis();
        AtomicReference<Decision> decision = new AtomicReference<>();
        do {
            catalog.commitGroupPlan(
                    streamName,
                    /* acceptsDataLoss= */ false,
                    planner -> decision.set(ExpiryPlanner.planStep(
                            planner, index.indexId(), earliestMillis, evidence, writeBlocks::readPositions)));
        } while (decision.get() == Decision.FENCE_WRITES);
        if (decision.get() == Decision.DELETE) {
            LOGGER.info("deleted index [{}]: it reached the delete phase of its lifecycle policy", index.name());
        }
    }

    @Override
    public void close() {
        scheduler.shutdownNow();
        indexStepExecutor.shutdownNow();
        streamStepExecutor.shutdownNow();
    }
}
