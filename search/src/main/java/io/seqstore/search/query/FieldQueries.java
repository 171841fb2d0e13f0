package io.seqstore.search.query;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.LongArrayList;
import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.index.ViewFields;
import io.seqstore.search.index.segment.CachedPatternQuery;
import io.seqstore.search.mapping.FieldCatalog;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.KeyedFields;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.search.AutomatonQuery;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.jspecify.annotations.Nullable;

/** Creates the term-level queries. A query on a field with several variants matches in any of them. */
public final class FieldQueries {
    /** The transition table that one state becomes, after conversion to UTF-8. */
    private static final long AUTOMATON_STATE_BYTES = 1024;

    private static final Pattern WILDCARD_LITERAL = Pattern.compile("[^*?\\\\]+");

    private FieldQueries() {}

    /**
     * @param operand tells this query from others on the field, alike on every shard
     * @param lenient whether a value that does not fit the field matches nothing instead of being an error
     * @param factory throws status 400 if the value does not fit, and returns null if it has no terms
     */
    static @Nullable Query combineVariants(
            QueryContext context,
            String name,
            String operand,
            boolean lenient,
            Function<SearchField, @Nullable Query> factory) {
        context.countClauses(1);
        List<SearchField> variants = context.getView().getFieldVariants(name);
        rejectUnindexedMetadata(context, name);
        String use = "query " + operand.hashCode() + " on " + name;
        List<Query> queries = new ArrayList<>();
        List<StoreException> errors = new ArrayList<>();
        for (SearchField field : variants) {
            try {
                Query query = factory.apply(field);
                if (query != null) {
                    queries.add(query);
                }
            } catch (StoreException error) {
                if (error.getStatus() != 400) {
                    throw error;
                }
                errors.add(error);
                queries.add(Queries.NONE);
            }
        }
        // The variants of an untyped path differ between shards, so no value is an error for it.
        if (!lenient && !variants.isEmpty() && !variants.getFirst().isUntyped()) {
            if (errors.size() == variants.size()) {
                context.reportTypeError(variants.getFirst(), use, errors.getFirst());
            } else {
                context.getFieldErrors().recordValidUse(use);
            }
        }
        return variants.isEmpty() ? Queries.NONE : Queries.selectBestMatch(queries, 0);
    }

    private static void rejectUnindexedMetadata(QueryContext context, String name) {
        if (FieldCatalog.isMetadataName(name) && context.getView().getField(name) == null) {
            throw StoreException.ofIllegalArgument("this type of query is not supported on [" + name + "]");
        }
    }

    private static Query createQuery(
            QueryContext context, String name, String operand, Function<SearchField, @Nullable Query> factory) {
        return requireNonNull(combineVariants(context, name, operand, false, factory));
    }

    static boolean isString(SearchField field) {
        return field.getKind() == FieldKind.TEXT || field.getKind() == FieldKind.KEYWORD;
    }

    /** Returns whether the field can be queried although it is not in the search index. */
    static boolean isVirtualField(String name) {
        return name.equals("_id") || name.equals("_index");
    }

    /** Matches documents with a value in a field that {@code pattern} matches, or in a field below that object. */
    public static Query createExistsQuery(QueryContext context, String pattern) {
        if (isVirtualField(pattern)) {
            return Queries.ALL;
        }
        rejectUnindexedMetadata(context, pattern);
        ViewFields fields = context.getView().getFields();
        List<Query> queries = Stream.concat(
                        streamFields(fields, pattern),
                        streamFields(fields, pattern + ".*")
                                .filter(field -> !fields.catalog().isMultiField(field.getMapping())
                                        && !Wildcards.matches(pattern, field.getName())))
                .filter(field ->
                        field.getMapping().isSearchable() || field.getName().equals(pattern))
                .map(SearchField::newExistsQuery)
                .collect(Collectors.toCollection(ArrayList::new));
        for (SearchField paths : fields.listPathFields()) {
            String escaped = TermPatterns.escapeWildcard(pattern).replace("\\*", "*");
            for (String pathPattern :
                    Wildcards.isPattern(pattern) ? List.of(escaped, escaped + ".*") : List.of(escaped + ".*")) {
                queries.add(matchPattern(context, paths, "exists", TermPatterns.compileWildcard(pathPattern, false)));
            }
        }
        return new ConstantScoreQuery(Queries.combineClauses(queries, BooleanClause.Occur.SHOULD));
    }

