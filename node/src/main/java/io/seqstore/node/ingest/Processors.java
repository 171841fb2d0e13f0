package io.seqstore.node.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.common.Json;
import io.seqstore.common.LetterCase;
import io.seqstore.common.StoreException;
import io.seqstore.node.catalog.template.IndexDefinition;
import io.seqstore.node.ingest.script.Script;
import io.seqstore.search.json.JsonFields;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compiles each type of processor. A processor reports a failure by an exception. */
final class Processors {
    private static final FieldPath MATCH_INDEX = FieldPath.parse("_ingest._grok_match_index");

    private Processors() {}

    /** Reads the options that belong to {@code type}. */
    static Consumer<IngestDocument> compileProcessor(String type, JsonFields options) {
        return switch (type) {
            case "set" -> compileSet(options);
            case "append" -> compileAppend(options);
            case "remove" -> compileRemove(options);
            case "rename" -> compileRename(options);
            case "convert" -> compileConvert(options);
            case "lowercase" -> compileTextMapping(options, text -> LetterCase.toLowerCase(text, Locale.ROOT));
            case "uppercase" -> compileTextMapping(options, text -> LetterCase.toUpperCase(text, Locale.ROOT));
            case "trim" -> compileTextMapping(options, String::trim);
            case "date" -> compileReader(options, new DateParser(options)::convertDate);
            case "json" -> compileJson(options);
            case "kv" -> compileKeyValue(options);
            case "dissect" ->
                compileTextReader(
                        options,
                        new Dissect(options.requireString("pattern"), options.getString("append_separator", ""))
                                ::extractFields);
            case "grok" -> compileGrok(options);
            case "split" -> compileSplit(options);
            case "join" -> compileJoin(options);
            case "urldecode" -> compileTextMapping(options, text -> URLDecoder.decode(text, UTF_8));
            case "uri_parts" -> EnrichmentProcessors.compileUriParts(options);
            case "user_agent" -> EnrichmentProcessors.compileUserAgent(options);
            case "geoip" -> EnrichmentProcessors.compileGeoIp(options);
            case "foreach" -> Pipeline.compileForEach(options);
            case "pipeline" -> Pipeline.compileCall(options);
            case "script" -> compileScript(options, Script::compileScript)::processDocument;
            case "fail" -> {
                Function<IngestDocument, String> message = Template.compileText(options.requireString("message"));
                yield document -> {
                    throw StoreException.ofIllegalArgument(message.apply(document));
                };
            }
            case "drop" -> IngestDocument::markDropped;
            default -> throw StoreException.ofIllegalArgument("processor [" + type + "] is not supported");
        };
    }

    static Predicate<IngestDocument> compileCondition(@Nullable JsonNode definition) {
        if (definition == null) {
            return _ -> true;
        }
        return compileScript(
                JsonFields.ofSupportedKeys(
                        "if",
                        definition.isObject()
                                ? definition
                                : Json.MAPPER.createObjectNode().set("source", definition),
                        "lang",
                        "source",
                        "params"),
                Script::compileCondition);
    }

    static void rejectUnsupportedMetadata(JsonNode scriptOptions) {
        compileScript(new JsonFields("script", scriptOptions), Script::compileScript)
                .getAssignedKeys()
                .forEach(FieldPath::rejectUnsupportedMetadata);
    }

    private static <T> T compileScript(JsonFields options, BiFunction<String, JsonNode, T> compiler) {
        options.getChoice("lang", "painless");
        return compiler.apply(options.requireString("source"), IndexDefinition.getObject(options, "params"));
    }

    private static Consumer<IngestDocument> compileSplit(JsonFields options) {
        FieldPath target = FieldPath.parse(options.getString("target_field", options.requireString("field")));
        Separator separator = new Separator(options.requireString("separator"));
        int limit = options.getBoolean("preserve_trailing", false) ? -1 : 0;
        return compileTextReader(options, (text, document) -> {
            ArrayNode array = Json.MAPPER.createArrayNode();
            separator.splitText(text, limit, document::reserveScratchMemory).forEach(part -> {
                document.addValueBytes(TextNode.valueOf(part));
                array.add(part);
            });
            document.attachValue(target, array);
        });
    }

    private static Consumer<IngestDocument> compileKeyValue(JsonFields options) {
        KeyValueSplitter splitter = new KeyValueSplitter(options);
        String field = options.requireString("field");
        return compileReader(
                options,
                Template.compileOptionalPath(field),
                (value, document) -> splitter.extractFields(requireText(field, value), document));
    }

    private static Consumer<IngestDocument> compileJoin(JsonFields options) {
        String field = options.requireString("field");
        FieldPath target = FieldPath.parse(options.getString("target_field", field));
        String separator = options.requireString("separator");
        return compileReader(options, (value, document) -> {
            if (!value.isArray()) {
                throw StoreException.ofIllegalArgument("field [" + field + "] is not an array");
            }
            document.addBytes((long) separator.length() * value.size());
            document.setValue(
                    target,
                    TextNode.valueOf(
                            value.valueStream().map(IngestDocument::toText).collect(Collectors.joining(separator))));
        });
    }

