package io.seqstore.search.index;

import io.seqstore.common.StoreException;
import io.seqstore.search.index.segment.ColumnRangesQuery;
import io.seqstore.search.index.segment.ExactPhraseQuery;
import io.seqstore.search.index.segment.IndexLeaf;
import io.seqstore.search.index.segment.SegmentLeaf;
import io.seqstore.search.index.segment.SparseBatchReader;
import io.seqstore.search.index.segment.TermSetQuery;
import io.seqstore.search.index.segment.TextTermQuery;
import io.seqstore.search.mapping.Analyzers;
import io.seqstore.search.mapping.DateFormat;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.KeyedFields;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.NumericStrings;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.LongConsumer;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.AutomatonQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automaton;
import org.jspecify.annotations.Nullable;

/**
 * The queries and doc values of one field; callers need not know the index layout. Values are encoded as {@link
 * FieldKind} describes. A query on a field that is not searchable throws a status 400 error.
 */
public final class SearchField {
    /** One hash lookup per document is faster than more passes over the column. */
    private static final int MAX_RANGE_COUNT = 6;

    private final FieldMapping mapping;
    private final String indexedName;
    private final boolean untyped;

    /** Null if the field has a segment field of its own. */
    private final @Nullable KeyedTerms keyedTerms;

    public SearchField(FieldMapping mapping) {
        this(mapping, null, false);
    }

    private SearchField(FieldMapping mapping, @Nullable KeyedTerms keyedTerms, boolean untyped) {
        this.mapping = mapping;
        this.keyedTerms = keyedTerms;
        this.untyped = untyped;
        indexedName = keyedTerms == null ? mapping.getIndexedName() : keyedTerms.getIndexedName();
    }

    static SearchField ofFlattenedKey(FieldMapping mapping) {
        return new SearchField(mapping, new KeyedTerms(mapping), false);
    }

    static SearchField ofUntypedPath(FieldMapping mapping) {
        return new SearchField(mapping, new KeyedTerms(mapping), true);
    }

    /** Returns whether this is one kind of value of a path past the field limit. It has no doc values and no skipper. */
    public boolean isUntyped() {
        return untyped;
    }

    public boolean isFlattenedKey() {
        return keyedTerms != null && !untyped;
    }

    /** Returns the field name in this field's queries. */
    public String getIndexedName() {
        return indexedName;
    }

    /** Returns the term that stands for {@code value} in this field's queries. */
    public BytesRef toIndexedTerm(BytesRef value) {
        return keyedTerms == null ? value : keyedTerms.addPrefix(value);
    }

    /** Returns this untyped field with queries that lack the prefix of its path, for {@link UntypedPathCursor#getTerms}. */
    public SearchField removePrefix() {
        return new SearchField(mapping, null, untyped);
    }

    /** Returns whether the field has the markers that {@link NumericStrings} describes. */
    public boolean hasNumericMarkers() {
        return getKind() == FieldKind.TEXT && (untyped || mapping.pathKind() != null);
    }

    public Term createNumericMarker(String number) {
        return new Term(
                KeyedFields.TOKENS.getIndexedName(),
                new BytesRef(KeyedFields.computePresencePrefix(mapping)).utf8ToString() + number);
    }

    public FieldMapping getMapping() {
        return mapping;
    }

    /** Returns the field's path; for an alias, the path of its target. */
    public String getName() {
        return mapping.name();
    }

    public FieldKind getKind() {
        return mapping.kind();
    }

    public DateFormat getDateFormat() {
        return mapping.dateFormat();
    }

    /** Returns the analyzer for query text on a TEXT field. */
    public Analyzer getSearchAnalyzer() {
        return Analyzers.getAnalyzer(mapping.getSearchAnalyzerName());
    }

    /** Returns the term for {@code text} after the normalizer of a KEYWORD field, if it has one. */
    public BytesRef normalizeTerm(String text) {
        return mapping.normalizeTerm(text);
    }

    public Query newExistsQuery() {
        if (untyped && getKind() == FieldKind.TEXT) {
            return new TermQuery(new Term(indexedName, new BytesRef(KeyedFields.computePresencePrefix(mapping))));
        }
        return keyedTerms == null
                ? new FieldExistsQuery(getSearchableName())
                : newTermRangeQuery(null, null, true, true);
    }

    /** For TEXT, KEYWORD and IP. */
    public Query newTermQuery(BytesRef term) {
        Term indexedTerm = new Term(getSearchableName(), toIndexedTerm(term));
        return applyScoring(getKind() == FieldKind.TEXT ? new TextTermQuery(indexedTerm) : new TermQuery(indexedTerm));
    }

    /** For TEXT, KEYWORD and IP. */
    public MultiTermQuery newTermsQuery(Collection<BytesRef> terms) {
        Collection<BytesRef> indexedTerms = keyedTerms == null
                ? terms
                : terms.stream().map(this::toIndexedTerm).toList();
        return new TermInSetQuery(TermSetQuery.createRewriteMethod(indexedTerms), getSearchableName(), indexedTerms);
    }

