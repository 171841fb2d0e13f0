package io.seqstore.search.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.Wildcards;
import java.math.BigInteger;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the mapping of an unmapped value: type detection, then dynamic templates, then Elasticsearch's defaults. */
public final class DynamicRules {
    private static final List<String> VALUE_TYPES = List.of("string", "long", "double", "boolean", "date");
    private static final ValueType OBJECT = new ValueType("object", null);
    private static final Set<String> TEMPLATE_PARAMETERS =
            Set.of("mapping match unmatch path_match path_unmatch match_pattern match_mapping_type unmatch_mapping_type"
                    .split(" "));
    private static final List<DateFormat> DEFAULT_DATE_FORMATS =
            List.of(DateFormat.DEFAULT, DateFormat.forPattern("yyyy/MM/dd HH:mm:ss||yyyy/MM/dd||epoch_millis"));
    private static final ValueType DEFAULT_DATE = new ValueType("date", DateFormat.DEFAULT);
    private static final Pattern INTEGER = Pattern.compile("-?\\d+");
    private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d*)?([eE][-+]?\\d+)?");
    private static final int MAX_DETECTED_LENGTH = 64;
    private static final String NAME_PLACEHOLDER = "{name}";

    private record Template(
            Predicate<String> valueType, Predicate<String> name, Predicate<String> path, ObjectNode mapping) {}

    private final List<JsonNode> parameters;
    private final boolean numericDetection;
    private final List<DateFormat> dateFormats;
    private final List<Template> templates = new ArrayList<>();
    private final Set<String> multiFieldNames = new HashSet<>(Set.of("keyword"));

    DynamicRules(JsonNode root) {
        parameters = Stream.of("numeric_detection", "date_detection", "dynamic_date_formats", "dynamic_templates")
                .map(root::path)
                .toList();
        numericDetection = root.path("numeric_detection").asBoolean(false);
        if (!root.path("date_detection").asBoolean(true)) {
            dateFormats = List.of();
        } else if (root.has("dynamic_date_formats")) {
            dateFormats = Mapping.readStrings(root.get("dynamic_date_formats")).stream()
                    .map(DateFormat::forPattern)
                    .toList();
        } else {
            dateFormats = DEFAULT_DATE_FORMATS;
        }
        root.path("dynamic_templates").forEach(entry -> entry.forEachEntry(this::addTemplate));
    }

    /**
     * The type of a JSON value, as {@code match_mapping_type} names it.
     *
     * @param dateFormat the format that detected a date
     * @param unsigned whether an integer needs an {@code unsigned_long}
     */
    public record ValueType(String name, @Nullable DateFormat dateFormat, boolean unsigned) {
        public static final ValueType STRING = new ValueType("string", null);
        public static final ValueType LONG = new ValueType("long", null);
        public static final ValueType DOUBLE = new ValueType("double", null);
        public static final ValueType BOOLEAN = new ValueType("boolean", null);
        public static final ValueType UNSIGNED_LONG = new ValueType("long", null, true);

        ValueType(String name, @Nullable DateFormat dateFormat) {
            this(name, dateFormat, false);
        }
    }

    boolean hasEqualParameters(DynamicRules other) {
        return parameters.equals(other.parameters);
    }

    /** Returns every type that a scalar can be detected as. */
    public List<ValueType> listValueTypes() {
        List<ValueType> types = new ArrayList<>(List.of(
                ValueType.STRING, ValueType.LONG, ValueType.DOUBLE, ValueType.BOOLEAN, ValueType.UNSIGNED_LONG));
        dateFormats.forEach(format -> types.add(new ValueType("date", format)));
        return types;
    }

    /** Returns whether some dynamic template sets the field parameter {@code name}. */
    public boolean hasTemplateParameter(String name) {
        return !templates.isEmpty()
                && templates.stream().anyMatch(template -> template.mapping.findValue(name) != null);
    }

    /** Returns whether some template can have {@code target} in {@code copy_to}. */
    boolean hasCopyTarget(String target) {
        return templates.stream()
                .flatMap(template -> Mapping.readStrings(template.mapping.path("copy_to")).stream())
                .anyMatch(copyTarget -> Wildcards.matches(copyTarget.replace(NAME_PLACEHOLDER, "*"), target));
    }

    /** Returns whether a template that matches {@code path}, for any type of value, has {@code target} in {@code copy_to}. */
    boolean canCopyValues(String path, String target) {
        String name = path.substring(path.lastIndexOf('.') + 1);
        return templates.stream()
                .anyMatch(template -> Mapping.readStrings(template.mapping.path("copy_to")).stream()
                                .anyMatch(copyTarget -> copyTarget
                                        .replace(NAME_PLACEHOLDER, name)
                                        .equals(target))
                        && template.name.test(name)
                        && template.path.test(path));
    }

    /** Applies date and numeric detection to a JSON string. */
    public ValueType detectType(String text) {
        // ISO 8601 would read a number with a plus sign as an expanded year.
        if (text.length() > MAX_DETECTED_LENGTH || text.startsWith("+")) {
            return ValueType.STRING;
        }
        if (NUMBER.matcher(text).matches()) {
            return numericDetection && !text.endsWith(".") ? detectNumberType(text) : ValueType.STRING;
        }
        for (DateFormat format : dateFormats) {
            if (format.tryParse(text, ZoneOffset.UTC, false) != null) {
                return new ValueType("date", format);
            }
        }
        return ValueType.STRING;
    }

    /** An integer never gets a floating-point type, even if no integer type can hold it. */
    public static ValueType detectNumberType(String number) {
        if (!INTEGER.matcher(number).matches()) {
            return ValueType.DOUBLE;
        }
        return number.length() <= MAX_DETECTED_LENGTH
                        && !number.startsWith("-")
                        && new BigInteger(number).bitLength() == Long.SIZE
                ? ValueType.UNSIGNED_LONG
                : ValueType.LONG;
    }

    /** Extends an integer or date field to all values of {@code valueType}, whatever their width or detected format. */
    public FieldMapping widenField(FieldMapping field, ValueType valueType) {
        if (field.kind().isDate() && valueType.dateFormat != null) {
            return addDateFormats(field);
        }
        return field.kind().isInteger() && valueType.name.equals("long")
                ? field.withParameter("type", valueType.unsigned ? "unsigned_long" : "long")
                : field;
    }

    public FieldMapping addDateFormats(FieldMapping dateField) {
        return dateField.withParameter("format", appendDateFormats(dateField.dateFormat()));
    }

    String appendDateFormats(DateFormat first) {
        return Stream.concat(Stream.of(first), dateFormats.stream())
                .map(DateFormat::getPattern)
                .distinct()
                .collect(Collectors.joining("||"));
    }

    /** Returns the mapping for a value of {@code valueType} at the unmapped {@code path}. */
    public FieldMapping createField(String path, ValueType valueType) {
        FieldMapping field = createField(path, valueType, findDefinition(path, valueType));
        if (!field.isTimestamp() || field.kind().isDate()) {
            return field;
        }
        FieldMapping dateField = createField(path, DEFAULT_DATE, findDefinition(path, DEFAULT_DATE));
        return dateField.kind().isDate() ? dateField : createField(path, DEFAULT_DATE, null);
    }

    /**
     * Returns a key that is equal for paths whose fields and multi-fields are defined alike. Null if the definitions can
     * depend on more than the templates that match {@code path}.
     */
    public @Nullable BitSet classifyPath(String path) {
        if (path.equals(FieldMapping.TIMESTAMP_NAME)) {
            return null;
        }
        for (String multiFieldName : multiFieldNames) {
            if (multiFieldName.contains(NAME_PLACEHOLDER) || path.endsWith("." + multiFieldName)) {
                return null;
            }
        }
        String name = path.substring(path.lastIndexOf('.') + 1);
        BitSet matchingTemplates = new BitSet();
        for (int index = 0; index < templates.size(); index++) {
            Template template = templates.get(index);
            matchingTemplates.set(index, template.name.test(name) && template.path.test(path));
        }
        return matchingTemplates;
    }

    private static FieldMapping createField(String path, ValueType valueType, @Nullable ObjectNode templateDefinition) {
        ObjectNode definition = createDefinition(valueType);
        if (templateDefinition != null) {
            if (!templateDefinition.path("type").asText("date").startsWith("date")) {
                definition.remove("format");
            }
            return FieldMapping.parseFieldOrObject(path, definition.setAll(templateDefinition));
        }
        if (valueType.equals(ValueType.STRING)) {
            definition
                    .putObject("fields")
                    .putObject("keyword")
                    .put("type", "keyword")
                    .put("ignore_above", 256);
        }
        return FieldMapping.parse(path, definition);
    }

    /** Returns what a template makes of an object at the unmapped {@code path}, or null if it is a plain object. */
    public @Nullable FieldMapping createContainer(String path) {
        ObjectNode definition = findDefinition(path, OBJECT);
        return definition == null || definition.isEmpty() || definition.equals(createDefinition(OBJECT))
                ? null
                : FieldMapping.parseFieldOrObject(path, createDefinition(OBJECT).setAll(definition));
    }

    private @Nullable ObjectNode findDefinition(String path, ValueType valueType) {
        String name = path.substring(path.lastIndexOf('.') + 1);
        for (Template template : templates) {
            if (template.valueType.test(valueType.name) && template.name.test(name) && template.path.test(path)) {
                return substituteName(template.mapping, name);
            }
        }
        return null;
    }

    /** Replaces {@code {name}} in copy_to and in the names of multi-fields, where no value can make the mapping invalid. */
    private static ObjectNode substituteName(ObjectNode mapping, String name) {
        ObjectNode result = mapping.deepCopy();
        if (mapping.path("copy_to").toString().contains(NAME_PLACEHOLDER)) {
            ArrayNode targets = result.putArray("copy_to");
            Mapping.readStrings(mapping.get("copy_to"))
                    .forEach(target -> targets.add(target.replace(NAME_PLACEHOLDER, name)));
        }
        if (mapping.get("fields") instanceof ObjectNode multiFields) {
            ObjectNode renamed = result.putObject("fields");
            multiFields.forEachEntry((key, value) -> renamed.set(key.replace(NAME_PLACEHOLDER, name), value));
        }
        return result;
    }

    private static ObjectNode createDefinition(ValueType valueType) {
        String typeName = switch (valueType.name) {
            case "string" -> "text";
            case "double" -> "float";
            default -> valueType.unsigned ? "unsigned_long" : valueType.name;
        };
        ObjectNode definition = Json.MAPPER.createObjectNode().put("type", typeName);
        if (valueType.dateFormat != null && !valueType.dateFormat.equals(DateFormat.DEFAULT)) {
            definition.put("format", valueType.dateFormat.getPattern());
        }
        return definition;
    }

    private void addTemplate(String name, JsonNode definition) {
        Mapping.validateParameters(definition, TEMPLATE_PARAMETERS, "dynamic template [" + name + "]");
        if (!definition.path("mapping").isObject()) {
            throw Mapping.createError("dynamic template [" + name + "] requires the object [mapping]");
        }
        // A template without conditions applies only when a bulk item names it.
        if (definition.size() == 1) {
            return;
        }
        ObjectNode mapping = definition.get("mapping").deepCopy();
        if (MappingMerger.getTypeName(mapping).equals(Mapping.PASSTHROUGH_TYPE)) {
            throw Mapping.createError("type [passthrough] in dynamic template [" + name + "] is not supported");
        }
        if (mapping.path("type").asText().equals("{dynamic_type}")) {
            mapping.remove("type");
        }
        Predicate<String> valueTypes =
                compileCondition(definition, "match_mapping_type", "unmatch_mapping_type", false);
        // Elasticsearch refuses a document whose value the template cannot hold. Here the template does not match it.
        // The validation guarantees that a template cannot fail during indexing.
        if (MappingMerger.isObjectDefinition(mapping)
                && Mapping.OBJECT_PARAMETERS.stream().anyMatch(mapping::has)) {
            mapping = createDefinition(OBJECT).setAll((ObjectNode) Mapping.normalizeDefinition(mapping));
            valueTypes = mapping.path("enabled").asBoolean(true) ? valueTypes.and(OBJECT.name::equals) : valueTypes;
        } else if (!parseForEachValueType(name, mapping).getFirst().isContainer() && !mapping.isEmpty()) {
            valueTypes = valueTypes.and(VALUE_TYPES::contains);
        }
        mapping.path("fields").fieldNames().forEachRemaining(multiFieldNames::add);
        boolean regex = definition.path("match_pattern").asText().equals("regex");
        templates.add(new Template(
                valueTypes,
                compileCondition(definition, "match", "unmatch", regex),
                compileCondition(definition, "path_match", "path_unmatch", regex),
                mapping));
    }

    private static List<FieldMapping> parseForEachValueType(String name, ObjectNode mapping) {
        return VALUE_TYPES.stream()
                .map(valueType -> FieldMapping.parse(
                        name, createDefinition(new ValueType(valueType, null)).setAll(mapping)))
                .toList();
    }

    private static Predicate<String> compileCondition(
            JsonNode definition, String includeKey, String excludeKey, boolean regex) {
        Predicate<String> included =
                definition.has(includeKey) ? compilePatterns(definition.get(includeKey), regex) : _ -> true;
        return included.and(compilePatterns(definition.path(excludeKey), regex).negate());
    }

    private static Predicate<String> compilePatterns(JsonNode patterns, boolean regex) {
        List<Predicate<String>> predicates = new ArrayList<>();
        for (String pattern : Mapping.readStrings(patterns)) {
            try {
                predicates.add(regex ? new BoundedNameRegex(pattern) : name -> Wildcards.matches(pattern, name));
            } catch (PatternSyntaxException e) {
                throw Mapping.createError(
                        "dynamic template pattern [" + pattern + "] is invalid: " + e.getDescription());
            }
        }
        return name -> predicates.stream().anyMatch(predicate -> predicate.test(name));
    }
}
