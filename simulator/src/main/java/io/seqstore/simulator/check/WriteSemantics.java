package io.seqstore.simulator.check;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.seqstore.common.batch.SourceReader;
import io.seqstore.common.batch.VersionType;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteRequest;
import org.jspecify.annotations.Nullable;

/** The specification of one write item. {@code current} is the document's newest operation, or null if it has none. */
public final class WriteSemantics {
    private WriteSemantics() {}

    /** An update is an upsert that appends its body, and a no-op if the source already ends with it. */
    public static byte @Nullable [] applyUpdate(byte @Nullable [] source, byte[] body) {
        String sourceText = source == null ? "" : new String(source, ISO_8859_1);
        String bodyText = new String(body, ISO_8859_1);
        return source != null && sourceText.endsWith(bodyText) ? null : (sourceText + bodyText).getBytes(ISO_8859_1);
    }

    static boolean isLive(@Nullable OperationRecord current) {
        return current != null && !current.deleted();
    }

    static boolean meetsConditions(WriteItem item, @Nullable OperationRecord current) {
        long liveSeqNo = current == null || current.deleted() ? -1 : current.seqNo();
        return (item.ifSeqNo() < 0
                        || (current != null && item.ifSeqNo() == liveSeqNo && item.ifPrimaryTerm() == current.term()))
                && (item.action() != WriteAction.CREATE || liveSeqNo < 0)
                && switch (item.versionType()) {
                    case INTERNAL -> item.action() != WriteAction.DELETE || liveSeqNo >= 0;
                    case EXTERNAL -> current == null || item.version() > current.version();
                    case EXTERNAL_GTE -> current == null || item.version() >= current.version();
                };
    }

    static long computeVersion(WriteItem item, @Nullable OperationRecord current) {
        if (item.versionType() != VersionType.INTERNAL) {
            return item.version();
        }
        return current == null ? 1 : current.version() + 1;
    }

    /** Returns the source that an item stores, or null for a no-op. */
    static @Nullable String computeSource(WriteRequest request, int itemIndex, @Nullable OperationRecord current) {
        byte[] source = new SourceReader().seek(request.getSources(), itemIndex).toByteArray();
        if (request.getItem(itemIndex).action() == WriteAction.UPDATE && current != null && !current.deleted()) {
            source = applyUpdate(current.source().getBytes(ISO_8859_1), source);
        }
        return source == null ? null : new String(source, ISO_8859_1);
    }
}
