package io.seqstore.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.common.batch.WriteRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class BulkWarmupTest {
    private final BatchBuilder builder = new BatchBuilder(1, 0);

    @Test
    void encodesTheStoredDocumentsThatFitIntoOneBulk() {
        addOperation(OperationType.INDEX, "{\n\"level\":1}");
        addOperation(OperationType.DELETE, "");
        addOperation(OperationType.INDEX, "{\"level\":2}");
        addOperation(OperationType.INDEX, "{\"text\":\"" + "x".repeat(300_000) + "\"}");

        WriteRequest request = BulkWarmup.encodeBulk(BulkWarmup.createBulk(List.of(builder.build())));
        assertThat(request.getItemCount()).isEqualTo(2);
        assertThat(new SourceReader().seek(request.getSources(), 0).toByteArray())
                .asString(UTF_8)
                .isEqualTo("{ \"level\":1}");
    }

    private void addOperation(OperationType type, String source) {
        int index = builder.getOperationCount();
        byte[] bytes = source.getBytes(UTF_8);
        builder.addOperation(
                new Operation(index, type, "id-" + index, null, 1, Operation.NO_SEQ_NO, new RequestId(1, 1), index),
                type == OperationType.DELETE ? -1 : builder.addSource(bytes, 0, bytes.length));
    }
}
