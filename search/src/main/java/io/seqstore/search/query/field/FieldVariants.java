package io.seqstore.search.query.field;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.query.Queries;
import io.seqstore.search.query.QueryContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * The variants of a queried field. A query matches in any of them, and fails if it fits none, or if the type of the field
 * cannot tell whether it matches.
 *
 * @param isProbe see {@link #toProbe}
 */
public record FieldVariants(QueryContext context, String name, List<SearchField> fields, boolean isProbe) {
    /** An untyped path also gets the kinds that it has in other shards, so that every shard reads the query alike. */
    public static FieldVariants resolve(QueryContext context, String name) {
        context.countClauses(1);
        context.recordQueriedName(name);
        FieldVariants variants = new FieldVariants(context, name, context.resolveVariants(name), false);
        return variants.isUntyped()
                ? ofUntypedPath(
                        context,
                        variants.fields.getFirst().getName(),
                        UntypedKinds.mergeKinds(context, variants.fields))
                : variants;
    }

    /** Strings are last. */
    static FieldVariants ofUntypedPath(QueryContext context, String name, Predicate<FieldKind> kinds) {
        return new FieldVariants(
                context,
                name,
                context.getView().getFields().createUntypedVariants(name, kinds).stream()
                        .sorted(Comparator.comparing(FieldQueries::isString))
                        .toList(),
                false);
    }

    /** Returns these untyped variants for {@link UntypedPathFilter}. Their queries record no errors. */
    FieldVariants toProbe() {
        return new FieldVariants(
                context, name, fields.stream().map(SearchField::removePrefix).toList(), true);
    }

    public boolean isUntyped() {
        return !fields.isEmpty() && fields.getFirst().isUntyped();
    }

    boolean isSecondaryString(SearchField field) {
        return FieldQueries.isString(field)
                && !FieldQueries.isString(fields.getFirst())
                && fields.getFirst().getMapping().isSearchable();
    }

    /**
     * Returns null if the operand has no terms.
     *
     * @param operand tells this query from others on the field, alike on every shard
     * @param lenient whether an operand that does not fit matches nothing instead of being an error
     */
    public @Nullable Query combineQueries(String operand, boolean lenient, VariantQuery factory) {
        rejectUnindexedMetadata();
        List<Query> queries = new ArrayList<>();
        List<SearchField> acceptingFields = new ArrayList<>();
        StoreException typeError = null;
        StoreException unknownMatch = null;
        for (SearchField field : fields.stream()
                .sorted(Comparator.comparing(this::isSecondaryString))
                .toList()) {
            try {
                Query query = isSecondaryString(field)
                        ? factory.createSecondaryQuery(
                                field, !acceptingFields.stream().allMatch(FieldQueries::isString))
                        : factory.createQuery(field);
                acceptingFields.add(field);
                if (query != null) {
                    queries.add(query);
                }
            } catch (StoreException error) {
                requireBadRequest(error);
                typeError = field.equals(fields.getFirst()) ? error : typeError;
                unknownMatch = error instanceof VariantQuery.UnknownMatchException ? error : unknownMatch;
                // Another variant or index can make the query valid.
                queries.add(lenient ? Queries.NONE : factory.createPartialQuery(field));
            }
        }
        if (!lenient && isProbe) {
            if (unknownMatch != null) {
                // Any value of such a kind can make the query an error.
                fields.stream()
                        .filter(field -> !FieldQueries.isString(field))
                        .forEach(field -> queries.add(field.newTermRangeQuery(null, null, true, true)));
            }
        } else if (!lenient && !fields.isEmpty()) {
            // No variant of an untyped path is its type, and a boolean lies in no range of numbers or dates.
            boolean isTypeRequired = typeError instanceof VariantQuery.UnknownMatchException
                    && !fields.getFirst().isUntyped()
                    && fields.getFirst().getKind() != FieldKind.BOOLEAN;
            // An operand that only strings accept can still denote a value of any other variant.
            if (!isTypeRequired
                    && unknownMatch != null
                    && !acceptingFields.isEmpty()
                    && acceptingFields.stream().allMatch(FieldQueries::isString)) {
                isTypeRequired = true;
                typeError = unknownMatch;
            }
            boolean isDate =
                    acceptingFields.stream().anyMatch(field -> field.getKind().isDate());
            recordOutcome(
                    operand, isDate ? null : operand, acceptingFields.isEmpty() || isTypeRequired ? typeError : null);
        }
        return fields.isEmpty() ? Queries.NONE : Queries.selectBestMatch(queries, 0);
    }

    /**
     * Matches any of {@code values}. Each variant receives those that fit it, and each value must fit some variant.
     *
     * @param validator throws status 400 if the value does not fit the variant
     */
    Query combineValues(
            List<JsonNode> values,
            BiConsumer<SearchField, JsonNode> validator,
            BiFunction<SearchField, List<JsonNode>, Query> factory) {
        rejectUnindexedMetadata();
        List<Query> queries = new ArrayList<>();
        Map<JsonNode, StoreException> errorsByValue = new LinkedHashMap<>();
        Set<JsonNode> nonDateValues = new LinkedHashSet<>(values);
        for (SearchField field : fields) {
            List<JsonNode> acceptedValues = new ArrayList<>();
            for (JsonNode value : values) {
                try {
                    field.requireSearchable();
                    validator.accept(field, value);
                    acceptedValues.add(value);
                    errorsByValue.remove(value);
                } catch (StoreException error) {
                    requireBadRequest(error);
                    if (field.equals(fields.getFirst())) {
                        errorsByValue.put(value, error);
                    }
                }
            }
            if (field.getKind().isDate()) {
                acceptedValues.forEach(nonDateValues::remove);
            }
            if (!acceptedValues.isEmpty()) {
                queries.add(factory.apply(field, acceptedValues));
            }
        }
        if (!fields.isEmpty()) {
            recordOutcome(
                    values.stream().map(JsonNode::asText).toList().toString(),
                    nonDateValues.stream().map(JsonNode::asText).toList().toString(),
                    errorsByValue.values().stream().findFirst().orElse(null));
        }
        return Objects.requireNonNullElse(Queries.selectBestMatch(queries, 0), Queries.NONE);
    }

    /**
     * A dynamic field that cannot hold a value has no document with it, so that error counts only if no index accepts the
     * value. That is not so for a date in the format of another index.
     *
     * @param nonDateOperand the part of {@code operand} that this index does not read as a date
     */
    private void recordOutcome(String operand, @Nullable String nonDateOperand, @Nullable StoreException error) {
        SearchField type = fields.getFirst();
        String use = "query " + operand.hashCode() + " on " + name;
        String nonDateUse =
                "non-date query " + (nonDateOperand == null ? "none" : nonDateOperand.hashCode()) + " on " + name;
        if (error == null) {
            context.getFieldErrors().recordValidUse(use);
            context.getFieldErrors().recordValidUse(nonDateUse);
        } else if (error instanceof VariantQuery.UnknownMatchException) {
            context.reportTypeError(type, "unanswerable " + use, error);
        } else if (!type.isUntyped()) {
            context.reportTypeError(type, type.getKind().isDate() ? nonDateUse : use, error);
        }
    }

    private void rejectUnindexedMetadata() {
        if (fields.isEmpty()) {
            FieldQueries.rejectUnindexedMetadata(context, name);
        }
    }

    public static void requireBadRequest(StoreException error) {
        if (error.getStatus() != 400) {
            throw error;
        }
    }
}
