package io.seqstore.node.catalog.template;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Cancellation;
import io.seqstore.common.Json;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.lifecycle.DataStreamLifecycle;
import io.seqstore.node.catalog.lifecycle.LifecyclePolicy;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.transaction.EntryType;
import io.seqstore.search.json.JsonFields;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Composable, component and legacy index templates. Each is stored as its request body. */
public final class Templates {
    public static final EntryType<JsonNode> COMPOSABLE = new EntryType<>("index_template", JsonNode.class);
    public static final EntryType<JsonNode> COMPONENTS = new EntryType<>("component_template", JsonNode.class);
    public static final EntryType<JsonNode> LEGACY = new EntryType<>("legacy_template", JsonNode.class);

    private static final EntryType<Header> COMPOSABLE_HEADERS = new EntryType<>(COMPOSABLE.getKind(), Header.class);
    private static final EntryType<Header> LEGACY_HEADERS = new EntryType<>(LEGACY.getKind(), Header.class);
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

    /**
     * What selects a composable or legacy template. The whole bodies of all templates may not fit the heap as trees.
     *
     * @param priority the {@code order} of a legacy template
     */
    public record Header(
            @JsonProperty("index_patterns") List<String> patterns,
            @JsonAlias("order") long priority,

            @JsonProperty("composed_of") @JsonSetter(nulls = Nulls.AS_EMPTY)
            List<String> componentNames,

            @JsonProperty("data_stream") @Nullable Object dataStream,
            @Nullable Object version) {}

    private Templates() {}

    /** Returns the legacy templates and then the composable ones, by name. */
    public static Stream<Map.Entry<String, Header>> listHeaders(ClusterMetadata metadata) {
        return Stream.of(LEGACY_HEADERS, COMPOSABLE_HEADERS)
                .flatMap(type -> type.getValues(metadata).entrySet().stream());
    }

    /** Takes the composable template of highest priority, or else all legacy templates, or else a built-in one. */
    public static Match matchTemplates(ClusterMetadata metadata, String name) {
        List<Map.Entry<String, Header>> composable = listMatches(COMPOSABLE_HEADERS.getValues(metadata), name);
        if (!composable.isEmpty()) {
            return composeMatch(metadata, composable.getLast());
        }
        List<Map.Entry<String, Header>> legacy = listMatches(LEGACY_HEADERS.getValues(metadata), name);
        if (legacy.isEmpty() && Wildcards.matches(BUILT_IN_PATTERN, name)) {
            return matchBuiltInTemplate(metadata, name);
        }
        return new Match(
                "",
                Target.INDEX,
                legacy.stream()
                        .map(entry -> IndexDefinition.readFrom(
                                new JsonFields("template", requireNonNull(LEGACY.findValue(metadata, entry.getKey())))))
                        .reduce(IndexDefinition.EMPTY, IndexDefinition::withOverrides));
    }

    /** As {@link #matchTemplates}, for a data stream that exists. A template for plain indices never applies to one. */
    public static Match matchDataStreamTemplate(ClusterMetadata metadata, String name) {
        for (Map.Entry<String, Header> template :
                listMatches(COMPOSABLE_HEADERS.getValues(metadata), name).reversed()) {
            if (template.getValue().dataStream != null) {
                return composeMatch(metadata, template);
            }
        }
        return Wildcards.matches(BUILT_IN_PATTERN, name)
                ? matchBuiltInTemplate(metadata, name)
                : new Match("", Target.DATA_STREAM, IndexDefinition.EMPTY);
    }

    private static Match composeMatch(ClusterMetadata metadata, Map.Entry<String, Header> template) {
        return new Match(
                template.getKey(),
                template.getValue().dataStream != null ? Target.DATA_STREAM : Target.INDEX,
                simulateTemplate(metadata, requireNonNull(COMPOSABLE.findValue(metadata, template.getKey()))));
    }

