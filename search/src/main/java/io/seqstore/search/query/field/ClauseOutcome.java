package io.seqstore.search.query.field;

import io.seqstore.search.mapping.RuleRange;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.value.FieldTypes;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** What some fields make of a clause. It is dropped, as a stop word is, only if its text has no terms in any of them. */
public enum ClauseOutcome {
    NO_FIELD,
    DROPPED,
    KEPT;

    /** Returns the outcome with one more field, whose {@code query} is null if the text has no terms. */
    public ClauseOutcome addQuery(@Nullable Query query) {
        return this == KEPT || query != null ? KEPT : DROPPED;
    }

    /**
     * Returns the outcome for the whole index, given this one of its typed fields. Each shard has other untyped paths, so
     * it reports its {@code localOutcome} to the others. A path keeps the clause only for the rule ranges with its definition.
     */
    public ClauseOutcome mergeUntypedOutcomes(QueryContext context, String clause, ClauseOutcome localOutcome) {
        FieldTypes types = context.getFieldTypes();
        if (this == KEPT) {
            return KEPT;
        }
        if (localOutcome != NO_FIELD) {
            types.recordPresence(localOutcome.formatName(context, clause));
        }
        if (localOutcome == KEPT) {
            return KEPT;
        }
        // NO_FIELD and KEPT give a shard without fields the same query, so telling them apart would only repeat the
        // search.
        if (this == NO_FIELD && !types.isPresent(DROPPED.formatName(context, clause))) {
            return NO_FIELD;
        }
        return types.isPresent(KEPT.formatName(context, clause)) ? KEPT : DROPPED;
    }

    private String formatName(QueryContext context, String clause) {
        RuleRange range = context.getView().getFields().ruleRange();
        return "_untyped_clause#" + name() + (this == KEPT && range != null ? range.firstVersion() : "") + "#" + clause;
    }
}
