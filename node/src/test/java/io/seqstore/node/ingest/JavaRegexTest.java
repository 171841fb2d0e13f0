package io.seqstore.node.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JavaRegexTest {
    private static final List<String> TOKENS = List.of(
            "a", "b", ",", "|", "?", "*", "+", "{2}", "{1,}", "(", "(?:", "(?=", "(?<!", "(?i)", ")", ")", "[", "[^",
            "]", "]", "&&", "\\", "\\Q", "\\E", "\\p{L}", "\\x{61}", "\\c", "^", "$", ".", "\\1");

    @Test
    void splitsAsPatternDoes() {
        Random random = new Random(1);
        int validCount = 0;
        for (int round = 0; round < 100_000; round++) {
            String expression = joinRandomTokens(TOKENS, random);
            Pattern pattern;
            try {
                pattern = Pattern.compile(expression);
            } catch (PatternSyntaxException _) {
                continue;
            }
            validCount++;
            String text = joinRandomTokens(List.of("a", "b", "A", ",", "|", "(", "=", "]", "?", ""), random);
            int limit = random.nextInt(-1, 4);
            List<String> parts = new ArrayList<>();
            new JavaRegex(expression).splitText(text, limit, () -> {}, parts::add);
            assertThat(parts)
                    .as("/%s/ on [%s], limit=%d", expression, text, limit)
                    .containsExactly(pattern.split(text, limit));
        }
        assertThat(validCount).isGreaterThan(10_000);
    }

    private static String joinRandomTokens(List<String> tokens, Random random) {
        return random.ints(random.nextInt(1, 8), 0, tokens.size())
                .mapToObj(tokens::get)
                .collect(Collectors.joining());
    }

    @ParameterizedTest
    @ValueSource(strings = {"(|)", "()?", "(?:^|\\A)", "(?:(?:){1000}){1000}"})
    void reportsStepsThatReadNoCharacter(String choice) {
        AtomicInteger stepCount = new AtomicInteger();
        Runnable stepListener = () -> {
            if (stepCount.incrementAndGet() == 10) {
                throw new CancellationException();
            }
        };

        assertThatThrownBy(() -> new JavaRegex(choice.repeat(16) + "\\z")
                        .createMatcher("a", stepListener, _ -> {})
                        .lookingAt())
                .isInstanceOf(CancellationException.class);
    }
}
