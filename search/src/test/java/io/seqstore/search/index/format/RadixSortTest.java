package io.seqstore.search.index.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RadixSortTest {
    @Test
    void equalsAStableComparisonSortForAnyDifferingBits() {
        Random random = new Random(1);
        for (int round = 0; round < 3000; round++) {
            long constant = random.nextLong();
            long varyingBits = (-1L >>> (random.nextInt(3) * random.nextInt(32))) & (-1L << random.nextInt(64));
            long[] entries = random.longs(2 + random.nextInt(1 << random.nextInt(13)))
                    .map(value -> constant ^ (value & varyingBits))
                    .toArray();
            int lowestBit = random.nextInt(64);
            long[] expected = entries.clone();
            long[] sorted = Arrays.stream(entries, 1, entries.length - 1)
                    .boxed()
                    .sorted(Comparator.comparingLong(entry -> entry >> lowestBit))
                    .mapToLong(Long::longValue)
                    .toArray();
            System.arraycopy(sorted, 0, expected, 1, sorted.length);

            RadixSort.sortEntries(entries, 1, entries.length - 1, new long[sorted.length], lowestBit);

            assertThat(entries).as("round=%d", round).isEqualTo(expected);
        }
    }
}
