package io.seqstore.search.index.tail;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.search.index.build.CollectedField;
import io.seqstore.search.index.format.OccurrenceList;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;

class TermScanTest {
    private static final int ID_COUNT = 50_000;
    private static final int VALUE_COUNT = 100_000;

    @Test
    void findsEveryIdOfATermAndNoOtherAsTheTailGrows() {
        Random random = new Random(1);
        // Each term is one byte, so about 200 ids share it, and their low bits equal those of many other ids.
        byte[] termBytes = new byte[ID_COUNT];
        random.nextBytes(termBytes);
        int[] offsets = IntStream.rangeClosed(0, ID_COUNT).toArray();
        int[] tokens = IntStream.range(0, VALUE_COUNT)
                .map(index -> random.nextInt(index / 2 + 1))
                .toArray();
        byte term = termBytes[0];
        TermScan scan = new TermScan(new BytesRef(new byte[] {term}));

        for (int valueCount : new int[] {10, 1000, VALUE_COUNT}) {
            OccurrenceList.Prefix postings = scan.findPostings(FieldTokens.of(new CollectedField.Keyword(
                    new CollectedField.Documents(valueCount, null),
                    new CollectedField.TermIds(valueCount / 2, termBytes, offsets),
                    tokens)));

            long[] expected = IntStream.range(0, valueCount)
                    .filter(document -> termBytes[tokens[document]] == term)
                    .mapToLong(document -> OccurrenceList.encode(document, 0))
                    .toArray();
            assertThat(Arrays.copyOf(postings.occurrences(), postings.occurrenceCount()))
                    .isNotEmpty()
                    .isEqualTo(expected);
        }
    }
}