    /** Adds {@code value} to the field, which becomes an array unless it is a scalar to which nothing is added. */
    static void appendValue(IngestDocument document, FieldPath path, JsonNode value, boolean allowsDuplicates) {
        JsonNode current = document.findValue(path);
        ArrayNode array = current instanceof ArrayNode existing ? existing : Json.MAPPER.createArrayNode();
        boolean isScalar = !current.isArray() && !current.isMissingNode();
        if (isScalar) {
            array.add(current);
        }
        for (JsonNode element : JsonFields.toElements(value)) {
            if (allowsDuplicates || array.valueStream().noneMatch(other -> IngestDocument.isEqual(other, element))) {
                document.addValueBytes(element);
                array.add(element);
            }
        }
        if (current.isMissingNode() || (isScalar && (allowsDuplicates || array.size() > 1))) {
            document.attachValue(path, array);
        }
    }

    private static Consumer<IngestDocument> compileSet(JsonFields options) {
        Function<IngestDocument, FieldPath> target = Template.compilePath(options.requireString("field"));
        String copiedField = options.getString("copy_from");
        FieldPath copiedPath = copiedField == null ? null : FieldPath.parse(copiedField);
        boolean overrides = options.getBoolean("override", true);
        boolean ignoresEmpty = options.getBoolean("ignore_empty_value", false);
        Function<IngestDocument, JsonNode> valueSource = copiedPath == null
                ? Template.compileValue(options.requireNode("value"))
                : document -> document.copyValue(
                        ignoresEmpty ? document.findValue(copiedPath) : document.requireValue(copiedPath));
        return document -> {
            FieldPath path = target.apply(document);
            if (overrides || isAbsent(document.findValue(path))) {
                JsonNode value = valueSource.apply(document);
                if (!(ignoresEmpty && (isAbsent(value) || "".equals(value.textValue())))) {
                    document.setValue(path, value);
                }
            }
        };
    }

    private static Consumer<IngestDocument> compileAppend(JsonFields options) {
        Function<IngestDocument, FieldPath> target = Template.compilePath(options.requireString("field"));
        Function<IngestDocument, JsonNode> value = Template.compileValue(options.requireNode("value"));
        boolean allowsDuplicates = options.getBoolean("allow_duplicates", true);
        return document -> appendValue(document, target.apply(document), value.apply(document), allowsDuplicates);
    }

    private static Consumer<IngestDocument> compileRemove(JsonFields options) {
        options.rejectKeys(List.of("keep", "exclude_field"));
        options.requireNode("field");
        boolean ignoresMissing = options.getBoolean("ignore_missing", false);
        var fields = options.getStrings("field").stream()
                .map(field -> compileExistingPath(field, ignoresMissing))
                .toList();
        return document -> fields.forEach(field -> {
            FieldPath path = field.apply(document);
            if (path != null) {
                document.removeValue(path);
            }
        });
    }

    /** If the document lacks the field, the function returns null with {@code ignoresMissing}, and otherwise throws. */
    private static Function<IngestDocument, @Nullable FieldPath> compileExistingPath(
            String field, boolean ignoresMissing) {
        Function<IngestDocument, @Nullable FieldPath> paths = Template.compileOptionalPath(field);
        return document -> {
            FieldPath path = paths.apply(document);
            if (path != null && !document.findValue(path).isMissingNode()) {
                return path;
            }
            if (ignoresMissing) {
                return null;
            }
            throw StoreException.ofIllegalArgument(
                    "field [" + (path == null ? field : path.text()) + "] is not present");
        };
    }

    private static Consumer<IngestDocument> compileRename(JsonFields options) {
        Function<IngestDocument, @Nullable FieldPath> field =
                compileExistingPath(options.requireString("field"), options.getBoolean("ignore_missing", false));
        Function<IngestDocument, FieldPath> targetField = Template.compilePath(options.requireString("target_field"));
        boolean overrides = options.getBoolean("override", false);
        return document -> {
            FieldPath path = field.apply(document);
            if (path == null) {
                return;
            }
            FieldPath target = targetField.apply(document);
            if (!overrides && !document.findValue(target).isMissingNode()) {
                throw StoreException.ofIllegalArgument("field [" + target.text() + "] already exists");
            }
            document.moveValue(path, target);
        };
    }

    private static Consumer<IngestDocument> compileConvert(JsonFields options) {
        options.requireNode("type");
        String type =
                options.getChoice("type", "integer", "long", "float", "double", "string", "boolean", "ip", "auto");
        return compileMapping(options, value -> Conversions.convertValue(value, type));
    }

    private static Consumer<IngestDocument> compileTextMapping(JsonFields options, UnaryOperator<String> mapping) {
        String field = options.requireString("field");
        return compileMapping(options, value -> TextNode.valueOf(mapping.apply(requireText(field, value))));
    }

