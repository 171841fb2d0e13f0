package io.seqstore.node.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.mapping.AnalysisSettings;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Refuses the Elasticsearch settings on which a user would rely for durability or placement, but which have no effect here. Only
 * new input is checked, because release 0.1.0 stored them.
 */
public final class UnsupportedSettings {
    private static final Pattern ALLOCATION_FILTER =
            Pattern.compile("index\\.routing\\.allocation\\.(require|include|exclude)\\.(?!_tier_preference$).+");
    private static final Map<String, String> SUPPORTED_VALUES = Map.of(
            "index.routing.allocation.enable", "all",
            "index.routing.rebalance.enable", "all",
            "index.write.wait_for_active_shards", "1",
            "index.lifecycle.indexing_complete", "false");

    private UnsupportedSettings() {}

    public static void rejectIndexSettings(Map<String, String> settings) {
        settings.forEach((key, value) -> {
            String supportedValue =
                    ALLOCATION_FILTER.matcher(key).matches() ? "" : SUPPORTED_VALUES.getOrDefault(key, value);
            if (!value.equalsIgnoreCase(supportedValue)) {
                throw StoreException.ofIllegalArgument(
                        "setting [" + key + "] with value [" + value + "] is not supported");
            }
            if (key.equals(ReplicaExpansion.SETTING_KEY) && !ReplicaExpansion.isValid(value)) {
                throw StoreException.ofIllegalArgument(
                        "setting [" + key + "] must be false or a range such as 0-2 or 1-all, but is [" + value + "]");
            }
        });
    }

    /** Indexed terms depend on the analysis settings, so an update may only repeat them. */
    public static void rejectAnalysisChanges(
            Map<String, String> current, Map<String, String> updated, List<String> removedKeys) {
        Stream.concat(updated.keySet().stream(), removedKeys.stream())
                .filter(key ->
                        key.startsWith(AnalysisSettings.PREFIX) && !Objects.equals(current.get(key), updated.get(key)))
                .findAny()
                .ifPresent(key -> {
                    throw StoreException.ofIllegalArgument(
                            "setting [" + key + "] cannot be changed on an existing index");
                });
    }

    static void rejectPolicyActions(JsonNode policy) {
        policy.path("phases")
                .forEachEntry((phaseName, phase) -> phase.at("/actions/allocate")
                        .forEachEntry((key, value) -> {
                            if (!key.equals("total_shards_per_node") && !(value.isObject() && value.isEmpty())) {
                                throw StoreException.ofIllegalArgument("[" + key + "] of action [allocate] in phase ["
                                        + phaseName + "] is not supported");
                            }
                        }));
    }
}
