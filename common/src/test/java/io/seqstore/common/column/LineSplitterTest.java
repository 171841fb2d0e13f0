package io.seqstore.common.column;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.StoreException;
import io.seqstore.common.batch.SourceAppender;
import io.seqstore.common.batch.SourceBlocks;
import io.seqstore.common.batch.SourceReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LineSplitterTest {
    private static final String[] LINE_ENDS = {"\n", "\r\n", " \n", "\r\r\n", "\r \n"};

    /** Returns, for each line, its end or the error. */
    private static List<String> validateLines(String body, IntUnaryOperator validator) {
        List<String> results = new ArrayList<>();
        for (int start = 0; start < body.length(); start = (body + '\n').indexOf('\n', start) + 1) {
            try {
                results.add("" + validator.applyAsInt(start));
            } catch (StoreException invalid) {
                results.add(invalid.getReason());
            }
        }
        return results;
    }

    /** Asserts that the splitter gives the results and makes the repairs of the validator. */
    private static SplitSources splitBody(String body, int paddingBytes) {
        byte[] bytes = (body + "1}\n".repeat(paddingBytes).substring(0, paddingBytes)).getBytes(ISO_8859_1);
        byte[] expectedBytes = bytes.clone();
        LineSplitter splitter = new LineSplitter(bytes, 0, body.length());
        assertThat(validateLines(body, splitter::validateDocument))
                .isEqualTo(
                        validateLines(body, new JsonValidator(expectedBytes, body.length(), true)::validateDocument));
        assertThat(Arrays.mismatch(bytes, expectedBytes)).isEqualTo(-1);
        return splitter.build();
    }

    private static String getSource(SplitSources sources, int row) {
        return new String(sources.getBuffer(), sources.getSourceOffset(row), sources.getSourceLength(row), ISO_8859_1);
    }

    @Test
    void agreesWithTheValidatorOnFuzzedBodies() {
        int rowCount = 0;
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            int lineEndCount = 1 + random.nextInt(LINE_ENDS.length);
            StringBuilder body = new StringBuilder();
            for (String source : new SourceFuzzer(seed).generateDamaged()) {
                body.append(random.nextInt(50) == 0 ? source : source.replace('\n', ' '))
                        .append(LINE_ENDS[random.nextInt(lineEndCount)]);
            }
            body.setLength(Math.max(0, body.length() - random.nextInt(3)));
            SplitSources sources = splitBody(body.toString(), random.nextInt(100));
            if (sources != null) {
                int[] rows = IntStream.range(0, sources.getRowCount())
                        .filter(_ -> random.nextInt(3) > 0)
                        .toArray();
                assertThat(Leaves.listLeaves(sources.selectRows(rows).buildTable()))
                        .as("seed=%d", seed)
                        .isEqualTo(Arrays.stream(rows)
                                .mapToObj(row -> Leaves.parseLeaves(getSource(sources, row)))
                                .toList());
                rowCount += rows.length;
            }
        }
        assertThat(rowCount).isGreaterThan(10_000);
    }

    /** The line count decides whether the last line is compared with its predecessor. */
    @Test
    void validatesALastDocumentThatStartsInThePadding() {
        String line = "{\"text\":\"" + "a".repeat(1000) + "\"}\n";
        for (int lineCount = 64; lineCount < 96; lineCount++) {
            for (int paddingBytes = 0; paddingBytes <= ByteStrings.PADDING_BYTES; paddingBytes += 4) {
                String action = "{\"create\":{\"_index\":\"" + "a".repeat(60) + "\"}}\n";
                String body = line.repeat(lineCount) + action + "{\"text\":\"a\"}\n";
                byte[] bytes = (body + " ".repeat(paddingBytes)).getBytes(ISO_8859_1);
                LineSplitter splitter = new LineSplitter(bytes, 0, body.length());
                for (int index = 0; index < lineCount; index++) {
                    splitter.validateDocument(index * line.length());
                }

                assertThat(splitter.validateDocument(lineCount * line.length() + action.length()))
                        .isEqualTo(body.length() - 1);
            }
        }
    }

    @Test
    void appliesTheLimitsAndRepairsOfTheValidatorToEveryDocument() {
        String prefix = "{\"text\":\"a value of some length\"}\n".repeat(2000);
        for (String source : List.of(
                "{\"\\ud800\":1}",
                "{\"a\":" + "[".repeat(99) + "]".repeat(99) + "}",
                "{\"a\":" + "[".repeat(100) + "]".repeat(100) + "}",
                "{\"a\":" + "[".repeat(100_000),
                "{\"a\":1}\n{\"a\":" + "1".repeat(1001) + "}",
                "{\"" + "a".repeat(32_001) + "\":1}",
                "{\"a\":[" + "1,".repeat(100_000) + "1]}",
                "{\"text\":\"\u00ff\"}",
                "{\"text\":\"a\"}x")) {
            assertThat(splitBody(prefix + (source + '\n').repeat(3) + prefix, 64)
                            .getRowCount())
                    .isGreaterThanOrEqualTo(2000);
        }
    }

    @Test
    void aChangeAtAnyOffsetEndsARepeatedSpan() {
        String source =
                "{\"a\":\"long enough for the limit on values per byte\",\"b\":12,\"c\":{\"d\":true,\"e\":null},\"f\":[1,\"\"],\"g\":{},\"h\":3.5}";
        StringBuilder body = new StringBuilder();
        for (int offset = 0; offset <= source.length(); offset++) {
            for (char inserted : "0.\"\\, }".toCharArray()) {
                body.append((source + '\n').repeat(8))
                        .append(new StringBuilder(source).insert(offset, inserted))
                        .append('\n');
            }
            body.append((source + '\n').repeat(8)).append(source, 0, offset).append('\n');
        }
        SplitSources sources = splitBody(body.toString(), 64);
        assertThat(sources.getRowCount()).isGreaterThan(64 * source.length());
        assertThat(Leaves.listLeaves(sources.buildTable()))
                .isEqualTo(IntStream.range(0, sources.getRowCount())
                        .mapToObj(row -> Leaves.parseLeaves(getSource(sources, row)))
                        .toList());
    }

    @Test
    void runsOfRepeatedFieldsKeepEveryValue() {
        List<String> values = List.of(
                "1",
                "20",
                "-3.50",
                "1e3",
                "true",
                "null",
                "[]",
                "[1,1]",
                "\"a\"",
                "\"0123abcd\"",
                "\"2027-01-01T00:00:00Z\"",
                "\"2027-01-01T00:00:00.25Z\"");
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            int[] firstValues =
                    random.ints(5 + random.nextInt(80), 0, values.size()).toArray();
            int[] selectedValues = firstValues.clone();
            int changeInterval = 1 + random.nextInt(20);
            StringBuilder body = new StringBuilder();
            for (int row = 0; row < 200; row++) {
                if (random.nextInt(changeInterval) == 0) {
                    int field = random.nextInt(firstValues.length);
                    selectedValues[field] = (firstValues[field] + random.nextInt(2)) % values.size();
                }
                body.append("{\"row\":").append(row);
                for (int field = 0; field < selectedValues.length; field++) {
                    body.append(",\"a_long_field_name_" + field + "\":").append(values.get(selectedValues[field]));
                }
                body.append("}\n");
            }
            SplitSources sources = splitBody(body.toString(), 64);
            int[] rows = IntStream.range(0, sources.getRowCount())
                    .filter(_ -> random.nextInt(10) > 0)
                    .toArray();
            assertThat(rows.length).isGreaterThan(100);
            assertThat(Leaves.listLeaves(sources.selectRows(rows).buildTable()))
                    .as("seed=%d", seed)
                    .isEqualTo(Arrays.stream(rows)
                            .mapToObj(row -> Leaves.parseLeaves(getSource(sources, row)))
                            .toList());
        }
    }

    @Test
    void aBlockHasOnlyTheFieldsOfItsOwnSources() {
        SplitSources sources = splitBody(
                "{\"mine\":\"a long enough value\"}\r\n{\"other\":\"a long enough value\"}\n".repeat(500), 64);
        int[] rows = IntStream.range(0, 500).map(index -> 2 * index).toArray();
        assertThat(new String(
                        ColumnBlockWriter.writeBlock(sources.selectRows(rows).buildTable(), null), ISO_8859_1))
                .contains("mine")
                .doesNotContain("other");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void knownAndOtherSourcesShareABlock(boolean hasDeletes) {
        String source = "{\"text\":\"a value of some length\"}";
        SplitSources known = splitBody((source + '\n').repeat(1000), 64);
        for (int otherIndex : new int[] {-1, 0, 700}) {
            SourceAppender appender = SourceAppender.ofColumns(known.getSourceBytes(), known);
            List<String> expected = new ArrayList<>(Collections.nCopies(1000, source));
            for (int row = 0; row < 1000; row++) {
                int length = row == otherIndex ? 5 : hasDeletes && row % 9 == 0 ? 0 : source.length();
                expected.set(row, source.substring(0, length));
                assertThat(appender.addSource(known.getBuffer(), known.getSourceOffset(row), length))
                        .isEqualTo(row);
            }
            SourceBlocks blocks = appender.build();
            SourceReader reader = new SourceReader();
            assertThat(blocks.hasColumnBlock()).isTrue();
            assertThat(IntStream.range(0, blocks.getSourceCount())
                            .mapToObj(index ->
                                    new String(reader.seek(blocks, index).toByteArray(), ISO_8859_1)))
                    .isEqualTo(expected);
        }
    }
}
