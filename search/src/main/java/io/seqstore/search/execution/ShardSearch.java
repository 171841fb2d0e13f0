package io.seqstore.search.execution;

import io.seqstore.search.aggregation.ShardAggregator;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.QueryDefinition;
import io.seqstore.search.query.SegmentMatches;
import io.seqstore.search.query.sort.FieldHitCollector;
import io.seqstore.search.query.sort.HitCounter;
import io.seqstore.search.query.sort.ScoredHitCollector;
import io.seqstore.search.query.sort.TopHits;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** Passes the matches of each segment of one shard to the counter, the hit collector and the aggregators. */
final class ShardSearch {
    private final QueryContext context;
    private final @Nullable ShardAggregator aggregator;
    private final HitCounter counter;
    private final @Nullable FieldHitCollector fieldCollector;
    private final @Nullable ScoredHitCollector scoredCollector;
    private final Weight weight;
    private final Weight scoringWeight;

    /** Null unless the aggregations have more documents than the hits. */
    private final @Nullable Weight aggregationWeight;

    ShardSearch(
            SearchSource source,
            QueryDefinition query,
            QueryContext context,
            ShardAggregator aggregator,
            HitCounter counter,
            @Nullable TopHits topHits)
            throws IOException {
        this.context = context;
        this.aggregator = source.aggregations().isEmpty() ? null : aggregator;
        this.counter = counter;
        this.fieldCollector = topHits != null && !source.needsScores() ? new FieldHitCollector(topHits, counter) : null;
        this.scoredCollector =
                topHits != null && source.needsScores() ? new ScoredHitCollector(topHits, counter) : null;
        QueryDefinition postFilter = source.postFilter();
        QueryDefinition hitQuery = postFilter == null
                ? query
                : shard -> new BooleanQuery.Builder()
                        .add(query.toQuery(shard), BooleanClause.Occur.MUST)
                        .add(postFilter.toQuery(shard), BooleanClause.Occur.FILTER)
                        .build();
        this.aggregationWeight = postFilter == null || this.aggregator == null
                ? null
                : context.createWeight(query, ScoreMode.COMPLETE_NO_SCORES);
        this.scoringWeight = context.createWeight(
                hitQuery, scoredCollector != null ? ScoreMode.TOP_SCORES : ScoreMode.COMPLETE_NO_SCORES);
        // Visiting all matches without scores, then scoring only the competitive ones, is cheaper than scoring all.
        boolean visitsAllMatches = this.aggregator != null || source.totalHitsLimit() == Long.MAX_VALUE;
        this.weight = scoredCollector != null && visitsAllMatches
                ? context.createWeight(hitQuery, ScoreMode.COMPLETE_NO_SCORES)
                : scoringWeight;
    }

    /** Returns whether the query cannot match, for example because its time range lies outside the shard's. */
    boolean isSkipped() {
        return Objects.requireNonNullElse(aggregationWeight, weight).getQuery() instanceof MatchNoDocsQuery;
    }

    float getMaxScore() {
        return scoredCollector == null ? 0 : scoredCollector.getMaxScore();
    }

    /** Returns the segments in the order in which they are best visited. */
    List<LeafReaderContext> listSegments() throws IOException {
        List<LeafReaderContext> segments =
                isSkipped() ? List.of() : context.getSearcher().getLeafContexts();
        return fieldCollector == null ? segments : fieldCollector.orderSegments(segments);
    }

    /** Call in the order of {@link #listSegments}, possibly for only some of them. */
    void collectSegment(LeafReaderContext segment) throws IOException {
        context.getTask().checkActive();
        if (aggregator == null && fieldCollector != null && !fieldCollector.needsSegment(segment)) {
            return;
        }
        if (aggregator != null && aggregationWeight != null) {
            SegmentMatches unfiltered = new SegmentMatches(context, segment, aggregationWeight);
            if (unfiltered.getKnownCount() != 0) {
                unfiltered.materialize();
                aggregator.collectSegment(unfiltered);
            }
        }
        SegmentMatches matches = new SegmentMatches(context, segment, weight);
        if (matches.getKnownCount() != 0) {
            collectMatches(matches);
        }
    }

    private void collectMatches(SegmentMatches matches) throws IOException {
        boolean scoresSeparately = !weight.equals(scoringWeight);
        if (aggregator != null && aggregationWeight == null) {
            matches.materialize();
            aggregator.collectSegment(matches);
        } else if (fieldCollector == null
                && (scoredCollector == null || scoresSeparately)
                && !counter.isLimitExceeded()) {
            matches.computeCount();
        }
        int knownCount = matches.getKnownCount();
        counter.addMatches(Math.max(0, knownCount));
        if (knownCount != 0 && fieldCollector != null) {
            fieldCollector.collectSegment(matches);
        } else if (knownCount != 0 && scoredCollector != null) {
            scoredCollector.collectSegment(
                    scoresSeparately ? new SegmentMatches(context, matches.getSegment(), scoringWeight) : matches,
                    knownCount > 0);
        }
    }
}
