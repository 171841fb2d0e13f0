package io.seqstore.search.query.field;

import io.seqstore.search.index.SearchField;
import io.seqstore.search.index.UntypedPathCursor;
import io.seqstore.search.index.ViewFields;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.RuleRange;
import io.seqstore.search.query.QueryContext;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges the kinds of untyped paths among the shards of an index, through the {@link io.seqstore.search.value.FieldTypes} of a search. They decide
 * how a string is compared with a number or date. Each reported path takes about 1 KB of the search's memory.
 */
public final class UntypedKinds {
    private UntypedKinds() {}

    /** Reports the kinds of {@code localFields}, and returns a test of whether any shard has a kind at their path. */
    static Predicate<FieldKind> mergeKinds(QueryContext context, List<SearchField> localFields) {
        String path = localFields.getFirst().getName();
        List<RuleRange> ranges = context.hasPreviousRelease()
                ? null
                : context.getView().getFields().findEquivalentRanges(path);
        String name = formatPrefix(context, ranges == null ? null : ranges.getFirst()) + path;
        int localKinds = context.getFieldTypes().getFlags(name);
        for (SearchField field : localFields) {
            localKinds |= field.getKind().toFlag();
        }
        int kinds = context.getNodeTypes().mergeFlags(name, localKinds);
        context.getNodeTypes().reserveMergedBytes(context.getTask());
        return kind -> (kinds & kind.toFlag()) != 0;
    }

    /** As {@link #mergeKinds}, for a path that other shards may skip. The query phase is repeated for their kinds. */
    static Predicate<FieldKind> requestKinds(QueryContext context, List<SearchField> localFields) {
        context.getFieldTypes().recordPresence(formatRequestName(context));
        return mergeKinds(context, localFields);
    }

    /** Every shard calls this before {@link #requestKinds}. It reports the paths that an earlier query phase requested. */
    static void reportRequestedPaths(QueryContext context) {
        if (context.getFieldTypes().isPresent(formatRequestName(context))) {
            reportNames(context, formatPrefix(context, null));
            context.getView()
                    .getCatalog()
                    .getRuleRanges()
                    .forEach(range -> reportNames(context, formatPrefix(context, range)));
        }
    }

    private static void reportNames(QueryContext context, String prefix) {
        context.getFieldTypes().listNames(prefix).forEach(name -> reportName(context, name.substring(prefix.length())));
    }

    /** For a range of numbers or dates on all fields, for which a node of release 0.3.0 requests nothing. */
    public static void reportAllPaths(QueryContext context) {
        ViewFields fields = context.getView().getFields();
        UntypedPathCursor paths = new UntypedPathCursor(fields);
        while (paths.nextPath()) {
            fields.listUntypedNames(paths.getPath()).forEach(name -> reportName(context, name));
        }
    }

    private static void reportName(QueryContext context, String name) {
        context.getTask().checkActive();
        List<SearchField> fields = context.getView().getFields().getPathVariants(name);
        if (!fields.isEmpty() && fields.getFirst().isUntyped()) {
            var _ = mergeKinds(context, fields);
        }
    }

    /** @param range the first with the path's definition, or null if that has never changed */
    private static String formatPrefix(QueryContext context, @Nullable RuleRange range) {
        return "_untyped" + (range == null ? "" : range.firstVersion()) + "#"
                + context.getIndex().name() + "#";
    }

    private static String formatRequestName(QueryContext context) {
        return "_untyped_request#" + context.getIndex().name();
    }
}
