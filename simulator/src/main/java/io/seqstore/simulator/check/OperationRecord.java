package io.seqstore.simulator.check;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.SourceReader;

/** Everything about an operation that must be the same on all copies. */
public record OperationRecord(
        long seqNo, long term, String id, long version, boolean deleted, ItemKey item, String source) {
    /** One item of one client request. */
    public record ItemKey(RequestId requestId, int itemIndex) {}

    public static OperationRecord of(Batch batch, int index, SourceReader reader) {
        boolean deleted = batch.getType(index) == OperationType.DELETE;
        return new OperationRecord(
                batch.getSeqNo(index),
                batch.getTerm(),
                batch.getId(index),
                batch.getVersion(index),
                deleted,
                new ItemKey(batch.getRequestId(index), batch.getItemIndex(index)),
                deleted ? "" : new String(reader.seek(batch, index).toByteArray(), ISO_8859_1));
    }
}
