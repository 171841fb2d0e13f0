package io.seqstore.search.query.field;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.NumericStrings;
import io.seqstore.search.query.Queries;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.value.ValueFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.index.FilteredTermsEnum;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.AttributeSource;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Compares numbers exactly with the strings of a numeric path that are numbers too: integers beyond 64 bits, and numeric
 * strings past the field limit.
 */
final class NumericStringsQuery extends MultiTermQuery {
    private final MultiTermQuery candidates;
    private final int prefixLength;
    private final Predicate<BigDecimal> predicate;

    private NumericStringsQuery(SearchField keyword, Predicate<BigDecimal> predicate) {
        super(keyword.getIndexedName(), CONSTANT_SCORE_BLENDED_REWRITE);
        // Padding, the signs, the decimal point and the digits lie in this range.
        candidates = keyword.newTermRangeQuery(new BytesRef(), new BytesRef(":"), true, false);
        prefixLength = keyword.toIndexedTerm(new BytesRef()).length;
        this.predicate = predicate;
    }

    static Query matchValues(QueryContext context, SearchField field, List<JsonNode> values) {
        Set<BigDecimal> numbers = values.stream()
                .filter(NumericStringsQuery::isNumber)
                .map(NumericStringsQuery::parseNumber)
                .collect(Collectors.toCollection(TreeSet::new));
        return createQuery(context, field, numbers::contains);
    }

    /** Removes the matches of {@code query} that have its {@code tokens} only in numeric strings, as "-7" has 7. */
    static Query excludeNumericTokens(QueryContext context, SearchField field, List<BytesRef> tokens, Query query) {
        Map<Term, @Nullable Term> markersByToken = new HashMap<>();
        for (BytesRef token : tokens) {
            String text = token.utf8ToString();
            markersByToken.put(
                    new Term(field.getIndexedName(), field.toIndexedTerm(token)),
                    NumericStrings.isPlainNumber(text) ? field.createNumericMarker(text) : null);
        }
        DocumentSetQuery excluded = new DocumentSetQuery(context);
        try {
            for (LeafReaderContext segment : context.getSearcher().getLeafContexts()) {
                context.getTask().checkActive();
                boolean hasMarker = false;
                for (Term marker : markersByToken.values()) {
                    PostingsEnum postings =
                            marker == null ? null : segment.reader().postings(marker);
                    if (postings != null) {
                        excluded.getDocuments(segment).or(postings);
                        hasMarker = true;
                    }
                }
                if (hasMarker) {
                    clearUnmarkedOccurrences(segment.reader(), markersByToken, excluded.getDocuments(segment));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return excluded.isEmpty()
                ? query
                : new BooleanQuery.Builder()
                        .add(query, BooleanClause.Occur.MUST)
                        .add(excluded, BooleanClause.Occur.MUST_NOT)
                        .build();
    }

    /** A token that is more frequent than its marker also occurs in another string of the document. */
    private static void clearUnmarkedOccurrences(
            LeafReader reader, Map<Term, @Nullable Term> markersByToken, FixedBitSet documents) throws IOException {
        for (Map.Entry<Term, Term> entry : markersByToken.entrySet()) {
            PostingsEnum token = reader.postings(entry.getKey(), PostingsEnum.FREQS);
            PostingsEnum marker =
                    entry.getValue() == null ? null : reader.postings(entry.getValue(), PostingsEnum.FREQS);
            while (token != null && token.nextDoc() != PostingsEnum.NO_MORE_DOCS) {
                if (marker != null && marker.docID() < token.docID()) {
                    marker.advance(token.docID());
                }
                if (marker == null || marker.docID() != token.docID() || marker.freq() < token.freq()) {
                    documents.clear(token.docID());
                }
            }
        }
    }

    static Query matchRange(QueryContext context, SearchField field, RangeBounds bounds) {
        if (bounds.datePattern() != null
                || !Stream.of(bounds.lower(), bounds.upper()).allMatch(bound -> bound == null || isNumber(bound))) {
            return Queries.NONE;
        }
        BigDecimal lower = bounds.lower() == null ? null : parseNumber(bounds.lower());
        BigDecimal upper = bounds.upper() == null ? null : parseNumber(bounds.upper());
        return createQuery(
                context,
                field,
                number -> (lower == null || isOrdered(lower, number, bounds.includesLower()))
                        && (upper == null || isOrdered(number, upper, bounds.includesUpper())));
    }

    private static boolean isOrdered(BigDecimal first, BigDecimal second, boolean allowsEqual) {
        return allowsEqual ? first.compareTo(second) <= 0 : first.compareTo(second) < 0;
    }

    static boolean isNumber(JsonNode value) {
        return ValueFormat.isDecimal(value.asText());
    }

    private static BigDecimal parseNumber(JsonNode value) {
        return ValueFormat.RAW.parseDecimal(value.asText());
    }

    private static Query createQuery(QueryContext context, SearchField field, Predicate<BigDecimal> predicate) {
        SearchField keyword = findKeyword(context, field);
        return keyword == null
                ? Queries.NONE
                : new BudgetedTermsQuery(new NumericStringsQuery(keyword, predicate), context);
    }

    private static @Nullable SearchField findKeyword(QueryContext context, SearchField field) {
        return Stream.concat(
                        Stream.of(field),
                        field.getMapping().multiFields().stream()
                                .flatMap(multiField ->
                                        context.getView().getFields().getPathVariants(multiField.name()).stream()))
                .filter(keyword -> keyword.getKind() == FieldKind.KEYWORD
                        && keyword.getMapping().isSearchable())
                .findFirst()
                .orElse(null);
    }

    @Override
    protected TermsEnum getTermsEnum(Terms terms, AttributeSource attributes) throws IOException {
        return new FilteredTermsEnum(candidates.getTermsEnum(terms), false) {
            @Override
            protected AcceptStatus accept(BytesRef term) {
                String text = new String(term.bytes, term.offset + prefixLength, term.length - prefixLength, UTF_8);
                return ValueFormat.isDecimal(text) && predicate.test(ValueFormat.RAW.parseDecimal(text))
                        ? AcceptStatus.YES
                        : AcceptStatus.NO;
            }
        };
    }

    @Override
    public void visit(QueryVisitor visitor) {
        visitor.visitLeaf(this);
    }

    @Override
    public String toString(String defaultField) {
        return "numbers in " + candidates.toString(defaultField);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof NumericStringsQuery query
                && candidates.equals(query.candidates)
                && predicate.equals(query.predicate);
    }

    @Override
    public int hashCode() {
        return candidates.hashCode();
    }
}
