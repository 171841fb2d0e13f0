package io.seqstore.common.metadata;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import io.seqstore.common.Json;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.settings.Quantities;
import io.seqstore.common.settings.Setting;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The validated settings of an index. Every key starts with {@code index.}. Immutable. */
public final class IndexSettings {
    public static final int MAX_REPLICA_COUNT = 15;
    public static final Setting<Integer> NUMBER_OF_SHARDS = Setting.ofInt("index.number_of_shards", 1, 1, 8192);
    public static final Setting<Integer> NUMBER_OF_REPLICAS =
            Setting.ofInt("index.number_of_replicas", 2, 0, MAX_REPLICA_COUNT);
    public static final Setting<Integer> MIN_IN_SYNC_COPIES = Setting.ofInt("index.min_in_sync_copies", 2, 1, 16);
    public static final Setting<Duration> RETENTION_PERIOD =
            new Setting<>("index.history.retention_period", "12h", IndexSettings::parseNonNegativeDuration);
    public static final Setting<Duration> DELAYED_TIMEOUT =
            new Setting<>("index.unassigned.node_left.delayed_timeout", "10m", IndexSettings::parseNonNegativeDuration);
    public static final Setting<Duration> GC_DELETES =
            new Setting<>("index.gc_deletes", "60s", IndexSettings::parseDuration);
    public static final Setting<Duration> REFRESH_INTERVAL =
            new Setting<>("index.refresh_interval", "1s", IndexSettings::parseDuration);
    public static final Setting<Integer> MAX_RESULT_WINDOW =
            Setting.ofInt("index.max_result_window", 10_000, 1, Integer.MAX_VALUE);
    public static final Setting<Integer> TOTAL_FIELDS_LIMIT =
            Setting.ofInt("index.mapping.total_fields.limit", 1_000, 0, 1_000_000);
    public static final Setting<Boolean> HIDDEN = Setting.ofBoolean("index.hidden", false);
    /** Earlier releases stored [false] and [_none], in any case. */
    public static final Setting<Boolean> BLOCKS_WRITE =
            new Setting<>("index.blocks.write", "false", IndexSettings::parseBlock);

    /** In bytes per second, or -1 for no limit. */
    public static final Setting<Long> WRITE_RATE_LIMIT =
            new Setting<>("index.write.rate_limit", "-1", IndexSettings::parseRateLimit);

    public static final String NO_PIPELINE = "_none";
    public static final Setting<String> DEFAULT_PIPELINE =
            new Setting<>("index.default_pipeline", NO_PIPELINE, IndexSettings::parsePipelineName);
    private static final Setting<String> FINAL_PIPELINE =
            new Setting<>("index.final_pipeline", NO_PIPELINE, IndexSettings::parsePipelineName);

    /** Set while a snapshot is being restored into the index. */
    public static final String RESTORE_SOURCE_KEY = "index.restore.source";

    /** Set on the successor of a rollover, until it is the write index, to the id of the index that it replaces. */
    public static final String ROLLOVER_SOURCE_ID_KEY = "index.lifecycle.rollover_source_id";

    /** The settings that have a type and a default. */
    public static final List<Setting<?>> ALL = List.of(
            NUMBER_OF_SHARDS,
            NUMBER_OF_REPLICAS,
            MIN_IN_SYNC_COPIES,
            RETENTION_PERIOD,
            DELAYED_TIMEOUT,
            GC_DELETES,
            REFRESH_INTERVAL,
            MAX_RESULT_WINDOW,
            TOTAL_FIELDS_LIMIT,
            DEFAULT_PIPELINE,
            FINAL_PIPELINE,
            BLOCKS_WRITE,
            WRITE_RATE_LIMIT,
            HIDDEN);

    /** An index that is created from feature level 4 on has this key. Earlier releases store it, and index no unreadable timestamp. */
    public static final String ESTIMATES_TIMESTAMPS_KEY = "index.mapping.estimates_timestamps";

    /** The lifecycle of a data stream, which its write index carries. No client can set these keys. */
    public static final String DATA_STREAM_ENABLED_KEY = "index.lifecycle.data_stream.enabled";

    public static final String DATA_STREAM_RETENTION_KEY = "index.lifecycle.data_stream.data_retention";

