package io.seqstore.search.index.tail;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.search.index.build.CollectedField;
import io.seqstore.search.index.format.OccurrenceList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TermScanTest {
    private static final int ID_COUNT = 50_000;
    private static final int VALUE_COUNT = 100_000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsPositionsInSharedAndUnusedTexts(boolean hasGaps) {
        Random random = new Random(2);
        int textLength = 7;
        int textCount = 3000;
        CollectedField.TermIds terms =
                new CollectedField.TermIds(4, new byte[] {'a', 'b', 'a'}, new int[] {0, 1, 2, 2, 3});
        int[] tokens =
                random.ints((long) textLength * textCount, hasGaps ? -2 : 0, 4).toArray();
        int[] starts = IntStream.rangeClosed(0, textCount)
                .map(text -> text * textLength)
                .toArray();
        int[] textIndices = IntStream.range(0, textCount)
                .map(value -> random.nextInt(4) == 0 ? random.nextInt(value + 1) : value)
                .toArray();
        TermFingerprints fingerprints = new TermFingerprints(_ -> {});
        for (String term : List.of("a", "")) {
            TermScan scan = new TermScan(new BytesRef(term), fingerprints, _ -> {});
            for (int valueCount : new int[] {5, 6, 700, textCount}) {
                OccurrenceList.Prefix postings = scan.findPostings(FieldTokens.of(new CollectedField.Text(
                        new CollectedField.Documents(valueCount, null),
                        terms,
                        new CollectedField.Texts(valueCount, tokens, starts),
                        textIndices,
                        Integer.MAX_VALUE)));

                LongStream.Builder expected = LongStream.builder();
                for (int value = 0; value < valueCount; value++) {
                    int position = 0;
                    for (int token :
                            Arrays.copyOfRange(tokens, starts[textIndices[value]], starts[textIndices[value] + 1])) {
                        if (term.isEmpty() ? token == 2 : token == 0 || token == 3) {
                            expected.add(OccurrenceList.encode(value, position));
                        }
                        position += token < 0 ? -token : 1;
                    }
                }
                assertThat(Arrays.copyOf(postings.occurrences(), postings.occurrenceCount()))
                        .isEqualTo(expected.build().toArray());
            }
        }
    }

    @Test
    void findsEveryIdOfATermAndNoOtherAsTheTailGrows() {
        Random random = new Random(1);
        // Each term is one byte, so about 200 ids share it.
        byte[] termBytes = new byte[ID_COUNT];
        random.nextBytes(termBytes);
        int[] offsets = IntStream.rangeClosed(0, ID_COUNT).toArray();
        int[] tokens = IntStream.range(0, VALUE_COUNT)
                .map(index -> random.nextInt(index / 2 + 1))
                .toArray();
        byte term = termBytes[0];
        TermScan scan = new TermScan(new BytesRef(new byte[] {term}), new TermFingerprints(_ -> {}), _ -> {});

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
