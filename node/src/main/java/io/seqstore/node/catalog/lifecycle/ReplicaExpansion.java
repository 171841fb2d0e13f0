package io.seqstore.node.catalog.lifecycle;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.node.catalog.template.IndexDefinition;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Derives the number of replicas from {@code index.auto_expand_replicas} and the data nodes. An absent node counts until it is drained or removed. */
public final class ReplicaExpansion {
    public static final String SETTING_KEY = "index.auto_expand_replicas";

    private static final Pattern RANGE = Pattern.compile("(\\d{1,4})-(\\d{1,4}|all)");

    private ReplicaExpansion() {}

    public static boolean isValid(String value) {
        return value.equals("false") || RANGE.matcher(value).matches();
    }

    public static IndexDefinition applyToNewIndex(IndexDefinition definition, ClusterMetadata metadata) {
        OptionalInt replicaCount = computeReplicaCount(definition.settings(), 0, metadata);
        return replicaCount.isPresent()
                ? definition.withSetting(IndexSettings.NUMBER_OF_REPLICAS.key(), replicaCount.getAsInt())
                : definition;
    }

    /** Returns the {@code number_of_replicas} of {@code index} after the next lifecycle check. */
    public static int computeNextReplicaCount(IndexMetadata index, ClusterMetadata metadata) {
        int currentCount = index.settings().getReplicaCount();
        return computeReplicaCount(index.settings().getValues(), currentCount, metadata)
                .orElse(currentCount);
    }

    /** Returns the change that adapts {@code index} to the data nodes, if it needs one. */
    static List<MetadataChange> planChanges(IndexMetadata index, ClusterMetadata metadata) {
        int replicaCount = computeNextReplicaCount(index, metadata);
        return replicaCount == index.settings().getReplicaCount()
                ? List.of()
                : List.of(new MetadataChange.UpdateSettings(
                        index.indexId(),
                        Map.of(IndexSettings.NUMBER_OF_REPLICAS.key(), Integer.toString(replicaCount)),
                        List.of()));
    }

    /** Never drops a replica for which there is a node, so the setting cannot weaken an index that already exists. */
    private static OptionalInt computeReplicaCount(
            Map<String, String> settings, int currentCount, ClusterMetadata metadata) {
        Matcher range = RANGE.matcher(settings.getOrDefault(SETTING_KEY, ""));
        if (!range.matches()) {
            return OptionalInt.empty();
        }
        List<NodeMetadata> dataNodes = metadata.getNodes().stream()
                .filter(node -> node.descriptor().hasDataRole())
                .toList();
        long remainingCount =
                dataNodes.stream().filter(node -> !node.draining()).count();
        int maximum = range.group(2).equals("all") ? IndexSettings.MAX_REPLICA_COUNT : Integer.parseInt(range.group(2));
        // A count above the range would not be restored if the drain is cancelled.
        long otherNodeCount = (remainingCount == 0 || currentCount > maximum ? dataNodes.size() : remainingCount) - 1;
        int minimum = Math.max(
                Integer.parseInt(range.group(1)),
                IndexSettings.MIN_IN_SYNC_COPIES.parseValue(
                                settings.getOrDefault(IndexSettings.MIN_IN_SYNC_COPIES.key(), "1"))
                        - 1);
        long replicaCount = Math.max(minimum, Math.min(otherNodeCount, Math.max(maximum, currentCount)));
        return OptionalInt.of(Math.clamp(replicaCount, 0, IndexSettings.MAX_REPLICA_COUNT));
    }
}
