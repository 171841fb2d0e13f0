package io.seqstore.search.query;

import io.seqstore.common.StoreException;
import java.util.List;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** Combines Lucene queries. */
public final class Queries {
    public static final int MAX_CLAUSE_COUNT = 4096;

    public static final Query ALL = MatchAllDocsQuery.INSTANCE;
    public static final Query NONE = MatchNoDocsQuery.INSTANCE;

    private Queries() {}

    public static Query negate(Query query) {
        return new BooleanQuery.Builder()
                .add(ALL, BooleanClause.Occur.FILTER)
                .add(query, BooleanClause.Occur.MUST_NOT)
                .build();
    }

    public static Query applyBoost(Query query, float boost) {
        return boost == 1 || query instanceof MatchNoDocsQuery ? query : new BoostQuery(query, boost);
    }

    public static Query combineClauses(List<Query> clauses, BooleanClause.Occur occur) {
        if (clauses.size() == 1) {
            return clauses.getFirst();
        }
        BooleanQuery.Builder builder = new BooleanQuery.Builder();
        clauses.forEach(clause -> builder.add(clause, occur));
        return builder.build();
    }

    /** Makes a query of only prohibited clauses match all other documents; in Lucene it matches none. */
    public static Query completeNegation(Query query) {
        if (query instanceof BooleanQuery bool
                && !bool.clauses().isEmpty()
                && bool.clauses().stream().allMatch(BooleanClause::isProhibited)) {
            return new BooleanQuery.Builder()
                    .add(bool.clauses())
                    .add(ALL, BooleanClause.Occur.FILTER)
                    .build();
        }
        return query;
    }

    public static Query applyMinimumShouldMatch(Query query, @Nullable String specification) {
        if (specification == null || !(query instanceof BooleanQuery bool)) {
            return query;
        }
        int optionalCount = bool.getClauses(BooleanClause.Occur.SHOULD).size();
        try {
            int requiredCount = computeMinimumShouldMatch(
                    specification.trim().replaceAll("\\s+", " ").replaceAll(" ?< ?", "<"), optionalCount);
            return new BooleanQuery.Builder()
                    .add(bool.clauses())
                    .setMinimumNumberShouldMatch(Math.max(0, requiredCount))
                    .build();
        } catch (NumberFormatException e) {
            throw new StoreException(
                    400,
                    "parsing_exception",
                    "[minimum_should_match] has the invalid value [" + specification + "]",
                    e);
        }
    }

    /** Evaluates forms such as {@code 2}, {@code -25%} and {@code 2<-1 5<50%}. */
    private static int computeMinimumShouldMatch(String specification, int optionalCount) {
        int requiredCount = optionalCount;
        for (String condition : specification.split("\\s+")) {
            int separator = condition.indexOf('<');
            if (separator >= 0 && optionalCount <= Integer.parseInt(condition.substring(0, separator))) {
                break;
            }
            boolean isPercentage = condition.endsWith("%");
            int amount =
                    Integer.parseInt(condition.substring(separator + 1, condition.length() - (isPercentage ? 1 : 0)));
            requiredCount = (amount < 0 ? optionalCount : 0) + (isPercentage ? optionalCount * amount / 100 : amount);
        }
        return requiredCount;
    }

    /** Returns null if there are no {@code queries}. */
    public static @Nullable Query selectBestMatch(List<Query> queries, float tieBreaker) {
        return queries.isEmpty()
                ? null
                : queries.size() == 1 ? queries.getFirst() : new DisjunctionMaxQuery(queries, tieBreaker);
    }
}