    private static Stream<SearchField> streamFields(ViewFields fields, String pattern) {
        return (Wildcards.isPattern(pattern) ? fields.expandPattern(pattern) : List.of(pattern))
                .stream().flatMap(name -> fields.getVariants(name).stream());
    }

    static Query createTermQuery(QueryContext context, String name, JsonNode value) {
        return isVirtualField(name)
                ? createTermsQuery(context, name, List.of(value))
                : createQuery(
                        context, name, value.asText(), field -> matchValue(context, field, value, ZoneOffset.UTC));
    }

    static Query createTermsQuery(QueryContext context, String name, List<JsonNode> values) {
        List<String> texts = values.stream().map(JsonNode::asText).toList();
        return switch (name) {
            case "_id" -> context.getView().newIdsQuery(texts);
            case "_index" -> context.createIndexQuery(indexName -> Wildcards.matchesAny(texts, indexName));
            default ->
                createQuery(
                        context,
                        name,
                        texts.toString(),
                        field -> isString(field)
                                ? matchStrings(context, field, texts)
                                : matchValues(context, field, values));
        };
    }

    private static Query matchStrings(QueryContext context, SearchField field, List<String> texts) {
        Set<BytesRef> terms = texts.stream().map(field::normalizeTerm).collect(Collectors.toSet());
        return new BudgetedTermsQuery(field.newTermsQuery(terms), context);
    }

    /** A value can stand for a range: an address block, or a date without a time. */
    private static Query matchValues(QueryContext context, SearchField field, List<JsonNode> values) {
        List<Query> queries = new ArrayList<>();
        LongArrayList numbers = new LongArrayList();
        List<BytesRef> addresses = new ArrayList<>();
        for (JsonNode value : values) {
            if (field.getKind().isNumeric()) {
                NumericRange range =
                        NumericRange.resolve(field, RangeBounds.ofValue(value, ZoneOffset.UTC), context.getNowMillis());
                if (range.lower() == range.upper()) {
                    numbers.add(range.lower());
                } else {
                    queries.add(range.toQuery(context, field));
                }
            } else if (value.asText().contains("/")) {
                queries.add(matchAddress(context, field, value.asText()));
            } else {
                addresses.add(ValueFormat.ofField(field, null, ZoneOffset.UTC).parseAddress(value.asText()));
            }
        }
        queries.add(
                field.getKind().isNumeric()
                        ? field.newLongSetQuery(numbers.toArray())
                        : new BudgetedTermsQuery(field.newTermsQuery(addresses), context));
        return new ConstantScoreQuery(Queries.combineClauses(queries, BooleanClause.Occur.SHOULD));
    }

    static Query matchValue(QueryContext context, SearchField field, JsonNode value, ZoneId zone) {
        if (field.getKind().isNumeric()) {
            return NumericRange.resolve(field, RangeBounds.ofValue(value, zone), context.getNowMillis())
                    .toQuery(context, field);
        }
        return field.getKind() == FieldKind.IP
                ? matchAddress(context, field, value.asText())
                : field.newTermQuery(field.normalizeTerm(value.asText()));
    }

    /** Matches one address, or a block in CIDR notation. */
    private static Query matchAddress(QueryContext context, SearchField field, String text) {
        ValueFormat format = ValueFormat.ofField(field, null, ZoneOffset.UTC);
        String[] parts = text.split("/", 2);
        BytesRef first = format.parseAddress(parts[0]);
        if (parts.length == 1) {
            return field.newTermQuery(first);
        }
        int addressBits = text.contains(":") ? 128 : 32;
        int hostBits = parts[1].matches("\\d{1,3}") ? addressBits - Integer.parseInt(parts[1]) : -1;
        if (hostBits < 0) {
            throw format.createParseError(text, null);
        }
        BytesRef last = BytesRef.deepCopyOf(first);
        for (int bit = 0; bit < hostBits; bit++) {
            first.bytes[first.length - 1 - bit / 8] &= (byte) ~(1 << (bit % 8));
            last.bytes[first.length - 1 - bit / 8] |= (byte) (1 << (bit % 8));
        }
        return new BudgetedTermsQuery(field.newTermRangeQuery(first, last, true, true), context);
    }

