package io.seqstore.search.query;

import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.search.index.DocumentVersions;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.Mapping;
import io.seqstore.search.mapping.RuleRange;
import io.seqstore.search.query.parse.QueryParser;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.DocumentBatch;
import io.seqstore.search.value.FieldTypes;
import io.seqstore.search.value.PreviousReleaseValues;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import org.jspecify.annotations.Nullable;

/** One search on one shard. Closing it releases the heap that was reserved for the shard. Not thread-safe. */
public final class QueryContext implements AutoCloseable {
    private static final long RESERVATION_STEP_BYTES = 64 * 1024;
    private static final long CLAUSE_BYTES = 2048;
    private static final long TERM_STATE_BYTES = 64;

    static {
        IndexSearcher.setMaxClauseCount(Queries.MAX_CLAUSE_COUNT);
    }

    private final IndexMetadata index;
    private final Supplier<List<String>> indexNames;
    private final long nowMillis;
    private final SearchTask task;
    private final FieldErrors fieldErrors = new FieldErrors();

    /** Has one rule range while {@link #createWeight} builds the query for it. */
    private SearchView view;

    private boolean readsUntypedPaths;
    private FieldTypes fieldTypes = new FieldTypes();
    private FieldTypes nodeTypes = fieldTypes;
    private int clauseCount;
    private boolean hasPreviousRelease;
    private @Nullable PreviousReleaseValues previousReleaseValues;

    /** Whether creating a scorer enumerates terms, which can cost far more than using it. */
    public boolean expandsTerms;

    private long usedBytes;
    private long reservedBytes;

    private @Nullable DocumentBatch scratchBatch;

    public QueryContext(
            SearchView view, IndexMetadata index, Supplier<List<String>> indexNames, long nowMillis, SearchTask task) {
        this.view = view;
        this.index = index;
        this.indexNames = indexNames;
        this.nowMillis = nowMillis;
        this.task = task;
    }

    /** Call before allocating. A negative {@code byteCount} makes room for later allocations. */
    public void reserveBytes(long byteCount) {
        if (usedBytes + byteCount > reservedBytes) {
            task.checkActive();
        }
        reserveBytesWithoutPause(byteCount);
    }

    /** As {@link #reserveBytes}, for a caller that holds a lock, and so must not be preempted. */
    public void reserveBytesWithoutPause(long byteCount) {
        usedBytes += byteCount;
        if (usedBytes > reservedBytes) {
            long stepBytes = usedBytes - reservedBytes + RESERVATION_STEP_BYTES;
            task.reserveBytes(stepBytes);
            reservedBytes += stepBytes;
        }
    }

    @Override
    public void close() {
        task.releaseBytes(reservedBytes);
    }

    /** Returns the number of documents in the largest segment. */
    public int getMaxSegmentSize() {
        return getSearcher().getLeafContexts().stream()
                .mapToInt(segment -> segment.reader().maxDoc())
                .max()
                .orElse(0);
    }

    /** Enforces the clause limit while a query is built: a text times a field pattern can expand to millions. */
    public void countClauses(int count) {
        task.checkActive();
        clauseCount += count;
        if (clauseCount > Queries.MAX_CLAUSE_COUNT) {
            throw new IndexSearcher.TooManyClauses();
        }
        reserveBytes(count
                * (CLAUSE_BYTES
                        + TERM_STATE_BYTES * getSearcher().getLeafContexts().size()));
    }

    /** Runs {@code action}, whose queries end with it, so that their clauses and heap no longer count. */
    public void runTemporaryQueries(Runnable action) {
        int previousClauseCount = clauseCount;
        long previousBytes = usedBytes;
        clauseCount = 0;
        action.run();
        clauseCount = previousClauseCount;
        usedBytes = previousBytes;
    }

    public SearchView getView() {
        return view;
    }

    public IndexSearcher getSearcher() {
        return view.getSearcher();
    }

    public IndexMetadata getIndex() {
        return index;
    }

    /** Matches all documents if {@code predicate} accepts the name of the index, its data stream or one of its aliases. */
    public Query createIndexQuery(Predicate<String> predicate) {
        return indexNames.get().stream().anyMatch(predicate) ? Queries.ALL : Queries.NONE;
    }

