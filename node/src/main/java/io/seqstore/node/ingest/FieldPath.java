package io.seqstore.node.ingest;

import io.seqstore.common.StoreException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A dotted path of object members and array indices, in the source or in the metadata of a document. */
record FieldPath(String text, boolean isMetadata, List<String> names) {
    private static final Set<String> METADATA_NAMES = Set.of("_index", "_id", "_routing", "_ingest");
    private static final Set<String> UNSUPPORTED_NAMES =
            Set.of("_version", "_version_type", "_if_seq_no", "_if_primary_term", "_dynamic_templates");

    /** A name that comes from a log line gets this prefix, so that it cannot change the index or id of its document. */
    static final String SOURCE_PREFIX = "_source.";

    private static final int MAX_DEPTH = 100;

    static FieldPath parse(String text) {
        FieldPath path = tryParse(text);
        if (path == null) {
            throw StoreException.ofIllegalArgument(
                    "path [" + text + "] has an empty component, or more than " + MAX_DEPTH);
        }
        return path;
    }

    /** Returns null if {@code text} has an empty component, or too many. */
    static @Nullable FieldPath tryParse(String text) {
        boolean namesSource = text.startsWith(SOURCE_PREFIX);
        List<String> names =
                List.of(text.substring(namesSource ? SOURCE_PREFIX.length() : 0).split("\\.", MAX_DEPTH + 1));
        if (names.size() > MAX_DEPTH || names.contains("")) {
            return null;
        }
        rejectUnsupportedMetadata(text);
        return new FieldPath(text, !namesSource && METADATA_NAMES.contains(names.getFirst()), names);
    }

    static void rejectUnsupportedMetadata(String name) {
        if (UNSUPPORTED_NAMES.contains(name)) {
            throw StoreException.ofIllegalArgument("metadata field [" + name + "] is not supported in a pipeline");
        }
    }
}
