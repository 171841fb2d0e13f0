package io.seqstore.search.query.field;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.LongArrayList;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.index.segment.CachedPatternQuery;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.query.Queries;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.value.ValueFormat;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.lucene.search.AutomatonQuery;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;

/** Creates the term-level queries. A query on a field with several variants matches in any of them. */
public final class FieldQueries {
    /** The transition table that one state becomes, after conversion to UTF-8. */
    static final long AUTOMATON_STATE_BYTES = 1024;

    // These include the text of every value of their types.
    private static final Automaton NUMBER_TEXTS = new RegExp("-?[0-9][0-9.]*").toAutomaton();
    private static final Automaton DATE_TEXTS = new RegExp("[0-9][-0-9TtZz:.+/ ]*").toAutomaton();
    private static final Automaton ADDRESS_TEXTS = new RegExp("[0-9a-f]*[.:][0-9a-f.:]*").toAutomaton();
    private static final Automaton BOOLEAN_TEXTS = new RegExp("true|false").toAutomaton();

    private static final Pattern WILDCARD_LITERAL = Pattern.compile("[^*?\\\\]+");

    private FieldQueries() {}

    static void rejectUnindexedMetadata(QueryContext context, String name) {
        if (MappedFields.isMetadataName(name) && context.getView().getField(name) == null) {
            throw StoreException.ofIllegalArgument("this type of query is not supported on [" + name + "]");
        }
    }

    private static Query createQuery(QueryContext context, String name, String operand, VariantQuery factory) {
        return requireNonNull(FieldVariants.resolve(context, name).combineQueries(operand, false, factory));
    }

    public static boolean isString(SearchField field) {
        return field.getKind() == FieldKind.TEXT || field.getKind() == FieldKind.KEYWORD;
    }

    /** Returns whether the field can be queried although it is not in the search index. */
    public static boolean isVirtualField(String name) {
        return name.equals("_id") || name.equals("_index");
    }

    public static Query createTermQuery(QueryContext context, String name, JsonNode value) {
        return isVirtualField(name)
                ? createTermsQuery(context, name, List.of(value))
                : createQuery(
                        context,
                        name,
                        value.asText(),
                        createEqualityQuery(
                                context, value, field -> matchValue(context, field, value, ZoneOffset.UTC)));
    }

    /** Only strings and booleans have a case, so the other variants match as in a plain term query. */
    public static Query createCaseInsensitiveQuery(
            QueryContext context, String name, JsonNode value, Function<String, Automaton> compiler) {
        return isVirtualField(name)
                ? createPatternQuery(context, name, "term", value.asText(), compiler)
                : createQuery(
                        context,
                        name,
                        "term" + value.asText(),
                        createEqualityQuery(
                                context,
                                value,
                                field -> isString(field)
                                        ? matchPattern(
                                                context,
                                                field,
                                                "term",
                                                compiler.apply(field.normalizeTerm(value.asText())
                                                        .utf8ToString()))
                                        : matchValue(context, field, foldBooleanCase(field, value), ZoneOffset.UTC)));
    }

    public static JsonNode foldBooleanCase(SearchField field, JsonNode value) {
        return field.getKind() == FieldKind.BOOLEAN
                ? TextNode.valueOf(value.asText().toLowerCase(Locale.ROOT))
                : value;
    }

    private static VariantQuery createEqualityQuery(
            QueryContext context, JsonNode value, Function<SearchField, Query> factory) {
        return new VariantQuery() {
            @Override
            public Query createQuery(SearchField field) {
                return factory.apply(field);
            }

            @Override
            public Query createSecondaryQuery(SearchField field, boolean isTypedOperand) {
                return addNumericStrings(context, field, List.of(value), factory.apply(field));
            }
        };
    }

    /** Makes {@code query} match a numeric string of {@code field} if, and only if, it is the same number as one of {@code values}. */
    static Query addNumericStrings(QueryContext context, SearchField field, List<JsonNode> values, Query query) {
        return addNumericStrings(
                context,
                field,
                values,
                values.stream()
                        .map(value -> field.normalizeTerm(value.asText()))
                        .toList(),
                query);
    }

    /** @param terms those that {@code query} looks up */
    public static Query addNumericStrings(
            QueryContext context, SearchField field, List<JsonNode> values, List<BytesRef> terms, Query query) {
        if (values.stream().noneMatch(NumericStringsQuery::isNumber)) {
            return query;
        }
        return new DisjunctionMaxQuery(
                List.of(
                        field.hasNumericMarkers()
                                ? NumericStringsQuery.excludeNumericTokens(context, field, terms, query)
                                : query,
                        NumericStringsQuery.matchValues(context, field, values)),
                0);
    }