    private static Match matchBuiltInTemplate(ClusterMetadata metadata, String name) {
        IndexDefinition defaults =
                IndexDefinition.EMPTY.withSetting(LifecyclePolicy.POLICY_NAME_KEY, LifecyclePolicy.BUILT_IN_NAME);
        return OtelTemplate.matchesName(metadata, name)
                ? new Match(
                        OtelTemplate.NAME,
                        Target.DATA_STREAM_BY_DEFAULT,
                        composeTemplate(defaults, OtelTemplate.BODY, component -> findComponent(metadata, component)))
                : new Match(LifecyclePolicy.BUILT_IN_NAME, Target.DATA_STREAM_BY_DEFAULT, defaults);
    }

    /** Returns the patterns of the other composable templates that match {@code name}, by template name. */
    public static Map<String, List<String>> listOverriddenTemplates(ClusterMetadata metadata, String name) {
        Map<String, List<String>> patterns = new TreeMap<>();
        listMatches(COMPOSABLE_HEADERS.getValues(metadata), name).reversed().stream()
                .skip(1)
                .forEach(entry -> patterns.put(entry.getKey(), entry.getValue().patterns));
        return patterns;
    }

    /** Returns what the index, or the first backing index, of {@code name} would get from its templates. */
    public static IndexDefinition simulateName(ClusterMetadata metadata, String name) {
        Match match = matchTemplates(metadata, name);
        return match.target == Target.INDEX && !IndexGroup.isDataStream(metadata, name)
                ? match.definition
                : IndexPlanner.getDataStreamDefinition(metadata, name);
    }

    /** Combines a valid composable template with its components. */
    public static IndexDefinition simulateTemplate(ClusterMetadata metadata, JsonNode template) {
        return composeTemplate(template, component -> findComponent(metadata, component));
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
        IndexDefinition definition = IndexDefinition.parseTemplate(body.get("template"));
        definition.rejectUnsupportedSettings();
        validateComposition(metadata, body, component -> findComponent(metadata, component));
        rejectOverlaps(COMPOSABLE_HEADERS.getValues(metadata), name, patterns, priority);
        rejectDetachedDataStreams(
                metadata, Map.of(name, new Header(patterns, priority, List.of(), fields.getNode("data_stream"), null)));
        return body;
    }

    /**
     * Throws a 400 if one of the composable templates in {@code jsonByName} overlaps a stored one that they do not replace, or
     * leaves a data stream without its template.
     */
    public static void rejectConflictsWithStored(ClusterMetadata metadata, Map<String, String> jsonByName) {
        Map<String, Header> remaining = COMPOSABLE_HEADERS.getValues(metadata);
        remaining.keySet().removeAll(jsonByName.keySet());
        Map<String, Header> headers = new TreeMap<>();
        jsonByName.forEach((name, json) -> headers.put(name, COMPOSABLE_HEADERS.parseValue(json)));
        headers.forEach((name, header) -> rejectOverlaps(remaining, name, header.patterns, header.priority));
        rejectDetachedDataStreams(metadata, headers);
    }

    /**
     * Throws a 400 if restoring the templates and components in these maps, by name, breaks a template that combines restored and stored
     * parts. One that is already invalid in its cluster or snapshot does not prevent the restore.
     */
    public static void rejectBrokenCompositions(
            ClusterMetadata metadata, Map<String, String> templateJsons, Map<String, String> componentJsons) {
        Function<String, @Nullable JsonNode> stored = name -> findComponent(metadata, name);
        Function<String, @Nullable JsonNode> restored = name -> componentJsons.containsKey(name)
                ? COMPONENTS.parseValue(componentJsons.get(name))
                : BuiltInComponents.getTemplates(metadata).get(name);
        Function<String, @Nullable JsonNode> merged =
                name -> (componentJsons.containsKey(name) ? restored : stored).apply(name);
        Predicate<String> isReplaced = name -> {
            MetadataEntry entry = metadata.findEntry(COMPONENTS.getKind(), name);
            return componentJsons.containsKey(name)
                    && (entry == null || !entry.json().equals(componentJsons.get(name)));
        };
        COMPOSABLE_HEADERS.getValues(metadata).forEach((name, header) -> {
            if (!templateJsons.containsKey(name)
                    && header.componentNames.stream().anyMatch(isReplaced)) {
                rejectBrokenComposition(
                        metadata, name, requireNonNull(COMPOSABLE.findValue(metadata, name)), stored, merged);
            }
        });
        if (readStrings(OtelTemplate.BODY, "composed_of").stream().anyMatch(isReplaced)) {
            rejectBrokenComposition(metadata, OtelTemplate.NAME, OtelTemplate.BODY, stored, merged);
        }
        templateJsons.forEach((name, json) -> {
            if (COMPOSABLE_HEADERS.parseValue(json).componentNames.stream()
                    .anyMatch(component -> !componentJsons.containsKey(component)
                            && metadata.findEntry(COMPONENTS.getKind(), component) != null)) {
                rejectBrokenComposition(metadata, name, COMPOSABLE.parseValue(json), restored, merged);
            }
        });
    }

