package io.seqstore.search.query.sort;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.mapping.FieldCatalog;
import io.seqstore.search.query.FieldFormat;
import io.seqstore.search.query.JsonFields;
import io.seqstore.search.query.TypedValue;
import io.seqstore.search.query.ValueType;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One element of {@code sort}.
 *
 * @param missingValue replaces an absent value; if null, such documents are first or last
 * @param mode selects one of a document's values: min, max, sum, avg or median
 * @param allowsUnmapped whether the search succeeds although no shard has the field
 * @param widensFloats whether floats are written and parsed as doubles; see {@link HitOrder#resolveTypes}
 */
public record SortKey(
        String field,
        boolean descending,
        boolean missingFirst,
        @Nullable JsonNode missingValue,
        String mode,
        boolean allowsUnmapped,
        ValueType unmappedType,
        @Nullable String datePattern,
        boolean widensFloats) {
    static final String WIDEN_FLOATS = "_widen_floats";
    static final String SCORE = "_score";

    static SortKey parse(String name, JsonNode definition) {
        JsonFields fields = new JsonFields("sort", definition);
        if (Set.of("_script", "_geo_distance", "_shard_doc").contains(name)) {
            throw JsonFields.createError("[sort] does not support [" + name + "]");
        }
        boolean isScore = name.equals(SCORE);
        boolean descending = (isScore
                        ? fields.getChoice("order", "desc", "asc")
                        : fields.getChoice("order", "asc", "desc"))
                .equals("desc");
        String missing = fields.getString("missing", "_last");
        String unmappedType = fields.getString("unmapped_type", "");
        // The sequence number is the indexing order, and is the same on every copy.
        SortKey key = new SortKey(
                name.equals("_doc") ? "_seq_no" : name,
                descending,
                missing.equals("_first"),
                missing.equals("_first") || missing.equals("_last") ? null : fields.getScalar("missing"),
                fields.getChoice(
                        "mode", descending ? "max" : "min", descending ? "min" : "max", "sum", "avg", "median"),
                isScore || !unmappedType.isEmpty(),
                unmappedType.isEmpty()
                        ? ValueType.STRING
                        : FieldFormat.ofField(new SearchField(FieldCatalog.createField(name, unmappedType)))
                                .type(),
                fields.getString("format"),
                fields.getChoice(WIDEN_FLOATS, "false", "true").equals("true"));
        fields.rejectUnreadKeys();
        return key;
    }

    public boolean isScore() {
        return field.equals(SCORE);
    }

    /** Names the field use by which a shard reports the type of its values. */
    String getTypeUse(ValueType type) {
        return type + " sort by " + field;
    }

    /** Names the field use by which a shard without the field reports that it parsed {@link #missingValue}. */
    String getAssumedTypeUse() {
        return "untyped sort by " + field;
    }

    boolean isMissingHighest() {
        return missingFirst == descending;
    }

    /**
     * Without a format, milliseconds and nanoseconds are both plain numbers in {@code search_after}, so they are ordered as
     * plain numbers, as in Elasticsearch.
     */
    private @Nullable TypedValue toComparedValue(@Nullable TypedValue value) {
        return value != null && value.type() == ValueType.DATE_NANOS && datePattern == null
                ? TypedValue.ofNumber(ValueType.DATE, value.number())
                : value;
    }

    int compareValues(@Nullable TypedValue left, @Nullable TypedValue right) {
        return TypedValue.compareOptional(toComparedValue(left), toComparedValue(right), descending, missingFirst);
    }
}
