package io.seqstore.search.aggregation;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuantileSketchTest {
    private static final int CAPACITY = 2000;
    private static final double[] FRACTIONS = {0, 0.001, 0.01, 0.25, 0.5, 0.75, 0.99, 0.999, 1};

    private static double[] generateValues(String distribution) {
        Random random = new Random(1);
        return IntStream.range(0, 200_000)
                .mapToDouble(index -> switch (distribution) {
                    case "uniform" -> random.nextDouble(-1000, 1000);
                    case "lognormal" -> Math.exp(2 * random.nextGaussian());
                    case "timestamps" -> 1.8e12 + index;
                    case "mostly zero" -> random.nextInt(3) == 0 ? random.nextDouble(1e6) : 0;
                    default -> random.nextInt(CAPACITY);
                })
                .toArray();
    }

    private static double[] getQuantiles(QuantileSketch sketch) {
        return Arrays.stream(FRACTIONS).map(sketch::getQuantile).toArray();
    }

    @ParameterizedTest
    @CsvSource({"uniform,0.001", "lognormal,0.001", "timestamps,0.0001", "mostly zero,0.001", "few distinct,0.00001"})
    void isAccurateAndIndependentOfTheMergeOrder(String distribution, double maxRankError) {
        double[] values = generateValues(distribution);
        QuantileSketch whole = new QuantileSketch(CAPACITY);
        List<QuantileSketch> parts =
                Stream.generate(() -> new QuantileSketch(CAPACITY)).limit(17).toList();
        for (int index = 0; index < values.length; index++) {
            whole.addValue(values[index]);
            parts.get(Integer.numberOfTrailingZeros(index + 1) % parts.size()).addValue(values[index]);
        }
        for (List<QuantileSketch> order : List.of(parts, parts.reversed())) {
            QuantileSketch merged = new QuantileSketch(CAPACITY);
            for (QuantileSketch part : order) {
                WireWriter writer = new WireWriter();
                part.writeTo(writer);
                merged.mergeFrom(writer.toReader());
            }
            assertThat(getQuantiles(merged)).isEqualTo(getQuantiles(whole));
        }
        Arrays.sort(values);
        for (double fraction : FRACTIONS) {
            assertThat(whole.getQuantile(fraction))
                    .as("fraction=%s", fraction)
                    .isBetween(
                            values[(int) (Math.max(0, fraction - maxRankError) * (values.length - 1))],
                            values[(int) Math.ceil(Math.min(1, fraction + maxRankError) * (values.length - 1))]);
        }
        assertThat(whole.getHeapBytes()).isLessThan(70_000);
    }
}