    /** Blocks writes while {@code wait_for_snapshot} confirms that a snapshot has all of them. */
    public static final String EXPIRY_FENCE_KEY = "index.archive.expiry_fence";

    /** No client can set these keys, and no snapshot has them. */
    public static final List<String> ARCHIVE_KEYS =
            List.of(IndexArchive.SETTING_KEY, ArchiveRequest.SETTING_KEY, EXPIRY_FENCE_KEY);

    /** The feature level that introduced each setting, if it is above the first. */
    private static final Map<String, Integer> FEATURE_LEVELS = Map.of(
            DATA_STREAM_ENABLED_KEY,
            Release.FEATURE_LEVEL_0_4_0,
            IndexArchive.SETTING_KEY,
            Release.FEATURE_LEVEL_0_4_0,
            ArchiveRequest.SETTING_KEY,
            Release.FEATURE_LEVEL_0_4_0,
            EXPIRY_FENCE_KEY,
            Release.FEATURE_LEVEL_0_5_0);

    private static final String PREFIX = "index.";

    /** Elasticsearch settings that are stored without validation. */
    private static final Pattern STORED_KEYS =
            Pattern.compile("index\\.(max_\\w+|codec|priority|format|mode|auto_expand_replicas|compound_format"
                    + "|number_of_routing_shards|load_fixed_bitset_filters_eagerly|(analysis|analyze|append_only|allocation"
                    + "|codec|fielddata|highlight|indexing|lifecycle|mapping|merge|queries|query|replication|requests"
                    + "|routing|search|shard|soft_deletes|sort|store|translog|write)\\..+)");

    /** Elasticsearch settings that would change results, and are accepted only when they are switched off. */
    private static final Pattern UNSUPPORTED_KEYS = Pattern.compile(
            "index\\.(append_only\\.enabled|mapping\\.ignore_above|blocks\\..+|analysis\\.normalizer\\.lowercase\\..+|"
                    + "analysis\\.analyzer\\.(default|default_search|default_search_quoted|standard|simple|whitespace|keyword|stop|english)\\..+)");

    /** Elasticsearch settings whose other values would change results. */
    private static final Map<String, List<String>> SUPPORTED_VALUES = Map.of(
            "index.mode", List.of("standard", "logsdb"),
            "index.mapping.coerce", List.of("true"),
            "index.mapping.source.mode", List.of("stored", "synthetic"),
            "index.query.parse.allow_unmapped_fields", List.of("true"));

    private final SortedMap<String, String> values;
    private final int shardCount;
    private final int replicaCount;
    private final int minInSyncCopies;
    private final long retentionPeriodMillis;
    private final long delayedTimeoutMillis;
    private final long gcDeletesMillis;
    private final long refreshIntervalMillis;
    private final String defaultPipeline;
    private final String finalPipeline;
    private final boolean isWriteBlocked;
    private final long writeRateLimit;
    private final @Nullable IndexArchive archive;
    private final @Nullable ArchiveRequest archiveRequest;

    private IndexSettings(SortedMap<String, String> values) {
        this.values = Collections.unmodifiableSortedMap(values);
        shardCount = get(NUMBER_OF_SHARDS);
        archive = findJsonValue(IndexArchive.SETTING_KEY, IndexArchive.class);
        archiveRequest = findJsonValue(ArchiveRequest.SETTING_KEY, ArchiveRequest.class);
        replicaCount = archive == null ? get(NUMBER_OF_REPLICAS) : 0;
        minInSyncCopies = replicaCount >= 2 || (archive == null && values.containsKey(MIN_IN_SYNC_COPIES.key()))
                ? get(MIN_IN_SYNC_COPIES)
                : 1;
        retentionPeriodMillis = get(RETENTION_PERIOD).toMillis();
        delayedTimeoutMillis = get(DELAYED_TIMEOUT).toMillis();
        gcDeletesMillis = get(GC_DELETES).toMillis();
        refreshIntervalMillis = get(REFRESH_INTERVAL).toMillis();
        defaultPipeline = get(DEFAULT_PIPELINE);
        finalPipeline = get(FINAL_PIPELINE);
        // A restore writes the documents through the primaries.
        boolean isRestoring = values.containsKey(RESTORE_SOURCE_KEY);
        isWriteBlocked = archive != null
                || (!isRestoring
                        && (get(BLOCKS_WRITE) || archiveRequest != null || values.containsKey(EXPIRY_FENCE_KEY)));
        writeRateLimit = isRestoring ? -1 : readStoredRateLimit();
    }

