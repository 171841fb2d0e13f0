package io.seqstore.node.snapshot;

import com.fasterxml.jackson.databind.JsonNode;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.PeriodicTasks;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.node.archive.ArchiveKeys;
import io.seqstore.node.catalog.lifecycle.DeletionHold;
import io.seqstore.node.catalog.lifecycle.RepositoryReader;
import io.seqstore.node.catalog.lifecycle.SnapshotEvidence;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.node.snapshot.blob.RepositoryLocations;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores snapshot policies, takes their snapshots and applies their retention. The lock of a repository excludes concurrent
 * work, so two nodes that both run a policy at worst take an extra snapshot. Thread-safe; its methods block.
 */
public final class SnapshotScheduler implements RepositoryReader, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotScheduler.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

    private final SnapshotService service;
    private final MetadataAccess metadataAccess;

    private final Set<String> runningPolicyNames = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService poller = Executors.newSingleThreadScheduledExecutor(
            Thread.ofVirtual().name("snapshot-policies").factory());

    SnapshotScheduler(SnapshotService service, MetadataAccess metadataAccess, String nodeName) {
        this.service = service;
        this.metadataAccess = metadataAccess;
        PeriodicTasks.scheduleTask(poller, POLL_INTERVAL, () -> startDuePolicies(nodeName));
    }

    void registerMetrics(PrometheusRegistry registry) {
        registerGauge(
                registry,
                "failures",
                "Snapshots of the policy that failed since its last success",
                entry -> entry.results().failuresSinceSuccess());
        registerGauge(
                registry,
                "retention_failures",
                "Times that the policy could not delete an expired snapshot",
                entry -> entry.results().deletionFailureCount());
        registerGauge(
                registry,
                "overdue_seconds",
                "Time since a snapshot of the policy became due that has not ended",
                entry -> Math.max(0, FaultPoints.getWallClockMillis() - entry.dueMillis()) / 1000);
    }

    private void registerGauge(
            PrometheusRegistry registry, String nameSuffix, String help, ToLongFunction<PolicyEntry> valueFunction) {
        GaugeWithCallback.builder()
                .name("seqstore_snapshot_policy_" + nameSuffix)
                .help(help)
                .labelNames("policy")
                .callback(callback -> PolicyEntry.ENTRIES
                        .getValues(metadataAccess.getMetadata())
                        .forEach((name, entry) -> callback.call((double) valueFunction.applyAsLong(entry), name)))
                .register(registry);
    }

    public static StoreException createMissingError(String policyName) {
        return new StoreException(
                404, "resource_not_found_exception", "snapshot policy [" + policyName + "] is missing");
    }

    public Map<String, PolicyEntry> fetchPolicies() {
        return PolicyEntry.ENTRIES.getValues(
                metadataAccess.fetchConfirmedMetadata().join());
    }

    public void putPolicy(String name, JsonNode definition) {
        Repository.validateName(name);
        SnapshotPolicy policy = SnapshotPolicy.parse(definition);
        FeatureLevels.requireLevel(
                metadataAccess.fetchConfirmedMetadata().join(), Release.FEATURE_LEVEL_0_4_0, "a snapshot policy");
        long nowMillis = FaultPoints.getWallClockMillis();
        if (policy.schedule().applyAsLong(nowMillis) == Long.MAX_VALUE) {
            throw StoreException.ofIllegalArgument(
                    "schedule [" + definition.path("schedule").asText() + "] has no future time");
        }
        SnapshotService.callRepository(() -> service.openRepository(policy.repositoryName()));
        updateEntry(
                name,
                old -> old != null && old.definition().equals(definition)
                        ? old
                        : new PolicyEntry(
                                definition,
                                old == null ? 1 : old.version() + 1,
                                nowMillis,
                                policy.schedule().applyAsLong(nowMillis),
                                old == null ? PolicyEntry.Results.NONE : old.results()));
    }

    @Override
    public Optional<SnapshotEvidence> findEvidence(String name) {
        PolicyEntry entry = PolicyEntry.ENTRIES.findValue(metadataAccess.getMetadata(), name);
        if (entry == null) {
            throw createMissingError(name);
        }
        PolicyEntry.Attempt success = entry.results().lastSuccess();
        Repository repository = SnapshotService.callRepository(
                () -> service.openRepository(entry.parsePolicy().repositoryName()));
        return Optional.ofNullable(success)
                .map(attempt -> SnapshotService.callRepository(() -> repository.readSnapshot(attempt.snapshotName())))
                .filter(snapshot -> snapshot.outcome().state() == Snapshot.State.SUCCESS)
                .map(snapshot -> new SnapshotEvidence(
                        name,
                        snapshot.startMillis(),
                        snapshot.indices().stream()
                                .collect(Collectors.toMap(Snapshot.Index::indexId, Snapshot.Index::listPositions))));
    }

    @Override
    public List<String> identifyEvidenceSource(ClusterMetadata metadata, String name) {
        PolicyEntry entry = PolicyEntry.ENTRIES.findValue(metadata, name);
        if (entry == null) {
            return List.of();
        }
        String repositoryName = entry.definition().path("repository").asText();
        PolicyEntry.Attempt success = entry.results().lastSuccess();
        return List.of(
                repositoryName,
                Objects.requireNonNullElse(RepositoryLocations.ENTRIES.findValue(metadata, repositoryName), ""),
                success == null ? "" : success.snapshotName());
    }

    @Override
    public void verifyRepository(String repositoryName) {
        SnapshotService.callRepository(() -> service.openRepository(repositoryName));
    }

    /** Leaves the snapshots of the policy. */
    public void deletePolicy(String name) {
        fetchEntry(name);
        updateEntry(name, _ -> null);
    }

    private void startDuePolicies(String nodeName) {
        ClusterMetadata metadata = metadataAccess.getMetadata();
        if (!RepositoryNodes.isLowestDataNode(metadata, nodeName)) {
            return;
        }
        PolicyEntry.ENTRIES.getValues(metadata).forEach((name, entry) -> {
            if (entry.isDue(FaultPoints.getWallClockMillis()) && runningPolicyNames.add(name)) {
                Thread.startVirtualThread(() -> runDuePolicy(name));
            }
        });
    }

    /** Starts a snapshot outside the schedule, and returns its name. */
    public String executePolicy(String name) {
        SnapshotPolicy policy = fetchEntry(name).parsePolicy();
        String snapshotName = policy.createSnapshotName();
        var _ = recordOutcome(name, snapshotName, startSnapshot(name, policy, snapshotName));
        return snapshotName;
    }

    /** Deletes the expired snapshots that this cluster took for the policy. One that cannot be deleted does not keep the others. */
    public void applyRetention(String name) {
        SnapshotPolicy policy = fetchEntry(name).parsePolicy();
        List<StoreException> failures = new ArrayList<>();
        List<String> deletedNames = new ArrayList<>();
        try {
            for (String snapshotName : SnapshotService.callRepository(() -> listExpiredSnapshots(name, policy))) {
                try {
                    SnapshotService.callRepository(() -> {
                        service.deleteSnapshot(
                                policy.repositoryName(), snapshotName, /* ignoresOtherClusters= */ false);
                        return deletedNames.add(snapshotName);
                    });
                    LOGGER.info("snapshot policy [{}] deleted snapshot [{}]", name, snapshotName);
                } catch (StoreException failure) {
                    failures.add(failure);
                }
            }
        } catch (StoreException failure) {
            failures.add(failure);
        }
        // A busy repository is no failure, because retention runs again after the next snapshot.
        int failureCount = (int)
                failures.stream().filter(failure -> failure.getStatus() != 503).count();
        updateResults(name, results -> results.withDeletions(deletedNames.size(), failureCount));
        if (!failures.isEmpty()) {
            LOGGER.warn(
                    "the retention of snapshot policy [{}] is incomplete: {}",
                    name,
                    failures.getFirst().getReason());
            throw failures.getFirst();
        }
    }

    /** Throws status 503 if a {@link DeletionHold} keeps them. */
    private List<String> listExpiredSnapshots(String name, SnapshotPolicy policy) throws IOException {
        String clusterUuid = metadataAccess.getMetadata().getClusterUuid();
        List<SnapshotPolicy.Candidate> candidates = new ArrayList<>();
        service.openRepository(policy.repositoryName())
                .visitSnapshots(Predicate.not(ArchiveKeys::isArchiveName), snapshot -> {
                    Snapshot.PolicyRun run = snapshot.policyRun();
                    if (run != null
                            && run.policyName().equals(name)
                            && snapshot.clusterUuid().equals(clusterUuid)) {
                        candidates.add(new SnapshotPolicy.Candidate(
                                snapshot.name(), run, snapshot.outcome().state()));
                    }
                });
        // The lifecycle may not be polled.
        DeletionHold.recordStart(metadataAccess);
        long earliestMillis = metadataAccess.sampleEarliestClockMillis();
        List<String> expiredNames = policy.selectExpiredSnapshots(candidates, earliestMillis);
        String holdReason = DeletionHold.findReason(metadataAccess.getMetadata(), earliestMillis);
        if (holdReason != null && !expiredNames.isEmpty()) {
            throw new StoreException(503, "cluster_block_exception", holdReason);
        }
        return expiredNames;
    }

    /** A busy repository or a missing quorum leaves the policy due. */
    private void runDuePolicy(String name) {
        try {
            PolicyEntry entry = fetchEntry(name);
            if (entry.isDue(FaultPoints.getWallClockMillis())) {
                SnapshotPolicy policy = entry.parsePolicy();
                String snapshotName = policy.createSnapshotName();
                CompletableFuture<Snapshot> completion;
                try {
                    completion = startSnapshot(name, policy, snapshotName);
                } catch (RuntimeException failure) {
                    if (StoreException.from(failure).getStatus() == 503) {
                        throw failure;
                    }
                    completion = CompletableFuture.failedFuture(failure);
                }
                recordOutcome(name, snapshotName, completion).join();
            }
        } catch (RuntimeException failure) {
            LOGGER.debug(
                    "snapshot policy [{}] is delayed: {}",
                    name,
                    StoreException.from(failure).getReason());
        } finally {
            runningPolicyNames.remove(name);
        }
    }

    private CompletableFuture<Snapshot> startSnapshot(String name, SnapshotPolicy policy, String snapshotName) {
        Snapshot.PolicyRun run = new Snapshot.PolicyRun(
                name, metadataAccess.getMetadata().getVersion(), metadataAccess.sampleLatestClockMillis());
        return SnapshotService.callRepository(
                () -> service.startSnapshot(policy.repositoryName(), snapshotName, policy.options(), run, _ -> true));
    }

    /** Retention follows a success only, so a policy that keeps failing deletes nothing. */
    private CompletableFuture<?> recordOutcome(
            String name, String snapshotName, CompletableFuture<Snapshot> completion) {
        return completion.handleAsync(
                (snapshot, failure) -> {
                    long nowMillis = FaultPoints.getWallClockMillis();
                    String reason = failure == null
                            ? null
                            : StoreException.from(failure).getReason();
                    if (reason != null) {
                        LOGGER.warn("snapshot policy [{}] failed: {}", name, reason);
                    }
                    PolicyEntry.Attempt attempt = new PolicyEntry.Attempt(snapshotName, nowMillis, reason);
                    long startMillis = failure == null ? snapshot.startMillis() : nowMillis;
                    // As after a crash, the policy stays due for the next node.
                    boolean isInterrupted = failure != null && poller.isShutdown();
                    updateEntry(
                            name,
                            entry -> entry == null
                                    ? null
                                    : entry.withResults(
                                            entry.results().withAttempt(attempt),
                                            isInterrupted || !entry.isDue(startMillis)
                                                    ? entry.dueMillis()
                                                    : entry.parsePolicy()
                                                            .schedule()
                                                            .applyAsLong(startMillis)));
                    if (failure == null) {
                        applyRetention(name);
                    }
                    return attempt;
                },
                Thread::startVirtualThread);
    }

    private PolicyEntry fetchEntry(String name) {
        PolicyEntry entry = PolicyEntry.ENTRIES.findValue(
                metadataAccess.fetchConfirmedMetadata().join(), name);
        if (entry == null) {
            throw createMissingError(name);
        }
        return entry;
    }

    private void updateResults(String name, UnaryOperator<PolicyEntry.Results> updater) {
        updateEntry(
                name,
                entry -> entry == null ? null : entry.withResults(updater.apply(entry.results()), entry.dueMillis()));
    }

    private void updateEntry(String name, UnaryOperator<@Nullable PolicyEntry> updater) {
        metadataAccess.commitChanges(metadata -> {
            PolicyEntry old = PolicyEntry.ENTRIES.findValue(metadata, name);
            PolicyEntry updated = updater.apply(old);
            return Objects.equals(old, updated)
                    ? List.of()
                    : List.of(PolicyEntry.ENTRIES.createChange(metadata, name, updated));
        });
    }

    @Override
    public void close() {
        poller.shutdownNow();
    }
}
