package io.seqstore.node.catalog;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.search.query.JsonFields;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Composable, component and legacy index templates. Each is stored as its request body. */
public final class Templates {
    public static final EntryType<JsonNode> COMPOSABLE = new EntryType<>("index_template", JsonNode.class);
    public static final EntryType<JsonNode> COMPONENTS = new EntryType<>("component_template", JsonNode.class);
    public static final EntryType<JsonNode> LEGACY = new EntryType<>("legacy_template", JsonNode.class);

    private static final String BUILT_IN_PATTERN = "logs-*-*";

    /** What a template allows its names to be. */
    public enum Target {
        INDEX,
        DATA_STREAM,
        /** A data stream, unless a client creates an index explicitly. */
        DATA_STREAM_BY_DEFAULT
    }

    /** The combined templates that apply to a name. */
    public record Match(String templateName, Target target, IndexDefinition definition) {}

    private Templates() {}

    /** Takes the composable template of highest priority, or else all legacy templates, or else the built-in one. */
    public static Match matchTemplates(ClusterMetadata metadata, String name) {
        List<Map.Entry<String, JsonNode>> composable = listMatches(COMPOSABLE.getValues(metadata), name, "priority");
        if (!composable.isEmpty()) {
            JsonNode template = composable.getLast().getValue();
            Target target = template.hasNonNull("data_stream") ? Target.DATA_STREAM : Target.INDEX;
            return new Match(composable.getLast().getKey(), target, composeTemplate(template, getComponents(metadata)));
        }
        List<Map.Entry<String, JsonNode>> legacy = listMatches(LEGACY.getValues(metadata), name, "order");
        if (legacy.isEmpty() && Wildcards.matches(BUILT_IN_PATTERN, name)) {
            return new Match(
                    LifecyclePolicy.BUILT_IN_NAME,
                    Target.DATA_STREAM_BY_DEFAULT,
                    IndexDefinition.EMPTY.withSetting(LifecyclePolicy.POLICY_NAME_KEY, LifecyclePolicy.BUILT_IN_NAME));
        }
        return new Match(
                "",
                Target.INDEX,
                legacy.stream()
                        .map(entry -> IndexDefinition.readFrom(new JsonFields("template", entry.getValue())))
                        .reduce(IndexDefinition.EMPTY, IndexDefinition::withOverrides));
    }

    /** Validates a composable template and returns the JSON to store. */
    public static JsonNode prepareComposable(ClusterMetadata metadata, String name, ObjectNode body) {
        JsonFields fields = new JsonFields("index_template", body);
        List<String> patterns = normalizePatterns(fields, body);
        body.set("composed_of", Json.MAPPER.valueToTree(fields.getStrings("composed_of")));
        long priority = fields.getParsed("priority", 0L, Long::parseLong);
        JsonFields dataStream = new JsonFields("data_stream", IndexDefinition.getObject(fields, "data_stream"));
        dataStream.getChoice("hidden", "false");
        dataStream.ignoreKeys("allow_custom_routing", "timestamp_field");
        dataStream.rejectUnreadKeys();
        fields.getChoice("allow_auto_create", "true");
        fields.ignoreKeys("template", "ignore_missing_component_templates", "version", "_meta", "deprecated");
        fields.rejectUnreadKeys();
        validateComposition(metadata, body, getComponents(metadata));
        COMPOSABLE.getValues(metadata).forEach((otherName, other) -> {
            if (!otherName.equals(name)
                    && other.path("priority").asLong() == priority
                    && readStrings(other, "index_patterns").stream()
                            .anyMatch(otherPattern ->
                                    patterns.stream().anyMatch(pattern -> haveCommonMatch(pattern, otherPattern)))) {
                throw StoreException.ofIllegalArgument("index template [" + name + "] has index_patterns=" + patterns
                        + " that overlap template [" + otherName + "] with the same priority=" + priority);
            }
        });
        return body;
    }

    /** Validates a component template, alone and in the templates that use it, and returns the JSON to store. */
    public static JsonNode prepareComponent(ClusterMetadata metadata, String name, ObjectNode body) {
        JsonFields fields = new JsonFields("component_template", body);
        IndexDefinition.parseTemplate(fields.requireNode("template")).validate(metadata);
        fields.ignoreKeys("version", "_meta", "deprecated");
        fields.rejectUnreadKeys();
        Map<String, JsonNode> components = getComponents(metadata);
        components.put(name, body);
        for (String user : listComponentUsers(metadata, name)) {
            validateComposition(metadata, requireNonNull(COMPOSABLE.findValue(metadata, user)), components);
        }
        return body;
    }

