package io.seqstore.replication.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.RangeSet;
import io.seqstore.common.ShardId;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.replication.TestBatches;
import io.seqstore.replication.range.TermRanges;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ShardMessageTest {
    @Test
    void samplesCoverEveryPayloadType() {
        Stream<Class<?>> types = Stream.of(Payload.class.getPermittedSubclasses())
                .flatMap(direction -> Stream.of(direction.getPermittedSubclasses()));
        assertThat(createPayloads(new SplittableRandom(1)).stream().<Class<?>>map(Object::getClass))
                .containsExactlyInAnyOrderElementsOf(types.toList());
    }

    @Property(seed = "1", tries = 200)
    void decodesWhatItEncodes(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (Payload payload : createPayloads(random)) {
            ShardMessage message = new ShardMessage(
                    new ShardId(drawNumber(random), 3),
                    drawNumber(random),
                    drawNumber(random),
                    drawNumber(random),
                    payload);
            byte[] encoded = encodeMessage(message);
            WireReader reader = new WireReader(encoded);
            ShardMessage decoded = ShardMessage.readFrom(reader);
            assertThat(reader.hasRemaining()).isFalse();
            assertThat(describeMessage(decoded)).isEqualTo(describeMessage(message));
            assertThat(encodeMessage(decoded)).isEqualTo(encoded);

            WireReader truncated = new WireReader(encoded, 0, random.nextInt(encoded.length));
            assertThatThrownBy(() -> ShardMessage.readFrom(truncated)).isInstanceOf(CorruptDataException.class);
        }
    }

    private static List<Payload> createPayloads(SplittableRandom random) {
        long first = drawNumber(random);
        long second = drawNumber(random);
        long checkpoint = drawNumber(random) - 1;
        long floor = drawNumber(random) - 1;
        int count = random.nextInt(Integer.MAX_VALUE);
        RangeSet ranges = RangeSet.of(first, first + 9);
        ranges.addRange(second, second);
        byte[] bytes = new byte[random.nextInt(20)];
        random.nextBytes(bytes);
        return List.of(
                new ToReplica.Reconcile(
                        second, first, floor, checkpoint, random.nextBoolean(), random.nextBoolean(), "reason"),
                new ToReplica.Replicate(
                        ToReplica.Delivery.CATCH_UP,
                        checkpoint,
                        floor,
                        first,
                        second,
                        ranges,
                        List.of(TestBatches.createBatch(first, List.of("a", "b")))),
                new ToReplica.Checkpoint(checkpoint, floor),
                new ToReplica.Probe(first, checkpoint, floor, random.nextBoolean()),
                new ToReplica.ConfirmTerm(first),
                new ToReplica.BarrierPassed(first, checkpoint),
                new ToReplica.BarrierDenied(first),
                new ToReplica.FileCopyOffer(bytes, first, count, "reason"),
                new ToReplica.FileCopyChunk(first, bytes),
                new ToReplica.TailRequest(ranges),
                new ToPrimary.TailResponse(
                        first, second, checkpoint, List.of(TestBatches.createBatch(first, List.of("a")))),
                new ToPrimary.CheckpointRequest(),
                new ToPrimary.Report(
                        first,
                        second,
                        checkpoint,
                        ~first,
                        floor,
                        ranges,
                        count,
                        TermRanges.EMPTY.withBatch(TestBatches.createBatch(first, List.of("a")))),
                new ToPrimary.Acknowledgment(
                        ranges,
                        checkpoint,
                        random.nextBoolean(),
                        random.nextBoolean(),
                        count,
                        new SyncTimes(count / 2, count / 3)),
                new ToPrimary.GapReport(first, ranges, floor),
                new ToPrimary.TermConfirmed(first),
                new ToPrimary.BarrierRequest(first),
                new ToPrimary.ChunkRequest(first),
                new ToPrimary.CopyFailed(random.nextBoolean(), "reason"));
    }

    private static long drawNumber(SplittableRandom random) {
        return random.nextLong(1L << random.nextInt(56));
    }

    private static byte[] encodeMessage(ShardMessage message) {
        WireWriter writer = new WireWriter();
        message.writeTo(writer);
        return writer.toByteArray();
    }

    /** Omits the identity hashes of arrays. */
    private static String describeMessage(ShardMessage message) {
        return message.toString().replaceAll("\\[B@\\p{XDigit}+", "");
    }
}
