package io.seqstore.columnar;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Sources are ISO-8859-1 strings here, so that they can hold any bytes. */
final class Ranges {
    private Ranges() {}

    static List<String> createSources(int count, IntFunction<String> generator) {
        return IntStream.range(0, count).mapToObj(generator).toList();
    }

    static byte[] encodeSources(RangeEncoder encoder, List<String> sources) {
        for (String source : sources) {
            byte[] embedded = ("7\"" + source + "7\"").getBytes(ISO_8859_1);
            encoder.addSource(embedded, 2, source.length());
        }
        return encoder.finishRange();
    }

    static EncodedRange openRange(byte[] encoded) {
        return EncodedRange.open(RangeInput.wrap(encoded), encoded.length);
    }

    static String readSource(SourceCursor cursor, EncodedRange range, RangeInput input, int index) {
        cursor.seek(range, input, index);
        return new String(cursor.getBuffer(), cursor.getOffset(), cursor.getLength(), ISO_8859_1);
    }

    /** Returns the encoded range, after reading it in ascending and in random order. */
    static byte[] assertRoundTrip(List<String> sources) {
        byte[] encoded = encodeSources(new RangeEncoder(), sources);
        assertRestored(new SourceCursor(), encoded, sources);
        return encoded;
    }

    static void assertRestored(SourceCursor cursor, byte[] encoded, List<String> sources) {
        EncodedRange range = openRange(encoded);
        RangeInput input = RangeInput.wrap(encoded);
        assertThat(range.getSourceCount()).isEqualTo(sources.size());
        IntStream randomIndexes = sources.isEmpty() ? IntStream.empty() : new Random(1).ints(20, 0, sources.size());
        IntStream.concat(randomIndexes, IntStream.range(0, sources.size()))
                .forEach(index -> assertThat(readSource(cursor, range, input, index))
                        .as("source %d", index)
                        .isEqualTo(sources.get(index)));
    }
}
