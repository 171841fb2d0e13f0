package io.seqstore.search.query;

import io.seqstore.search.index.SearchField;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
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
                SearchField field = context.getView().getField(name);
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
        List<Query> queries = new ArrayList<>();
        ClauseOutcome typedOutcome = ClauseOutcome.NO_FIELD;
        ClauseOutcome untypedOutcome = ClauseOutcome.NO_FIELD;
        for (Map.Entry<String, Float> entry : resolveBoosts(context).entrySet()) {
            FieldVariants variants = FieldVariants.resolve(context, entry.getKey());
            Query query = factory.apply(variants);
            if (variants.isUntyped()) {
                untypedOutcome = untypedOutcome.addQuery(query);
            } else {
                typedOutcome = typedOutcome.addQuery(query);
            }
            if (query != null) {
                queries.add(Queries.applyBoost(query, entry.getValue()));
            }
        }
        ClauseOutcome outcome = typedOutcome;
        if (context.getView().getCatalog().isLimitReached()) {
            String clause = context.getIndex().name() + "#" + patterns + "#" + operand;
            if (selectsAllFields(context)) {
                UntypedPathsQuery query = new UntypedPathsQuery(context, clause, tieBreaker, factory);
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
            outcome = outcome.mergeUntypedOutcomes(context.getFieldTypes(), clause, untypedOutcome);
        }
        return outcome == ClauseOutcome.DROPPED
                ? null
                : Objects.requireNonNullElse(Queries.selectBestMatch(queries, tieBreaker), Queries.NONE);
    }
}
