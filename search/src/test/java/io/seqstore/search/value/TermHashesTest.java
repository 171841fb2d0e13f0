package io.seqstore.search.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TermHashesTest {
    private static final int TERM_COUNT = 10_001;

    private final List<Integer> readOrdinals = new ArrayList<>();
    private final TermHashes hashes = new TermHashes(TERM_COUNT + 1, ordinal -> {
        readOrdinals.add(ordinal);
        return ~ordinal;
    });

    @Test
    void readsMostTermsInOrder() throws IOException {
        for (int ordinal : new Random(1).ints(10 * TERM_COUNT, 0, TERM_COUNT).toArray()) {
            assertThat(hashes.getHash(ordinal)).isEqualTo(~ordinal);
        }
        long seekCount = IntStream.range(1, readOrdinals.size())
                .filter(index -> readOrdinals.get(index) != readOrdinals.get(index - 1) + 1)
                .count();
        assertThat(seekCount).isLessThan(TERM_COUNT / 10);
        assertThat(readOrdinals).contains(TERM_COUNT - 1).doesNotContain(TERM_COUNT);
        assertThat(hashes.getHash(TERM_COUNT)).isEqualTo(~TERM_COUNT);
    }

    @Test
    void readsOnlyTheTermsOfASelectiveSearch() throws IOException {
        for (int ordinal : new int[] {5000, 7, 5000}) {
            assertThat(hashes.getHash(ordinal)).isEqualTo(~ordinal);
        }
        assertThat(readOrdinals).containsExactly(5000, 7);
    }
}
