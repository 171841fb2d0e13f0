package io.seqstore.node.catalog.lifecycle;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ArchiveRequest;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.snapshot.blob.RepositoryLocations;
import org.jspecify.annotations.Nullable;

/**
 * What the lifecycle policy of an index waits for, in Elasticsearch's terms. The phase {@code warm} is never reported.
 *
 * @param originMillis the time from which {@code min_age} counts
 * @param problem why the policy cannot proceed, or null
 */
public record LifecycleStep(
        String policyName,
        long originMillis,
        String phase,
        String action,
        String name,
        @Nullable String problem) {
    /** Returns null for an index without a policy. */
    public static @Nullable LifecycleStep findStep(ClusterMetadata metadata, IndexMetadata index, long nowMillis) {
        String policyName = index.settings().getValues().getOrDefault(LifecyclePolicy.POLICY_NAME_KEY, "");
        if (policyName.isEmpty() || DataStreamLifecycle.findManagingLifecycle(metadata, index) != null) {
            return null;
        }
        try {
            return computeStep(metadata, index, policyName, nowMillis);
        } catch (StoreException invalidSetting) {
            // Earlier releases stored lifecycle settings without validation.
            return new LifecycleStep(
                    policyName, index.creationTimeMillis(), "new", "init", "ERROR", invalidSetting.getReason());
        }
    }

    private static LifecycleStep computeStep(
            ClusterMetadata metadata, IndexMetadata index, String policyName, long nowMillis) {
        LifecyclePolicy policy = LifecyclePolicy.getPolicy(metadata, index);
        long originMillis = LifecyclePolicy.getAgeOriginMillis(index);
        String groupName = LifecyclePlanner.findWrittenGroup(metadata, index);
        if (LifecyclePolicy.ENTRIES.findValue(metadata, policyName) == null
                && !policyName.equals(LifecyclePolicy.BUILT_IN_NAME)) {
            return new LifecycleStep(
                    policyName, originMillis, "new", "init", "ERROR", "policy [" + policyName + "] does not exist");
        }
        if (policy.problem() != null) {
            return new LifecycleStep(
                    policyName,
                    originMillis,
                    "new",
                    "init",
                    "ERROR",
                    "policy [" + policyName + "] is invalid and deletes nothing: " + policy.problem());
        }
        if (groupName != null && policy.rollover() != null) {
            String problem = RolloverPlanner.findProblem(metadata, groupName, index);
            return new LifecycleStep(
                    policyName,
                    originMillis,
                    "hot",
                    "rollover",
                    problem == null ? "check-rollover-ready" : "ERROR",
                    problem);
        }
        if (policy.awaitsRollover(index)) {
            return new LifecycleStep(
                    policyName,
                    originMillis,
                    "hot",
                    "rollover",
                    "ERROR",
                    "the index has not rolled over, and is not the write index of a data stream or of index.lifecycle.rollover_alias");
        }
        if (policy.deleteAge() == null
                && LifecyclePolicy.getNamedPolicy(metadata, index).isExpired(index, nowMillis)) {
            return new LifecycleStep(
                    policyName,
                    originMillis,
                    "delete",
                    "delete",
                    "ERROR",
                    "index.lifecycle.prefer_ilm is false, so only the retention of a data stream deletes the index; give its stream one, or set that to true");
        }
        ExpiryPlanner.Decision expiry = ExpiryPlanner.decideDeletion(metadata, index, nowMillis, null, null);
        if (!policy.isExpired(index, nowMillis) || expiry == ExpiryPlanner.Decision.WAIT_FOR_ARCHIVE) {
            return computeArchiveStep(metadata, index, policy, policyName, nowMillis);
        }
        if (expiry == ExpiryPlanner.Decision.WAIT_FOR_SNAPSHOT) {
            String problem = RepositoryChecks.findFailure(
                    metadata,
                    RepositoryChecks.formatPolicySubject(
                            requireNonNull(policy.deleteOptions().snapshotPolicyName())));
            return new LifecycleStep(
                    policyName,
                    originMillis,
                    "delete",
                    "wait_for_snapshot",
                    problem == null ? "wait-for-snapshot" : "ERROR",
                    problem);
        }
        String problem = LifecyclePlanner.isWriteIndex(metadata, index)
                ? "a write index is never deleted; add a rollover to the policy"
                : DeletionHold.findReason(metadata, nowMillis);
        return new LifecycleStep(
                policyName, originMillis, "delete", "delete", problem == null ? "delete" : "ERROR", problem);
    }

    private static LifecycleStep computeArchiveStep(
            ClusterMetadata metadata, IndexMetadata index, LifecyclePolicy policy, String policyName, long nowMillis) {
        long originMillis = LifecyclePolicy.getAgeOriginMillis(index);
        LifecyclePolicy.ArchiveAction action = policy.archive();
        ArchiveRequest request = index.settings().getArchiveRequest();
        if (action == null
                || (index.settings().getArchive() == null
                        && request == null
                        && !policy.isArchiveDue(index, nowMillis))) {
            return new LifecycleStep(policyName, originMillis, "hot", "complete", "complete", null);
        } else if (index.settings().getArchive() != null) {
            return new LifecycleStep(policyName, originMillis, action.phaseName(), "complete", "complete", null);
        }
        String problem = RepositoryChecks.findFailure(
                metadata, RepositoryChecks.formatRepositorySubject(action.repositoryName()));
        if (problem == null && request != null) {
            problem = request.failure();
        }
        if (RepositoryLocations.ENTRIES.findValue(metadata, action.repositoryName()) == null) {
            problem = RepositoryLocations.createMissingError(action.repositoryName())
                    .getReason();
        } else if (LifecyclePlanner.isWriteIndex(metadata, index)) {
            problem = "a write index is never archived; add a rollover to the policy";
        }
        return new LifecycleStep(
                policyName,
                originMillis,
                action.phaseName(),
                "searchable_snapshot",
                problem == null ? "create-snapshot" : "ERROR",
                problem);
    }
}
