package io.seqstore.search.fetch;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.document.ValueEncoder;
import io.seqstore.search.index.document.ValueEncoder.Coercion;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.value.DocumentBatch;
import io.seqstore.search.value.FieldFormat;
import io.seqstore.search.value.TypedValue;
import io.seqstore.search.value.ValueColumn;
import io.seqstore.search.value.ValueFormat;
import io.seqstore.search.value.ValueSource;
import io.seqstore.search.value.ValueType;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** Reads the {@code fields} of hits on one shard: from the source, and from doc values for {@code docvalue_fields}. */
final class HitFields {
    private static final int MAX_DOC_VALUE_FIELD_COUNT = 200;

    private record SourceField(
            FieldMapping mapping,
            boolean untyped,
            boolean includesObjects,
            Predicate<JsonNode> validator,
            Predicate<JsonNode> losslessValidator,
            SourceValues values,
            ValueFormat inputFormat,
            ValueFormat outputFormat) {}

    private record DocValueField(ValueColumn column, ValueFormat format) {}

    /** The requested source fields of the root or of a nested object, and the nested objects below it, by full path. */
    private record FieldGroup(String prefix, Map<String, List<SourceField>> fields, Map<String, FieldGroup> children) {
        FieldGroup(String prefix) {
            this(prefix, new LinkedHashMap<>(), new LinkedHashMap<>());
        }
    }

    final HitBudget budget;
    private final QueryContext context;
    private final FieldGroup rootGroup = new FieldGroup("");
    private final Map<String, DocValueField> docValueFields = new LinkedHashMap<>();

    /** The patterns that can match any of millions of paths outside the catalog. They are expanded for each hit. */
    private final List<FetchOptions.FieldRequest> keyedRequests = new ArrayList<>();

    private final List<String> unmappedPatterns;
    private final DocValueField ignoredField;

    /** Null unless {@code fields} has the timestamp, and the index may have an estimate that the source does not show. */
    private @Nullable DocValueField indexedTimestamps;

    private final DocumentBatch batch = new DocumentBatch();

    HitFields(FetchOptions options, QueryContext context) {
        this.context = context;
        budget = new HitBudget(context);
        this.unmappedPatterns = options.fields().stream()
                .filter(FetchOptions.FieldRequest::includesUnmapped)
                .map(FetchOptions.FieldRequest::pattern)
                .toList();
        this.ignoredField = new DocValueField(
                new ValueColumn(ValueSource.ofIgnoredPaths(context)),
                new ValueFormat(FieldFormat.ofType(ValueType.STRING), null, ZoneOffset.UTC));
        SearchView view = context.getView();
        for (FetchOptions.FieldRequest request : options.fields()) {
            view.getFieldVariants(request.pattern()).forEach(field -> validateRequest(request, field));
            boolean isPattern = Wildcards.isPattern(request.pattern());
            for (String name :
                    isPattern ? view.getFields().expandPattern(request.pattern()) : List.of(request.pattern())) {
                List<SourceField> variants = resolveSourceField(request, name);
                resolveGroup(name).fields.put(name, variants);
                if (name.equals(FieldMapping.TIMESTAMP_NAME)
                        && variants.size() == 1
                        && variants.getFirst().mapping.kind().isDate()
                        && variants.getFirst().mapping.isAggregatable()
                        && view.getFields().hasIgnoredValues(name)) {
                    indexedTimestamps = resolveDocValueField(name, request.format());
                }
            }
            if (isPattern && view.getFields().hasKeyedValues()) {
                keyedRequests.add(request);
            }
        }
        for (FetchOptions.FieldRequest request : options.docValueFields()) {
            for (String name : context.expandFieldPattern(request.pattern())) {
                if (name.equals(request.pattern())
                        || view.getFieldVariants(name).stream()
                                .anyMatch(field -> field.getMapping().isAggregatable())) {
                    docValueFields.put(name, resolveDocValueField(name, request.format()));
                }
                if (docValueFields.size() > MAX_DOC_VALUE_FIELD_COUNT) {
                    throw StoreException.ofIllegalArgument("[docvalue_fields] selects more than the limit of ["
                            + MAX_DOC_VALUE_FIELD_COUNT + "] fields");
                }
            }
        }
    }

