package io.seqstore.node.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SeparatorTest {
    private static final List<String> CHARACTERS =
            List.of("a", "b", "A", "e", "u", "0", "é", "😀", ",", "|", "$", "]", " ", "\u00a0", "\t", "\n", "\r");

    @ParameterizedTest
    @ValueSource(
            strings = {
                ",", "", "\\s*", "\\h+", "[\\h,]", "\\H", "\\v", "[^\\V]", "\\Q|\\E", "[\\Q]|\\E]", "\\Qé", "(?=[A-Z])",
                "(?<=,)", "^a", "a$", "$", "(?m)a$", "a.", "(?s)a.", "(?s:a.).", "(?is)b.", "\\b", "\\W+", "\\p{Punct}",
                "\\p{Lu}", "\\u00e9", "a{2}?", "[]$.^]+"
            })
    void splitsAsPatternDoes(String expression) {
        Separator separator = new Separator(expression);
        Random random = new Random(1);
        // Pattern has empty matches inside a surrogate pair.
        boolean matchesEmptyText = Pattern.matches(expression, "");
        for (int round = 0; round < 2000; round++) {
            String text = random.ints(random.nextInt(8), 0, CHARACTERS.size())
                    .mapToObj(CHARACTERS::get)
                    .filter(character -> character.length() == 1 || !matchesEmptyText)
                    .collect(Collectors.joining());
            int limit = random.nextInt(-1, 4);
            assertThat(separator.splitText(text, limit, _ -> {}))
                    .as("/%s/ on [%s], limit=%d", expression, text, limit)
                    .containsExactly(Pattern.compile(expression).split(text, limit));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            }{; pass}{case
            },{; pass},{case
            {; pass{case
            _{,2}=; pass_=case
            [[:space:]]+; pass  case
            """)
    void acceptsOnigurumaSyntax(String expression, String text) {
        assertThat(new Separator(expression).splitText(text, 0, _ -> {})).containsExactly("pass", "case");
    }

    @Test
    void splitsLongLineOutsideQuotes() {
        String pair = "b=\"x y\"" + "x".repeat(100_000);

        assertThat(new Separator("\\s(?=([^\"]|\"[^\"]*\")*$)").splitText("a=1 " + pair, 0, _ -> {}))
                .containsExactly("a=1", pair);
    }
}
