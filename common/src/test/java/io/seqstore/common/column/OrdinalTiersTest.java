package io.seqstore.common.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OrdinalTiersTest {
    private final IntegerPages pages = new IntegerPages();

    @Test
    void restoresOrdinalsOfAnyDistribution() {
        for (int seed = 0; seed < 2000; seed++) {
            Random random = new Random(seed);
            int nextOrdinal = random.nextInt(1 << random.nextInt(21));
            int[] ordinals = generateOrdinals(random, 1 + random.nextInt(512), nextOrdinal, 1 + random.nextInt(8));
            WireWriter output = new WireWriter();
            // The writer's count of earlier entries affects only the size.
            pages.writeOrdinalPage(ordinals, 0, ordinals.length, seed % 5 == 0 ? 0 : nextOrdinal, output);

            WireReader input = new WireReader(output.toByteArray());
            int[] decoded = new int[ordinals.length];
            pages.readPage(input, decoded, 0, decoded.length);
            assertThat(decoded).as("seed=%d", seed).isEqualTo(ordinals);
            assertThat(input.hasRemaining()).isFalse();
            int index = random.nextInt(ordinals.length);
            assertThat(pages.readValue(new WireReader(output.toByteArray()), ordinals.length, index))
                    .isEqualTo(ordinals[index]);
        }
    }

    @Test
    void takesFewerBytesForSkewedOrdinals() {
        int[] ordinals = generateOrdinals(new Random(1), 512, 10_000, 3);
        WireWriter packed = new WireWriter();
        pages.writePage(ordinals, 0, ordinals.length, packed);
        WireWriter tiered = new WireWriter();
        pages.writeOrdinalPage(ordinals, 0, ordinals.length, 10_000, tiered);
        assertThat(tiered.getLength()).isLessThan(packed.getLength() * 2 / 3);
    }

    /** One in {@code newInterval} values is a first occurrence, and the logarithms of the others are uniform. */
    private static int[] generateOrdinals(Random random, int count, int nextOrdinal, int newInterval) {
        int[] ordinals = new int[count];
        int next = nextOrdinal;
        for (int index = 0; index < count; index++) {
            ordinals[index] = next == 0 || random.nextInt(newInterval) == 0
                    ? next++
                    : (int) Math.pow(next, random.nextDouble()) - 1;
        }
        return ordinals;
    }
}
