package io.seqstore.node.catalog;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.PeriodicTasks;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.common.settings.Setting;
import io.seqstore.common.settings.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies lifecycle policies and {@link ReplicaExpansion} periodically. The live node with the lowest name does the work; every step is a conditional
 * transaction, so two nodes that both consider themselves lowest do no harm.
 */
public final class LifecycleService implements AutoCloseable {
    public static final Setting<Duration> POLL_INTERVAL = Setting.ofDuration("indices.lifecycle.poll_interval", "30s");

    private static final Logger LOGGER = LoggerFactory.getLogger(LifecycleService.class);
    static final String ROLLOVER_ALIAS_KEY = "index.lifecycle.rollover_alias";
    private static final int CONCURRENT_STEP_COUNT = 16;

    private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor(
            Thread.ofVirtual().name("lifecycle").factory());
    /** A step can wait for shards or nodes, which must not delay the policies of other indices. */
    private final ExecutorService stepExecutor = Executors.newFixedThreadPool(
            CONCURRENT_STEP_COUNT, Thread.ofVirtual().name("lifecycle-step-", 0).factory());

    private final Set<Long> busyIndexIds = ConcurrentHashMap.newKeySet();
    private final String nodeName;
    private final Catalog catalog;
    private final RolloverService rolloverService;

    /** Starts polling, unless the interval is 0 or -1. */
    public LifecycleService(Settings settings, Catalog catalog, RolloverService rolloverService) {
        this.nodeName = settings.get(NodeSettings.NODE_NAME);
        this.catalog = catalog;
        this.rolloverService = rolloverService;
        long intervalMillis = settings.get(POLL_INTERVAL).toMillis();
        if (intervalMillis > 0) {
            PeriodicTasks.scheduleTask(scheduler, Duration.ofMillis(intervalMillis), this::applyPolicies);
        }
    }

    private void applyPolicies() {
        ClusterMetadata metadata = catalog.getMetadataAccess().getMetadata();
        if (metadata.getNodes().stream()
                .filter(NodeMetadata::isLive)
                .limit(1)
                .noneMatch(node -> node.name().equals(nodeName))) {
            return;
        }
        for (IndexMetadata index : metadata.getIndices()) {
            if ((index.settings().getValues().containsKey(LifecyclePolicy.POLICY_NAME_KEY)
                            || index.settings().getValues().containsKey(ReplicaExpansion.SETTING_KEY)
                            || DataStreamLifecycle.findManagingLifecycle(metadata, index) != null)
                    && busyIndexIds.add(index.indexId())) {
                stepExecutor.execute(() -> runStep(index.indexId()));
            }
        }
    }

    private void runStep(long indexId) {
        ClusterMetadata metadata = catalog.getMetadataAccess().getMetadata();
        IndexMetadata index = metadata.findIndex(indexId);
        try {
            if (index != null) {
                expandReplicas(metadata, index);
                confirmDate(index);
                applyPolicy(metadata, index);
            }
        } catch (RuntimeException failure) {
            LOGGER.warn(
                    "lifecycle step for index [{}] failed and will be retried: {}",
                    requireNonNull(index).name(),
                    StoreException.from(failure).getReason());
        } finally {
            busyIndexIds.remove(indexId);
        }
    }

    private void expandReplicas(ClusterMetadata metadata, IndexMetadata index) {
        if (!ReplicaExpansion.planChanges(index, metadata).isEmpty()) {
            catalog.getMetadataAccess()
                    .commitChanges(latest -> ReplicaExpansion.planChanges(latest.getIndex(index.indexId()), latest));
        }
    }

    private void confirmDate(IndexMetadata index) {
        if (index.settings().getValues().containsKey(LifecyclePolicy.UNCONFIRMED_DATE_KEY)) {
            catalog.commitPlan(planner -> {
                Map<String, String> date = planner.createDateSettings(LifecyclePolicy.START_DATE);
                if (!date.containsKey(LifecyclePolicy.UNCONFIRMED_DATE_KEY)) {
                    planner.addChange(new MetadataChange.UpdateSettings(
                            index.indexId(), date, List.of(LifecyclePolicy.UNCONFIRMED_DATE_KEY)));
                }
            });
        }
    }