    private List<SourceField> resolveSourceField(FetchOptions.FieldRequest request, String name) {
        SearchView view = context.getView();
        return context.resolveVariants(name).stream()
                .filter(field -> isRenderable(field.getMapping()))
                .map(field -> new SourceField(
                        field.getMapping(),
                        field.isUntyped(),
                        field.getMapping().isFlattened() && name.equals(request.pattern()),
                        createValidator(field, Coercion.DYNAMIC),
                        createValidator(field, Coercion.LOSSLESS),
                        new SourceValues(field, view.getFields()),
                        ValueFormat.ofInput(field, view.getCatalog(), ZoneOffset.UTC),
                        ValueFormat.ofField(field, field.getKind().isDate() ? request.format() : null, ZoneOffset.UTC)))
                .toList();
    }

    private Predicate<JsonNode> createValidator(SearchField field, Coercion dynamicCoercion) {
        boolean isExplicit = context.getView().getCatalog().getMapping().isDefined(field.getName());
        return ValueEncoder.createValidator(field.getMapping(), isExplicit ? Coercion.EXPLICIT : dynamicCoercion);
    }

    /** Adds the requested flattened keys and untyped paths of {@code source}. */
    private void collectKeyedFields(JsonNode source, FieldGroup group) {
        for (String name : SourceValues.listKeyedNames(source, context.getView().getFields(), budget)) {
            keyedRequests.stream()
                    .filter(request ->
                            !rootGroup.fields.containsKey(name) && Wildcards.matches(request.pattern(), name))
                    .forEach(request -> group.fields.computeIfAbsent(name, _ -> resolveSourceField(request, name)));
        }
    }

    private FieldGroup resolveGroup(String name) {
        String nestedPath = context.getView().getCatalog().getMapping().getNestedPath(name);
        return nestedPath.isEmpty()
                ? rootGroup
                : resolveGroup(nestedPath).children.computeIfAbsent(nestedPath, path -> new FieldGroup(path + "."));
    }

    /** A pattern skips what an exact name is refused for. */
    private void validateRequest(FetchOptions.FieldRequest request, SearchField field) {
        if (!isRenderable(field.getMapping())) {
            throw StoreException.ofIllegalArgument("[fields] does not support field [" + field.getName() + "] of type ["
                    + field.getMapping().typeName() + "]; use [_source]");
        }
        if (request.format() != null) {
            context.checkFormat(field, field.getKind().isDate());
        }
    }

    private static boolean isRenderable(FieldMapping field) {
        return field.kind() != FieldKind.UNINDEXED
                || field.typeName().equals("binary")
                || field.typeName().equals("version");
    }

    private DocValueField resolveDocValueField(String name, @Nullable String pattern) {
        ValueSource source = ValueSource.resolve(context, name, ValueType.STRING);
        source.checkFormat(pattern);
        return new DocValueField(
                ValueColumn.ofExactValues(source), new ValueFormat(source.getFormat(), pattern, ZoneOffset.UTC));
    }

    void openSegment(LeafReaderContext segment) throws IOException {
        ignoredField.column.openSegment(segment);
        if (indexedTimestamps != null) {
            indexedTimestamps.column.openSegment(segment);
        }
        for (DocValueField field : docValueFields.values()) {
            field.column.openSegment(segment);
        }
    }

    /** Returns the paths of the document's values that were not indexed. */
    ArrayNode readIgnoredFields(int document) throws IOException {
        return readDocValues(ignoredField, document);
    }

