package io.seqstore.columnar;

import static io.seqstore.columnar.Ranges.createSources;
import static io.seqstore.columnar.Ranges.encodeSources;
import static io.seqstore.columnar.Ranges.openRange;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FieldCursorTest {
    private static final JsonFactory FACTORY = new JsonFactory();

    @ParameterizedTest
    @MethodSource("io.seqstore.columnar.RoundTripTest#listSeeds")
    void findsTheSameValuesAsAJsonParser(long seed) throws IOException {
        SourceFuzzer fuzzer = new SourceFuzzer(seed);
        List<FieldCursor> cursors =
                SourceFuzzer.PATHS.stream().map(FieldCursor::new).toList();
        assertValues(fuzzer.generateJson(), cursors);
        assertValues(fuzzer.generateJson(), cursors);
    }

    @Test
    void findsValuesInRowsAndNoneInEmptySources() throws IOException {
        assertValues(
                createSources(
                        2000,
                        index -> index % 7 == 0 ? "" : "{\"x" + index + "\":0,\"a\":{\"b\":[" + index + ",\"\"]}}"),
                SourceFuzzer.PATHS.stream().map(FieldCursor::new).toList());
    }

    @ParameterizedTest
    @MethodSource("io.seqstore.columnar.RoundTripTest#listSeeds")
    void returnsPartsOfASourceThatIsNotJson(long seed) {
        List<String> sources = new SourceFuzzer(seed).generateDamaged();
        byte[] encoded = encodeSources(new RangeEncoder(), sources);
        EncodedRange range = openRange(encoded);
        FieldCursor cursor = new FieldCursor("a");
        for (int index = 0; index < sources.size(); index++) {
            for (String value : getValues(cursor, cursor.seek(range, RangeInput.wrap(encoded), index))) {
                assertThat(sources.get(index)).contains(value);
            }
        }
    }

    private static void assertValues(List<String> sources, List<FieldCursor> cursors) throws IOException {
        byte[] encoded = encodeSources(new RangeEncoder(), sources);
        EncodedRange range = openRange(encoded);
        for (int index = 0; index < sources.size(); index++) {
            byte[] source = sources.get(index).getBytes(ISO_8859_1);
            Map<String, List<String>> valuesByPath = parseValues(source);
            for (int pathIndex = 0; pathIndex < cursors.size(); pathIndex++) {
                FieldCursor cursor = cursors.get(pathIndex);
                List<String> expected = valuesByPath.getOrDefault(SourceFuzzer.PATHS.get(pathIndex), List.of());
                assertThat(getValues(cursor, cursor.seek(range, RangeInput.wrap(encoded), index)))
                        .isEqualTo(expected);
                assertThat(getValues(cursor, cursor.seek(source, 0, source.length)))
                        .isEqualTo(expected);
            }
        }
    }

    private static List<String> getValues(FieldCursor cursor, int valueCount) {
        return createSources(
                valueCount,
                index -> new String(
                        cursor.getBuffer(), cursor.getValueOffset(index), cursor.getValueLength(index), ISO_8859_1));
    }

    private static Map<String, List<String>> parseValues(byte[] source) throws IOException {
        Map<String, List<String>> valuesByPath = new HashMap<>();
        try (JsonParser parser = FACTORY.createParser(source)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token.isScalarValue()) {
                    int start = (int) parser.currentTokenLocation().getByteOffset();
                    parser.finishToken();
                    int length = (int) parser.currentLocation().getByteOffset() - start;
                    valuesByPath
                            .computeIfAbsent(formatPath(parser.getParsingContext()), _ -> new ArrayList<>())
                            .add(new String(source, start, length, ISO_8859_1));
                }
            }
        }
        return valuesByPath;
    }

    private static String formatPath(JsonStreamContext innermost) {
        List<String> keys = new ArrayList<>();
        for (JsonStreamContext context = innermost; context != null; context = context.getParent()) {
            if (context.inObject()) {
                keys.addFirst(context.getCurrentName());
            }
        }
        return String.join(".", keys);
    }
}
