package io.seqstore.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import java.util.List;

/** Builds batches for tests. */
public final class TestBatches {
    private TestBatches() {}

    /** Returns a batch that creates one document per id, from {@code firstSeqNo} on. */
    public static Batch createBatch(long firstSeqNo, List<String> ids) {
        return createBatch(1, firstSeqNo, ids);
    }

    public static Batch createBatch(long term, long firstSeqNo, List<String> ids) {
        BatchBuilder builder = new BatchBuilder(term, 0);
        for (int index = 0; index < ids.size(); index++) {
            byte[] source = ids.get(index).getBytes(UTF_8);
            builder.addOperation(
                    new Operation(
                            firstSeqNo + index,
                            OperationType.INDEX,
                            ids.get(index),
                            null,
                            1,
                            Operation.NO_SEQ_NO,
                            new RequestId(1, firstSeqNo),
                            index),
                    builder.addSource(source, 0, source.length));
        }
        return builder.build();
    }
}
