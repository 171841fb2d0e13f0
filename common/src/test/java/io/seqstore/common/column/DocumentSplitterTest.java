package io.seqstore.common.column;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DocumentSplitterTest {
    static ColumnTable splitSources(List<String> sources) {
        DocumentSplitter splitter = new DocumentSplitter(0);
        sources.forEach(source -> splitter.addSource(source.getBytes(ISO_8859_1), 0, source.length()));
        return splitter.buildTable();
    }

    private static Column buildColumn(IntFunction<String> values) {
        return splitSources(IntStream.range(0, 100)
                        .mapToObj(index -> "{\"a\":" + values.apply(index) + "}")
                        .toList())
                .getColumn(0);
    }

    @Test
    void findsTheLeavesThatJacksonFinds() {
        for (int seed = 0; seed < 300; seed++) {
            SourceFuzzer fuzzer = new SourceFuzzer(seed);
            List<String> sources = seed % 2 == 0 ? fuzzer.generateJson() : fuzzer.generateDamaged();
            assertThat(Leaves.listLeaves(splitSources(sources)))
                    .as("seed=%d", seed)
                    .isEqualTo(sources.stream().map(Leaves::parseLeaves).toList());
        }
    }

    @Test
    void concatenationKeepsEveryLeaf() {
        for (int seed = 0; seed < 150; seed++) {
            List<String> sources = new ArrayList<>(new SourceFuzzer(seed).generateJson());
            sources.addAll(new SourceFuzzer(seed + 1000).generateDamaged());
            Random random = new Random(seed);
            List<ColumnTable> tables = new ArrayList<>();
            for (int start = 0, end; start < sources.size(); start = end) {
                end = Math.min(sources.size(), start + 1 + random.nextInt(1 << random.nextInt(10)));
                tables.add(splitSources(sources.subList(start, end)));
            }
            TableConcatenator concatenator = new TableConcatenator();
            tables.forEach(concatenator::addTable);
            assertThat(Leaves.listLeaves(concatenator.buildTable()))
                    .as("seed=%d", seed)
                    .isEqualTo(sources.stream().map(Leaves::parseLeaves).toList());
        }
    }

    @Test
    void selectsTheTypeFromTheValues() {
        assertThat(buildColumn(index -> index + (index % 2 == 0 ? ".50" : "")).getNumbers())
                .startsWith(50, 100, 250);
        assertThat(buildColumn(index -> "\"1970-01-01T00:00:01." + index + "Z\"")
                        .getNumbers())
                .startsWith(100, 110);
        assertThat(buildColumn(index -> "\"a" + index % 3 + '"').getOrdinals()).startsWith(0, 1, 2, 0);
        assertThat(buildColumn(index -> "\"%016x\"".formatted(index)).getType()).isEqualTo(ValueEncoding.HEX);
        assertThat(buildColumn(index -> index + "e1").getType()).isEqualTo(ValueEncoding.TEXT);
        assertThat(buildColumn(_ -> "null").getType()).isEqualTo(ValueEncoding.NONE);
    }

    @Test
    void findsEscapesOnlyWithinValues() {
        assertThat(buildColumn(index -> index == 99 ? "\"\\n\"" : "\"" + index + '"')
                        .getStrings()
                        .hasEscapes())
                .isTrue();
        assertThat(buildColumn(index -> "\"" + index + "\",\"\\n\":0")
                        .getStrings()
                        .hasEscapes())
                .isFalse();
    }
}
