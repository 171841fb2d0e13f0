package io.seqstore.search.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.mapping.FieldKind;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.index.FilteredTermsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.AttributeSource;
import org.apache.lucene.util.BytesRef;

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
        return numbers.isEmpty() ? Queries.NONE : createQuery(context, field, numbers::contains);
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
        return Stream.concat(
                        Stream.of(field),
                        field.getMapping().multiFields().stream()
                                .flatMap(multiField -> context.getView().getFieldVariants(multiField.name()).stream()))
                .filter(keyword -> keyword.getKind() == FieldKind.KEYWORD
                        && keyword.getMapping().isSearchable())
                .findFirst()
                .<Query>map(keyword -> new BudgetedTermsQuery(new NumericStringsQuery(keyword, predicate), context))
                .orElse(Queries.NONE);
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
