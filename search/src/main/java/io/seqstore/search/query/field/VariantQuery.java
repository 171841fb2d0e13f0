package io.seqstore.search.query.field;

import io.seqstore.common.StoreException;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.query.Queries;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** One query on a field, for each variant of that field. The methods throw status 400 if the operand does not fit. */
public interface VariantQuery {
    /** Returns null if the operand has no terms. */
    @Nullable
    Query createQuery(SearchField field);

    /**
     * Returns the query for the strings of a path whose type is not a string.
     *
     * @param isTypedOperand whether a variant other than a string has accepted the operand
     */
    default @Nullable Query createSecondaryQuery(SearchField field, boolean isTypedOperand) {
        return createQuery(field);
    }

    /** Returns the matches of parts of an operand that does not fit {@code field} as a whole. */
    default Query createPartialQuery(SearchField field) {
        return Queries.NONE;
    }

    /** The operand does not fit a variant, but may denote some of its values, so the result is unknown and not empty. */
    final class UnknownMatchException extends StoreException {
        UnknownMatchException(StoreException error) {
            super(error.getStatus(), error.getType(), error.getReason(), error.getCause());
        }
    }
}
