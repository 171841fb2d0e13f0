package io.seqstore.search.query.parse;

import io.seqstore.search.index.SearchField;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.query.Queries;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.Token;
import io.seqstore.search.query.field.FieldQueries;
import io.seqstore.search.query.field.TermPatterns;
import io.seqstore.search.query.field.VariantQuery;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.automaton.Automaton;
import org.jspecify.annotations.Nullable;

/** What {@code query_string} and {@code simple_query_string} share: their options, and the queries for one term. */
record QueryStringOptions(
        String text,
        FieldPatterns defaultFields,
        BooleanClause.Occur operator,
        Predicate<QueryContext> leniency,
        boolean analyzeWildcard,
        @Nullable String minimumShouldMatch,
        Fuzziness fuzziness,
        float tieBreaker,
        ZoneId zone) {
    private static final int MAX_PARENTHESIS_COUNT = 512;
    private static final int MAX_TEXT_LENGTH = 256 * 1024;

    static QueryStringOptions parse(JsonFields fields, List<String> fieldPatterns, float tieBreaker) {
        String text = fields.requireString("query");
        // Both parsers recurse at each parenthesis.
        if (text.length() > MAX_TEXT_LENGTH
                || text.chars().filter(character -> character == '(').count() > MAX_PARENTHESIS_COUNT) {
            throw JsonFields.createError("[query] exceeds the limit of [" + MAX_TEXT_LENGTH + "] characters or of ["
                    + MAX_PARENTHESIS_COUNT + "] opening parentheses");
        }
        FieldPatterns defaultFields = new FieldPatterns(fieldPatterns);
        fields.ignoreKeys("auto_generate_synonyms_phrase_query", "max_determinized_states");
        Fuzziness.validateExpansionLimit(fields, "fuzzy_max_expansions", text.contains("~"));
        return new QueryStringOptions(
                text,
                defaultFields,
                MatchOptions.parseOperator(fields, "default_operator"),
                MatchOptions.parseLeniency(fields, defaultFields::selectsAllFields),
                fields.getBoolean("analyze_wildcard", false),
                fields.getString("minimum_should_match"),
                Fuzziness.parse(fields, "AUTO", "fuzzy_prefix_length", "fuzzy_transpositions"),
                tieBreaker,
                fields.getTimeZone());
    }

    /** Applies the character-level part of a field's analysis, such as lower-casing. */
    static String normalizeText(SearchField field, String term) {
        return (field.getKind() == FieldKind.TEXT
                        ? field.getSearchAnalyzer().normalize(field.getName(), term)
                        : field.normalizeTerm(term))
                .utf8ToString();
    }

    @Nullable
    Query combineFields(QueryContext context, FieldPatterns fields, String operand, VariantQuery factory) {
        return fields.combineFields(
                context,
                tieBreaker,
                operand,
                variants -> variants.combineQueries(operand, leniency.test(context), factory));
    }

    @Nullable
    Query createTextQuery(QueryContext context, FieldPatterns fields, String terms, boolean isPhrase, int slop) {
        MatchOptions options =
                new MatchOptions(isPhrase, slop, operator, null, fuzziness.withEditCount(0), leniency, zone);
        return fields.combineFields(
                context, tieBreaker, terms, variants -> TextQueries.createMatchQuery(variants, terms, options));
    }

    @Nullable
    Query createPatternQuery(
            QueryContext context,
            FieldPatterns fields,
            String type,
            String pattern,
            Function<String, Automaton> compiler) {
        Map<String, Automaton> compiledPatterns = new HashMap<>();
        Function<String, Automaton> automata = normalized -> compiledPatterns.computeIfAbsent(normalized, compiler);
        var _ = automata.apply(pattern); // An invalid pattern is an error even in a lenient query.

        return fields.combineFields(
                context,
                tieBreaker,
                type + pattern,
                variants -> FieldQueries.isVirtualField(variants.name())
                        ? FieldQueries.createPatternQuery(context, variants.name(), type, pattern, automata)
                        : variants.combineQueries(
                                type + pattern,
                                leniency.test(context),
                                field -> FieldQueries.matchPattern(
                                        context,
                                        field,
                                        type,
                                        automata.apply(FieldQueries.normalizePattern(
                                                type, pattern, text -> normalizeText(field, text))))));
    }

    @Nullable
    Query createPrefixQuery(QueryContext context, FieldPatterns fields, String prefix) {
        if (!analyzeWildcard || fields.patterns().stream().anyMatch(FieldQueries::isVirtualField)) {
            return createPatternQuery(
                    context, fields, "prefix", prefix, term -> TermPatterns.compilePrefix(term, false));
        }
        return combineFields(context, fields, "prefix" + prefix, field -> {
            List<Token> tokens = TextQueries.analyzeQueryText(context, field, prefix);
            if (tokens.isEmpty()) {
                return null;
            }
            List<Query> clauses = new ArrayList<>();
            tokens.subList(0, tokens.size() - 1).forEach(token -> clauses.add(field.newTermQuery(token.term())));
            clauses.add(FieldQueries.matchPattern(
                    context,
                    field,
                    "prefix",
                    TermPatterns.compilePrefix(tokens.getLast().term().utf8ToString(), false)));
            return Queries.combineClauses(clauses, operator);
        });
    }

    Query completeQuery(@Nullable Query query) {
        return query == null
                ? Queries.NONE
                : Queries.applyMinimumShouldMatch(Queries.completeNegation(query), minimumShouldMatch);
    }
}
