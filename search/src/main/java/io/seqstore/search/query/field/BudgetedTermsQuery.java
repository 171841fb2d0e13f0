package io.seqstore.search.query.field;

import io.seqstore.search.query.QueryContext;
import java.io.IOException;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.AttributeSource;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Charges the expansion of a multi-term query to its search. Lucene keeps a cursor for each of the first matching terms
 * of a segment, and a bit set of the whole segment for the others.
 */
final class BudgetedTermsQuery extends MultiTermQuery {
    private static final int MAX_CURSOR_COUNT = 16;
    private static final long CURSOR_BYTES = 2048;

    private final MultiTermQuery query;
    private final QueryContext context;
    private int reservedTermCount;

    BudgetedTermsQuery(MultiTermQuery query, QueryContext context) {
        super(query.getField(), query.getRewriteMethod());
        this.query = query;
        this.context = context;
        context.expandsTerms = true;
    }

    @Override
    protected TermsEnum getTermsEnum(Terms terms, AttributeSource attributes) throws IOException {
        context.getTask().checkActive();
        return new FilterLeafReader.FilterTermsEnum(query.getTermsEnum(terms)) {
            private int termCount;

            @Override
            public @Nullable BytesRef next() throws IOException {
                BytesRef term = in.next();
                if (term != null && termCount <= MAX_CURSOR_COUNT && ++termCount > reservedTermCount) {
                    context.reserveBytes(
                            termCount > MAX_CURSOR_COUNT ? context.getMaxSegmentSize() / Byte.SIZE : CURSOR_BYTES);
                    reservedTermCount = termCount;
                }
                return term;
            }
        };
    }

    @Override
    public long getTermsCount() {
        return query.getTermsCount();
    }

    @Override
    public void visit(QueryVisitor visitor) {
        query.visit(visitor);
    }

    @Override
    public String toString(String defaultField) {
        return query.toString(defaultField);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof BudgetedTermsQuery budgeted && query.equals(budgeted.query);
    }

    @Override
    public int hashCode() {
        return query.hashCode();
    }
}
