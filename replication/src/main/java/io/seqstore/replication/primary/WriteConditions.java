package io.seqstore.replication.primary;

import io.seqstore.common.StoreException;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.VersionType;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.replication.port.DocumentVersion;
import org.jspecify.annotations.Nullable;

/** The version checks of a write item, with Elasticsearch's error texts. */
final class WriteConditions {
    private WriteConditions() {}

    /** Returns the failed condition of {@code item}, or null. {@code current} is the newest version, a tombstone included. */
    static @Nullable StoreException findConflict(String id, WriteItem item, @Nullable DocumentVersion current) {
        if (item.action() == WriteAction.UPDATE
                && item.ifSeqNo() != Operation.NO_SEQ_NO
                && (current == null || current.deleted())) {
            return StoreException.ofDocumentMissing(id);
        }
        String detail = describeConflict(item, current);
        return detail == null
                ? null
                : new StoreException(
                        409, "version_conflict_engine_exception", "[" + id + "]: version conflict, " + detail);
    }

    static long computeNextVersion(WriteItem item, @Nullable DocumentVersion current) {
        if (item.versionType() != VersionType.INTERNAL) {
            return item.version();
        }
        return current == null ? 1 : current.version() + 1;
    }

    private static @Nullable String describeConflict(WriteItem item, @Nullable DocumentVersion current) {
        DocumentVersion live = current == null || current.deleted() ? null : current;
        if (item.ifSeqNo() != Operation.NO_SEQ_NO
                && (live == null || live.seqNo() != item.ifSeqNo() || live.term() != item.ifPrimaryTerm())) {
            return "required seqNo [" + item.ifSeqNo() + "], primary term [" + item.ifPrimaryTerm() + "]. "
                    + (live == null
                            ? "but no document was found"
                            : "current document has seqNo [" + live.seqNo() + "] and primary term [" + live.term()
                                    + "]");
        }
        if (item.action() == WriteAction.CREATE && live != null) {
            return "document already exists (current version [" + live.version() + "])";
        }
        if (current == null) {
            return null;
        }
        return switch (item.versionType()) {
            case INTERNAL ->
                current.version() == Long.MAX_VALUE
                        ? "current version [" + current.version() + "] cannot be incremented"
                        : null;
            case EXTERNAL ->
                current.version() >= item.version() ? describeVersions(current, "higher or equal to", item) : null;
            case EXTERNAL_GTE ->
                current.version() > item.version() ? describeVersions(current, "higher than", item) : null;
        };
    }

    private static String describeVersions(DocumentVersion current, String relation, WriteItem item) {
        return "current version [" + current.version() + "] is " + relation + " the one provided [" + item.version()
                + "]";
    }
}
