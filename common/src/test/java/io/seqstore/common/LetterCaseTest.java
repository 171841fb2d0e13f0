package io.seqstore.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LetterCaseTest {
    private static final List<String> CHARACTERS =
            List.of("Σ", "Δ", "a", "I", "i", "İ", "Ì", "ß", "ŉ", "\u0307", "\u0301", "𐐀", "𐐨", "1", ".", " ");

    @ParameterizedTest
    @ValueSource(strings = {"", "tr", "lt"})
    void convertsAsStringDoes(String language) {
        Locale locale = Locale.of(language);
        Random random = new Random(1);
        for (int round = 0; round < 500; round++) {
            String text = random.ints(random.nextInt(1500), 0, CHARACTERS.size())
                    .mapToObj(CHARACTERS::get)
                    .collect(Collectors.joining());

            assertThat(LetterCase.toLowerCase(text, locale)).isEqualTo(text.toLowerCase(locale));
            assertThat(LetterCase.toUpperCase(text, locale)).isEqualTo(text.toUpperCase(locale));
        }
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void convertsALongWord() {
        assertThat(LetterCase.toLowerCase("Σ".repeat(200_000), Locale.ROOT)).isEqualTo("σ".repeat(199_999) + "ς");
        assertThat(LetterCase.toUpperCase("ß".repeat(4_000_000), Locale.ROOT)).isEqualTo("SS".repeat(4_000_000));
    }
}
