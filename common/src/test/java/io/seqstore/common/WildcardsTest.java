package io.seqstore.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class WildcardsTest {
    @Test
    void agreesWithRegularExpressions() {
        Random random = new Random(1);
        for (int count = 0; count < 20_000; count++) {
            // Parts of more than 64 characters take another code path.
            String run = "a".repeat(count % 2 == 0 ? 1 : 70) + "c";
            String pattern = createText(random, "ab*").replace("a", run);
            String name = createText(random, "ab").replace("a", run);

            assertThat(Wildcards.matches(pattern, name))
                    .as("pattern=%s, name=%s", pattern, name)
                    .isEqualTo(name.matches(pattern.replaceAll("\\*+", ".*")));
        }
    }

    @Test
    void cancelsOnlyALongMatch() {
        StoreException cancellation = StoreException.ofUnavailableShard("cancelled");
        Cancellation.createScope(() -> {
                    throw cancellation;
                })
                .run(() -> {
                    assertThat(Wildcards.matches("logs-*", "logs-1")).isTrue();
                    assertThatThrownBy(() -> Wildcards.matches("*" + "a".repeat(10_000) + "b*", "a".repeat(20_000)))
                            .hasCause(cancellation);
                });
    }

    private static String createText(Random random, String alphabet) {
        return random.ints(random.nextInt(7), 0, alphabet.length())
                .mapToObj(index -> alphabet.substring(index, index + 1))
                .collect(Collectors.joining());
    }
}