    public static Query createTermsQuery(QueryContext context, String name, List<JsonNode> values) {
        List<String> texts = values.stream().map(JsonNode::asText).toList();
        return switch (name) {
            case "_id" -> context.getView().newIdsQuery(texts);
            case "_index" -> context.createIndexQuery(indexName -> Wildcards.matchesAny(texts, indexName));
            default -> {
                FieldVariants variants = FieldVariants.resolve(context, name);
                yield variants.combineValues(
                        values, (field, value) -> validateValue(context, field, value), (field, accepted) -> {
                            Query query = isString(field)
                                    ? matchStrings(context, field, accepted)
                                    : matchValues(context, field, accepted);
                            return variants.isSecondaryString(field)
                                    ? addNumericStrings(context, field, accepted, query)
                                    : query;
                        });
            }
        };
    }

    private static void validateValue(QueryContext context, SearchField field, JsonNode value) {
        if (field.getKind().isNumeric()) {
            var _ = NumericRange.resolve(context, field, RangeBounds.ofValue(value, ZoneOffset.UTC));
        } else if (field.getKind() == FieldKind.IP) {
            var _ = matchAddress(context, field, value.asText());
        }
    }

    private static Query matchStrings(QueryContext context, SearchField field, List<JsonNode> values) {
        Set<BytesRef> terms = values.stream()
                .map(value -> field.normalizeTerm(value.asText()))
                .collect(Collectors.toSet());
        return new BudgetedTermsQuery(field.newTermsQuery(terms), context);
    }

    /** A value can stand for a range: an address block, or a date without a time. */
    private static Query matchValues(QueryContext context, SearchField field, List<JsonNode> values) {
        List<Query> queries = new ArrayList<>();
        LongArrayList numbers = new LongArrayList();
        List<BytesRef> addresses = new ArrayList<>();
        for (JsonNode value : values) {
            if (field.getKind().isNumeric()) {
                NumericRange range = NumericRange.resolve(context, field, RangeBounds.ofValue(value, ZoneOffset.UTC));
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

    public static Query matchValue(QueryContext context, SearchField field, JsonNode value, ZoneId zone) {
        if (field.getKind().isNumeric()) {
            return NumericRange.resolve(context, field, RangeBounds.ofValue(value, zone))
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

    public static Query createRangeQuery(QueryContext context, String name, RangeBounds bounds) {
        return bounds.lower() == null && bounds.upper() == null
                ? ExistsQueries.createQuery(context, name)
                : createQuery(context, name, bounds.toString(), new RangeQuery(context, _ -> bounds, false));
    }

    /** @param compiler receives {@code pattern} after the field's normalizer */
    public static Query createPatternQuery(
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
    public static String normalizePattern(String queryType, String pattern, UnaryOperator<String> normalizer) {
        return queryType.equals("wildcard")
                ? WILDCARD_LITERAL
                        .matcher(pattern)
                        .replaceAll(literal -> Matcher.quoteReplacement(normalizer.apply(literal.group())))
                : normalizer.apply(pattern);
    }

    public static Query matchPattern(QueryContext context, SearchField field, String queryType, Automaton automaton) {
        if (!isString(field)) {
            StoreException error = new StoreException(
                    400,
                    "query_shard_exception",
                    "Can only use " + queryType + " queries on keyword and text fields - not on [" + field.getName()
                            + "] which is of type [" + field.getMapping().typeName() + "]");
            Automaton texts = switch (field.getKind()) {
                case DATE, DATE_NANOS -> DATE_TEXTS;
                case IP -> ADDRESS_TEXTS;
                case BOOLEAN -> BOOLEAN_TEXTS;
                default -> NUMBER_TEXTS;
            };
            throw Operations.isEmpty(Operations.intersection(automaton, texts))
                    ? error
                    : new VariantQuery.UnknownMatchException(error);
        }
        AutomatonQuery pattern = compileAutomaton(context, field, automaton);
        return new CachedPatternQuery(pattern, new BudgetedTermsQuery(pattern, context));
    }

    /** Compiling takes longer than searching a small shard. */
    private static AutomatonQuery compileAutomaton(QueryContext context, SearchField field, Automaton automaton) {
        record PatternKey(String indexedName, BytesRef termPrefix, BytesRef digest) {}
        field.requireSearchable();
        PatternKey key = new PatternKey(
                field.getIndexedName(),
                field.toIndexedTerm(new BytesRef()),
                CachedPatternQuery.computeDigest(automaton));
        long byteCount = AUTOMATON_STATE_BYTES * automaton.getNumStates();
        AutomatonQuery shared = context.getTask()
                .findOrShareValue(key, AutomatonQuery.class, byteCount, () -> field.newAutomatonQuery(automaton));
        if (shared != null) {
            return shared;
        }
        context.reserveBytes(byteCount);
        return field.newAutomatonQuery(automaton);
    }
}
