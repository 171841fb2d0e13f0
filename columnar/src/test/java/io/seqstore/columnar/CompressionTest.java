package io.seqstore.columnar;

import static io.seqstore.columnar.Ranges.assertRoundTrip;
import static io.seqstore.columnar.Ranges.createSources;
import static io.seqstore.columnar.Ranges.openRange;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A round trip succeeds even if everything becomes text. These tests bound the size by the entropy of the sources. */
class CompressionTest {
    private static final int SOURCE_COUNT = 10_000;
    private static final double MAX_OVERHEAD_BITS = 3;

    private final Random random = new Random(1);

    @Test
    void storesIdsAsTheirBits() {
        assertEntropy(128, _ -> "{\"id\":\"%016x%016x\"}".formatted(random.nextLong(), random.nextLong()));
        assertEntropy(128, _ -> "{\"id\":\"" + new UUID(random.nextLong(), random.nextLong()) + "\"}");
    }

    @Test
    void storesTimestampsAndCountersAsDifferences() {
        assertEntropy(
                0,
                index -> "{\"t\":\"%s\",\"n\":%d}"
                        .formatted(Instant.ofEpochMilli(1_800_000_000_001L + 10L * index), 977 * index));
    }

    @Test
    void storesTemplatesAndRepeatedVariablesOnce() {
        List<String> templates =
                List.of("user %d logged in", "job %1$d failed, retrying job %1$d", "port=%07d", "%d ms");
        assertEntropy(
                2 + 20, _ -> "{\"m\":\"" + templates.get(random.nextInt(4)).formatted(random.nextInt(1 << 20)) + "\"}");
    }

    @Test
    void storesFieldsThatChangeTogetherOnce() {
        List<String> tuples = createSources(
                16,
                _ -> IntStream.range(0, 20)
                        .mapToObj(field -> "\"f" + field + "\":\"value " + random.nextInt(1000) + '"')
                        .collect(Collectors.joining(",", "{", "}")));
        assertEntropy(4, _ -> tuples.get(random.nextInt(16)));
    }

    @Test
    void storesFrequentValuesAsChoices() {
        long[] values = random.longs(32, 0, 1L << 50).toArray();
        assertEntropy(
                15,
                _ -> "\""
                        + random.ints(3, 0, 32).mapToObj(index -> values[index]).toList() + '"');
    }

    @Test
    void readsTheDirectoryAndOneSmallBlockForAGet() {
        byte[] encoded = assertRoundTrip(createSources(SOURCE_COUNT, _ -> "[" + random.nextLong() + "]"));
        List<Integer> readLengths = new ArrayList<>();
        RangeInput input = (offset, target, length) -> {
            readLengths.add(length);
            RangeInput.wrap(encoded).readFully(offset, target, length);
        };
        SourceCursor cursor = new SourceCursor();
        EncodedRange range = EncodedRange.open(input, encoded.length);
        for (int index = 5000; index > 4900; index--) {
            cursor.seek(range, input, index);
        }
        assertThat(readLengths).hasSize(3).allMatch(length -> length < encoded.length / 15);
    }

    private static void assertEntropy(int entropyBits, IntFunction<String> generator) {
        byte[] encoded = assertRoundTrip(createSources(SOURCE_COUNT, generator));
        assertThat((double) Byte.SIZE * encoded.length / openRange(encoded).getSourceCount())
                .isLessThan(entropyBits + MAX_OVERHEAD_BITS);
    }
}
