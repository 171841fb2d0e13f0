package io.seqstore.columnar;

import static io.seqstore.columnar.Ranges.assertRestored;
import static io.seqstore.columnar.Ranges.assertRoundTrip;
import static io.seqstore.columnar.Ranges.createSources;
import static io.seqstore.columnar.Ranges.encodeSources;
import static io.seqstore.columnar.Ranges.openRange;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RoundTripTest {
    private static final int MAX_HEAP_BYTES = 4 << 20;

    /** Run more seeds with {@code -Dcolumnar.seeds=COUNT}. */
    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("columnar.seeds", 100));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void reusedEncoderAndCursorRestoreFuzzedSources(long seed) {
        SourceFuzzer fuzzer = new SourceFuzzer(seed);
        RangeEncoder encoder = new RangeEncoder();
        SourceCursor cursor = new SourceCursor();
        for (List<String> sources :
                List.of(fuzzer.generateDamaged(), fuzzer.generateJson(), fuzzer.generateDamaged())) {
            byte[] encoded = encodeSources(encoder, sources);
            assertRestored(cursor, encoded, sources);
            assertThat(encoded).isEqualTo(encodeSources(new RangeEncoder(), sources));
        }
    }

    @Test
    void restoresEmptyRangesAndSources() {
        byte[] encoded = assertRoundTrip(List.of());
        assertRoundTrip(List.of(""));
        assertRoundTrip(createSources(2000, index -> index % 3 == 0 ? "{\"a\":1}" : ""));
        assertThatThrownBy(() -> new SourceCursor().seek(openRange(encoded), RangeInput.wrap(encoded), 0))
                .isInstanceOf(IndexOutOfBoundsException.class);
    }

    @Test
    void restoresRandomBytesWithLittleOverhead() {
        Random random = new Random(1);
        List<String> sources = createSources(6000, _ -> {
            byte[] bytes = new byte[500];
            random.nextBytes(bytes);
            return new String(bytes, ISO_8859_1);
        });
        assertThat(assertRoundTrip(sources)).hasSizeLessThan(6000 * 510);
    }

    @Test
    void restoresEveryDateAndNumberLength() {
        assertRoundTrip(createSources(
                14 * 33 * 300,
                index -> "\"%d-%02d-%02dT01:02:03\"".formatted(1965 + index / 462, index / 33 % 14, index % 33)));
        assertRoundTrip(
                createSources(4000, index -> "[" + "9".repeat(index % 40) + ",1" + "0".repeat(index % 41) + "]"));
    }

    @Test
    void boundsTheDirectoryForAMillionDistinctKeys() {
        List<String> sources = createSources(
                125_000,
                index -> IntStream.range(8 * index, 8 * index + 8)
                        .mapToObj(key -> "\"key" + key + "\":" + key % 10)
                        .collect(Collectors.joining(",", "{", "}")));
        assertThat(openRange(assertRoundTrip(sources)).getHeapBytes()).isLessThan(MAX_HEAP_BYTES);
    }

    @Test
    void boundsTheDirectoryForManyTemplatesAndShapes() {
        Random random = new Random(1);
        List<String> templates = createSources(
                40_000,
                _ -> random.ints(60, 'a', 'z' + 1).mapToObj(Character::toString).collect(Collectors.joining()));
        List<String> sources = createSources(
                200_000, index -> "{\"m\":\"" + templates.get(index / 5) + " " + random.nextInt(100) + "\"}");
        assertThat(openRange(assertRoundTrip(sources)).getHeapBytes()).isLessThan(2 * MAX_HEAP_BYTES);
        List<String> shapes = createSources(
                20_000, index -> "{\"a\":" + " ".repeat(index % 150) + index + "\t".repeat(index / 150) + "}");
        assertThat(openRange(assertRoundTrip(shapes)).getHeapBytes()).isLessThan(MAX_HEAP_BYTES);
    }

    @Test
    void restoresHugeAndDeeplyNestedSources() {
        String small = "{\"a\":\"request 1\"}";
        assertRoundTrip(List.of(
                small,
                "{\"a\":\"" + "1 22 x333 ".repeat(1_000_000) + "\"}",
                small,
                "{\"a\":[" + "1,".repeat(1_000_000) + "2]}",
                "{\"a\":[".repeat(20_000) + "1" + "]}".repeat(20_000),
                "{\"a\":".repeat(500_000) + "1" + "}".repeat(500_000),
                "{\"" + "k".repeat(1_000_000) + "\":1}",
                "[".repeat(100_000),
                "}".repeat(100_000),
                small));
    }

    @Test
    void restoresColumnsWithMillionsOfValuesOrVariables() {
        Random random = new Random(1);
        assertRoundTrip(createSources(
                400, _ -> random.ints(3000, 0, 1000).boxed().toList().toString()));
        assertRoundTrip(
                createSources(4000, _ -> "\"" + random.ints(600, 0, 10).boxed().toList() + '"'));
    }
}