    /** For TEXT, KEYWORD and IP. A null bound is open. */
    public MultiTermQuery newTermRangeQuery(
            @Nullable BytesRef lower, @Nullable BytesRef upper, boolean includeLower, boolean includeUpper) {
        String name = getSearchableName();
        return keyedTerms == null
                ? new TermIntervalQuery(name, lower, upper, includeLower, includeUpper)
                : keyedTerms.newRangeQuery(lower, upper, includeLower, includeUpper);
    }

    /** For TEXT and KEYWORD: prefix, wildcard, regexp and fuzzy queries. {@code automaton} is deterministic, over code points. */
    public AutomatonQuery newAutomatonQuery(Automaton automaton) {
        return new AutomatonQuery(
                new Term(getSearchableName()),
                keyedTerms == null ? automaton : keyedTerms.addPrefix(automaton),
                false,
                TermSetQuery.REWRITE);
    }

    /** For TEXT. {@code positions} has one ascending entry per term. */
    public Query newPhraseQuery(List<BytesRef> terms, int[] positions, int slop, LongConsumer budget) {
        // Lucene's matcher requires the first position to be 0, also after a leading stop word.
        PhraseQuery.Builder builder = new PhraseQuery.Builder().setSlop(slop);
        for (int index = 0; index < positions.length; index++) {
            builder.add(
                    new Term(getSearchableName(), toIndexedTerm(terms.get(index))), positions[index] - positions[0]);
        }
        return applyScoring(ExactPhraseQuery.optimizePhrase(builder.build(), budget));
    }

    /** For numeric kinds. Both bounds are inclusive. */
    public Query newLongRangeQuery(long lower, long upper) {
        if (untyped) {
            return newTermRangeQuery(KeyedTerms.encodeNumber(lower), KeyedTerms.encodeNumber(upper), true, true);
        }
        Query query = SortedNumericDocValuesField.newSlowRangeQuery(getSearchableName(), lower, upper);
        return isNearlySorted()
                ? query
                : new ColumnRangesQuery(indexedName, new long[] {lower}, new long[] {upper}, query);
    }

    /** For numeric kinds. */
    public Query newLongSetQuery(long[] values) {
        if (untyped) {
            return newTermsQuery(
                    Arrays.stream(values).mapToObj(KeyedTerms::encodeNumber).toList());
        }
        Query query = SortedNumericDocValuesField.newSlowSetQuery(getSearchableName(), values);
        return isNearlySorted() || values.length > MAX_RANGE_COUNT
                ? query
                : new ColumnRangesQuery(indexedName, values, values, query);
    }

    /** Lucene accepts or skips most blocks of such a column by their bounds. */
    private boolean isNearlySorted() {
        return getKind().isDate() || mapping.equals(MappedFields.SEQ_NO);
    }

    /** For numeric kinds. {@link DocValues#unwrapSingleton} succeeds if no document of the leaf has several values. */
    public SortedNumericDocValues getNumericValues(LeafReader leaf) throws IOException {
        return DocValues.getSortedNumeric(leaf, indexedName);
    }

    /** For KEYWORD and IP. */
    public SortedSetDocValues getTermValues(LeafReader leaf) throws IOException {
        return keyedTerms == null ? DocValues.getSortedSet(leaf, indexedName) : keyedTerms.getValues(leaf);
    }

    /** For KEYWORD and IP: the ordinals, with fast bulk reads. Null unless every document has exactly one value. */
    public @Nullable NumericDocValues getDenseOrdinals(LeafReader leaf) {
        return keyedTerms == null && leaf instanceof IndexLeaf segment ? segment.getDenseOrdinals(indexedName) : null;
    }

    /** For KEYWORD and IP: the terms in ordinal order. Their {@code docFreq} includes deleted documents. */
    public @Nullable TermsEnum getTermCounts(LeafReader leaf) throws IOException {
        Terms terms = keyedTerms == null ? leaf.terms(indexedName) : null;
        return terms == null ? null : terms.iterator();
    }

    /** Returns null unless the field has values in the leaf, and some document has none or several. */
    public @Nullable SparseBatchReader getSparseReader(LeafReader leaf) {
        return keyedTerms == null && leaf instanceof SegmentLeaf segment ? segment.getSparseReader(indexedName) : null;
    }

    /** Returns the range of values or ordinals of the leaf and of its blocks. Null if they are unknown, or if the leaf has no value. */
    public @Nullable DocValuesSkipper getSkipper(LeafReader leaf) throws IOException {
        if (keyedTerms != null) {
            return null;
        }
        return !getKind().isNumeric() && leaf instanceof SegmentLeaf segment
                ? segment.getOrdinalSkipper(indexedName)
                : leaf.getDocValuesSkipper(indexedName);
    }

    private Query applyScoring(Query query) {
        return mapping.isScored() ? query : new ConstantScoreQuery(query);
    }

    private String getSearchableName() {
        requireSearchable();
        return indexedName;
    }

    public void requireSearchable() {
        if (!mapping.isSearchable()) {
            throw new StoreException(
                    400,
                    "query_shard_exception",
                    "Cannot search on field [" + getName() + "] of type [" + mapping.typeName()
                            + "] since it is not indexed.");
        }
    }
}