    /** Returns the templates of data streams in {@code templateJsons} that have aliases, also through {@code componentJsons}. */
    public static List<String> listAliasedDataStreamTemplates(
            Map<String, String> templateJsons, Map<String, String> componentJsons) {
        return templateJsons.entrySet().stream()
                .filter(template -> {
                    Header header = COMPOSABLE_HEADERS.parseValue(template.getValue());
                    return header.dataStream != null
                            && Stream.concat(
                                            Stream.of(template.getValue()),
                                            header.componentNames.stream()
                                                    .map(name -> componentJsons.getOrDefault(name, "{}")))
                                    .anyMatch(json -> !COMPONENTS
                                            .parseValue(json)
                                            .at("/template/aliases")
                                            .isEmpty());
                })
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    private static void rejectBrokenComposition(
            ClusterMetadata metadata,
            String name,
            JsonNode template,
            Function<String, @Nullable JsonNode> previousComponents,
            Function<String, @Nullable JsonNode> nextComponents) {
        try {
            validateComposition(metadata, template, previousComponents);
        } catch (StoreException _) {
            return;
        }
        try {
            validateComposition(metadata, template, nextComponents);
        } catch (StoreException failure) {
            throw failure.getStatus() != 400
                    ? failure
                    : StoreException.ofIllegalArgument(
                            "the restore would make index template [" + name + "] invalid: " + failure.getReason());
        }
    }

    private static void rejectOverlaps(Map<String, Header> others, String name, List<String> patterns, long priority) {
        others.forEach((otherName, other) -> {
            if (!otherName.equals(name)
                    && other.priority == priority
                    && other.patterns.stream()
                            .anyMatch(otherPattern ->
                                    patterns.stream().anyMatch(pattern -> haveCommonMatch(pattern, otherPattern)))) {
                throw StoreException.ofIllegalArgument("index template [" + name + "] has index_patterns=" + patterns
                        + " that overlap template [" + otherName + "] with the same priority=" + priority);
            }
        });
    }

    private static void rejectDetachedDataStreams(ClusterMetadata metadata, Map<String, Header> newHeaders) {
        Map<String, Header> before = COMPOSABLE_HEADERS.getValues(metadata);
        Map<String, Header> after = new TreeMap<>(before);
        after.putAll(newHeaders);
        IndexGroup.ENTRIES.getValues(metadata).forEach((groupName, group) -> {
            if (group.isDataStream()
                    && hasDataStreamTemplate(before, groupName)
                    && !hasDataStreamTemplate(after, groupName)) {
                String previousName = listMatches(before, groupName).getLast().getKey();
                String name = newHeaders.containsKey(previousName)
                        ? previousName
                        : listMatches(after, groupName).getLast().getKey();
                throw StoreException.ofIllegalArgument("index template [" + name + "] would leave data stream ["
                        + groupName + "] without a template with [data_stream]");
            }
        });
    }

    private static boolean hasDataStreamTemplate(Map<String, Header> templates, String name) {
        List<Map.Entry<String, Header>> matches = listMatches(templates, name);
        return !matches.isEmpty() && matches.getLast().getValue().dataStream != null;
    }

    /** Validates a component template, alone and in the templates that use it, and returns the JSON to store. */
    public static JsonNode prepareComponent(ClusterMetadata metadata, String name, ObjectNode body) {
        JsonFields fields = new JsonFields("component_template", body);
        IndexDefinition.parseTemplate(fields.requireNode("template")).validate(metadata);
        fields.ignoreKeys("version", "_meta", "deprecated");
        fields.rejectUnreadKeys();
        Function<String, @Nullable JsonNode> components =
                component -> component.equals(name) ? body : findComponent(metadata, component);
        for (String user : listComponentUsers(metadata, name)) {
            validateComposition(metadata, requireNonNull(COMPOSABLE.findValue(metadata, user)), components);
        }
        if (readStrings(OtelTemplate.BODY, "composed_of").contains(name)
                && FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_4_0)) {
            validateComposition(metadata, OtelTemplate.BODY, components);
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
        return COMPOSABLE_HEADERS.getValues(metadata).entrySet().stream()
                .filter(entry -> entry.getValue().componentNames.contains(componentName))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns the data streams whose next backing index comes from the template. */
    public static List<String> listComposableUsers(ClusterMetadata metadata, String templateName) {
        return IndexGroup.ENTRIES.getValues(metadata).keySet().stream()
                .filter(name -> IndexGroup.isDataStream(metadata, name)
                        && matchDataStreamTemplate(metadata, name).templateName.equals(templateName))
                .toList();
    }

    /** A stored component template replaces a built-in one. */
    private static @Nullable JsonNode findComponent(ClusterMetadata metadata, String name) {
        JsonNode stored = COMPONENTS.findValue(metadata, name);
        return stored != null
                ? stored
                : BuiltInComponents.getTemplates(metadata).get(name);
    }

    private static void validateComposition(
            ClusterMetadata metadata, JsonNode template, Function<String, @Nullable JsonNode> components) {
        IndexDefinition definition = composeTemplate(template, components);
        definition.validateComposition(metadata, template.hasNonNull("data_stream"));
        if (!template.hasNonNull("data_stream") && DataStreamLifecycle.readFrom(definition.settings()) != null) {
            throw StoreException.ofIllegalArgument("[lifecycle] requires an index template with [data_stream]");
        }
    }

    private static IndexDefinition composeTemplate(JsonNode template, Function<String, @Nullable JsonNode> components) {
        return composeTemplate(IndexDefinition.EMPTY, template, components);
    }

    private static IndexDefinition composeTemplate(
            IndexDefinition defaults, JsonNode template, Function<String, @Nullable JsonNode> components) {
        IndexDefinition definition = defaults;
        for (String componentName : readStrings(template, "composed_of")) {
            JsonNode component = components.apply(componentName);
            if (component != null) {
                definition = definition.withOverrides(IndexDefinition.parseTemplate(component.get("template")));
            } else if (!readStrings(template, "ignore_missing_component_templates")
                    .contains(componentName)) {
                throw new StoreException(
                        400,
                        "invalid_index_template_exception",
                        "component template [" + componentName + "] does not exist"
                                + (BuiltInComponents.isBuiltIn(componentName)
                                        ? "; the built-in one needs feature level " + Release.FEATURE_LEVEL_0_4_0
                                        : ""));
            }
        }
        return definition.withOverrides(IndexDefinition.parseTemplate(template.get("template")));
    }

    private static List<Map.Entry<String, Header>> listMatches(Map<String, Header> templates, String name) {
        return templates.entrySet().stream()
                .filter(entry -> Wildcards.matchesAny(entry.getValue().patterns, name))
                .sorted(Comparator.comparingLong(entry -> entry.getValue().priority))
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
        Cancellation.recordWork((long) first.length() + second.length());
        String firstSuffix = first.substring(first.lastIndexOf('*') + 1);
        String secondSuffix = second.substring(second.lastIndexOf('*') + 1);
        return first.regionMatches(0, second, 0, Math.min(first.indexOf('*'), second.indexOf('*')))
                && (firstSuffix.endsWith(secondSuffix) || secondSuffix.endsWith(firstSuffix));
    }
}
