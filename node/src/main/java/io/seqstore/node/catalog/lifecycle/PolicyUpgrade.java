package io.seqstore.node.catalog.lifecycle;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Release;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.MetadataChange;
import java.util.ArrayList;
import java.util.List;

/** Keeps the finalization of an upgrade from changing what a stored policy does. */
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
            JsonNode updated = stored.deepCopy();
            for (JsonNode phase : updated.at("/policy/phases")) {
                if (phase.at("/actions/allocate") instanceof ObjectNode allocation) {
                    allocation.remove("number_of_replicas");
                }
            }
            if (!updated.equals(stored)) {
                changes.add(LifecyclePolicy.ENTRIES.createChange(metadata, name, updated));
            }
        });
        return changes;
    }
}
