package io.seqstore.node.snapshot;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.node.catalog.MetadataAccess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores snapshot policies, takes their snapshots and applies their retention. The lock of a repository excludes concurrent
 * work, so two nodes that both run a policy at worst take an extra snapshot. Thread-safe; its methods block.
 */
public final class SnapshotScheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotScheduler.class);

    private final SnapshotService service;
    private final MetadataAccess metadataAccess;
    private final Set<String> runningPolicyNames = ConcurrentHashMap.newKeySet();

    public SnapshotScheduler(SnapshotService service, MetadataAccess metadataAccess) {
        this.service = service;
        this.metadataAccess = metadataAccess;
    }

    public static StoreException createMissingError(String policyName) {
        return new StoreException(
                404, "resource_not_found_exception", "snapshot policy [" + policyName + "] is missing");
    }

    public Map<String, PolicyEntry> fetchPolicies() {
        return PolicyEntry.ENTRIES.getValues(
                metadataAccess.fetchReportMetadata().join());
    }

    public void putPolicy(String name, JsonNode definition) {
        Repository.validateName(name);
        SnapshotPolicy policy = SnapshotPolicy.parse(definition);
        service.openRepository(policy.repositoryName());
        long nowMillis = FaultPoints.getWallClockMillis();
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

    /** Leaves the snapshots of the policy. */
    public void deletePolicy(String name) {
        fetchEntry(name);
        updateEntry(name, _ -> null);
    }

    /** Starts the policies that are due, and returns at once. */
    public void startDuePolicies(ClusterMetadata metadata) {
        PolicyEntry.ENTRIES.getValues(metadata).forEach((name, entry) -> {
            if (entry.dueMillis() <= FaultPoints.getWallClockMillis() && runningPolicyNames.add(name)) {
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

    /** Deletes the expired snapshots that this cluster took for the policy. */
    public void applyRetention(String name) {
        SnapshotPolicy policy = fetchEntry(name).parsePolicy();
        try {
            int deletedCount = SnapshotService.callRepository(() -> deleteExpiredSnapshots(name, policy));
            if (deletedCount > 0) {
                updateResults(name, results -> results.withDeletions(deletedCount, 0));
            }
        } catch (StoreException failure) {
            LOGGER.warn("the retention of snapshot policy [{}] failed: {}", name, failure.getReason());
            // A busy repository is no failure: retention runs again after the next snapshot.
            updateResults(name, results -> results.withDeletions(0, failure.getStatus() == 503 ? 0 : 1));
            throw failure;
        }
    }

    private int deleteExpiredSnapshots(String name, SnapshotPolicy policy) throws IOException {
        Repository repository = service.openRepository(policy.repositoryName());
        String clusterUuid = metadataAccess.getMetadata().getClusterUuid();
        List<SnapshotPolicy.Candidate> candidates = new ArrayList<>();
        repository.visitSnapshots(_ -> true, snapshot -> {
            if (name.equals(snapshot.policyName()) && snapshot.clusterUuid().equals(clusterUuid)) {
                candidates.add(new SnapshotPolicy.Candidate(
                        snapshot.name(),
                        snapshot.startMillis(),
                        snapshot.outcome().state()));
            }
        });
        List<String> expiredNames = policy.selectExpiredSnapshots(
                candidates, metadataAccess.sampleClocksMillis().getMin());
        if (!expiredNames.isEmpty()) {
            service.deleteSnapshots(repository, expiredNames);
            LOGGER.info("snapshot policy [{}] deleted {}", name, expiredNames);
        }
        return expiredNames.size();
    }

    /** A busy repository or a missing quorum leaves the policy due. */
    private void runDuePolicy(String name) {
        try {
            PolicyEntry entry = fetchEntry(name);
            if (entry.dueMillis() <= FaultPoints.getWallClockMillis()) {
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
            LOGGER.info(
                    "snapshot policy [{}] is delayed: {}",
                    name,
                    StoreException.from(failure).getReason());
        } finally {
            runningPolicyNames.remove(name);
        }
    }

    private CompletableFuture<Snapshot> startSnapshot(String name, SnapshotPolicy policy, String snapshotName) {
        return SnapshotService.callRepository(() -> service.startSnapshot(
                service.openRepository(policy.repositoryName()), snapshotName, policy.options(), name, _ -> {}));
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
                    PolicyEntry.Attempt attempt = new PolicyEntry.Attempt(snapshotName, nowMillis, reason);
                    long startMillis = failure == null ? snapshot.startMillis() : nowMillis;
                    updateEntry(
                            name,
                            entry -> entry == null
                                    ? null
                                    : entry.withResults(
                                            entry.results().withAttempt(attempt),
                                            entry.dueMillis() > startMillis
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
}
