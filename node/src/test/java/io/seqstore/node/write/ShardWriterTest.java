package io.seqstore.node.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ShardWriterTest {
    /** A {@link java.util.SplittableRandom} adds a constant to its state, and an id would show 63 bits of that state's hash. */
    @Test
    void generatedIdsDoNotRevealALinearGeneratorState() {
        long[] outputs = LongStream.generate(
                        () -> ShardWriter.generateRequestId(0, 1).low() << 1)
                .limit(3)
                .toArray();
        for (int hiddenBits = 0; hiddenBits < 8; hiddenBits++) {
            long[] states = new long[3];
            for (int index = 0; index < 3; index++) {
                states[index] = invertHash(outputs[index] | ((hiddenBits >> index) & 1));
            }
            assertThat(states[2] - states[1]).isNotEqualTo(states[1] - states[0]);
        }
    }

    private static long invertHash(long hash) {
        long value = invertXorShift(hash, 31) * invertMultiplier(0x94d049bb133111ebL);
        return invertXorShift(invertXorShift(value, 27) * invertMultiplier(0xbf58476d1ce4e5b9L), 30);
    }

    private static long invertXorShift(long value, int shift) {
        return value ^ (value >>> shift) ^ (value >>> (2 * shift));
    }

    private static long invertMultiplier(long multiplier) {
        return BigInteger.valueOf(multiplier)
                .modInverse(BigInteger.ONE.shiftLeft(64))
                .longValue();
    }
}
