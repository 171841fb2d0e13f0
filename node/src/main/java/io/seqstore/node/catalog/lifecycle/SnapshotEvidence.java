package io.seqstore.node.catalog.lifecycle;

import java.util.List;
import java.util.Map;

/**
 * The latest successful snapshot of a snapshot policy, as the action {@code wait_for_snapshot} needs it.
 *
 * @param positionsByIndexId how far the snapshot reaches in each shard, in shard order
 */
public record SnapshotEvidence(
        String policyName, long startMillis, Map<Long, List<ShardPosition>> positionsByIndexId) {}