    ObjectNode readFields(int document, JsonNode source) throws IOException {
        ObjectNode fields = Json.MAPPER.createObjectNode();
        for (Map.Entry<String, DocValueField> entry : docValueFields.entrySet()) {
            if (!rootGroup.fields.containsKey(entry.getKey())) {
                fields.set(entry.getKey(), readDocValues(entry.getValue(), document));
            }
        }
        addSourceFields(rootGroup, source, fields);
        if (indexedTimestamps != null) {
            ArrayNode times = readDocValues(indexedTimestamps, document);
            // Otherwise they keep the order of the source.
            if (!fields.path(FieldMapping.TIMESTAMP_NAME)
                    .valueStream()
                    .toList()
                    .containsAll(times.valueStream().toList())) {
                fields.set(FieldMapping.TIMESTAMP_NAME, times);
            }
        }
        FieldGroup keyedGroup = new FieldGroup("");
        if (!keyedRequests.isEmpty()) {
            collectKeyedFields(source, keyedGroup);
        }
        addSourceFields(keyedGroup, source, fields);
        if (!unmappedPatterns.isEmpty()) {
            SourceValues.visitPaths(
                    source,
                    new StringBuilder(),
                    path -> context.getView().getCatalog().getMapping().getField(path) == null,
                    (path, node) -> addUnmappedValue(node, path, fields));
        }
        return fields;
    }

    /** Adds a value as it is in the source, if it is requested and belongs to no field. */
    private void addUnmappedValue(JsonNode node, String path, ObjectNode fields) {
        if (!node.isNull()
                && Wildcards.matchesAny(unmappedPatterns, path)
                && !MappedFields.isMetadataName(path)
                && context.getView().getFieldVariants(path).isEmpty()) {
            if (!fields.has(path)) {
                budget.reserveValue(path.length());
            }
            fields.withArrayProperty(path).add(node);
        }
    }

    /** As in Elasticsearch, each nested object has its own entry, with names relative to it. */
    private ObjectNode addSourceFields(FieldGroup group, JsonNode object, ObjectNode fields) {
        group.fields.forEach((name, variants) -> {
            if (!variants.isEmpty()) {
                ArrayNode output = fields.putArray(name.substring(group.prefix.length()));
                variants.getFirst()
                        .values
                        .extractValues(object, group.prefix)
                        .forEach(value -> appendSourceValue(variants, value, output));
                String path = variants.getFirst().mapping.name();
                if (variants.getFirst().includesObjects && path.startsWith(group.prefix)) {
                    SourceValues.visitNodes(object, path.substring(group.prefix.length()), node -> {
                        if (node.isObject()) {
                            output.add(node);
                        }
                    });
                }
            }
        });
        group.children.forEach((path, child) -> {
            String name = path.substring(group.prefix.length());
            ArrayNode output = fields.putArray(name);
            SourceValues.visitNodes(object, name, nested -> addSourceFields(child, nested, output.addObject()));
            output.removeIf(JsonNode::isEmpty);
        });
        return fields.removeIf(JsonNode::isEmpty);
    }

    private ArrayNode readDocValues(DocValueField field, int document) throws IOException {
        batch.documents[0] = document;
        batch.count = 1;
        ValueType type = field.format.getType();
        ArrayNode output = Json.MAPPER.createArrayNode();
        int valueCount = field.column.readValues(batch);
        for (int index = 0; index < valueCount; index++) {
            appendValue(
                    type.isBinary()
                            ? TypedValue.ofBytes(type, field.column.lookUpOrdinal(field.column.values[index]))
                            : field.column.getNumber(index),
                    field.format,
                    output);
            budget.reserveValue(output.get(index).asText().length());
        }
        return output;
    }

