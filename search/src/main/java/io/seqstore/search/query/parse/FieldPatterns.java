package io.seqstore.search.query.parse;

import io.seqstore.search.index.SearchField;
import io.seqstore.search.query.Queries;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.field.ClauseOutcome;
import io.seqstore.search.query.field.FieldQueries;
import io.seqstore.search.query.field.FieldVariants;
import io.seqstore.search.query.field.UntypedPathsQuery;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** The fields of a multi-field query: names or patterns, each with an optional boost as in {@code title^2}. */
record FieldPatterns(List<String> patterns) {
    /** Queries on all fields are lenient by default. */
    boolean selectsAllFields(QueryContext context) {
        return resolvePatterns(context).stream().anyMatch(FieldPatterns::isAllFields);
    }

    private static boolean isAllFields(String pattern) {
        return pattern.equals("*") || pattern.startsWith("*^");
    }

    private static float parseBoost(String pattern) {
        int separator = pattern.indexOf('^');
        return separator < 0 ? 1 : Float.parseFloat(pattern.substring(separator + 1));
    }

    private Map<String, Float> resolveBoosts(QueryContext context) {
        Map<String, Float> boosts = new LinkedHashMap<>();
        for (String pattern : resolvePatterns(context)) {
            String[] parts = pattern.split("\\^", 2);
            for (String name : context.expandFieldPattern(parts[0])) {
                // All fields include the full path of each short name.
                if (isAllFields(pattern) && context.getView().getCatalog().isShortName(name)) {
                    continue;
                }
                List<SearchField> variants = context.resolveVariants(name);
                SearchField field = variants.isEmpty() ? null : variants.getFirst();
                if (field == null
                        ? FieldQueries.isVirtualField(name)
                        : (field.getMapping().isSearchable() || name.equals(parts[0]))) {
                    boosts.merge(name, parseBoost(pattern), (left, right) -> left * right);
                }
            }
        }
        return boosts;
    }

    /** Without patterns, {@code index.query.default_field} applies. */
    List<String> resolvePatterns(QueryContext context) {
        return !patterns.isEmpty()
                ? patterns
                : List.of(context.getIndex()
                        .settings()
                        .getValues()
                        .getOrDefault("index.query.default_field", "*")
                        .split(","));
    }

    /**
     * Returns null if {@code factory} does for every field of the index, which means that the text has no terms.
     *
     * @param operand tells this query from others on these fields, alike on every shard
     */
    @Nullable
    Query combineFields(
            QueryContext context, float tieBreaker, String operand, Function<FieldVariants, @Nullable Query> factory) {
        return combineFields(context, tieBreaker, operand, false, factory);
    }

    /** @param matchesAllWithoutTerms whether a field for which {@code termsFactory} returns null matches all documents */
    @Nullable
    Query combineFields(
            QueryContext context,
            float tieBreaker,
            String operand,
            boolean matchesAllWithoutTerms,
            Function<FieldVariants, @Nullable Query> termsFactory) {
        Function<FieldVariants, @Nullable Query> factory = matchesAllWithoutTerms
                ? variants -> Objects.requireNonNullElse(termsFactory.apply(variants), Queries.ALL)
                : termsFactory;
        boolean matchesAll = false;
        List<Query> queries = new ArrayList<>();
        boolean selectsAllFields = selectsAllFields(context);
        ClauseOutcome typedOutcome = ClauseOutcome.NO_FIELD;
        ClauseOutcome untypedOutcome = ClauseOutcome.NO_FIELD;
        for (Map.Entry<String, Float> entry : resolveBoosts(context).entrySet()) {
            List<SearchField> fields = context.resolveVariants(entry.getKey());
            Supplier<@Nullable Query> builder = () -> factory.apply(FieldVariants.resolve(context, entry.getKey()));
            Query query =
                    selectsAllFields && !hasValues(context, fields) ? reduceQuery(context, builder) : builder.get();
            if (!fields.isEmpty() && fields.getFirst().isUntyped()) {
                untypedOutcome = untypedOutcome.addQuery(query);
            } else {
                typedOutcome = typedOutcome.addQuery(query);
            }
            matchesAll |= Queries.ALL.equals(query);
            // Two queries make a disjunction, to which minimum_should_match does not apply, whatever a shard's values.
            if (query != null && (queries.size() < 2 || !query.equals(Queries.NONE))) {
                queries.add(Queries.applyBoost(query, entry.getValue()));
            }
        }
        ClauseOutcome outcome = typedOutcome;
        if (context.getView().getCatalog().isLimitReached()) {
            String clause = context.getIndex().name() + "#" + patterns + "#" + operand;
            boolean hasMatchAllPath = matchesAll;
            if (selectsAllFields) {
                UntypedPathsQuery query = new UntypedPathsQuery(context, tieBreaker, factory);
                hasMatchAllPath = matchesAll || (matchesAllWithoutTerms && query.findMatchAllPath());
                for (String pattern : resolvePatterns(context)) {
                    if (isAllFields(pattern)) {
                        queries.add(Queries.applyBoost(query, parseBoost(pattern)));
                    }
                }
                // Release 0.3.0 keeps such a clause, and does not report its paths.
                untypedOutcome = outcome == ClauseOutcome.KEPT || context.hasPreviousRelease()
                        ? ClauseOutcome.KEPT
                        : query.findOutcome();
            }
            if (matchesAllWithoutTerms
                    && context.getFieldTypes().mergePresence("_untyped_match_all#" + clause, hasMatchAllPath)
                    && !matchesAll) {
                queries.add(Queries.ALL);
            }
            outcome = outcome.mergeUntypedOutcomes(context, clause, untypedOutcome);
        }
        return outcome == ClauseOutcome.DROPPED
                ? null
                : Objects.requireNonNullElse(Queries.selectBestMatch(queries, tieBreaker), Queries.NONE);
    }

    /** A virtual field has no {@code variants}. */
    private static boolean hasValues(QueryContext context, List<SearchField> variants) {
        return variants.isEmpty()
                || context.getSearcher().getLeafContexts().stream()
                        .map(segment -> segment.reader().getFieldInfos())
                        .anyMatch(infos ->
                                variants.stream().anyMatch(field -> infos.fieldInfo(field.getIndexedName()) != null));
    }

    /**
     * Returns an equivalent without clauses for a field without values. A mapping such as that of ECS has more fields than
     * a query may have clauses. The query is still built, so that its errors and stop words are alike on every shard.
     */
    private static @Nullable Query reduceQuery(QueryContext context, Supplier<@Nullable Query> builder) {
        AtomicReference<@Nullable Query> result = new AtomicReference<>();
        context.runTemporaryQueries(() -> result.set(builder.get()));
        Query query = result.get();
        return query == null || query.equals(Queries.ALL) ? query : Queries.NONE;
    }
}
