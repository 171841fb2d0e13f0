package io.seqstore.client.generator;

import java.util.random.RandomGenerator;

/** Draws ranks from 0 with a probability proportional to {@code 1 / (rank + 1)}, by inverting the continuous distribution. */
public final class ZipfSampler {
    private final int valueCount;
    private final double logRange;

    public ZipfSampler(int valueCount) {
        this.valueCount = valueCount;
        logRange = StrictMath.log(2.0 * valueCount + 1);
    }

    /** StrictMath keeps the result identical between interpreted and compiled code. */
    public int sampleRank(RandomGenerator random) {
        return Math.min(valueCount - 1, (int) (0.5 * StrictMath.exp(random.nextDouble() * logRange) - 0.5));
    }
}
