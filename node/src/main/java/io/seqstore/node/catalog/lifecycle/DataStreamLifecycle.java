package io.seqstore.node.catalog.lifecycle;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.settings.Quantities;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.DataStreamMembers;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.template.Templates;
import io.seqstore.search.json.JsonFields;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The retention of a data stream. It is stored in the settings of the write index, so snapshots have it, and a rollover
 * moves it to the successor.
 *
 * @param retention a time value, or "" for unlimited retention
 */
public record DataStreamLifecycle(boolean isEnabled, String retention) {
    private static final String ENABLED_KEY = IndexSettings.DATA_STREAM_ENABLED_KEY;
    private static final String RETENTION_KEY = IndexSettings.DATA_STREAM_RETENTION_KEY;
    public static final List<String> SETTING_KEYS = List.of(ENABLED_KEY, RETENTION_KEY);

    public static final String PREFER_POLICY_KEY = "index.lifecycle.prefer_ilm";

    /** Returns the settings for a {@code lifecycle} object. Without {@code data_retention}, that of an earlier template applies. */
    public static Map<String, String> parseSettings(JsonNode json) {
        JsonFields fields = new JsonFields("lifecycle", json);
        Map<String, String> settings = new TreeMap<>();
        settings.put(ENABLED_KEY, fields.getChoice("enabled", "true", "false"));
        if (fields.getParsed("data_retention", Duration.ZERO, Quantities::parseDuration)
                .isNegative()) {
            throw StoreException.ofIllegalArgument("[data_retention] must not be negative");
        }
        if (json.has("data_retention")) {
            settings.put(RETENTION_KEY, json.get("data_retention").asText(""));
        }
        fields.rejectUnreadKeys();
        return settings;
    }

    public static @Nullable DataStreamLifecycle readFrom(Map<String, String> settings) {
        return settings.containsKey(ENABLED_KEY)
                ? new DataStreamLifecycle(
                        Boolean.parseBoolean(settings.get(ENABLED_KEY)), settings.getOrDefault(RETENTION_KEY, ""))
                : null;
    }

    public static @Nullable DataStreamLifecycle findLifecycle(ClusterMetadata metadata, String dataStreamName) {
        return readFrom(getWriteIndex(metadata, dataStreamName).settings().getValues());
    }

    /** Returns the lifecycle that applies to {@code index} in place of a policy, if one does. It may be paused. */
    public static @Nullable DataStreamLifecycle findManagingLifecycle(ClusterMetadata metadata, IndexMetadata index) {
        String name =
                DataStreamMembers.getStreamName(index.name(), index.settings().getValues());
        IndexGroup group = IndexGroup.ENTRIES.findValue(metadata, name);
        DataStreamLifecycle lifecycle = group != null && group.isDataStream() ? findLifecycle(metadata, name) : null;
        return lifecycle != null
                        && !followsPolicy(index.settings().getValues())
                        && Objects.requireNonNull(group).findMember(index.name()) != null
                ? lifecycle
                : null;
    }

    public boolean managesIndex(Map<String, String> indexSettings) {
        return isEnabled && !followsPolicy(indexSettings);
    }

    /** As in Elasticsearch, the policy of an index takes precedence over a lifecycle unless {@code prefer_ilm} is false. */
    public static boolean followsPolicy(Map<String, String> indexSettings) {
        return !indexSettings.getOrDefault(LifecyclePolicy.POLICY_NAME_KEY, "").isEmpty()
                && prefersPolicy(indexSettings);
    }

    /** Returns whether {@code index} is or was a backing index, and has {@code prefer_ilm} false. */
    static boolean isDeletedOnlyByRetention(IndexMetadata index) {
        Map<String, String> settings = index.settings().getValues();
        return !prefersPolicy(settings)
                && !DataStreamMembers.getStreamName(index.name(), settings).equals(index.name());
    }

    public static boolean prefersPolicy(Map<String, String> indexSettings) {
        return !"false".equals(indexSettings.get(PREFER_POLICY_KEY));
    }

    /** Replaces the lifecycle of a data stream with that in {@code settings}, which are empty to remove it. */
    public static void planUpdate(IndexPlanner planner, String dataStreamName, Map<String, String> settings) {
        ClusterMetadata metadata = planner.getMetadata();
        FeatureLevels.requireLevel(metadata, Release.FEATURE_LEVEL_0_4_0, "[lifecycle] of a data stream");
        IndexMetadata writeIndex = getWriteIndex(metadata, dataStreamName);
        DataStreamLifecycle lifecycle = readFrom(settings);
        if (lifecycle != null
                && lifecycle.isEnabled
                && !lifecycle.managesIndex(writeIndex.settings().getValues())
                && !lifecycle.managesIndex(Templates.matchDataStreamTemplate(metadata, dataStreamName)
                        .definition()
                        .settings())) {
            throw StoreException.ofIllegalArgument("[lifecycle] would have no effect, because data stream ["
                    + dataStreamName + "] has [" + LifecyclePolicy.POLICY_NAME_KEY + "]; change that policy, or set ["
                    + PREFER_POLICY_KEY + "] to false in its template and indices");
        }
        planner.addChange(createChange(writeIndex, settings));
    }