    static Query createRangeQuery(QueryContext context, String name, RangeBounds bounds) {
        return bounds.lower() == null && bounds.upper() == null
                ? createExistsQuery(context, name)
                : createQuery(context, name, bounds.toString(), field -> matchRange(context, field, bounds));
    }

    static Query matchRange(QueryContext context, SearchField field, RangeBounds bounds) {
        if (field.getKind().isNumeric()) {
            return NumericRange.resolve(field, bounds, context.getNowMillis()).toQuery(context, field);
        }
        // Comparing a number or a date with text that only shares its path would add false matches.
        if (isSecondaryText(context, field) && (bounds.isNumeric() || bounds.isDate())) {
            return Queries.NONE;
        }
        BytesRef lower = encodeBound(context, field, bounds.lower());
        BytesRef upper = encodeBound(context, field, bounds.upper());
        return new BudgetedTermsQuery(
                field.newTermRangeQuery(lower, upper, bounds.includesLower(), bounds.includesUpper()), context);
    }

    private static boolean isSecondaryText(QueryContext context, SearchField field) {
        if (field.isUntyped() || field.getMapping().equals(KeyedFields.UNTYPED_TEXT)) {
            return field.getKind() == FieldKind.TEXT;
        }
        List<FieldMapping> variants = context.getView().getCatalog().getVariants(field.getName());
        return !variants.isEmpty() && variants.getFirst().kind().isNumeric();
    }

    private static @Nullable BytesRef encodeBound(QueryContext context, SearchField field, @Nullable JsonNode bound) {
        if (bound == null) {
            return null;
        }
        context.reserveBytes(AUTOMATON_STATE_BYTES * bound.asText().length());
        return field.getKind() == FieldKind.IP
                ? ValueFormat.ofField(field, null, ZoneOffset.UTC).parseAddress(bound.asText())
                : field.normalizeTerm(bound.asText());
    }

    /** @param compiler receives {@code pattern} after the field's normalizer */
    static Query createPatternQuery(
            QueryContext context, String name, String queryType, String pattern, Function<String, Automaton> compiler) {
        if (name.equals("_index")) {
            Automaton automaton = compiler.apply(pattern);
            return context.createIndexQuery(indexName -> Operations.run(automaton, indexName));
        }

        return createQuery(
                context,
                name,
                queryType + pattern,
                field -> matchPattern(
                        context,
                        field,
                        queryType,
                        compiler.apply(normalizePattern(
                                queryType,
                                pattern,
                                text -> field.normalizeTerm(text).utf8ToString()))));
    }

    /** The operators of a wildcard pattern are not passed to {@code normalizer}, which could remove them. */
    static String normalizePattern(String queryType, String pattern, UnaryOperator<String> normalizer) {
        return queryType.equals("wildcard")
                ? WILDCARD_LITERAL
                        .matcher(pattern)
                        .replaceAll(literal -> Matcher.quoteReplacement(normalizer.apply(literal.group())))
                : normalizer.apply(pattern);
    }

    static Query matchPattern(QueryContext context, SearchField field, String queryType, Automaton automaton) {
        if (!isString(field)) {
            throw new StoreException(
                    400,
                    "query_shard_exception",
                    "Can only use " + queryType + " queries on keyword and text fields - not on [" + field.getName()
                            + "] which is of type [" + field.getMapping().typeName() + "]");
        }
        context.reserveBytes(AUTOMATON_STATE_BYTES * automaton.getNumStates());
        AutomatonQuery pattern = field.newAutomatonQuery(automaton);
        return new CachedPatternQuery(pattern, new BudgetedTermsQuery(pattern, context));
    }
}
