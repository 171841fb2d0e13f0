package io.seqstore.search.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.benmanes.caffeine.cache.Interner;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * A leaf field, explicit or dynamic, or an object that a dynamic template defined.
 *
 * @param name the full dotted path
 * @param typeName the Elasticsearch type, such as "integer" or "match_only_text"
 * @param definition the field's JSON in the mapping; never modified
 * @param pathKind for a further variant of a dynamic path, the kind of the path's type; see {@link #asVariantOf}
 */
public record FieldMapping(
        String name,
        String typeName,
        FieldKind kind,
        DateFormat dateFormat,
        List<FieldMapping> multiFields,
        JsonNode definition,
        @Nullable FieldKind pathKind) {
    /** The time of a log line. Unless it is mapped explicitly, it is a date. */
    public static final String TIMESTAMP_NAME = "@timestamp";

    /** The second group tunes Elasticsearch's storage and does not change which documents match. */
    private static final Set<String> PARAMETERS =
            Set.of(("type index doc_values fields format locale analyzer search_analyzer "
                            + "normalizer norms ignore_above null_value coerce copy_to scaling_factor value position_increment_gap "
                            + "store meta ignore_malformed eager_global_ordinals index_options index_phrases index_prefixes "
                            + "term_vector fielddata time_series_dimension time_series_metric synthetic_source_keep")
                    .split(" "));

    private static final long JSON_NODE_BYTES = 128;
    private static final int ORDINARY_NODE_COUNT = 24;

    private static final Interner<JsonNode> DEFINITIONS = Interner.newWeakInterner();
    private static final Interner<FieldMapping> RECEIVED_FIELDS = Interner.newWeakInterner();

    /** Parses and validates the definition of the field {@code name}, or throws a status 400 error. */
    public static FieldMapping parse(String name, JsonNode definition) {
        String typeName = definition.path("type").asText();
        FieldKind kind = getKind(name, typeName);
        if (kind != FieldKind.UNINDEXED) {
            Mapping.validateParameters(definition, PARAMETERS, "field [" + name + "]");
        }
        DateFormat dateFormat = kind == FieldKind.DATE_NANOS ? DateFormat.DEFAULT_NANOS : DateFormat.DEFAULT;
        if (definition.has("format") || definition.has("locale")) {
            dateFormat = DateFormat.forPattern(
                    definition.path("format").asText(dateFormat.getPattern()),
                    DateFormat.parseLocale(definition.path("locale").asText("")));
        }
        if (kind.isDate()) {
            dateFormat = dateFormat.withLeniency(DateFormat.Leniency.ofField(name, dateFormat.getPattern()));
        }
        List<FieldMapping> multiFields = new ArrayList<>();
        definition.path("fields").forEachEntry((key, value) -> multiFields.add(parse(name + "." + key, value)));
        FieldMapping field =
                new FieldMapping(name, typeName, kind, dateFormat, List.copyOf(multiFields), definition, null);
        field.validateValues();
        return field;
    }

    /** As {@link #parse}, but also accepts an object, which a dynamic template can define. */
    static FieldMapping parseFieldOrObject(String name, JsonNode definition) {
        return MappingMerger.isObjectDefinition(definition)
                ? new FieldMapping(
                        name,
                        MappingMerger.getTypeName(definition),
                        FieldKind.UNINDEXED,
                        DateFormat.DEFAULT,
                        List.of(),
                        definition,
                        null)
                : parse(name, definition);
    }

    public static FieldMapping readFrom(WireReader reader) {
        // All shards of an index can propose the same fields at once.
        return RECEIVED_FIELDS.intern(
                parseFieldOrObject(reader.readString(), DEFINITIONS.intern(Mapping.readJson(reader.readString()))));
    }

    /** Returns an equal field that shares its JSON tree, which is most of its heap, with the others of its definition. */
    FieldMapping intern() {
        return parseFieldOrObject(name, DEFINITIONS.intern(definition));
    }

    /** Estimates the heap beyond that of an ordinary field. Each dynamic path repeats the definition of its template. */
    public long estimateExcessBytes() {
        // Any node can define a multi-field or property, whose path repeats the name.
        long nodeBytes = JSON_NODE_BYTES + name.length();
        return Math.max(0, estimateTreeBytes(definition, nodeBytes) - ORDINARY_NODE_COUNT * nodeBytes);
    }

    private static long estimateTreeBytes(JsonNode json, long nodeBytes) {
        long byteCount = nodeBytes + (json.isTextual() ? json.textValue().length() : 0);
        for (Map.Entry<String, JsonNode> member : json.properties()) {
            byteCount += member.getKey().length();
        }
        for (JsonNode child : json) {
            byteCount += estimateTreeBytes(child, nodeBytes);
        }
        return byteCount;
    }

    public void writeTo(WireWriter writer) {
        writer.writeString(name).writeString(definition.toString());
    }

    static boolean isUnindexedType(String typeName) {
        try {
            return getKind("", typeName) == FieldKind.UNINDEXED;
        } catch (StoreException _) {
            return false;
        }
    }

    private static FieldKind getKind(String name, String typeName) {
        return switch (typeName) {
            case "text", "match_only_text", "pattern_text" -> FieldKind.TEXT;
            case "keyword", "constant_keyword", "wildcard", "flattened", "flat_object" -> FieldKind.KEYWORD;
            case "long", "integer", "short", "byte" -> FieldKind.LONG;
            case "unsigned_long" -> FieldKind.UNSIGNED_LONG;
            case "double", "scaled_float" -> FieldKind.DOUBLE;
            case "float", "half_float" -> FieldKind.FLOAT;
            case "date" -> FieldKind.DATE;
            case "date_nanos" -> FieldKind.DATE_NANOS;
            case "boolean" -> FieldKind.BOOLEAN;
            case "ip" -> FieldKind.IP;
            case "geo_point",
                    "geo_shape",
                    "binary",
                    "histogram",
                    "aggregate_metric_double",
                    "dense_vector",
                    "version",
                    "ip_range",
                    "date_range",
                    "long_range",
                    "integer_range",
                    "double_range",
                    "float_range" -> FieldKind.UNINDEXED;
            default ->
                throw Mapping.createError("No handler for type [" + typeName + "] declared on field [" + name + "]");
        };
    }

    private void validateValues() {
        Analyzers.getAnalyzer(getAnalyzerName());
        Analyzers.getAnalyzer(getSearchAnalyzerName());
        if (hasNormalizer()) {
            getNormalizer();
        }
        if (kind == FieldKind.TEXT && definition.path("index_options").asText().equals("docs")) {
            throw Mapping.createError("index_options=[docs] of text field [" + name + "] is not supported");
        }
        if (typeName.equals("scaled_float")
                && !(definition.path("scaling_factor").asDouble() > 0)) {
            throw Mapping.createError("field [" + name + "] requires a positive [scaling_factor]");
        }
        if (getIgnoreAbove() < 0 || getPositionGap() < 0 || getPositionGap() > 10_000) {
            throw Mapping.createError(
                    "field [" + name + "] has ignore_above=" + getIgnoreAbove() + " and position_increment_gap="
                            + getPositionGap() + ", expected at least 0, and a gap of at most 10000");
        }
    }

    FieldMapping withParameter(String parameter, String value) {
        return parse(name, definition.<ObjectNode>deepCopy().put(parameter, value));
    }

    /**
     * Returns this field as it is indexed at a path of {@code type}. A variant holds what the type cannot coerce, so its
     * values are valid only under that type, and its indexed name says so.
     */
    public FieldMapping asVariantOf(FieldMapping type) {
        return kind == type.kind
                ? this
                : new FieldMapping(name, typeName, kind, dateFormat, multiFields, definition, type.kind);
    }

    /**
     * Returns this field as it is indexed at a dynamic path. Nobody chose its precision, so a {@code float} holds doubles.
     * The timestamp is a date, even if an earlier release gave it another type. Neither changes the cluster metadata.
     */
    public FieldMapping asDynamic() {
        if (isTimestamp() && !kind.isDate()) {
            return parse(
                    name,
                    definition
                            .<ObjectNode>deepCopy()
                            .retain("fields", "copy_to")
                            .put("type", "date"));
        }
        if (dateFormat.getLeniency() == DateFormat.Leniency.LOG_TEXTS) {
            // As past the field limit, a string that date detection rejects is a text.
            DateFormat strictFormat = dateFormat.withLeniency(DateFormat.Leniency.NONE);
            return new FieldMapping(name, typeName, kind, strictFormat, multiFields, definition, pathKind);
        }
        return typeName.equals("float")
                ? new FieldMapping(name, typeName, FieldKind.DOUBLE, dateFormat, multiFields, definition, pathKind)
                : this;
    }

    /** Returns whether this field takes the scalars of {@link #TIMESTAMP_NAME}. */
    public boolean isTimestamp() {
        return name.equals(TIMESTAMP_NAME) && !isContainer();
    }

    /** Returns the name in the search index, where one path can hold values of several kinds. */
    public String getIndexedName() {
        return name + "#" + (pathKind == null ? kind.name() : kind + "/" + pathKind).toLowerCase(Locale.ROOT);
    }

    /** Returns the indexed name of a text field at {@code path} that is no variant. */
    public static String getIndexedTextName(String path) {
        return path + "#" + FieldKind.TEXT.name().toLowerCase(Locale.ROOT);
    }

    public boolean isSearchable() {
        return isAggregatable()
                || (kind != FieldKind.UNINDEXED && definition.path("index").asBoolean(true));
    }

    public boolean isAggregatable() {
        return kind != FieldKind.UNINDEXED
                && kind != FieldKind.TEXT
                && definition.path("doc_values").asBoolean(true);
    }

    /** Returns whether the value is an object whose leaves are all keywords. */
    public boolean isFlattened() {
        return isFlattenedType(typeName);
    }

    static boolean isFlattenedType(String typeName) {
        return typeName.equals("flattened") || typeName.equals("flat_object");
    }

    public boolean isObject() {
        return MappingMerger.isObjectDefinition(definition);
    }

    /** Returns whether the field decides what happens to the paths below it. */
    public boolean isContainer() {
        return kind == FieldKind.UNINDEXED || isFlattened();
    }

    /** Returns whether the length of a text lowers its score. */
    public boolean hasNorms() {
        return definition.path("norms").asBoolean(true);
    }

    /** Returns whether a matching term scores by BM25 and not by a constant. */
    public boolean isScored() {
        return typeName.equals("text");
    }

    public boolean hasNormalizer() {
        return definition.hasNonNull(AnalysisSettings.NORMALIZER);
    }

    private Analyzer getNormalizer() {
        String reference = definition.path(AnalysisSettings.NORMALIZER).asText();
        if (!reference.equals("lowercase") && !AnalysisSettings.isBinding(reference)) {
            throw Mapping.createError("normalizer [" + reference + "] of field [" + name
                    + "] is not supported, expected [lowercase] or a definition in index.analysis.normalizer");
        }
        return Analyzers.getAnalyzer(reference.equals("lowercase") ? Analyzers.STANDARD : reference);
    }

    /** Returns the analyzer or normalizer, if its terms can take many times the memory of a value. */
    public @Nullable CustomAnalyzer findExpandingAnalyzer() {
        Analyzer analyzer =
                kind != FieldKind.TEXT && hasNormalizer() ? getNormalizer() : Analyzers.getAnalyzer(getAnalyzerName());
        return analyzer instanceof CustomAnalyzer custom && custom.isExpanding() ? custom : null;
    }

    /** Returns the term for {@code text} after the field's normalizer, if it has one. */
    public BytesRef normalizeTerm(String text) {
        return hasNormalizer() ? getNormalizer().normalize(name, text) : new BytesRef(text);
    }

    public boolean isCoercing() {
        return definition.path("coerce").asBoolean(true);
    }

    public String getAnalyzerName() {
        return definition.path("analyzer").asText(Analyzers.STANDARD);
    }

    public String getSearchAnalyzerName() {
        return definition.path("search_analyzer").asText(getAnalyzerName());
    }

    /** Returns the length, in UTF-16 code units, above which a keyword is ignored. */
    public int getIgnoreAbove() {
        return definition.path("ignore_above").asInt(Integer.MAX_VALUE);
    }

    /** Returns the number of positions between two values of a text field. */
    public int getPositionGap() {
        return definition.path("position_increment_gap").asInt(100);
    }

    /** Returns the text that is indexed in place of a JSON null. */
    public @Nullable String getNullValue() {
        return definition.path("null_value").asText(null);
    }

    /** Returns the value that a constant_keyword field has in every document. */
    public @Nullable String getConstantValue() {
        return typeName.equals("constant_keyword") ? definition.path("value").asText(null) : null;
    }

    public List<String> getCopyTargets() {
        return Mapping.readStrings(definition.path("copy_to"));
    }

    /** Rounds a value of a floating-point field to the precision that is indexed. */
    public double roundValue(double value) {
        return switch (typeName) {
            // A dynamic field has one zero, as it would if its type were an integer.
            case "float" -> kind == FieldKind.DOUBLE ? value + 0.0 : (float) value;
            case "half_float" -> Float.float16ToFloat(Float.floatToFloat16((float) value));
            case "scaled_float" -> {
                double scalingFactor = definition.get("scaling_factor").asDouble();
                yield Double.isFinite(value) ? Math.round(value * scalingFactor) / scalingFactor : value;
            }
            default -> value;
        };
    }
}
