package io.seqstore.node.catalog.lifecycle;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Release;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.MetadataChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Keeps the finalization of an upgrade, or a restore, from changing what a stored policy does. */
public final class PolicyUpgrade {
    private PolicyUpgrade() {}

    /**
     * Returns the changes that must precede the finalization to {@code level}. Release 0.1.0 stored {@code number_of_replicas} of the
     * action {@code allocate} without effect, and level 3 would remove replicas by it.
     */
    public static List<MetadataChange> planChanges(ClusterMetadata metadata, int level) {
        List<MetadataChange> changes = new ArrayList<>();
        if (level < Release.FEATURE_LEVEL_0_4_0 || FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_4_0)) {
            return changes;
        }
        FeatureLevels.requireFinalizable(metadata, level);
        LifecyclePolicy.ENTRIES.getValues(metadata).forEach((name, stored) -> {
            JsonNode updated = removeReplicaCounts(stored);
            if (!updated.equals(stored)) {
                changes.add(LifecyclePolicy.ENTRIES.createChange(metadata, name, updated));
            }
        });
        return changes;
    }

    /** As {@link #planChanges}, for the global entries of a snapshot from below level 3, as JSON by kind and name. */
    public static Map<String, Map<String, String>> upgradeEntries(Map<String, Map<String, String>> entriesByKind) {
        Map<String, Map<String, String>> upgraded = new TreeMap<>(entriesByKind);
        upgraded.computeIfPresent(LifecyclePolicy.ENTRIES.getKind(), (_, policies) -> {
            Map<String, String> updated = new TreeMap<>(policies);
            updated.replaceAll((_, json) -> removeReplicaCounts(LifecyclePolicy.ENTRIES.parseValue(json))
                    .toString());
            return updated;
        });
        return upgraded;
    }

    private static JsonNode removeReplicaCounts(JsonNode stored) {
        JsonNode updated = stored.deepCopy();
        for (JsonNode phase : updated.at("/policy/phases")) {
            if (phase.at("/actions/allocate") instanceof ObjectNode allocation) {
                allocation.remove("number_of_replicas");
            }
        }
        return updated;
    }
}
