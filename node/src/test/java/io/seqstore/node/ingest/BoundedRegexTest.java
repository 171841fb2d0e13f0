package io.seqstore.node.ingest;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BoundedRegexTest {
    /** At each start position, few instructions read the rest of the text. Without a limit, each case takes most of an hour. */
    @ParameterizedTest
    @ValueSource(strings = {"(?=.*)\\B\\b", "(?>a.*)\\B\\b"})
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void limitsTheCpuTimeOfManyStartPositions(String expression) {
        BoundedRegex regex = new BoundedRegex(expression);

        assertThatThrownBy(() -> regex.findCaptures("a".repeat(1_000_000), _ -> {}))
                .hasMessageContaining("ms of CPU time");
    }
}
