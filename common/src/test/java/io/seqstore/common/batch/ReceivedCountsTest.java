package io.seqstore.common.batch;

import static io.seqstore.common.batch.ColumnBatches.countBytes;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReceivedCountsTest {
    private static final List<String> SOURCES = ColumnBatches.generateLogs(3_000, 1);
    private static final ReceivedCounts EXPECTED = new ReceivedCounts(SOURCES.size(), countBytes(SOURCES));

    @Test
    void areEqualForRowsColumnsAndSealedBatchesInAnySlices() {
        List<Batch> batches = List.of(
                ColumnBatches.stampBatch(ColumnBatches.appendSources(new SourceBlocks.Builder(), SOURCES), 0),
                ColumnBatches.stampBatch(ColumnBatches.encodeColumns(SOURCES), 0),
                BatchSealer.sealBatches(ColumnBatches.stampRequests(SOURCES, 100)));

        for (Batch batch : batches) {
            assertThat(ReceivedCounts.ZERO.addBatch(batch)).isEqualTo(EXPECTED);
            for (int boundary : List.of(1, 1_000, 2_999)) {
                assertThat(ReceivedCounts.ZERO
                                .addBatch(BatchBuilder.sliceBatch(batch, 0, boundary - 1))
                                .addBatch(BatchBuilder.sliceBatch(batch, boundary, 2_999)))
                        .isEqualTo(EXPECTED);
            }
        }
    }

    @Test
    void omitDeletesAndTheSourcesOfRefusedItems() {
        RequestId requestId = RequestId.generate(1_800_000_000_000L, new Random(1), 0, 1);
        BatchBuilder builder = new BatchBuilder(1, 0);
        builder.addBlocks(
                ColumnBatches.appendSources(new SourceBlocks.Builder(), List.of("{\"a\":1}", "{\"refused\":1}", "")));
        builder.addOperation(new Operation(0, OperationType.INDEX, "a", null, 1, Operation.NO_SEQ_NO, requestId, 0), 0);
        builder.addOperation(new Operation(1, OperationType.DELETE, "a", null, 2, 0, requestId, 2), 2);

        assertThat(ReceivedCounts.ZERO.addBatch(builder.build())).isEqualTo(new ReceivedCounts(1, 7));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "{\"refused\":1}"})
    void decodeNoPageOfAcceptedColumnSources(String refusedSource) {
        List<String> sources = new ArrayList<>(SOURCES);
        sources.add(1_000, refusedSource);
        RequestId requestId = RequestId.generate(1_800_000_000_000L, new Random(1), 0, 1);
        BatchBuilder builder = new BatchBuilder(1, 0);
        builder.addBlocks(ColumnBatches.encodeColumns(sources));
        for (int seqNo = 0; seqNo < SOURCES.size(); seqNo++) {
            int itemIndex = seqNo < 1_000 ? seqNo : seqNo + 1;
            builder.addOperation(
                    new Operation(seqNo, OperationType.INDEX, null, null, 1, Operation.NO_SEQ_NO, requestId, itemIndex),
                    itemIndex);
        }
        byte[] encoded = builder.build().getBuffer();
        List<Integer> loadedLengths = new ArrayList<>();
        Batch batch = Batch.wrapMetadata(encoded, 0, encoded.length, (offset, length) -> {
            loadedLengths.add(length);
            return Arrays.copyOfRange(encoded, offset, offset + length);
        });

        assertThat(ReceivedCounts.ZERO.addBatch(batch)).isEqualTo(EXPECTED);
        assertThat(loadedLengths)
                .as("the directory, and the page of the refused value")
                .hasSizeBetween(1, 2);
    }

    @Test
    void stayUnknown() {
        Batch batch = ColumnBatches.stampBatch(ColumnBatches.encodeColumns(SOURCES), 0);

        assertThat(ReceivedCounts.UNKNOWN.addBatch(batch)).isEqualTo(ReceivedCounts.UNKNOWN);
        assertThat(EXPECTED.addCounts(ReceivedCounts.UNKNOWN)).isEqualTo(ReceivedCounts.UNKNOWN);
    }
}