    /** Validates {@code values}, whose keys may omit {@code index.}. Throws a status 400 error that names a bad key. */
    public static IndexSettings parse(Map<String, String> values) {
        SortedMap<String, String> normalized = new TreeMap<>();
        new TreeMap<>(values).forEach((key, value) -> normalized.put(normalizeKey(key), value));
        normalized.forEach(IndexSettings::validateValue);
        IndexSettings settings = new IndexSettings(normalized);
        if (settings.minInSyncCopies > settings.getCopyCount()) {
            throw StoreException.ofIllegalArgument("index.min_in_sync_copies=" + settings.minInSyncCopies
                    + " exceeds index.number_of_replicas + 1 = " + settings.getCopyCount());
        }
        return settings;
    }

    /** Accepts whatever an earlier release has accepted. */
    public static IndexSettings ofStoredValues(SortedMap<String, String> values) {
        return new IndexSettings(values);
    }

    /** Throws a status 400 error if a setting needs a higher feature level than the cluster has. */
    public IndexSettings requireFeatureLevel(ClusterMetadata metadata) {
        FEATURE_LEVELS.forEach((key, level) -> {
            if (values.containsKey(key)) {
                FeatureLevels.requireLevel(metadata, level, "setting [" + key + "]");
            }
        });
        if (get(BLOCKS_WRITE)) {
            FeatureLevels.requireLevel(metadata, Release.FEATURE_LEVEL_0_4_0, "setting [" + BLOCKS_WRITE.key() + "]");
        }
        // Release 0.3.0 accepts these settings if they name no pipeline.
        for (Setting<String> setting : List.of(DEFAULT_PIPELINE, FINAL_PIPELINE)) {
            if (!get(setting).equals(NO_PIPELINE)) {
                FeatureLevels.requireLevel(metadata, Release.FEATURE_LEVEL_0_4_0, "setting [" + setting.key() + "]");
            }
        }
        return this;
    }

    public static boolean isKnownKey(String key) {
        return ALL.stream().anyMatch(setting -> setting.key().equals(key))
                || STORED_KEYS.matcher(key).matches()
                || UNSUPPORTED_KEYS.matcher(key).matches();
    }

    public static String normalizeKey(String key) {
        return key.startsWith(PREFIX) ? key : PREFIX + key;
    }

    /** Returns the values that were set explicitly. */
    public SortedMap<String, String> getValues() {
        return values;
    }

    /** Parses the value on every call. */
    public <T> T get(Setting<T> setting) {
        return setting.parseValue(values.getOrDefault(setting.key(), setting.defaultValue()));
    }

    public int getShardCount() {
        return shardCount;
    }

    public int getReplicaCount() {
        return replicaCount;
    }

    public int getCopyCount() {
        return replicaCount + 1;
    }

    public int getMinInSyncCopies() {
        return minInSyncCopies;
    }

    public long getRetentionPeriodMillis() {
        return retentionPeriodMillis;
    }

    public long getDelayedTimeoutMillis() {
        return delayedTimeoutMillis;
    }

    /** Returns for how long, at least, the version of a deleted document is remembered. */
    public long getGcDeletesMillis() {
        return gcDeletesMillis;
    }

    /** Returns a negative value if only explicit refreshes bound the staleness of a search. */
    public long getRefreshIntervalMillis() {
        return refreshIntervalMillis;
    }

    /** Returns a name, or {@link #NO_PIPELINE}. */
    public String getDefaultPipeline() {
        return defaultPipeline;
    }

    /** Returns a name, or {@link #NO_PIPELINE}. */
    public String getFinalPipeline() {
        return finalPipeline;
    }

    /** Returns null unless the index is archived. It then has no replicas, whatever its settings say. */
    public @Nullable IndexArchive getArchive() {
        return archive;
    }

    public @Nullable ArchiveRequest getArchiveRequest() {
        return archiveRequest;
    }

    public boolean isWriteBlocked() {
        return isWriteBlocked;
    }

    public boolean hasEstimatesKey() {
        return values.containsKey(ESTIMATES_TIMESTAMPS_KEY);
    }