    /** Moves the lifecycle of a data stream to its next write index, in place of the one from its template. */
    static void planRollover(IndexPlanner planner, IndexMetadata source, IndexMetadata successor) {
        Map<String, String> settings =
                planner.getMetadata().getIndex(source.indexId()).settings().getValues();
        planner.addChange(createChange(successor, settings));
        planner.addChange(createChange(source, Map.of()));
    }

    /**
     * Returns the lifecycle settings of a restored index, which can become the write index of {@code streamName}. Of the
     * lifecycles of that stream and of the snapshot, it gets the one that deletes later.
     *
     * @param snapshotSettings null unless the index is the write index of its snapshot, since others can have outdated ones
     */
    public static Map<String, String> selectRestoredSettings(
            ClusterMetadata metadata, String streamName, @Nullable Map<String, String> snapshotSettings) {
        List<Map<String, String>> candidates = new ArrayList<>();
        IndexGroup stream = IndexGroup.ENTRIES.findValue(metadata, streamName);
        if (stream != null && stream.isDataStream()) {
            candidates.add(getWriteIndex(metadata, streamName).settings().getValues());
        }
        if (snapshotSettings != null) {
            candidates.add(snapshotSettings);
        }
        return selectLifecycleKeys(candidates.stream()
                .max(Comparator.comparing(DataStreamLifecycle::getDeleteAge))
                .orElse(Map.of()));
    }

    private static Duration getDeleteAge(Map<String, String> settings) {
        DataStreamLifecycle lifecycle = readFrom(settings);
        return lifecycle == null || !lifecycle.isEnabled || lifecycle.retention.isEmpty()
                ? ChronoUnit.FOREVER.getDuration()
                : Quantities.parseDuration(lifecycle.retention);
    }

    private static Map<String, String> selectLifecycleKeys(Map<String, String> settings) {
        Map<String, String> values = new TreeMap<>(settings);
        values.keySet().retainAll(SETTING_KEYS);
        return values;
    }

    /** Returns a change that gives {@code index} the lifecycle in {@code settings}, or none. */
    public static MetadataChange createChange(IndexMetadata index, Map<String, String> settings) {
        Map<String, String> values = selectLifecycleKeys(settings);
        return new MetadataChange.UpdateSettings(
                index.indexId(),
                values,
                SETTING_KEYS.stream().filter(key -> !values.containsKey(key)).toList());
    }

    private static IndexMetadata getWriteIndex(ClusterMetadata metadata, String dataStreamName) {
        return Objects.requireNonNull(Catalog.findWriteIndex(metadata, dataStreamName));
    }

    public ObjectNode toJson() {
        ObjectNode json = Json.MAPPER.createObjectNode().put("enabled", isEnabled);
        return retention.isEmpty() ? json : json.put("data_retention", retention);
    }

    /** @param deletesArchive what the policy of the index says, because a retention has no such option */
    LifecyclePolicy toPolicy(boolean deletesArchive) {
        if (!isEnabled) {
            return new LifecyclePolicy(null, null, null, null);
        }
        Duration deleteAge = retention.isEmpty() ? null : Quantities.parseDuration(retention);
        return new LifecyclePolicy(
                RolloverConditions.parse(Json.MAPPER
                        .createObjectNode()
                        .put("max_age", selectRolloverAge(deleteAge))
                        .put("max_primary_shard_size", "50gb")
                        .put("max_primary_shard_docs", 200_000_000)),
                null,
                deleteAge,
                null,
                null,
                new LifecyclePolicy.DeleteOptions(deletesArchive, null),
                List.of());
    }

    private String selectRolloverAge(@Nullable Duration deleteAge) {
        if (deleteAge == null || deleteAge.compareTo(Duration.ofDays(90)) > 0) {
            return "30d";
        }
        if (deleteAge.compareTo(Duration.ofDays(14)) > 0) {
            return "7d";
        }
        if (deleteAge.compareTo(Duration.ofDays(1)) > 0) {
            return "1d";
        }
        return deleteAge.toHours() > 0 ? "1h" : retention;
    }
}
