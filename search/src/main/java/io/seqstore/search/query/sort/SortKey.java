package io.seqstore.search.query.sort;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.value.FieldFormat;
import io.seqstore.search.value.FieldTypes;
import io.seqstore.search.value.TypedValue;
import io.seqstore.search.value.ValueType;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One element of {@code sort}.
 *
 * @param missingValue replaces an absent value; if null, such documents are first or last
 * @param mode selects one of a document's values: min, max, sum, avg or median
 * @param unmappedType the type if no index has the field; null makes that an error
 * @param numericType the type that the request gives to the sort values
 * @param isInternal whether no client sees the sort values or pages by them. They then need no common type, an extreme differs from an
 *     absent value, and a field that cannot be sorted counts as absent.
 */
public record SortKey(
        String name,
        boolean descending,
        boolean missingFirst,
        @Nullable JsonNode missingValue,
        String mode,
        @Nullable ValueType unmappedType,
        @Nullable ValueType numericType,
        @Nullable String datePattern,
        boolean isInternal) {
    public static final String SHARD_DOCUMENT = "_shard_doc";
    static final String SCORE = "_score";

    static SortKey parse(String name, JsonNode definition) {
        JsonFields fields = new JsonFields("sort", definition);
        if (Set.of("_script", "_geo_distance").contains(name)) {
            throw JsonFields.createError("[sort] does not support [" + name + "]");
        }
        boolean isScore = name.equals(SCORE);
        boolean descending = (isScore
                        ? fields.getChoice("order", "desc", "asc")
                        : fields.getChoice("order", "asc", "desc"))
                .equals("desc");
        String missing = fields.getString("missing", "_last");
        String unmappedType = isScore ? "float" : fields.getString("unmapped_type", "");
        SortKey key = new SortKey(
                name,
                descending,
                missing.equals("_first"),
                missing.equals("_first") || missing.equals("_last") ? null : fields.getScalar("missing"),
                fields.getChoice(
                        "mode", descending ? "max" : "min", descending ? "min" : "max", "sum", "avg", "median"),
                unmappedType.isEmpty() ? null : parseType(unmappedType),
                fields.getNode("numeric_type") == null
                        ? null
                        : parseType(fields.getChoice("numeric_type", "long", "double", "date", "date_nanos")),
                fields.getString("format"),
                /* isInternal= */ false);
        fields.rejectUnreadKeys();
        return key;
    }

    SortKey toInternal() {
        return new SortKey(
                name, descending, missingFirst, missingValue, mode, unmappedType, numericType, datePattern, true);
    }

    private static ValueType parseType(String typeName) {
        return FieldFormat.ofField(new SearchField(MappedFields.createField("sort", typeName)))
                .type();
    }

    public boolean isScore() {
        return name.equals(SCORE);
    }

    /** Returns whether the key is the indexing order; see {@link DocumentPositions}. */
    public boolean isDocumentOrder() {
        return name.equals("_doc") || name.equals(SHARD_DOCUMENT);
    }

    String getField() {
        return isDocumentOrder() ? "_seq_no" : name;
    }

    /** Returns the type in which responses show the sort values, and in which requests give them. */
    ValueType resolveType(FieldTypes types) {
        ValueType type = numericType != null || isInternal ? numericType : types.findSortType(getField());
        return type != null ? type : Objects.requireNonNullElse(unmappedType, ValueType.STRING);
    }

    boolean isMissingHighest() {
        return missingFirst == descending;
    }

    int compareValues(@Nullable TypedValue left, @Nullable TypedValue right) {
        return TypedValue.compareOptional(left, right, descending, missingFirst);
    }
}
