package io.seqstore.search.index.format;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.seqstore.common.CorruptDataException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sorted lists and group indexes must return what a scan of their input returns. */
class GroupIndexTest {
    private final ByteArrayOutputStream stream = new ByteArrayOutputStream();
    private final SegmentWriter writer = new SegmentWriter(stream);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 127, 128, 129, 256, 20_000})
    void iteratesAndSeeksSortedLists(int count) throws IOException {
        Random random = new Random(count);
        long[] values = new long[count];
        SortedListWriter listWriter = new SortedListWriter(writer.output);
        int maxGapBits = 0;
        for (int index = 0; index < count; index++) {
            maxGapBits = random.nextInt(100) == 0 ? random.nextInt(45) : maxGapBits;
            values[index] = (index == 0 ? 0 : values[index - 1] + 1) + random.nextLong(1L << maxGapBits);
            listWriter.addValue(values[index]);
        }
        FieldEntry.SortedList list = listWriter.finishList();
        SegmentData segment = finishSegment();
        for (int index = 0; index < count; index += 7) {
            double fraction = random.nextBoolean() ? (double) index / count : random.nextDouble();
            assertEquals(values[index], new SortedListCursor(segment, list).advanceNear(values[index], fraction));
        }
        for (int maxStep : new int[] {1, 100, 3000}) {
            SortedListCursor cursor = new SortedListCursor(segment, list);
            for (int index = 0; index < count; index += 1 + random.nextInt(maxStep)) {
                assertEquals(
                        values[index],
                        cursor.advance(random.nextLong(index == 0 ? -1 : values[index - 1], values[index]) + 1));
                for (int remaining = random.nextInt(3); remaining > 0 && index + 1 < count; remaining--) {
                    assertEquals(values[++index], cursor.readNextValue());
                }
            }
            assertEquals(SortedListCursor.END, cursor.advance(count == 0 ? 0 : values[count - 1] + 1));
        }
    }

    /** The last case needs several passes of the index writer. */
    @ParameterizedTest
    @CsvSource({
        "1000, 5, 1, 6, 0",
        "30000, 999, 1, 6, 0",
        "30000, 3, 1, 6, 0",
        "30000, 900, 1, 0, 0",
        "30000, 900, 12, 6, 0",
        "30001, 900, 4, 6, 0",
        "30001, 40, 9, 6, 0",
        "30000, 900, 3000, 6, 3",
        "30001, 20000, 1, 6, 2",
        "30001, 200, 1, 0, 5",
        "1500000, 900000, 1, 0, 0"
    })
    void findsDocumentsWithOrdinals(
            int valueCount, int ordinalCount, int meanRunLength, int groupShift, int documentGapBound)
            throws IOException {
        Random random = new Random((long) valueCount + ordinalCount);
        int[] ordinals = new int[valueCount];
        int[] documents = new int[valueCount];
        int[] counts = new int[ordinalCount];
        int step = ordinalCount == 999 ? 111 : 1; // Few, wide ordinals are stored as ranks.
        for (int index = 1; index < valueCount; index++) {
            ordinals[index] = random.nextInt(meanRunLength) > 0
                    ? ordinals[index - 1]
                    : random.nextInt(1 + random.nextInt(ordinalCount / step)) * step;
            documents[index] = documents[index - 1] + (documentGapBound == 0 ? 1 : random.nextInt(documentGapBound));
        }
        Arrays.stream(ordinals).forEach(ordinal -> counts[ordinal]++);
        FieldValues written = new FieldValues(
                FieldEntry.Terms.EMPTY,
                writer.writeOrdinals(
                        consumer -> consumer.accept(ordinals, valueCount),
                        counts,
                        ordinalCount,
                        valueCount,
                        groupShift));
        FieldEntry.Column values = writer.getColumnWriter().finishColumn();
        for (int index = 0; documentGapBound > 0 && index < valueCount; index++) {
            writer.getColumnWriter().addValue(documents[index]);
        }
        FieldEntry field = written.createEntry(
                "field", FieldLayout.KEYWORD, values, writer.getColumnWriter().finishColumn(), 0, 0);
        SegmentData segment = finishSegment();
        for (int iteration = 0; iteration < 40; iteration++) {
            FixedBitSet members = new FixedBitSet(ordinalCount);
            int first = random.nextInt(ordinalCount);
            members.set(first, first + 1 + random.nextInt(iteration % 3 == 0 ? ordinalCount - first : 1));
            random.ints(iteration % 2L * random.nextInt(30), 0, ordinalCount).forEach(members::set);
            FixedBitSet expected = new FixedBitSet(documents[valueCount - 1] + 1);
            IntStream.range(0, valueCount)
                    .filter(index -> members.get(ordinals[index]))
                    .forEach(index -> expected.set(documents[index]));
            compareIterators(
                    new BitSetIterator(expected, 0),
                    new OrdinalMatches(
                            segment, field, Objects.requireNonNull(OrdinalSet.ofBits(members)), expected.cardinality()),
                    random);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17})
    void scansForAFrequentOrdinal(int bitWidth) throws IOException {
        Random random = new Random(bitWidth);
        int ordinalCount = 1 << bitWidth;
        int[] frequent = {0, random.nextInt(ordinalCount), ordinalCount - 1};
        int[] ordinals = IntStream.range(0, 20_001)
                .map(_ -> random.nextInt(3) == 0 ? frequent[random.nextInt(3)] : random.nextInt(ordinalCount))
                .toArray();
        int[] counts = new int[ordinalCount];
        Arrays.stream(ordinals).forEach(ordinal -> counts[ordinal]++);
        FieldValues written = new FieldValues(
                FieldEntry.Terms.EMPTY,
                writer.writeOrdinals(
                        consumer -> consumer.accept(ordinals, ordinals.length),
                        counts,
                        ordinalCount,
                        ordinals.length,
                        ColumnReader.GROUP_SHIFT));
        FieldEntry.Column values = writer.getColumnWriter().finishColumn();
        FieldEntry field = written.createEntry(
                "field", FieldLayout.KEYWORD, values, writer.getColumnWriter().finishColumn(), 0, 0);
        SegmentData segment = finishSegment();
        for (int ordinal : frequent) {
            FixedBitSet expected = new FixedBitSet(ordinals.length);
            IntStream.range(0, ordinals.length)
                    .filter(index -> ordinals[index] == ordinal)
                    .forEach(expected::set);
            compareIterators(
                    new BitSetIterator(expected, 0),
                    new OrdinalMatches(segment, field, OrdinalSet.ofOrdinal(ordinal), counts[ordinal]),
                    random);
        }
    }

    private static void compareIterators(DocIdSetIterator expected, DocIdSetIterator actual, Random random)
            throws IOException {
        assertEquals(expected.nextDoc(), actual.nextDoc());
        while (expected.docID() != NO_MORE_DOCS) {
            int start = expected.docID();
            int distance = 1 + random.nextInt(1 << random.nextInt(13));
            switch (random.nextInt(3)) {
                case 0 -> assertEquals(expected.nextDoc(), actual.nextDoc());
                case 1 -> assertEquals(expected.advance(start + distance), actual.advance(start + distance));
                default -> {
                    FixedBitSet expectedBits = new FixedBitSet(distance);
                    FixedBitSet actualBits = new FixedBitSet(distance);
                    expected.intoBitSet(start + distance, expectedBits, start);
                    actual.intoBitSet(start + distance, actualBits, start);
                    assertEquals(expectedBits, actualBits);
                }
            }
            assertEquals(expected.docID(), actual.docID());
        }
    }

    private SegmentData finishSegment() throws IOException {
        writer.finishSegment();
        return new SegmentData(MemorySegment.ofArray(stream.toByteArray()), CorruptDataException::new);
    }
}