    public long getNowMillis() {
        return nowMillis;
    }

    public SearchTask getTask() {
        return task;
    }

    public FieldErrors getFieldErrors() {
        return fieldErrors;
    }

    /** Returns the types that the search is known to have, and those that this shard has recorded. */
    public FieldTypes getFieldTypes() {
        return fieldTypes;
    }

    /**
     * Call before resolving any field.
     *
     * @param nodeTypes those of the node's result, which its shards share
     */
    public void setKnownTypes(FieldTypes knownTypes, FieldTypes nodeTypes) {
        fieldTypes = knownTypes.copyFormats();
        this.nodeTypes = nodeTypes;
    }

    public FieldTypes getNodeTypes() {
        return nodeTypes;
    }

    /** Call before resolving any field, if a node of release 0.3.0 can search other shards of the index. */
    public void assumePreviousRelease() {
        hasPreviousRelease = true;
    }

    /** Call before resolving any field, if a node of release 0.3.0 is registered. */
    public void setPreviousReleaseValues(PreviousReleaseValues values) {
        previousReleaseValues = values;
    }

    public @Nullable PreviousReleaseValues findPreviousReleaseValues() {
        return previousReleaseValues;
    }

    public boolean hasPreviousRelease() {
        return hasPreviousRelease;
    }

    DocumentBatch getScratchBatch() {
        if (scratchBatch == null) {
            scratchBatch = new DocumentBatch();
        }
        return scratchBatch;
    }

    /** As {@link SearchView#getFieldVariants}, but an untyped path or flattened key of any shard has its precedence for a short name. */
    public List<SearchField> resolveVariants(String name) {
        MappedFields catalog = view.getCatalog();
        if (MappedFields.isMetadataName(name)) {
            return view.getFieldVariants(name);
        }
        List<String> paths = view.getFields().orderCandidatePaths(name, this::hasFlattenedKey);
        for (String path : paths) {
            List<SearchField> variants = view.getFields().getPathVariants(path);
            if ((!variants.isEmpty() && !variants.getFirst().isUntyped())
                    || path.equals(paths.getLast())
                    || (catalog.isLimitReached()
                            && fieldTypes.mergePresence(
                                    "_untyped_path#" + index.name() + "#" + path, !variants.isEmpty()))) {
                return variants;
            }
        }
        return List.of();
    }

    /** Tells all shards which keys hide the short names that match {@code patterns}, which only the fetch phase resolves. */
    public void recordPresentKeys(List<String> patterns) {
        MappedFields catalog = view.getCatalog();
        if (patterns.isEmpty() || catalog.getMapping().getPassthroughPaths().isEmpty()) {
            return;
        }
        List<String> prefixes =
                catalog.listFlattenedNames().stream().map(name -> name + ".").toList();
        Set<String> names = new LinkedHashSet<>(patterns);
        if (names.removeIf(Wildcards::isPattern) && !prefixes.isEmpty()) {
            catalog.listAliasNames().stream()
                    .filter(name -> Wildcards.matchesAny(patterns, name))
                    .forEach(names::add);
        }
        for (String name : names) {
            if (prefixes.stream().anyMatch(name::startsWith)) {
                var _ = view.getFields().orderCandidatePaths(name, this::hasFlattenedKey);
            }
        }
    }

    /** Returns whether any shard of the index has the key whose full path is {@code path}. */
    public boolean hasFlattenedKey(String path) {
        return fieldTypes.mergePresence(
                "_flattened_key#" + index.name() + "#" + path, view.getFields().hasFlattenedKey(path));
    }

    /** Returns the fields that match a pattern. A name without a wildcard is returned even if it is unmapped. */
    public List<String> expandFieldPattern(String pattern) {
        recordQueriedName(pattern);
        if (!Wildcards.isPattern(pattern)) {
            return List.of(pattern);
        }
        Set<String> names = new LinkedHashSet<>(view.getFields().expandPattern(pattern));
        int maxNameCount = names.size() + Queries.MAX_CLAUSE_COUNT;
        view.getFields().forEachKeyedName(pattern, name -> {
            if (names.add(name) && names.size() > maxNameCount) {
                throw StoreException.ofIllegalArgument("field pattern [" + pattern + "] matches more than ["
                        + Queries.MAX_CLAUSE_COUNT + "] flattened keys or fields past the field limit");
            }
        });
        return List.copyOf(names);
    }

