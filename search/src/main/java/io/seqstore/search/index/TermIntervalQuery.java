package io.seqstore.search.index;

import io.seqstore.search.index.segment.TermSetQuery;
import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.index.FilteredTermsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.util.AttributeSource;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.jspecify.annotations.Nullable;

/** As {@link TermRangeQuery}, without its automaton, which takes about 1 KB for each byte of the bounds. */
public final class TermIntervalQuery extends MultiTermQuery {
    private final BytesRef first;

    /** Exclusive; null is unbounded. */
    private final @Nullable BytesRef end;

    /** A null bound is open. */
    TermIntervalQuery(
            String field,
            @Nullable BytesRef lower,
            @Nullable BytesRef upper,
            boolean includeLower,
            boolean includeUpper) {
        super(field, TermSetQuery.REWRITE);
        first = lower == null ? new BytesRef() : includeLower ? lower : computeSuccessor(lower);
        end = upper != null && includeUpper ? computeSuccessor(upper) : upper;
    }

    private static BytesRef computeSuccessor(BytesRef term) {
        byte[] bytes = new byte[term.length + 1];
        System.arraycopy(term.bytes, term.offset, bytes, 0, term.length);
        return new BytesRef(bytes);
    }

    public boolean containsTerm(BytesRef term) {
        return term.compareTo(first) >= 0 && precedesEnd(term);
    }

    private boolean precedesEnd(BytesRef term) {
        return end == null || term.compareTo(end) < 0;
    }

    @Override
    protected TermsEnum getTermsEnum(Terms terms, AttributeSource attributes) throws IOException {
        return new FilteredTermsEnum(terms.iterator()) {
            @Override
            protected @Nullable BytesRef nextSeekTerm(@Nullable BytesRef currentTerm) {
                return currentTerm == null ? first : null;
            }

            @Override
            protected AcceptStatus accept(BytesRef term) {
                return precedesEnd(term) ? AcceptStatus.YES : AcceptStatus.END;
            }
        };
    }

    @Override
    public void visit(QueryVisitor visitor) {
        if (visitor.acceptField(field)) {
            visitor.consumeTermsMatching(
                    this,
                    field,
                    () -> new ByteRunAutomaton(TermRangeQuery.toAutomaton(first, end, true, end == null), true));
        }
    }

    @Override
    public String toString(String defaultField) {
        return field + ":[" + first + " TO " + end + "}";
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof TermIntervalQuery query
                && field.equals(query.field)
                && first.equals(query.first)
                && Objects.equals(end, query.end);
    }

    @Override
    public int hashCode() {
        return Objects.hash(field, first, end);
    }
}
