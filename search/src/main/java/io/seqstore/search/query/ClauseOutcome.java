package io.seqstore.search.query;

import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** What some fields make of a clause. It is dropped, as a stop word is, only if its text has no terms in any of them. */
enum ClauseOutcome {
    NO_FIELD,
    DROPPED,
    KEPT;

    /** Returns the outcome with one more field, whose {@code query} is null if the text has no terms. */
    ClauseOutcome addQuery(@Nullable Query query) {
        return this == KEPT || query != null ? KEPT : DROPPED;
    }

    /**
     * Returns the outcome for the whole index, given this one of its typed fields. Each shard has other untyped paths, so
     * it reports its {@code localOutcome} to the others.
     */
    ClauseOutcome mergeUntypedOutcomes(FieldTypes types, String clause, ClauseOutcome localOutcome) {
        if (this == KEPT) {
            return KEPT;
        }
        if (localOutcome != NO_FIELD) {
            types.recordPresence(localOutcome.formatName(clause));
        }
        if (localOutcome == KEPT) {
            return KEPT;
        }
        // NO_FIELD and KEPT give a shard without fields the same query, so telling them apart would only repeat the
        // search.
        if (this == NO_FIELD && !types.isPresent(DROPPED.formatName(clause))) {
            return NO_FIELD;
        }
        return types.isPresent(KEPT.formatName(clause)) ? KEPT : DROPPED;
    }

    private String formatName(String clause) {
        return "_untyped_clause#" + name() + "#" + clause;
    }
}