    /** Throws {@code error} for an explicitly mapped field. For a dynamic one, see {@link FieldErrors}. */
    public void reportTypeError(SearchField field, String use, StoreException error) {
        Mapping mapping = view.getCatalog().getMapping();
        if (mapping.getField(field.getName()) != null
                || (mapping.findEnclosingField(field.getName()) != null && !mapping.isSiblingPath(field.getName()))) {
            throw error;
        }
        fieldErrors.recordError(use, error);
    }

    /** Records whether the {@code format} that the request gives for {@code field} fits its type. */
    public void checkFormat(SearchField field, boolean isSupported) {
        String use = "format of " + field.getName();
        if (isSupported) {
            fieldErrors.recordValidUse(use);
        } else {
            reportTypeError(
                    field,
                    use,
                    StoreException.ofIllegalArgument("Field [" + field.getName() + "] of type ["
                            + field.getMapping().typeName() + "] does not support [format]"));
        }
    }

    /** Records a field name or pattern of the query that is being built. */
    public void recordQueriedName(String name) {
        readsUntypedPaths = readsUntypedPaths
                || (view.getFields().ruleRange() != null
                        && view.getCatalog().getVariants(name).isEmpty());
    }

    /** If the dynamic rules have changed, a query on untyped paths is built for each document's own rules. */
    public Weight createWeight(QueryDefinition definition, ScoreMode scoreMode) throws IOException {
        MappedFields catalog = view.getCatalog();
        if (!catalog.isLimitReached() || catalog.getRuleRanges().size() == 1) {
            return buildWeight(buildQuery(definition), scoreMode);
        }
        SearchView wholeView = view;
        Map<RuleRange, Weight> weights = new LinkedHashMap<>();
        readsUntypedPaths = false;
        try {
            for (RuleRange range : catalog.getRuleRanges().reversed()) {
                view = wholeView.withRuleRange(range);
                long previousBytes = usedBytes;
                // Even without documents in this range, the shard reports its paths for those of other shards.
                Query query = buildQuery(definition);
                if (!readsUntypedPaths) {
                    return buildWeight(query, scoreMode);
                }
                if (mayHaveDocuments(range)) {
                    weights.put(range, buildWeight(query, scoreMode));
                } else {
                    usedBytes = previousBytes;
                }
            }
        } finally {
            view = wholeView;
        }
        weights.values().removeIf(weight -> weight.getQuery() instanceof MatchNoDocsQuery);
        return buildWeight(RuleRangeQuery.combineWeights(weights), scoreMode);
    }

    private boolean mayHaveDocuments(RuleRange range) {
        return view.getFields().segments().stream()
                .anyMatch(segment -> DocumentVersions.mayHaveDocuments(segment, range));
    }

    private Query buildQuery(QueryDefinition definition) throws IOException {
        clauseCount = 0;
        return translateErrors(() -> definition.toQuery(this));
    }

    private Weight buildWeight(Query query, ScoreMode scoreMode) throws IOException {
        IndexSearcher searcher = getSearcher();
        return translateErrors(() -> scoreMode.needsScores()
                ? searcher.createWeight(searcher.rewrite(query), scoreMode, 1)
                : RangeFilterWeight.createWeight(searcher, searcher.rewrite(new ConstantScoreQuery(query))));
    }

    private static <T> T translateErrors(IOSupplier<T> action) throws IOException {
        try {
            return action.get();
        } catch (IndexSearcher.TooManyClauses e) {
            throw QueryParser.createClauseLimitError(e);
        } catch (IllegalArgumentException | TooComplexToDeterminizeException e) {
            throw new StoreException(400, "query_shard_exception", "failed to create query: " + e.getMessage(), e);
        }
    }
}
