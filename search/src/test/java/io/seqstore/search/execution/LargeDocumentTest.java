package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class LargeDocumentTest extends LocalSearchTestBase {
    @Test
    void chargesTheOccurrencesOfAPhrase() throws IOException {
        addShard("{'dump':'" + "00 ".repeat(100_000) + "'}");
        assertThatThrownBy(() -> runSearch("{'query':{'match_phrase':{'dump':'" + "00 ".repeat(48) + "'}}}"))
                .hasMessageContaining("search.memory_limit");
    }
}
