package io.seqstore.common.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BatchTest {
    private static final RequestId REQUEST_ID = RequestId.generate(1_800_000_000_000L, new Random(1), 0, 1);

    private static byte[] createSource(Random random) {
        byte[] source = new byte[random.nextInt(1 << random.nextInt(14))];
        if (random.nextBoolean()) {
            random.nextBytes(source);
        }
        return source;
    }

    private static Batch stampRequest(int itemCount) {
        WriteRequest.Builder builder = new WriteRequest.Builder();
        for (int index = 0; index < itemCount; index++) {
            builder.addItem(WriteItem.GENERATED, ("{\"index\":" + index + "}").getBytes(UTF_8));
        }
        WireWriter writer = new WireWriter();
        builder.build(REQUEST_ID).writeTo(writer);
        return BatchBuilder.stampGenerated(WriteRequest.readFrom(writer.toReader()), 3, 100, 7);
    }

    @Property(tries = 300, seed = "1")
    void operationsRoundTripWithLoadedAndLazyBlocks(@ForAll long seed) {
        Random random = new Random(seed);
        BatchBuilder builder = new BatchBuilder(2, 5);
        List<Operation> operations = new ArrayList<>();
        List<byte[]> sources = new ArrayList<>();
        long seqNo = random.nextLong(1L << 50);
        for (int remaining = 1 + random.nextInt(300); remaining > 0; remaining--) {
            seqNo += 1 + random.nextInt(3);
            Operation operation = new Operation(
                    seqNo,
                    OperationType.values()[random.nextInt(2)],
                    random.nextBoolean() ? null : "é" + random.nextLong(),
                    random.nextBoolean() ? null : "r" + random.nextInt(),
                    random.nextLong(Long.MAX_VALUE) >>> random.nextInt(63),
                    random.nextLong(-1, seqNo),
                    random.nextBoolean() ? REQUEST_ID : RequestId.generate(5, random, 0, 1),
                    random.nextInt(1000));
            byte[] source = createSource(random);
            builder.addOperation(operation, builder.addSource(source, 0, source.length));
            operations.add(operation);
            sources.add(source);
        }
        WireWriter writer = new WireWriter();
        builder.build().writeTo(writer);
        byte[] encoded = writer.toByteArray();
        byte[] metadata = Arrays.copyOf(encoded, Batch.peekMetadataLength(encoded, 0));
        Batch lazy = Batch.wrapMetadata(
                metadata, 0, metadata.length, (offset, length) -> Arrays.copyOfRange(encoded, offset, offset + length));

        SourceReader reader = new SourceReader();
        for (Batch batch : List.of(Batch.readFrom(writer.toReader()), lazy)) {
            for (int index = 0; index < operations.size(); index++) {
                assertThat(batch.getOperation(index)).isEqualTo(operations.get(index));
                assertThat(batch.findOperationIndex(operations.get(index).seqNo()))
                        .isEqualTo(index);
                assertThat(reader.seek(batch, index).toByteArray()).isEqualTo(sources.get(index));
            }
        }
    }

    @Test
    void generatedIdsTakeNoMetadataPerOperation() {
        Batch batch = stampRequest(1000);
        assertThat(batch.getMetadataLength()).isLessThan(100);
        assertThat(batch.hasOnlyGeneratedIds()).isTrue();
        assertThat(batch.isAppendOnly()).isTrue();
        assertThat(batch.getOperation(999))
                .isEqualTo(
                        new Operation(1099, OperationType.INDEX, null, null, 1, Operation.NO_SEQ_NO, REQUEST_ID, 999));
        assertThat(new SourceReader().seek(batch, 999).toByteArray())
                .asString(UTF_8)
                .isEqualTo("{\"index\":999}");
    }

    @Test
    void aDetachedBatchDoesNotRetainALargerMessage() {
        Batch original = stampRequest(10);
        WireWriter message = new WireWriter().writeByte(7);
        original.writeTo(message);
        WireReader reader = new WireReader(Arrays.copyOf(message.toByteArray(), 100_000), 1, 99_999);
        Batch shared = Batch.readFrom(new WireReader(reader.getBuffer(), 1, 99_999));
        for (Batch detached : List.of(Batch.readDetached(reader), shared.detachBuffer())) {
            assertThat(detached.getBuffer()).hasSize(original.getEncodedLength());
            assertThat(detached.getChecksum()).isEqualTo(original.getChecksum());
            assertThat(detached.detachBuffer()).isSameAs(detached);
        }
        assertThat(reader.getPosition()).isEqualTo(message.getLength());
    }

    @Test
    void detectsEveryFlippedByte() {
        WireWriter writer = new WireWriter();
        stampRequest(1000).writeTo(writer);
        for (int index = 0; index < writer.getLength(); index++) {
            byte[] corrupt = writer.toByteArray();
            corrupt[index] ^= 0x10;
            assertThatThrownBy(() -> Batch.readFrom(new WireReader(corrupt))).isInstanceOf(CorruptDataException.class);
        }
    }

    @Property(seed = "2")
    void columnsRoundTripAnyValues(@ForAll long[] values) {
        WireWriter writer = new WireWriter();
        PackedColumn.writeValues(writer, values, values.length);
        PackedColumn column = PackedColumn.readFrom(writer.toReader(), values.length);
        assertThat(IntStream.range(0, values.length).mapToLong(column::getValue).toArray())
                .isEqualTo(values);
    }

    @Property(seed = "3")
    void generatedIdsParseAndRouteToTheirShard(@ForAll long seed) {
        Random random = new Random(seed);
        int shardCount = 1 + random.nextInt(6000);
        int shardNumber = random.nextInt(shardCount);
        RequestId requestId = RequestId.generate(random.nextLong(1L << 43), random, shardNumber, shardCount);
        int itemIndex = random.nextInt(GeneratedIds.MAX_ITEM_COUNT);
        String id = GeneratedIds.formatId(requestId, itemIndex);
        assertThat(GeneratedIds.parseId(id)).isEqualTo(new GeneratedIds.ParsedId(requestId, itemIndex));
        assertThat(ShardRouting.getShardNumber(id, null, shardCount)).isEqualTo(shardNumber);
        assertThat(id)
                .isLessThan(
                        GeneratedIds.formatId(RequestId.generate(requestId.getTimestampMillis() + 1, random, 0, 1), 0));
    }

    @Test
    void sequentialClientIdsOfTheGeneratedLengthSpreadOverShards() {
        int[] idCounts = new int[8];
        for (int index = 0; index < 8000; index++) {
            idCounts[ShardRouting.getShardNumber("order-%017d".formatted(index), null, 8)]++;
        }
        assertThat(Arrays.stream(idCounts)).allMatch(idCount -> idCount > 850 && idCount < 1150);
    }
}
