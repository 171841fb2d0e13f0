package io.seqstore.node.catalog.template;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.SlowLog;
import io.seqstore.common.settings.Setting;
import io.seqstore.node.catalog.lifecycle.LifecyclePolicy;
import io.seqstore.node.catalog.lifecycle.OriginationDate;
import io.seqstore.node.catalog.lifecycle.ReplicaExpansion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Refuses the Elasticsearch settings on which a user would rely for durability, placement or results, but which have no effect here. Only
 * new input is checked, because release 0.1.0 stored them.
 */
public final class UnsupportedSettings {
    /** A name is a JSON key in responses and snapshots, and Jackson's default limit for those is 50,000 bytes. */
    private static final int MAX_KEY_BYTES = 32_000;

    private static final Pattern ALLOCATION_FILTER =
            Pattern.compile("index\\.routing\\.allocation\\.(require|include|exclude)\\.(?!_tier_preference$).+");
    private static final Map<String, String> SUPPORTED_VALUES = Map.of(
            "index.routing.allocation.enable", "all",
            "index.routing.rebalance.enable", "all",
            "index.write.wait_for_active_shards", "1",
            "index.lifecycle.indexing_complete", "false",
            "index.mapping.ignore_malformed", "true",
            "index.search.default_pipeline", "_none");

    /** A misspelled key could be the one that was meant to keep the index. */
    private static final Pattern UNKNOWN_LIFECYCLE_KEY =
            Pattern.compile("index\\.lifecycle\\.(?!(name|rollover_alias|skip|rollover_date|start_date"
                    + "|indexing_complete|(parse_)?origination_date|prefer_ilm|step\\.wait_time_threshold)$).*");

    private static final List<Setting<?>> VALIDATED_SETTINGS = Stream.<Setting<?>>concat(
                    Stream.of(LifecyclePolicy.SKIP, LifecyclePolicy.ROLLOVER_DATE, LifecyclePolicy.START_DATE),
                    // IndexSettings reads a stored 1M as one minute.
                    Stream.of(
                                    IndexSettings.RETENTION_PERIOD,
                                    IndexSettings.DELAYED_TIMEOUT,
                                    IndexSettings.GC_DELETES,
                                    IndexSettings.REFRESH_INTERVAL)
                            .map(setting -> Setting.ofDuration(setting.key(), setting.defaultValue())))
            .toList();

    private UnsupportedSettings() {}

    public static void rejectIndexSettings(Map<String, String> settings) {
        VALIDATED_SETTINGS.forEach(
                setting -> setting.parseValue(settings.getOrDefault(setting.key(), setting.defaultValue())));
        OriginationDate.validateSettings(settings);
        settings.forEach((key, value) -> {
            if (key.getBytes(UTF_8).length > MAX_KEY_BYTES) {
                throw StoreException.ofIllegalArgument(
                        "the name of setting [" + key.substring(0, 100) + "...] exceeds " + MAX_KEY_BYTES + " bytes");
            }
            if (UNKNOWN_LIFECYCLE_KEY.matcher(key).matches()) {
                throw StoreException.ofIllegalArgument("unknown setting [" + key + "]");
            }
            if (SlowLog.isThresholdKey(key)) {
                Setting.ofDuration(key, "-1").parseValue(value);
            } else if (key.contains(".slowlog.threshold.")) {
                throw StoreException.ofIllegalArgument("unknown setting [" + key + "]");
            }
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

    /** Throws a status 400 error unless {@code key} is a setting, as opposed to an unknown key or a group of settings. */
    public static void rejectReset(Set<String> storedKeys, String key) {
        if (!storedKeys.contains(key)
                && (!IndexSettings.isKnownKey(key)
                        || UNKNOWN_LIFECYCLE_KEY.matcher(key).matches()
                        || storedKeys.stream().anyMatch(stored -> stored.startsWith(key + ".")))) {
            throw StoreException.ofIllegalArgument("unknown setting [" + key + "]");
        }
    }

    /** Throws a status 400 error if {@code update} grows {@code stored} past what one transaction, such as a restore, can carry. */
    public static void rejectOversizedUpdate(Map<String, String> stored, Map<String, String> update) {
        Map<String, String> updated = new HashMap<>(stored);
        updated.putAll(update);
        long sizeBytes = computeSizeBytes(updated);
        if (sizeBytes > MetadataChange.MAX_TRANSACTION_BYTES && sizeBytes > computeSizeBytes(stored)) {
            throw StoreException.ofIllegalArgument("the settings of the index would have " + sizeBytes
                    + " bytes, above the limit of " + MetadataChange.MAX_TRANSACTION_BYTES);
        }
    }

    private static long computeSizeBytes(Map<String, String> settings) {
        return settings.entrySet().stream()
                .mapToLong(entry -> (entry.getKey() + entry.getValue()).getBytes(UTF_8).length)
                .sum();
    }

    public static void rejectPolicyActions(JsonNode policy) {
        policy.path("phases").forEachEntry((phaseName, phase) -> {
            if (phase.path("actions").hasNonNull("shrink")) {
                throw StoreException.ofIllegalArgument("action [shrink] in phase [" + phaseName + "] is not supported");
            }
        });
        policy.path("phases")
                .forEachEntry((phaseName, phase) -> phase.at("/actions/allocate")
                        .forEachEntry((key, value) -> {
                            if (!key.equals("total_shards_per_node")
                                    && !(key.equals("number_of_replicas")
                                            && List.of("warm", "cold").contains(phaseName))
                                    && !(value.isObject() && value.isEmpty())) {
                                throw StoreException.ofIllegalArgument("[" + key + "] of action [allocate] in phase ["
                                        + phaseName + "] is not supported");
                            }
                        }));
    }
}
