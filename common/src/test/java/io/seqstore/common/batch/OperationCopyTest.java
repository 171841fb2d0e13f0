package io.seqstore.common.batch;

import static io.seqstore.common.batch.OperationType.DELETE;
import static io.seqstore.common.batch.OperationType.INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class OperationCopyTest {
    private static final RequestId REQUEST_ID = new RequestId(1, 2);

    /** Each differs from the first in one component, or in where the id ends and the routing starts. */
    private static final List<Operation> OPERATIONS = List.of(
            new Operation(9, INDEX, "ab", "c", 2, 5, REQUEST_ID, 3),
            new Operation(10, INDEX, "ab", "c", 2, 6, REQUEST_ID, 3),
            new Operation(9, DELETE, "ab", "c", 2, 5, REQUEST_ID, 3),
            new Operation(9, INDEX, "aä", "c", 2, 5, REQUEST_ID, 3),
            new Operation(9, INDEX, "ax", "c", 2, 5, REQUEST_ID, 3),
            new Operation(9, INDEX, null, "abc", 2, 5, REQUEST_ID, 3),
            new Operation(9, INDEX, "a", "bc", 2, 5, REQUEST_ID, 3),
            new Operation(9, INDEX, "ab", "x", 2, 5, REQUEST_ID, 3),
            new Operation(9, INDEX, "ab", null, 2, 5, REQUEST_ID, 3),
            new Operation(9, INDEX, "ab", "c", 3, 5, REQUEST_ID, 3),
            new Operation(9, INDEX, "ab", "c", 2, Operation.NO_SEQ_NO, REQUEST_ID, 3),
            new Operation(9, INDEX, "ab", "c", 2, 5, new RequestId(1, 3), 3),
            new Operation(9, INDEX, "ab", "c", 2, 5, REQUEST_ID, 3, 0),
            new Operation(9, INDEX, "ab", "c", 2, 5, REQUEST_ID, 3, 0xFFF_FFFF_FFFFL),
            new Operation(9, INDEX, "ab", null, 2, 5, REQUEST_ID, 3, 0xFFF_FFFF_FFFFL),
            new Operation(9, INDEX, "ab", "c", 2, 5, REQUEST_ID, 4));

    @Test
    void copiesAndComparesEveryComponent() {
        for (Operation operation : OPERATIONS) {
            BatchBuilder builder = new BatchBuilder(1, 1);
            addOperation(builder, new Operation(1, INDEX, "first", "key", 1, -1, new RequestId(0, 0), 0));
            builder.copyOperation(buildBatch(operation), 0, new SourceReader());
            Batch copy = builder.build();

            assertThat(copy.getOperation(1)).isEqualTo(operation);
            assertThat(OPERATIONS)
                    .filteredOn(other -> copy.hasSameOperation(1, buildBatch(other), 0))
                    .containsExactly(operation);
        }
    }

    @Test
    void hasANewFormatOnlyWhileAnOperationHasAnInheritedTime() {
        BatchBuilder builder = new BatchBuilder(1, 1);
        addOperation(builder, new Operation(0, INDEX, "first", null, 1, -1, REQUEST_ID, 0, 0xFFF_FFFF_FFFFL));
        Operation plain = new Operation(1, INDEX, "ab", null, 1, -1, REQUEST_ID, 1);
        addOperation(builder, plain);
        Batch batch = builder.build();

        // The bytes before the second key belong to the first time, and equal the marker.
        assertThat(batch.getOperation(1)).isEqualTo(plain);
        assertThat(List.of(batch, BatchBuilder.sliceBatch(batch, 0, 0), BatchBuilder.sliceBatch(batch, 1, 1)))
                .extracting(part -> (int) part.getBuffer()[Batch.FORMAT_VERSION_OFFSET])
                .containsExactly(3, 3, 1);
    }

    private static Batch buildBatch(Operation operation) {
        BatchBuilder builder = new BatchBuilder(1, 1);
        addOperation(builder, operation);
        return builder.build();
    }

    private static void addOperation(BatchBuilder builder, Operation operation) {
        builder.addOperation(operation, builder.addSource(new byte[0], 0, 0));
    }
}
