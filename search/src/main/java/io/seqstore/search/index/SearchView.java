package io.seqstore.search.index;

import io.seqstore.search.index.segment.IndexLeaf;
import io.seqstore.search.index.segment.MappedReads;
import io.seqstore.search.index.segment.SegmentLeaf;
import io.seqstore.search.index.segment.SourceStore;
import io.seqstore.search.index.segment.ViewSearcher;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.RuleRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, thread-safe view of a shard copy: the documents that are live after the operations up to {@link
 * #getMaxSeqNo}. Close it exactly once.
 */
public final class SearchView implements AutoCloseable {
    private static final SearchField SEQ_NO_FIELD = new SearchField(MappedFields.SEQ_NO);

    /** A leaf's context, and its entries in the lists of a state and its searcher. */
    private static final long BYTES_PER_LEAF = 160;

    private final IndexSearcher searcher;
    private final ViewFields fields;
    private final long maxSeqNo;
    private Function<Collection<String>, long[]> idResolver;
    private @Nullable SourceStore sources;

    /**
     * Takes over one reference to the reader of {@code searcher}.
     *
     * @param idResolver see {@link OperationSource#findSeqNos}
     */
    SearchView(
            IndexSearcher searcher, ViewFields fields, long maxSeqNo, Function<Collection<String>, long[]> idResolver) {
        this.fields = fields;
        this.maxSeqNo = maxSeqNo;
        this.idResolver = idResolver;
        this.searcher = searcher;
    }

    private SearchView(SearchView base, ViewFields fields) {
        this.fields = fields;
        searcher = base.searcher;
        maxSeqNo = base.maxSeqNo;
        idResolver = base.idResolver;
        sources = base.sources;
    }

    /** Returns a view without documents, in which {@code catalog} resolves the fields. */
    public static SearchView createEmpty(MappedFields catalog, long maxSeqNo) {
        try {
            return new SearchView(
                    new ViewSearcher(new MultiReader()),
                    new ViewFields(catalog, List.of(), List.of(), List.of(), Set.of(), null),
                    maxSeqNo,
                    _ -> new long[0]);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Call before the view is shared with other threads. */
    public void setIdResolver(Function<Collection<String>, long[]> resolver) {
        idResolver = resolver;
    }

    /** Makes hashed keywords read {@code store}, which stays readable if the copy closes. Call before the view is shared. */
    public void setSources(SourceStore store) {
        sources = store;
    }

    /** Returns this view as {@link ViewFields#withRuleRange} reads it. Do not close the result. */
    public SearchView withRuleRange(RuleRange range) {
        return new SearchView(this, fields.withRuleRange(range));
    }

    public IndexSearcher getSearcher() {
        return searcher;
    }

    public IndexReader getReader() {
        return searcher.getIndexReader();
    }

    /** Every read of the view runs inside this call; see {@link MappedReads#runGuarded}. */
    public void runGuarded(IORunnable action) throws IOException {
        List<SegmentLeaf> segments = getReader() instanceof ShardIndexState state ? state.segments : List.of();
        if (sources == null) {
            MappedReads.runGuarded(segments, action);
        } else {
            ScopedValue.where(SourceStore.OF_CURRENT_VIEW, sources).call(() -> {
                MappedReads.runGuarded(segments, action);
                return null;
            });
        }
    }

    /** Passes each object that a later version of the index can replace, with its heap bytes. Other views may have the same objects. */
    public void forEachRetainedObject(ObjLongConsumer<Object> consumer) {
        if (getReader() instanceof ShardIndexState state) {
            consumer.accept(state, BYTES_PER_LEAF * state.readers.size());
            for (IndexLeaf leaf : state.readers) {
                long byteCount = leaf.estimateVersionBytes();
                if (byteCount > 0) {
                    consumer.accept(leaf, byteCount);
                }
            }
        }
    }

    public long getMaxSeqNo() {
        return maxSeqNo;
    }

    public MappedFields getCatalog() {
        return fields.catalog();
    }

    public ViewFields getFields() {
        return fields;
    }

    /** Returns the first variant of {@code name}, or null if it is unmapped. */
    public @Nullable SearchField getField(String name) {
        List<SearchField> variants = getFieldVariants(name);
        return variants.isEmpty() ? null : variants.getFirst();
    }

    /** See {@link ViewFields#getVariants}. */
    public List<SearchField> getFieldVariants(String name) {
        return fields.getVariants(name);
    }

    /** Returns the sequence number of every document of {@code leaf}. */
    public NumericDocValues getSeqNos(LeafReader leaf) throws IOException {
        return DocValues.unwrapSingleton(SEQ_NO_FIELD.getNumericValues(leaf));
    }

    /** Resolves {@code ids} through the copy's id index, which may read from disk. */
    public Query newIdsQuery(Collection<String> ids) {
        return SEQ_NO_FIELD.newLongSetQuery(idResolver.apply(ids));
    }

    @Override
    public void close() {
        try {
            getReader().decRef();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