    /** Uses the first variant that holds the value. A value that fits none was not indexed, and is omitted. */
    private void appendSourceValue(List<SourceField> allVariants, JsonNode value, ArrayNode output) {
        List<SourceField> variants = selectLosslessVariant(allVariants, value);
        for (SourceField variant : variants) {
            FieldKind kind = variant.mapping.kind();
            if (value.asText().length() > variant.mapping.getIgnoreAbove()
                    || (kind.isNumber() && !variant.validator.test(value))
                    || (variant.untyped && variant.values.isMultiField && !value.isTextual())
                    || (!variant.equals(variants.getFirst()) && !isOwnType(variant, value, variants))) {
                continue;
            }
            if (variant.untyped) {
                output.add(value);
                return;
            }
            try {
                TypedValue parsed = parseIndexedValue(variant, value);
                if (kind == FieldKind.FLOAT) {
                    output.add((float) parsed.toDouble());
                } else {
                    appendValue(parsed, variant.outputFormat, output);
                    if (kind.isDate()) {
                        budget.reserveValue(
                                output.get(output.size() - 1).asText().length());
                    }
                }
                return;
            } catch (StoreException _) {
                // The value does not fit this variant.
            }
        }
    }

    /** Returns only the variant that holds {@code value} exactly, if the field is a number and has one. */
    private static List<SourceField> selectLosslessVariant(List<SourceField> variants, JsonNode value) {
        if (variants.size() == 1 || !variants.getFirst().mapping.kind().isNumber()) {
            return variants;
        }
        return variants.stream()
                .filter(variant -> variant.mapping.kind().isNumber() && variant.losslessValidator.test(value))
                .findFirst()
                .map(List::of)
                .orElse(variants);
    }

    /** A value that does not fit the type of its field is indexed under its own, whichever variant is older. */
    private static boolean isOwnType(SourceField variant, JsonNode value, List<SourceField> variants) {
        return switch (variant.mapping.kind()) {
            case BOOLEAN -> value.isBoolean();
            case LONG, UNSIGNED_LONG -> value.isIntegralNumber();
            case FLOAT, DOUBLE -> value.isFloatingPointNumber();
            case DATE, DATE_NANOS -> value.isTextual();
            default ->
                value.isNumber()
                        ? variants.stream()
                                .noneMatch(other -> other.mapping.kind().isNumeric()
                                        && isOwnType(other, value, variants)
                                        && other.validator.test(value))
                        : value.isTextual()
                                && variants.stream().noneMatch(other -> other.inputFormat.acceptsDate(value.asText()));
        };
    }

    private TypedValue parseIndexedValue(SourceField variant, JsonNode value) {
        ValueType type = variant.inputFormat.getType();
        if (type.isDate()) {
            String text = value.isDouble() && Double.isFinite(value.asDouble())
                    ? value.decimalValue().toPlainString()
                    : value.asText();
            // Other formats apply only to the strings that date detection recognizes.
            if (variant.mapping.dateFormat().tryParse(text, ZoneOffset.UTC, false) == null
                    && context.getView()
                                    .getCatalog()
                                    .getMapping()
                                    .getDynamicRules()
                                    .detectType(text)
                                    .dateFormat()
                            == null) {
                throw StoreException.ofIllegalArgument("[" + text + "] was not indexed as a date");
            }
            return variant.inputFormat.parseLiteralDate(text);
        }
        if (type == ValueType.STRING) {
            return TypedValue.ofBytes(type, variant.mapping.normalizeTerm(value.asText()));
        }
        if (type == ValueType.BOOLEAN && value.asText().isEmpty()) {
            return TypedValue.ofNumber(type, 0); // It is false in a document, but not in a request.
        }
        TypedValue parsed = variant.inputFormat.parseValue(value, context.getNowMillis());
        return type == ValueType.DOUBLE
                ? TypedValue.ofDouble(type, variant.mapping.roundValue(parsed.toDouble()))
                : parsed;
    }

    private static void appendValue(TypedValue value, ValueFormat format, ArrayNode output) {
        if (value.type() == ValueType.BOOLEAN) {
            output.add(value.number() != 0);
        } else if (value.type().isBinary() || format.hasTextForm()) {
            output.add(format.formatValue(value));
        } else if (value.type() == ValueType.LONG) {
            output.add(value.number());
        } else if (value.type() == ValueType.UNSIGNED_LONG) {
            output.add(value.toDecimal().toBigInteger());
        } else {
            output.add(value.toDouble());
        }
    }
}
