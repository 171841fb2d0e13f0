package io.seqstore.search.query.field;

import io.seqstore.search.index.SearchField;
import io.seqstore.search.index.UntypedPathCursor;
import io.seqstore.search.index.ViewFields;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.query.Queries;
import io.seqstore.search.query.QueryContext;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/**
 * One clause on all untyped paths of a shard. It runs the query of each path in turn, so its time grows with the number of
 * paths, but its heap and clause count do not. Not thread-safe.
 */
public final class UntypedPathsQuery extends Query {
    private static final int MAX_CACHED_FILTER_COUNT = 64;

    private final QueryContext context;
    private final ViewFields fields;
    private final float tieBreaker;
    private final Function<FieldVariants, @Nullable Query> factory;
    private final Map<BitSet, UntypedPathFilter> filters = new HashMap<>();
    private boolean hasMatchAllPath;
    private ClauseOutcome outcome = ClauseOutcome.NO_FIELD;

    public UntypedPathsQuery(QueryContext context, float tieBreaker, Function<FieldVariants, @Nullable Query> factory) {
        this.context = context;
        this.tieBreaker = tieBreaker;
        this.factory = factory;
        fields = context.getView().getFields();
        context.countClauses(1);
        // A rewrite can remove this query before it has a weight.
        UntypedKinds.reportRequestedPaths(context);
    }

    /** Returns what the paths of this shard make of the clause. */
    public ClauseOutcome findOutcome() {
        UntypedPathCursor paths = new UntypedPathCursor(fields);
        while (outcome != ClauseOutcome.KEPT && paths.nextPath()) {
            context.getTask().checkActive();
            forEachQuery(paths.getPath(), _ -> false, query -> outcome = outcome.addQuery(query));
        }
        return outcome;
    }

    /** Returns whether the query of some path of this shard is {@link Queries#ALL}, which this query omits. */
    public boolean findMatchAllPath() {
        UntypedPathCursor paths = new UntypedPathCursor(fields);
        while (!hasMatchAllPath && paths.nextPath()) {
            context.getTask().checkActive();
            UntypedPathFilter filter = findFilter(paths.getPath());
            if (filter == null || filter.acceptsAllPaths()) {
                forEachQuery(paths.getPath(), _ -> false, query -> hasMatchAllPath |= Queries.ALL.equals(query));
            }
        }
        return hasMatchAllPath;
    }

    /** Passes the query on the untyped {@code field} to {@code visitor}. */
    public void visitField(SearchField field, QueryVisitor visitor) {
        context.runTemporaryQueries(() -> {
            Query query = factory.apply(FieldVariants.resolve(context, field.getName()));
            if (query != null) {
                query.visit(visitor);
            }
        });
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) throws IOException {
        AccumulatedMatches matches = new AccumulatedMatches(context, scoreMode.needsScores(), tieBreaker);
        UntypedPathCursor paths = new UntypedPathCursor(fields);
        while (paths.nextPath()) {
            context.getTask().checkActive();
            UntypedPathFilter filter = findFilter(paths.getPath());
            if (filter == null || filter.acceptsPath(paths)) {
                forEachQuery(paths.getPath(), suffix -> filter == null || filter.dependsOnKinds(suffix), query -> {
                    if (query != null && !query.equals(Queries.ALL)) {
                        matches.addMatches(query);
                    }
                });
                matches.reserveAllocatedBytes();
            }
        }
        return matches.createWeight(this, boost);
    }

    private @Nullable UntypedPathFilter findFilter(String path) {
        BitSet pathClass = fields.getRules().classifyPath(path);
        if (filters.size() > MAX_CACHED_FILTER_COUNT) {
            filters.clear();
        }
        return pathClass == null
                ? null
                : filters.computeIfAbsent(pathClass, _ -> new UntypedPathFilter(context, path, factory));
    }

    /** Passes the queries on {@code path} and its multi-fields, apart from those of the catalog and those without values. */
    private void forEachQuery(String path, Predicate<String> dependsOnKinds, Consumer<@Nullable Query> consumer) {
        for (String name : fields.listUntypedNames(path)) {
            List<SearchField> localFields = fields.getPathVariants(name);
            if (!localFields.isEmpty() && localFields.getFirst().isUntyped()) {
                Predicate<FieldKind> kinds = dependsOnKinds.test(name.substring(path.length()))
                                && localFields.stream().anyMatch(FieldQueries::isString)
                        ? UntypedKinds.requestKinds(context, localFields)
                        : kind -> localFields.stream().anyMatch(field -> field.getKind() == kind);
                context.runTemporaryQueries(() -> {
                    context.countClauses(1);
                    consumer.accept(factory.apply(FieldVariants.ofUntypedPath(context, name, kinds)));
                });
            }
        }
    }

    @Override
    public void visit(QueryVisitor visitor) {
        visitor.visitLeaf(this);
    }

    @Override
    public String toString(String defaultField) {
        return "untyped paths";
    }

    @Override
    public boolean equals(Object other) {
        return this == other;
    }

    @Override
    public int hashCode() {
        return System.identityHashCode(this);
    }
}