    /**
     * Returns whether the copies estimate timestamps, and store inherited write times. A restore by release 0.4.0 keeps the key at its
     * lower level, and the finalization removes it.
     */
    public boolean estimatesTimestamps(ClusterMetadata metadata) {
        return hasEstimatesKey() && FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_5_0);
    }

    /** Returns the source bytes per second that the whole index accepts, or -1 for no limit. */
    public long getWriteRateLimit() {
        return writeRateLimit;
    }

    public static IndexSettings readFrom(WireReader reader) {
        return new IndexSettings(readValues(reader));
    }

    public void writeTo(WireWriter writer) {
        writeValues(values, writer);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof IndexSettings settings && values.equals(settings.values);
    }

    @Override
    public int hashCode() {
        return values.hashCode();
    }

    @Override
    public String toString() {
        return values.toString();
    }

    static SortedMap<String, String> readValues(WireReader reader) {
        SortedMap<String, String> values = new TreeMap<>();
        for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
            values.put(reader.readString().intern(), reader.readString().intern());
        }
        return values;
    }

    static void writeValues(Map<String, String> values, WireWriter writer) {
        writer.writeVarInt(values.size());
        values.forEach((key, value) -> writer.writeString(key).writeString(value));
    }

    private static void validateValue(String key, String value) {
        for (Setting<?> setting : ALL) {
            if (setting.key().equals(key)) {
                setting.parseValue(value);
                return;
            }
        }
        List<String> supportedValues =
                UNSUPPORTED_KEYS.matcher(key).matches() ? List.of("false", "_none") : SUPPORTED_VALUES.get(key);
        if (supportedValues != null) {
            if (supportedValues.stream().noneMatch(value::equalsIgnoreCase)) {
                throw StoreException.ofIllegalArgument(
                        "setting [" + key + "] with value [" + value + "] is not supported");
            }
        } else if (!STORED_KEYS.matcher(key).matches()
                && !key.equals(RESTORE_SOURCE_KEY)
                && !ARCHIVE_KEYS.contains(key)) {
            throw StoreException.ofIllegalArgument("unknown setting [" + key + "]");
        }
    }

    /** A later release may add members. */
    private <T> @Nullable T findJsonValue(String key, Class<T> type) {
        String json = values.get(key);
        try {
            return json == null
                    ? null
                    : Json.MAPPER
                            .readerFor(type)
                            .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                            .readValue(json);
        } catch (JsonProcessingException e) {
            throw StoreException.ofIllegalArgument(
                    "invalid value for setting [" + key + "]: " + e.getOriginalMessage());
        }
    }

    private static boolean parseBlock(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true" -> true;
            case "false", "_none" -> false;
            default -> throw new IllegalArgumentException("expected true or false");
        };
    }

    private static long parseRateLimit(String text) {
        long bytesPerSecond = text.matches("-?\\d+") ? Long.parseLong(text) : Quantities.parseByteSize(text);
        if (bytesPerSecond < 1 && bytesPerSecond != -1) {
            throw new IllegalArgumentException("expected at least 1 byte per second, or -1 for no limit");
        }
        return bytesPerSecond;
    }

    /** Earlier releases stored any value under this key, and ignored it. */
    private long readStoredRateLimit() {
        try {
            return values.containsKey(WRITE_RATE_LIMIT.key()) ? get(WRITE_RATE_LIMIT) : -1;
        } catch (StoreException _) {
            return -1;
        }
    }

    /** Earlier releases stored [false] and [_none], in any case, for no pipeline. */
    private static String parsePipelineName(String text) {
        if (text.isEmpty()) {
            throw new IllegalArgumentException("expected the name of a pipeline, or " + NO_PIPELINE);
        }
        return text.equalsIgnoreCase("false") || text.equalsIgnoreCase(NO_PIPELINE) ? NO_PIPELINE : text;
    }

    /** Earlier releases stored the unit M, and read it as minutes. */
    private static Duration parseDuration(String text) {
        return Quantities.parseDuration(text.toLowerCase(Locale.ROOT));
    }

    private static Duration parseNonNegativeDuration(String text) {
        Duration duration = parseDuration(text);
        if (duration.isNegative()) {
            throw new IllegalArgumentException("expected a duration of at least 0");
        }
        return duration;
    }
}
