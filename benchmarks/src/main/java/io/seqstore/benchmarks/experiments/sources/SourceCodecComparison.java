package io.seqstore.benchmarks.experiments.sources;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.management.ThreadMXBean;
import io.seqstore.columnar.EncodedRange;
import io.seqstore.columnar.FieldCursor;
import io.seqstore.columnar.RangeInput;
import io.seqstore.common.wire.WireReader;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * Compares the designs on bytes and thread CPU time, and checks every source that it decodes. Prints the minimum and maximum
 * of the rounds after the warm-up. Arguments: {@code RANGE_KIBIBYTES DESIGN_REGEX NDJSON_FILE[=PROJECTED_PATH,...]...}
 */
public final class SourceCodecComparison {
    private static final long MAX_INPUT_BYTES = 128 << 20;
    private static final int WARM_UP_ROUNDS = 2;
    private static final int MEASURED_ROUNDS = 3;
    private static final int GET_COUNT = 200;
    private static final int PAGE_HITS = 500;

    /** The hits of a page are every fourth source, newest first. */
    private static final int PAGE_STRIDE = 4;

    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final List<List<byte[]>> ranges;
    private final int sourceCount;
    private final Map<String, Map<String, List<Double>>> results = new TreeMap<>();

    private SourceCodecComparison(List<List<byte[]>> ranges) {
        this.ranges = ranges;
        sourceCount = ranges.stream().mapToInt(List::size).sum();
    }

    public static void main(String[] arguments) throws IOException {
        Map<String, SourceDesign> designs = new TreeMap<>(Map.of(
                "columns", new ColumnDesign(),
                "rows-32k", new RowDesign(32 << 10, 0, 1),
                "rows-1m", new RowDesign(1 << 20, 0, 1),
                "rows-256k-dictionary", new RowDesign(256 << 10, 256 << 10, 3)));
        designs.keySet().removeIf(name -> !name.matches(arguments[1]));
        for (String argument : Arrays.copyOfRange(arguments, 2, arguments.length)) {
            List<String> parts = List.of(argument.split("[=,]"));
            Path file = Path.of(parts.getFirst());
            SourceCodecComparison comparison =
                    new SourceCodecComparison(readRanges(file, Integer.parseInt(arguments[0]) << 10));
            for (int round = 0; round < WARM_UP_ROUNDS + MEASURED_ROUNDS; round++) {
                designs.forEach(
                        (name, design) -> comparison.measureDesign(name, design, parts.subList(1, parts.size())));
            }
            comparison.printResults(file);
        }
    }

    private static List<List<byte[]>> readRanges(Path file, int rangeBytes) throws IOException {
        List<List<byte[]>> ranges = new ArrayList<>();
        try (BufferedReader reader = Files.newBufferedReader(file, ISO_8859_1)) {
            long byteCount = 0;
            for (String line; byteCount < MAX_INPUT_BYTES && (line = reader.readLine()) != null; ) {
                if (byteCount >= (long) rangeBytes * ranges.size()) {
                    ranges.add(new ArrayList<>());
                }
                ranges.getLast().add(line.getBytes(ISO_8859_1));
                byteCount += line.length();
            }
        }
        return ranges;
    }

    private void measureDesign(String name, SourceDesign design, List<String> paths) {
        List<byte[]> encoded = new ArrayList<>();
        long allocatedBefore = THREADS.getCurrentThreadAllocatedBytes();
        recordTime(
                name, "encode us", sourceCount, () -> ranges.forEach(range -> encoded.add(design.encodeRange(range))));
        recordValue(
                name,
                "encode allocation",
                (THREADS.getCurrentThreadAllocatedBytes() - allocatedBefore) / (double) sourceCount);
        recordValue(
                name,
                "bytes",
                encoded.stream().mapToDouble(bytes -> bytes.length).sum() / sourceCount);
        recordTime(name, "decode us", sourceCount, () -> {
            for (int range = 0; range < ranges.size(); range++) {
                IntFunction<WireReader> reader = design.openRange(encoded.get(range));
                for (int index = 0; index < ranges.get(range).size(); index++) {
                    verifySource(reader, range, index);
                }
            }
        });
        Random random = new Random(1);
        recordTime(name, "open and get us", GET_COUNT, () -> {
            for (int get = 0; get < GET_COUNT; get++) {
                int range = random.nextInt(ranges.size());
                verifySource(
                        design.openRange(encoded.get(range)),
                        range,
                        random.nextInt(ranges.get(range).size()));
            }
        });
        IntFunction<WireReader> reader = design.openRange(encoded.getFirst());
        int firstRangeSize = ranges.getFirst().size();
        recordTime(name, "get us", GET_COUNT, () -> {
            for (int get = 0; get < GET_COUNT; get++) {
                verifySource(reader, 0, random.nextInt(firstRangeSize));
            }
        });
        recordTime(name, "page us", 1, () -> {
            for (int hit = 0; hit < PAGE_HITS; hit++) {
                verifySource(reader, 0, Math.max(0, firstRangeSize - 1 - hit * PAGE_STRIDE));
            }
        });
        if (design instanceof ColumnDesign) {
            paths.forEach(path -> recordTime(name, path + " us", sourceCount, () -> projectPath(encoded, path)));
        }
    }

    private static void projectPath(List<byte[]> encoded, String path) {
        FieldCursor cursor = new FieldCursor(path);
        long valueCount = 0;
        for (byte[] bytes : encoded) {
            RangeInput input = RangeInput.wrap(bytes);
            EncodedRange range = EncodedRange.open(input, bytes.length);
            for (int index = 0; index < range.getSourceCount(); index++) {
                valueCount += cursor.seek(range, input, index);
            }
        }
        if (valueCount == 0) {
            throw new IllegalArgumentException("no source has path=" + path);
        }
    }

    private void verifySource(IntFunction<WireReader> reader, int range, int index) {
        byte[] expected = ranges.get(range).get(index);
        WireReader actual = reader.apply(index);
        int start = actual.getPosition();
        if (!Arrays.equals(
                expected, 0, expected.length, actual.getBuffer(), start, start + actual.getRemainingBytes())) {
            throw new IllegalStateException("wrong source at range=" + range + ", index=" + index);
        }
    }

    private void recordTime(String name, String metric, int operationCount, Runnable operations) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        operations.run();
        recordValue(name, metric, (THREADS.getCurrentThreadCpuTime() - startNanos) / 1e3 / operationCount);
    }

    private void recordValue(String name, String metric, double value) {
        results.computeIfAbsent(name, _ -> new TreeMap<>())
                .computeIfAbsent(metric, _ -> new ArrayList<>())
                .add(value);
    }

    private void printResults(Path file) {
        double sourceBytes = ranges.stream()
                .flatMap(List::stream)
                .mapToDouble(source -> source.length)
                .sum();
        System.out.printf("%s: %d sources of %.0f bytes%n", file.getFileName(), sourceCount, sourceBytes / sourceCount);
        results.forEach((name, metrics) -> {
            StringBuilder line = new StringBuilder("  " + name);
            metrics.forEach((metric, values) -> {
                List<Double> measured =
                        values.stream().skip(WARM_UP_ROUNDS).sorted().toList();
                String format = measured.getFirst() < 100 ? "%.2f" : "%.0f";
                line.append(" | ").append(metric).append(' ').append(format.formatted(measured.getFirst()));
                if (!measured.getFirst().equals(measured.getLast())) {
                    line.append('-').append(format.formatted(measured.getLast()));
                }
            });
            System.out.println(line);
        });
    }
}
