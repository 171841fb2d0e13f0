package io.seqstore.search.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.search.query.field.TermPatterns;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.apache.lucene.util.automaton.RegExp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequiredTextTest {
    @ParameterizedTest
    @CsvSource({
        ".*timeout.*, a TIMEOUT, timeou",
        ".*[tT][iI]me.*, time, ime",
        "ab.cdef.*, cdef, abcde",
        "(x|y)aab(z|aab), aab, xaay",
        ".*größere.*, ere, größer"
    })
    void findsTheLongestTextOfEveryMatch(String pattern, String keptValue, String removedValue) {
        RequiredText required = RequiredText.ofPattern(compilePattern(pattern));
        assertThat(isKept(required, keptValue)).isTrue();
        assertThat(isKept(required, removedValue)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {".*", "abc|def", "(abc)?", "[0-9]+", "#"})
    void findsNoTextThatAMatchCanLack(String pattern) {
        assertThat(RequiredText.ofPattern(compilePattern(pattern))).isNull();
    }

    @Test
    void keepsEveryMatchOfRandomPatterns() {
        Random random = new Random(1);
        List<String> parts = List.of("a", "b", "A", "ab", "aab", ".", ".*", "a?", "(ab|ba)", "[aA]", "b+", "é");
        int filteredCount = 0;
        for (int round = 0; round < 500; round++) {
            String pattern = concatenateParts(random, parts, 6);
            ByteRunAutomaton automaton = compilePattern(pattern);
            RequiredText required = RequiredText.ofPattern(automaton);
            for (int index = 0; required != null && index < 500; index++) {
                BytesRef value = new BytesRef(concatenateParts(random, List.of("a", "a", "b", "A", "é"), 20));
                boolean isKept = isKept(required, value.utf8ToString());
                assertThat(isKept || !automaton.run(value.bytes, 0, value.length))
                        .as("%s on %s", pattern, value.utf8ToString())
                        .isTrue();
                filteredCount += isKept ? 0 : 1;
            }
        }
        assertThat(filteredCount).isGreaterThan(10_000);
    }

    private static String concatenateParts(Random random, List<String> parts, int maxCount) {
        return random.ints(1 + random.nextInt(maxCount), 0, parts.size())
                .mapToObj(parts::get)
                .collect(Collectors.joining());
    }

    private static ByteRunAutomaton compilePattern(String pattern) {
        return new ByteRunAutomaton(TermPatterns.compileRegexp(pattern, RegExp.ALL, false));
    }

    private static boolean isKept(RequiredText required, String value) {
        ValueList values = new ValueList();
        values.addValue(0, new BytesRef(value));
        required.filterValues(values, false);
        return values.count == 1;
    }
}
