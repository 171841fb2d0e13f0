package io.seqstore.node.catalog.template;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Cancellation;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.common.metadata.ArchiveRequest;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.node.catalog.DataStreamMembers;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.lifecycle.DataStreamLifecycle;
import io.seqstore.node.catalog.lifecycle.LifecyclePolicy;
import io.seqstore.node.catalog.lifecycle.RolloverPlanner;
import io.seqstore.node.catalog.name.AliasOptions;
import io.seqstore.replication.primary.AliasFence;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.mapping.AnalysisSettings;
import io.seqstore.search.mapping.Mapping;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The settings, mappings and aliases in a create-index request or a template.
 *
 * @param resetKeys the keys with a JSON null, which undo a setting, or a group of settings, of lower precedence
 * @param mappings in increasing order of precedence
 * @param aliases by name
 */
public record IndexDefinition(
        Map<String, String> settings,
        Set<String> resetKeys,
        List<JsonNode> mappings,
        Map<String, AliasOptions> aliases) {
    public static final IndexDefinition EMPTY = new IndexDefinition(Map.of(), Set.of(), List.of(), Map.of());

    /** Rollover, restore and alias moves keep their state in these settings. */
    private static final Set<String> INTERNAL_KEYS = Set.of(
            IndexSettings.ROLLOVER_SOURCE_ID_KEY,
            RolloverPlanner.REQUEST_KEY,
            LifecyclePolicy.UNCONFIRMED_DATE_KEY,
            LifecyclePolicy.READ_ONLY_APPLIED_KEY,
            LifecyclePolicy.ALLOCATED_PHASE_KEY,
            IndexPlanner.PROVIDED_NAME_KEY,
            DataStreamMembers.STREAM_KEY,
            DataStreamMembers.INHERITED_POLICY_KEY,
            IndexSettings.RESTORE_SOURCE_KEY,
            IndexArchive.SETTING_KEY,
            ArchiveRequest.SETTING_KEY,
            IndexSettings.EXPIRY_FENCE_KEY,
            IndexSettings.ESTIMATES_TIMESTAMPS_KEY,
            IndexSettings.DATA_STREAM_ENABLED_KEY,
            IndexSettings.DATA_STREAM_RETENTION_KEY,
            AliasFence.ROLLOVER_EPOCH_KEY,
            AliasFence.EPOCH.key());

    /** Parses an object that has no other keys. */
    public static IndexDefinition parse(String owner, @Nullable JsonNode body) {
        if (body == null) {
            return EMPTY;
        }
        JsonFields fields = new JsonFields(owner, body);
        IndexDefinition definition = readFrom(fields);
        fields.rejectUnreadKeys();
        return definition;
    }

    /** Parses the {@code template} of a composable or component template, which may also have a {@code lifecycle}. */
    static IndexDefinition parseTemplate(@Nullable JsonNode body) {
        if (body == null) {
            return EMPTY;
        }
        JsonFields fields = new JsonFields("template", body);
        IndexDefinition definition = readFrom(fields);
        JsonNode lifecycle = fields.getNode("lifecycle");
        fields.rejectUnreadKeys();
        if (lifecycle != null) {
            return definition.withSettings(DataStreamLifecycle.parseSettings(lifecycle));
        }
        Set<String> resetKeys = new TreeSet<>(definition.resetKeys);
        if (body.path("lifecycle").isNull()) {
            resetKeys.addAll(DataStreamLifecycle.SETTING_KEYS);
        }
        return new IndexDefinition(definition.settings, resetKeys, definition.mappings, definition.aliases);
    }

    public static IndexDefinition readFrom(JsonFields fields) {
        Map<String, String> settings = new TreeMap<>();
        Set<String> resetKeys = new TreeSet<>();
        readSettings(getObject(fields, "settings"))
                .forEach((key, value) ->
                        value.ifPresentOrElse(text -> settings.put(key, text), () -> resetKeys.add(key)));
        Map<String, AliasOptions> aliases = new TreeMap<>();
        getObject(fields, "aliases")
                .forEachEntry((name, options) ->
                        aliases.put(name, AliasOptions.readFrom(new JsonFields("aliases", options))));
        return new IndexDefinition(settings, resetKeys, List.of(getObject(fields, "mappings")), aliases);
    }

    /** Flattens a client's settings to normalized keys. A JSON null, which resets a setting, gives an empty value. */
    public static Map<String, Optional<String>> readSettings(JsonNode settings) {
        Map<String, Optional<String>> values = new TreeMap<>();
        flattenSettings(settings).forEach((key, value) -> values.put(IndexSettings.normalizeKey(key), value));
        for (String key : values.keySet()) {
            if (INTERNAL_KEYS.contains(key)) {
                throw StoreException.ofIllegalArgument("setting [" + key + "] is internal and cannot be changed");
            }
            if (Wildcards.isPattern(key)) {
                throw StoreException.ofIllegalArgument("a wildcard in setting [" + key + "] is not supported");
            }
        }
        return values;
    }

    public static Map<String, Optional<String>> flattenSettings(JsonNode settings) {
        Map<String, Optional<String>> values = new TreeMap<>();
        collectSettings(
                "",
                settings,
                values,
                new AtomicLong(65_536 + 8L * settings.toString().length()));
        return values;
    }

    /** Each key repeats its prefix, so the keys can be far larger than the JSON. */
    private static void collectSettings(
            String prefix, JsonNode settings, Map<String, Optional<String>> values, AtomicLong remainingCharacters) {
        settings.forEachEntry((name, value) -> {
            String key = prefix + name;
            if (remainingCharacters.addAndGet(-prefix.length()) < 0) {
                throw StoreException.ofIllegalArgument(
                        "the full names of the settings are more than 8 times as long as their JSON");
            }
            if (value.isObject()) {
                collectSettings(key + ".", value, values, remainingCharacters);
            } else {
                List<String> elements = JsonFields.toElements(value).stream()
                        .map(JsonNode::asText)
                        .toList();
                String text = value.isArray() && IndexSettings.normalizeKey(key).startsWith(AnalysisSettings.PREFIX)
                        ? AnalysisSettings.formatList(elements)
                        : String.join(",", elements);
                values.put(key, value.isNull() ? Optional.empty() : Optional.of(text));
            }
        });
    }

    /** Returns the object under {@code key}, or an empty object. */
    public static JsonNode getObject(JsonFields fields, String key) {
        JsonNode value = requireNonNullElse(fields.getNode(key), Json.MAPPER.createObjectNode());
        if (!value.isObject()) {
            throw JsonFields.createError("[" + key + "] must be an object");
        }
        return value;
    }

    public boolean isEmpty() {
        return settings.isEmpty()
                && resetKeys.isEmpty()
                && aliases.isEmpty()
                && mappings.stream().allMatch(JsonNode::isEmpty);
    }

    private boolean resetsKey(String key) {
        Cancellation.recordWork((long) resetKeys.size() * key.length());
        return resetKeys.stream().anyMatch(resetKey -> key.equals(resetKey) || key.startsWith(resetKey + "."));
    }

    /** Applies {@code overrides} and their resets. The result resets nothing, so merge in increasing order of precedence. */
    public IndexDefinition withOverrides(IndexDefinition overrides) {
        Cancellation.recordWork((long) mappings.size() + aliases.size());
        Map<String, String> mergedSettings = new TreeMap<>(settings);
        mergedSettings.keySet().removeIf(overrides::resetsKey);
        mergedSettings.putAll(overrides.settings);
        Map<String, AliasOptions> mergedAliases = new TreeMap<>(aliases);
        mergedAliases.putAll(overrides.aliases);
        return new IndexDefinition(
                mergedSettings,
                Set.of(),
                Stream.concat(mappings.stream(), overrides.mappings.stream()).toList(),
                mergedAliases);
    }

    public IndexDefinition withSetting(String key, Object value) {
        return withSettings(Map.of(key, value.toString()));
    }

    public IndexDefinition withSettings(Map<String, String> values) {
        Map<String, String> mergedSettings = new TreeMap<>(settings);
        mergedSettings.putAll(values);
        return new IndexDefinition(mergedSettings, resetKeys, mappings, aliases);
    }

    /** Throws a status 400 error for a setting, reset or alias filter that a client may not send. */
    public void rejectUnsupportedSettings() {
        aliases.values().forEach(AliasOptions::validateFilter);
        Map<String, String> clientSettings = new TreeMap<>(settings);
        DataStreamLifecycle.SETTING_KEYS.forEach(clientSettings::remove);
        UnsupportedSettings.rejectIndexSettings(clientSettings);
        resetKeys.forEach(key -> UnsupportedSettings.rejectReset(Set.copyOf(DataStreamLifecycle.SETTING_KEYS), key));
    }

    void validate(ClusterMetadata metadata) {
        rejectUnsupportedSettings();
        validateComposition(metadata, /* isDataStream= */ false);
    }

    /** Omits the checks of settings and filters that a stored part from an earlier release can fail. */
    void validateComposition(ClusterMetadata metadata, boolean isDataStream) {
        IndexSettings.parse(settings).requireFeatureLevel(metadata);
        validateNewMappings();
        IndexPlanner.checkTemplate(metadata, this, isDataStream);
    }

    public Mapping composeMapping() {
        return Mapping.compose(mappings.stream()
                .map(new AnalysisSettings(settings)::bindMapping)
                .toList());
    }

    public void validateNewMappings() {
        Mapping.checkPatternLimits(mappings);
    }
}
