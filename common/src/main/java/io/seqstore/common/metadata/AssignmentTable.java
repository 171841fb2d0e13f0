package io.seqstore.common.metadata;

import io.seqstore.common.ShardId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/** The shards that have an assigned copy on each node. Immutable, and derived from the shards of one metadata version. */
record AssignmentTable(TreePMap<String, TreePSet<ShardId>> shardIdsByNode) {
    static final AssignmentTable EMPTY = new AssignmentTable(TreePMap.empty());

    Set<ShardId> getShardIds(String nodeName) {
        return shardIdsByNode.getOrDefault(nodeName, TreePSet.empty());
    }

    /** Returns the table after the shards {@code changedIds} have changed from {@code findPrevious} to {@code findCurrent}. */
    AssignmentTable applyChanges(
            List<ShardId> changedIds,
            Function<ShardId, @Nullable ShardMetadata> findPrevious,
            Function<ShardId, @Nullable ShardMetadata> findCurrent) {
        Map<String, TreePSet<ShardId>> changedSets = new HashMap<>();
        Function<String, TreePSet<ShardId>> getSet = nodeName ->
                changedSets.computeIfAbsent(nodeName, _ -> shardIdsByNode.getOrDefault(nodeName, TreePSet.empty()));
        for (ShardId shardId : changedIds) {
            ShardMetadata previous = findPrevious.apply(shardId);
            ShardMetadata current = findCurrent.apply(shardId);
            for (String nodeName : listNodesOnlyIn(previous, current)) {
                changedSets.put(nodeName, getSet.apply(nodeName).minus(shardId));
            }
            for (String nodeName : listNodesOnlyIn(current, previous)) {
                changedSets.put(nodeName, getSet.apply(nodeName).plus(shardId));
            }
        }
        TreePMap<String, TreePSet<ShardId>> updated = shardIdsByNode;
        for (var entry : changedSets.entrySet()) {
            updated = entry.getValue().isEmpty()
                    ? updated.minus(entry.getKey())
                    : updated.plus(entry.getKey(), entry.getValue());
        }
        return new AssignmentTable(updated);
    }

    private static List<String> listNodesOnlyIn(@Nullable ShardMetadata shard, @Nullable ShardMetadata other) {
        return shard == null
                ? List.of()
                : shard.assignedCopies().stream()
                        .map(AssignedCopy::nodeName)
                        .filter(nodeName -> other == null || other.findAssignedCopy(nodeName) == null)
                        .toList();
    }
}