    /** Validates a legacy template and returns the JSON to store. */
    public static JsonNode prepareLegacy(ClusterMetadata metadata, ObjectNode body) {
        JsonFields fields = new JsonFields("template", body);
        normalizePatterns(fields, body);
        IndexDefinition.readFrom(fields).validate(metadata);
        body.put("order", fields.getInt("order", 0, Integer.MIN_VALUE));
        List.of("settings", "mappings", "aliases").forEach(body::withObjectProperty);
        fields.ignoreKeys("version");
        fields.rejectUnreadKeys();
        return body;
    }

    public static List<String> listComponentUsers(ClusterMetadata metadata, String componentName) {
        return COMPOSABLE.getValues(metadata).entrySet().stream()
                .filter(entry -> readStrings(entry.getValue(), "composed_of").contains(componentName))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns the data streams whose next backing index comes from the template. */
    public static List<String> listComposableUsers(ClusterMetadata metadata, String templateName) {
        return IndexGroup.ENTRIES.getValues(metadata).keySet().stream()
                .filter(name -> IndexGroup.isDataStream(metadata, name)
                        && matchTemplates(metadata, name).templateName.equals(templateName))
                .toList();
    }

    /** Returns a new map of the built-in and stored component templates. A stored one replaces a built-in one. */
    public static Map<String, JsonNode> getComponents(ClusterMetadata metadata) {
        Map<String, JsonNode> components = new TreeMap<>(BuiltInComponents.TEMPLATES);
        components.putAll(COMPONENTS.getValues(metadata));
        return components;
    }

    private static void validateComposition(
            ClusterMetadata metadata, JsonNode template, Map<String, JsonNode> components) {
        IndexDefinition definition = composeTemplate(template, components);
        definition.validate(metadata);
        if (!template.hasNonNull("data_stream") && DataStreamLifecycle.readFrom(definition.settings()) != null) {
            throw StoreException.ofIllegalArgument("[lifecycle] requires an index template with [data_stream]");
        }
    }

    private static IndexDefinition composeTemplate(JsonNode template, Map<String, JsonNode> components) {
        IndexDefinition definition = IndexDefinition.EMPTY;
        for (String componentName : readStrings(template, "composed_of")) {
            JsonNode component = components.get(componentName);
            if (component != null) {
                definition = definition.withOverrides(IndexDefinition.parseTemplate(component.get("template")));
            } else if (!readStrings(template, "ignore_missing_component_templates")
                    .contains(componentName)) {
                throw new StoreException(
                        400,
                        "invalid_index_template_exception",
                        "component template [" + componentName + "] does not exist");
            }
        }
        return definition.withOverrides(IndexDefinition.parseTemplate(template.get("template")));
    }

    private static List<Map.Entry<String, JsonNode>> listMatches(
            Map<String, JsonNode> templates, String name, String orderKey) {
        return templates.entrySet().stream()
                .filter(entry -> Wildcards.matchesAny(readStrings(entry.getValue(), "index_patterns"), name))
                .sorted(Comparator.comparingLong(
                        entry -> entry.getValue().path(orderKey).asLong()))
                .toList();
    }

    private static List<String> normalizePatterns(JsonFields fields, ObjectNode body) {
        List<String> patterns = fields.getStrings("index_patterns");
        if (patterns.isEmpty()) {
            throw JsonFields.createError("a template requires [index_patterns]");
        }
        body.set("index_patterns", Json.MAPPER.valueToTree(patterns));
        return patterns;
    }

    public static List<String> readStrings(JsonNode template, String key) {
        return new JsonFields("template", template).getStrings(key);
    }

    /** Two patterns match a common name exactly if their literal prefixes, and their literal suffixes, are compatible. */
    private static boolean haveCommonMatch(String first, String second) {
        if (!Wildcards.isPattern(first) || !Wildcards.isPattern(second)) {
            return Wildcards.matches(first, second) || Wildcards.matches(second, first);
        }
        String firstSuffix = first.substring(first.lastIndexOf('*') + 1);
        String secondSuffix = second.substring(second.lastIndexOf('*') + 1);
        return first.regionMatches(0, second, 0, Math.min(first.indexOf('*'), second.indexOf('*')))
                && (firstSuffix.endsWith(secondSuffix) || secondSuffix.endsWith(firstSuffix));
    }
}
