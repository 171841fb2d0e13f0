package io.seqstore.storage.sealed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import io.seqstore.storage.view.Decoder;
import io.seqstore.storage.view.OperationView.Source;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SealedRangeTest {
    private static final Source NO_SOURCE = new Source(new byte[0], 0, 0);

    private final SplittableRandom random = new SplittableRandom(1);
    private final Decoder decoder = new Decoder.Pool(0).acquireDecoder();
    private final RangeSealer sealer = new RangeSealer.Pool(1 << 20).acquireSealer();
    private final RangeRows rows = sealer.getRows();

    @Test
    void restoresAnyMetadata() {
        for (int round = 0; round < 50; round++) {
            rows.clear();
            addRandomOperations(random.nextInt(1, 1500));

            RangeView view = RangeView.wrap(sealer.sealRows(decoder), 0, decoder);

            for (int index = rows.getOperationCount() - 1; index >= 0; index--) {
                long seqNo = rows.getOperation(index).seqNo();
                assertThat(view.findOperationIndex(seqNo)).isEqualTo(index);
                assertThat(view.findCeilingIndex(seqNo + 1)).isEqualTo(index + 1);
                assertThat(view.getOperation(index)).isEqualTo(rows.getOperation(index));
                assertThat(view.getTerm(index)).isEqualTo(rows.getTerm(index));
                assertThat(view.getMappingVersion(index)).isEqualTo(rows.getMappingVersion(index));
            }
        }
    }

    @Test
    void rejectsRangeOfOtherRows() {
        Operation operation = new Operation(5, OperationType.INDEX, "a", null, 1, -1, new RequestId(1, 2), 0);
        Source source = new Source(new byte[] {'{', '}'}, 0, 2);
        rows.addOperation(operation, 1, 1, source);
        byte[] range = sealer.sealRows(decoder);
        assertThat(sealer.matchesRows(range, decoder)).isTrue();

        assertThat(matchesRow(range, operation, 2, 1, source)).isFalse();
        assertThat(matchesRow(range, operation, 1, 2, source)).isFalse();
        assertThat(matchesRow(range, operation, 1, 1, new Source(new byte[] {'[', ']'}, 0, 2)))
                .isFalse();
        Operation otherId = new Operation(5, OperationType.INDEX, "b", null, 1, -1, new RequestId(1, 2), 0);
        assertThat(matchesRow(range, otherId, 1, 1, source)).isFalse();
    }

    @Test
    void digestsVerifyARangeOnlyForTheSameBatches() {
        loadBatch("{\"a\":1}", true);
        SharedRange shared = sealer.describeRange(sealer.sealRows(decoder));
        loadBatch("{\"a\":2}", true);
        byte[] otherRange = sealer.sealRows(decoder);

        loadBatch("{\"a\":1}", false);
        assertThat(sealer.matchesDigests(shared, decoder)).isTrue();
        assertThat(sealer.matchesDigests(shared.withRange(otherRange), decoder)).isFalse();
        loadBatch("{\"a\":2}", false);
        assertThat(sealer.matchesDigests(shared, decoder)).isFalse();
    }

    private void loadBatch(String source, boolean readsSources) {
        BatchBuilder builder = new BatchBuilder(1, 1);
        builder.addOperation(
                new Operation(5, OperationType.INDEX, "a", null, 1, -1, new RequestId(1, 2), 0),
                builder.addSource(source.getBytes(UTF_8), 0, source.length()));
        rows.clear();
        rows.addOperations(decoder.openBatch(builder.build()), 0, 5, seqNo -> true, readsSources);
    }

    /** Each request has 63 random bits, which no encoding can shrink. */
    @ParameterizedTest
    @CsvSource({"1, false, 10", "10, false, 1.7", "100, false, 0.6", "4, true, 5.5"})
    void metadataTakesFewBytes(int requestSize, boolean clientIds, double maxBytesPerOperation) {
        RequestId requestId = null;
        long nowMillis = 1_800_000_000_000L;
        for (int seqNo = 0; seqNo < 16_000; seqNo++) {
            if (seqNo % requestSize == 0) {
                requestId = RequestId.generate(nowMillis += random.nextInt(8 * requestSize), random, 3, 45);
            }
            String id = clientIds ? "document-" + (45L * seqNo + random.nextInt(45)) : null;
            rows.addOperation(
                    new Operation(seqNo, OperationType.INDEX, id, null, 1, -1, requestId, seqNo % requestSize),
                    1,
                    1,
                    NO_SOURCE);
        }

        assertThat(sealer.sealRows(decoder).length / 16_000.0).isLessThan(maxBytesPerOperation);
    }

    private boolean matchesRow(byte[] range, Operation operation, long term, long mappingVersion, Source source) {
        rows.clear();
        rows.addOperation(operation, term, mappingVersion, source);
        return sealer.matchesRows(range, decoder);
    }

    private void addRandomOperations(int operationCount) {
        long seqNo = drawNumber() >>> 8;
        RequestId requestId = new RequestId(0, 0);
        for (int index = 0; index < operationCount; index++) {
            seqNo += 1 + (drawNumber() >>> 20);
            requestId = random.nextBoolean() ? requestId : new RequestId(random.nextLong(), random.nextLong());
            rows.addOperation(
                    new Operation(
                            seqNo,
                            random.nextBoolean() ? OperationType.INDEX : OperationType.DELETE,
                            drawKey(),
                            drawKey(),
                            drawNumber(),
                            random.nextBoolean() ? -1 : random.nextLong(seqNo),
                            requestId,
                            random.nextInt(1 << random.nextInt(16))),
                    drawNumber(),
                    drawNumber(),
                    NO_SOURCE);
        }
    }

    private long drawNumber() {
        return random.nextBoolean() ? 1 : random.nextLong(Long.MAX_VALUE) >>> random.nextInt(63);
    }

    private String drawKey() {
        return random.nextBoolean() ? null : "é😀".repeat(random.nextInt(3)) + (char) random.nextInt(0xE0, 0xEF);
    }
}
