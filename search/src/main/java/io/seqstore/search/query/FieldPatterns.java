package io.seqstore.search.query;

import io.seqstore.search.index.SearchField;
import io.seqstore.search.mapping.KeyedFields;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** The fields of a multi-field query: names or patterns, each with an optional boost as in {@code title^2}. */
record FieldPatterns(List<String> patterns) {
    /** Queries on all fields are lenient by default. */
    boolean selectsAllFields(QueryContext context) {
        return resolvePatterns(context).stream().anyMatch(pattern -> pattern.equals("*") || pattern.startsWith("*^"));
    }

    private Map<String, Float> resolveBoosts(QueryContext context) {
        Map<String, Float> boosts = new LinkedHashMap<>();
        for (String pattern : resolvePatterns(context)) {
            String[] parts = pattern.split("\\^", 2);
            float boost = parts.length == 1 ? 1 : Float.parseFloat(parts[1]);
            for (String name : context.expandFieldPattern(parts[0])) {
                SearchField field = context.getView().getField(name);
                if (field == null
                        ? FieldQueries.isVirtualField(name)
                        : (field.getMapping().isSearchable() || name.equals(parts[0]))) {
                    boosts.merge(name, boost, (left, right) -> left * right);
                }
            }
        }
        Float untypedBoost = boosts.get(KeyedFields.UNTYPED_NAME);
        if (untypedBoost != null) {
            context.getView().getCatalog().getMapping().getDynamicRules().getCommonFields().values().stream()
                    .filter(field -> context.getView().getField(field.name()) != null)
                    .forEach(field -> boosts.put(field.name(), untypedBoost));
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

    /** Returns null if {@code factory} does for every field, which means that the text has no terms. */
    @Nullable
    Query combineFields(QueryContext context, float tieBreaker, Function<String, @Nullable Query> factory) {
        Map<String, Float> boosts = resolveBoosts(context);
        List<Query> queries = new ArrayList<>();
        boosts.forEach((name, boost) -> {
            Query query = factory.apply(name);
            if (query != null) {
                queries.add(Queries.applyBoost(query, boost));
            }
        });
        return boosts.isEmpty() ? Queries.NONE : Queries.selectBestMatch(queries, tieBreaker);
    }
}