    private void applyPolicy(ClusterMetadata metadata, IndexMetadata index) {
        if (index.settings().get(LifecyclePolicy.SKIP)) {
            return;
        }
        RolloverConditions conditions =
                LifecyclePolicy.getPolicy(metadata, index).rollover();
        String groupName = findWrittenGroup(metadata, index);
        if (groupName != null && conditions != null) {
            RolloverService.Result result = rolloverService.rollOverIndex(
                    RolloverService.Request.ofPolicy(groupName, conditions),
                    name -> true,
                    latest -> requireSameRollover(latest, index, groupName, conditions));
            if (result.isRolledOver()) {
                LOGGER.info("rolled [{}] over to [{}]: {}", groupName, result.newIndexName(), result.conditions());
            }
        } else if (isDeletable(metadata, index, FaultPoints.getWallClockMillis())) {
            ClockSample clocks = catalog.getMetadataAccess().sampleClocks();
            if (!clocks.isConfirmed()) {
                throw StoreException.ofUnavailableShard(
                        "too few nodes have answered with their clocks, so the age of the index is unknown");
            }
            ClusterMetadata committed = catalog.commitPlan(planner -> {
                IndexMetadata current = planner.getMetadata().findIndex(index.indexId());
                if (current != null && isDeletable(planner.getMetadata(), current, clocks.earliestMillis())) {
                    planner.deleteIndex(current);
                }
            });
            if (committed.findIndex(index.indexId()) == null) {
                LOGGER.info("deleted index [{}]: it reached the delete phase of its lifecycle policy", index.name());
            }
        }
    }

    private static void requireSameRollover(
            ClusterMetadata latest, IndexMetadata index, String groupName, RolloverConditions conditions) {
        IndexMetadata current = latest.findIndex(index.indexId());
        if (current == null
                || current.settings().get(LifecyclePolicy.SKIP)
                || !groupName.equals(findWrittenGroup(latest, current))
                || !conditions.equals(LifecyclePolicy.getPolicy(latest, current).rollover())) {
            throw StoreException.ofIllegalArgument(
                    "the policy or the write index of [" + groupName + "] changed during its rollover");
        }
    }

    private static boolean isDeletable(ClusterMetadata metadata, IndexMetadata index, long nowMillis) {
        return RestoreBlock.findSource(index) == null
                && LifecyclePolicy.getPolicy(metadata, index).isExpired(index, nowMillis)
                && !isWriteIndex(metadata, index);
    }

    /** An alias that only happens to have one index left does not count, or its last index would never be deleted. */
    static boolean isWriteIndex(ClusterMetadata metadata, IndexMetadata index) {
        return findWrittenGroup(metadata, index) != null
                || IndexGroup.ENTRIES.getValues(metadata).entrySet().stream().anyMatch(entry -> {
                    IndexGroup.Member member = entry.getValue().findWriteMember();
                    return member != null
                            && member.indexName().equals(index.name())
                            && (member.isWriteIndex() != null || RolloverService.isCreatedFor(index, entry.getKey()));
                });
    }

    /** Returns the data stream or rollover alias whose write index is {@code index}. */
    static @Nullable String findWrittenGroup(ClusterMetadata metadata, IndexMetadata index) {
        String name = index.name().startsWith(IndexNames.BACKING_INDEX_PREFIX)
                ? IndexNames.getResourceName(index.name())
                : index.settings().getValues().getOrDefault(ROLLOVER_ALIAS_KEY, "");
        IndexGroup group = IndexGroup.ENTRIES.findValue(metadata, name);
        return group != null && group.hasWriteIndex(index.name()) ? name : null;
    }

    @Override
    public void close() {
        scheduler.shutdownNow();
        stepExecutor.shutdownNow();
    }
}