    /** Applies {@code mapping} to the value of the field, or to each of its elements. */
    private static Consumer<IngestDocument> compileMapping(JsonFields options, UnaryOperator<JsonNode> mapping) {
        FieldPath target = FieldPath.parse(options.getString("target_field", options.requireString("field")));
        return compileReader(
                options,
                (value, document) -> document.setValue(
                        target,
                        value.isArray()
                                ? Json.MAPPER
                                        .createArrayNode()
                                        .addAll(value.valueStream().map(mapping).toList())
                                : mapping.apply(value)));
    }

    private static Consumer<IngestDocument> compileJson(JsonFields options) {
        boolean addsToRoot = options.getBoolean("add_to_root", false);
        boolean merges = options.getChoice("add_to_root_conflict_strategy", "replace", "merge")
                .equals("merge");
        boolean allowsDuplicateKeys = options.getBoolean("allow_duplicate_keys", false);
        String field = options.requireString("field");
        FieldPath target = FieldPath.parse(addsToRoot ? field : options.getString("target_field", field));
        FieldPath path = FieldPath.parse(field);
        boolean ignoresMissing = options.getBoolean("ignore_missing", false);
        return document -> {
            if (ignoresMissing && isAbsent(document.findValue(path))) {
                return;
            }
            String text = IngestDocument.toText(document.requireValue(path));
            byte[] bytes = text.getBytes(UTF_8);
            JsonNode parsed = text.isBlank() ? NullNode.instance : document.parseValue(bytes, allowsDuplicateKeys);
            if (!addsToRoot) {
                document.setValue(target, parsed);
            } else if (parsed.isObject()) {
                document.addValueBytes(parsed);
                addMembers(document.getSource(), parsed, merges);
            } else {
                throw StoreException.ofIllegalArgument("[add_to_root] needs a JSON object in field [" + field + "]");
            }
        };
    }

    private static void addMembers(ObjectNode target, JsonNode object, boolean merges) {
        object.forEachEntry((name, value) -> {
            if (merges && value.isObject() && target.get(name) instanceof ObjectNode existing) {
                addMembers(existing, value, true);
            } else {
                target.set(name, value);
            }
        });
    }

    private static Consumer<IngestDocument> compileGrok(JsonFields options) {
        List<String> patterns = options.getStrings("patterns");
        if (patterns.isEmpty()) {
            throw StoreException.ofIllegalArgument("processor [grok] needs [patterns]");
        }
        options.getChoice("ecs_compatibility", "disabled");
        Map<String, String> definitions = new HashMap<>();
        JsonNode object = options.getNode("pattern_definitions");
        if (object != null) {
            object.forEachEntry((name, definition) -> definitions.put(name, requireText(name, definition)));
        }
        if (!options.getBoolean("trace_match", false)) {
            return compileTextReader(options, new Grok(patterns, definitions)::extractFields);
        }
        // An empty capture marks the pattern that matched.
        definitions.put("MATCH_MARKER", "");
        List<FieldPath> markers = IntStream.range(0, patterns.size())
                .mapToObj(index -> FieldPath.parse(MATCH_INDEX.text() + "_" + index))
                .toList();
        Grok grok = new Grok(
                IntStream.range(0, patterns.size())
                        .mapToObj(index -> "(?:" + patterns.get(index) + ")%{MATCH_MARKER:"
                                + markers.get(index).text() + "}")
                        .toList(),
                definitions);
        return compileTextReader(options, (text, document) -> {
            grok.extractFields(text, document);
            for (int index = 0; index < markers.size(); index++) {
                if (!document.findValue(markers.get(index)).isMissingNode()) {
                    document.removeValue(markers.get(index));
                    document.setValue(MATCH_INDEX, TextNode.valueOf(Integer.toString(index)));
                }
            }
        });
    }

    static Consumer<IngestDocument> compileTextReader(JsonFields options, BiConsumer<String, IngestDocument> reader) {
        String field = options.requireString("field");
        return compileReader(options, (value, document) -> reader.accept(requireText(field, value), document));
    }

    /** Passes the value of {@code field}, which must exist and not be null unless {@code ignore_missing} is set. */
    static Consumer<IngestDocument> compileReader(JsonFields options, BiConsumer<JsonNode, IngestDocument> reader) {
        FieldPath path = FieldPath.parse(options.requireString("field"));
        return compileReader(options, _ -> path, reader);
    }

    private static Consumer<IngestDocument> compileReader(
            JsonFields options,
            Function<IngestDocument, @Nullable FieldPath> paths,
            BiConsumer<JsonNode, IngestDocument> reader) {
        String field = options.requireString("field");
        boolean ignoresMissing = options.getBoolean("ignore_missing", false);
        return document -> {
            FieldPath path = paths.apply(document);
            JsonNode value = path == null ? NullNode.instance : document.findValue(path);
            if (!isAbsent(value)) {
                reader.accept(value, document);
            } else if (!ignoresMissing) {
                throw StoreException.ofIllegalArgument("field [" + field + "] is null or not present");
            }
        };
    }

    private static boolean isAbsent(JsonNode value) {
        return value.isMissingNode() || value.isNull();
    }

    static String requireText(String field, JsonNode value) {
        if (!value.isTextual()) {
            throw StoreException.ofIllegalArgument("field [" + field + "] is not a string");
        }
        return value.textValue();
    }
}
