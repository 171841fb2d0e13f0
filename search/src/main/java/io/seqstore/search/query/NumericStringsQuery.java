package io.seqstore.search.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.mapping.Analyzers;
import io.seqstore.search.mapping.FieldCatalog;
import io.seqstore.search.mapping.FieldKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.FilteredTermsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.AttributeSource;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Compares numbers exactly with the strings of a numeric path that are numbers too: integers beyond 64 bits, and numeric
 * strings past the field limit.
 */
final class NumericStringsQuery extends MultiTermQuery {
    /** Padding, the signs, the decimal point and the digits sort before this term. */
    private static final BytesRef NUMBERS_UPPER_TERM = new BytesRef(":");

    private final MultiTermQuery candidates;
    private final int prefixLength;
    private final Predicate<String> predicate;

    private NumericStringsQuery(SearchField keyword, @Nullable BytesRef upperTerm, Predicate<String> predicate) {
        super(keyword.getIndexedName(), CONSTANT_SCORE_BLENDED_REWRITE);
        candidates = keyword.newTermRangeQuery(new BytesRef(), upperTerm, true, false);
        prefixLength = keyword.toIndexedTerm(new BytesRef()).length;
        this.predicate = predicate;
    }

    static Query matchValues(QueryContext context, SearchField field, List<JsonNode> values) {
        Set<BigDecimal> numbers = values.stream()
                .filter(NumericStringsQuery::isNumber)
                .map(NumericStringsQuery::parseNumber)
                .collect(Collectors.toCollection(TreeSet::new));
        return numbers.isEmpty() ? Queries.NONE : createQuery(context, field, numbers::contains);
    }

    /**
     * Removes the matches of {@code query} that have the tokens of {@code values} only in numeric strings, since "-7" has
     * the token 7 too. Another string of the same array can still match, including one that is too long for a keyword.
     */
    static Query excludeNumericTokens(QueryContext context, SearchField field, List<JsonNode> values, Query query) {
        SearchField keyword = findKeyword(context, field);
        if (keyword == null) {
            return query;
        }
        Set<String> operands = values.stream().map(JsonNode::asText).collect(Collectors.toSet());
        Set<BytesRef> terms = operands.stream()
                .flatMap(operand ->
                        Token.analyzeText(field, field.getSearchAnalyzer(), operand, Queries.MAX_CLAUSE_COUNT).stream())
                .map(Token::term)
                .collect(Collectors.toSet());
        Analyzer analyzer = Analyzers.getAnalyzer(field.getMapping().getAnalyzerName());
        Predicate<String> hasToken = text -> {
            context.getTask().checkActive();
            return !Token.analyzeText(field, analyzer, text, 1, terms::contains).isEmpty();
        };
        Query numbers = new BudgetedTermsQuery(
                new NumericStringsQuery(
                        keyword,
                        NUMBERS_UPPER_TERM,
                        text -> ValueFormat.isDecimal(text) && !operands.contains(text) && hasToken.test(text)),
                context);
        // Most paths have no such string, which saves the analysis of all others.
        if (!hasMatch(context, numbers)) {
            return query;
        }
        Query otherStrings = new BudgetedTermsQuery(
                new NumericStringsQuery(keyword, null, text -> !ValueFormat.isDecimal(text) && hasToken.test(text)),
                context);
        Query longStrings = new TermQuery(new Term(FieldCatalog.IGNORED.getIndexedName(), keyword.getName()));
        return excludeMatches(query, excludeMatches(excludeMatches(numbers, longStrings), otherStrings));
    }

    private static boolean hasMatch(QueryContext context, Query query) {
        try {
            return context.getSearcher().count(query) > 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Query excludeMatches(Query query, Query excluded) {
        return new BooleanQuery.Builder()
                .add(query, BooleanClause.Occur.MUST)
                .add(excluded, BooleanClause.Occur.MUST_NOT)
                .build();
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

    private static boolean isNumber(JsonNode value) {
        return ValueFormat.isDecimal(value.asText());
    }

    private static BigDecimal parseNumber(JsonNode value) {
        return ValueFormat.RAW.parseDecimal(value.asText());
    }

    private static Query createQuery(QueryContext context, SearchField field, Predicate<BigDecimal> predicate) {
        SearchField keyword = findKeyword(context, field);
        return keyword == null
                ? Queries.NONE
                : new BudgetedTermsQuery(
                        new NumericStringsQuery(
                                keyword,
                                NUMBERS_UPPER_TERM,
                                text -> ValueFormat.isDecimal(text)
                                        && predicate.test(ValueFormat.RAW.parseDecimal(text))),
                        context);
    }

    private static @Nullable SearchField findKeyword(QueryContext context, SearchField field) {
        return Stream.concat(
                        Stream.of(field),
                        field.getMapping().multiFields().stream()
                                .flatMap(multiField -> context.getView().getFieldVariants(multiField.name()).stream()))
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
                return predicate.test(text) ? AcceptStatus.YES : AcceptStatus.NO;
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
