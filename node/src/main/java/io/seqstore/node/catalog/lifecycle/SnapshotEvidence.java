package io.seqstore.node.catalog.lifecycle;

import io.seqstore.common.metadata.IndexMetadata;
import java.util.Set;

/** The latest successful snapshot of a snapshot policy, as the action {@code wait_for_snapshot} needs it. */
public record SnapshotEvidence(String policyName, long startMillis, Set<Long> indexIds) {
    /** Returns whether the snapshot has {@code index}, and began after the index had reached the delete phase of {@code policy}. */
    boolean permitsDeletion(IndexMetadata index, LifecyclePolicy policy) {
        return policyName.equals(policy.deleteOptions().snapshotPolicyName())
                && indexIds.contains(index.indexId())
                && policy.isExpired(index, startMillis);
    }
}
