package io.seqstore.search.index.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.seqstore.common.CorruptDataException;
import io.seqstore.search.index.format.FieldEntry.Column;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.LongsRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each encoding of columns, postings and terms must return what was written, and be small on the data that it is for. */
class SegmentRoundTripTest {
    private static final String LETTERS = "abcdefghijklmnopqrstuvwxyz \u0000\u00ff";
    private static final String HEX_DIGITS = "0123456789abcdef";

    private record WrittenField(SegmentData segment, FieldEntry field) {}

    private interface FieldWriter {
        FieldEntry writeField(SegmentWriter writer) throws IOException;
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void readsAndFiltersColumns(long seed) throws IOException {
        Random random = new Random(seed);
        for (int iteration = 0; iteration < 300; iteration++) {
            long[] values = createColumnValues(random);
            WrittenField written = writeColumn(values);
            ColumnReader reader = new ColumnReader(written.segment, written.field.values());
            assertArrayEquals(
                    values,
                    IntStream.range(0, values.length)
                            .mapToLong(reader::getValue)
                            .toArray());
            for (int rangeNumber = 0; rangeNumber < 10; rangeNumber++) {
                int start = random.nextInt(values.length);
                int end = random.nextInt(start, values.length) + 1;
                long[] actual = new long[end - start + 3];
                reader.readValues(start, end - start, actual, 3);
                assertArrayEquals(Arrays.copyOfRange(values, start, end), Arrays.copyOfRange(actual, 3, actual.length));

                long lower = values[random.nextInt(values.length)] + random.nextInt(-1, 2);
                long upper = values[random.nextInt(values.length)] + random.nextInt(-1, 2);
                FixedBitSet expectedMatches = new FixedBitSet(end - start);
                IntStream.range(start, end)
                        .filter(index -> lower <= values[index] && values[index] <= upper)
                        .forEach(index -> expectedMatches.set(index - start));
                FixedBitSet actualMatches = new FixedBitSet(end - start);
                reader.matchRange(start, end, lower, upper, actualMatches, start);
                assertEquals(expectedMatches, actualMatches);
            }
        }
    }

    @Test
    void sharesTheRunStartsOfColumnsThatChangeTogether() throws IOException {
        int count = 50_000;
        Random random = new Random(1);
        long[] pods = new long[count];
        Arrays.setAll(pods, index -> index > 0 && random.nextInt(8) > 0 ? pods[index - 1] : random.nextInt(64));
        List<Column> columns = new ArrayList<>();
        WrittenField written = writeSegment(writer -> {
            for (int divisor = 1; divisor <= 16; divisor++) {
                for (int index = 0; index < count - divisor % 2 * 100; index++) {
                    writer.getColumnWriter().addValue(pods[index] / divisor);
                }
                columns.add(writer.getColumnWriter().finishColumn());
            }
            return FieldValues.NUMBERS.createEntry(
                    "field", FieldLayout.NUMERIC, columns.getFirst(), Column.EMPTY, count, 0);
        });
        assertThat(written.segment.getSizeBytes()).isLessThan(2 * count);
        for (int divisor = 1; divisor <= 16; divisor++) {
            ColumnReader reader = new ColumnReader(written.segment, columns.get(divisor - 1));
            for (int index = 0; index < columns.get(divisor - 1).valueCount(); index++) {
                assertEquals(pods[index] / divisor, reader.getValue(index));
            }
        }
    }

    @Test
    void storesRunsAndLinesInFewBits() throws IOException {
        int count = 100_000;
        List<IntToLongFunction> columns =
                List.of(index -> index / 16 * 7919L % 1000, index -> index * 10L / 3, index -> index % 3 * 1001L);
        for (IntToLongFunction column : columns) {
            long[] values = IntStream.range(0, count).mapToLong(column).toArray();
            assertThat(writeColumn(values).segment.getSizeBytes()).isLessThan(count / 3);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void readsPostings(long seed) throws IOException {
        Random random = new Random(seed);
        for (int iteration = 0; iteration < 500; iteration++) {
            long[] occurrences = createOccurrences(random);
            WrittenField written = writePostings(occurrences);
            TermCursor terms = new TermCursor(written.segment, written.field);
            assertThat(terms.next()).isNotNull();

            LongStream.Builder iterated = LongStream.builder();
            PostingsEnum postings = terms.postings(null, PostingsEnum.POSITIONS);
            while (postings.nextDoc() != NO_MORE_DOCS) {
                for (int index = 0; index < postings.freq(); index++) {
                    iterated.add(Occurrences.packOccurrence(postings.docID(), postings.nextPosition()));
                }
            }
            assertArrayEquals(occurrences, iterated.build().toArray());

            LongStream.Builder decoded = LongStream.builder();
            OccurrenceCursor cursor = new OccurrenceCursor(written.segment, terms.entry.direct, 0, _ -> {});
            while (cursor.loadBlock(0)) {
                Arrays.stream(cursor.occurrences, 0, cursor.count).forEach(decoded);
            }
            assertArrayEquals(occurrences, decoded.build().toArray());
        }
    }

    @Test
    void storesRunsOfDocumentsWithFewPositionsInFewBits() throws IOException {
        int count = 100_000;
        long[] occurrences = IntStream.range(0, count)
                .mapToLong(index -> Occurrences.packOccurrence(index + index / 16 * 1000, index % 3 == 0 ? 5 : 40))
                .toArray();
        assertThat(writePostings(occurrences).segment.getSizeBytes()).isLessThan(count / 2);
    }

    /** The templates of the last case fill several dictionaries. */
    @ParameterizedTest
    @ValueSource(ints = {1, 30, 300, 6000})
    void iteratesAndSeeksLongTerms(int templateCount) throws IOException {
        Random random = new Random(templateCount);
        List<String> templates = Stream.generate(() -> createString(random, LETTERS, 9) + "#"
                        + createString(random, LETTERS, 9) + "#" + createString(random, LETTERS, 6))
                .limit(templateCount)
                .toList();
        List<BytesRef> terms = createTerms(30_000, () -> {
            String term = createString(random, HEX_DIGITS, 3)
                    + templates.get(random.nextInt(1 + random.nextInt(templateCount)));
            return term.replace("#", createString(random, random.nextInt(8) == 0 ? LETTERS : HEX_DIGITS, 7))
                    .repeat(random.nextInt(2000) == 0 ? 20 : 1);
        });
        verifyTerms(writeTerms(terms), terms, random);
    }

    @Test
    void storesTheTextOfATemplateOnce() throws IOException {
        Random random = new Random(1);
        List<BytesRef> terms = createTerms(
                20_000,
                () -> "%d INFO [storage.BlockManager] Stored broadcast block %d as values in memory of the executor"
                        .formatted(random.nextInt(1 << 30), random.nextInt(1000)));
        WrittenField written = writeTerms(terms);
        assertThat(written.segment.getSizeBytes()).isLessThan(countBytes(terms) / 4);
        verifyTerms(written, terms, random);
    }

    @Test
    void addsLittleToIncompressibleTerms() throws IOException {
        Random random = new Random(1);
        List<BytesRef> terms =
                createTerms(20_000, () -> createString(random, LETTERS, 4) + new BigInteger(300, random).toString(36));
        WrittenField written = writeTerms(terms);
        assertThat(written.segment.getSizeBytes()).isLessThan(countBytes(terms) + 6 * terms.size());
        verifyTerms(written, terms, random);
    }

    private static void verifyTerms(WrittenField written, List<BytesRef> terms, Random random) throws IOException {
        TermCursor cursor = new TermCursor(written.segment, written.field);
        for (int ordinal = 0; ordinal < terms.size(); ordinal++) {
            assertEquals(terms.get(ordinal), cursor.next());
            PostingsEnum postings = cursor.postings(null, PostingsEnum.NONE);
            for (long occurrence : createTermOccurrences(ordinal)) {
                assertEquals(Occurrences.getDocument(occurrence), postings.nextDoc());
            }
            assertEquals(NO_MORE_DOCS, postings.nextDoc());
        }
        assertThat(cursor.next()).isNull();
        for (int ordinal : random.ints(1000, 0, terms.size()).toArray()) {
            assertEquals(terms.get(ordinal), cursor.readTerm(ordinal));
            assertEquals(ordinal, cursor.findOrdinal(terms.get(ordinal)));
        }
    }

    /** Returns runs of one value, a few distinct values, or a line with noise, of any magnitude. The arithmetic may overflow. */
    private static long[] createColumnValues(Random random) {
        long[] values = new long[1 + random.nextInt(random.nextBoolean() ? 200 : 4000)];
        long base = random.nextLong() >> random.nextInt(64);
        int shift = random.nextBoolean() ? 0 : random.nextInt(40);
        double slope = random.nextBoolean() ? 0 : Math.scalb(random.nextDouble(-0.2, 1), random.nextInt(-3, 40));
        int noiseShift = random.nextInt(64);
        int meanRunLength = random.nextBoolean() ? 1 : 1 + random.nextInt(1 << random.nextInt(10));
        int distinctCount = random.nextInt(4) == 0 ? 2 + random.nextInt(17) : Integer.MAX_VALUE;
        for (int index = 0; index < values.length; index++) {
            if (index >= distinctCount) {
                values[index] = values[random.nextInt(distinctCount)];
                continue;
            }
            values[index] = index > 0 && random.nextInt(meanRunLength) > 0
                    ? values[index - 1]
                    : base + (((long) (slope * index) + (random.nextLong() >> noiseShift)) << shift);
        }
        return values;
    }

    /** Returns runs of documents, whose positions come from a set of random size and magnitude. */
    private static long[] createOccurrences(Random random) {
        int[] positions = random.ints(
                        1 + random.nextInt(1 << random.nextInt(7)),
                        0,
                        1 << random.nextInt(random.nextInt(8) == 0 ? 31 : 8))
                .toArray();
        int meanRunLength = 1 << random.nextInt(9);
        int maxGap = 1 << random.nextInt(13);
        int maxFrequency = random.nextBoolean() ? 1 : 1 << random.nextInt(7);
        LongStream.Builder occurrences = LongStream.builder();
        int document = random.nextInt(maxGap);
        for (int remaining = 1 + random.nextInt(1 << random.nextInt(11)); remaining > 0; remaining--) {
            for (int frequency = 1 + random.nextInt(maxFrequency); frequency > 0; frequency--) {
                occurrences.add(Occurrences.packOccurrence(document, positions[random.nextInt(positions.length)]));
            }
            document += 1 + (random.nextInt(meanRunLength) == 0 ? random.nextInt(maxGap) : 0);
        }
        return occurrences.build().sorted().distinct().toArray();
    }

    private static String createString(Random random, String alphabet, int maxLengthBits) {
        return random.ints(random.nextInt(1 << random.nextInt(maxLengthBits + 1)), 0, alphabet.length())
                .mapToObj(index -> alphabet.substring(index, index + 1))
                .collect(Collectors.joining());
    }

    /** Returns up to {@code count} distinct terms in ascending order. */
    private static List<BytesRef> createTerms(int count, Supplier<String> supplier) {
        return Stream.generate(supplier)
                .limit(count)
                .map(term -> new BytesRef(term.getBytes(ISO_8859_1)))
                .sorted()
                .distinct()
                .toList();
    }

    private static int countBytes(List<BytesRef> terms) {
        return terms.stream().mapToInt(term -> term.length).sum();
    }

    /** Some terms get postings, which lie between the term blocks and dictionaries. */
    private static long[] createTermOccurrences(int ordinal) {
        return IntStream.range(0, ordinal % 19 == 0 ? 6 : 1)
                .mapToLong(index -> Occurrences.packOccurrence(ordinal + index, 0))
                .toArray();
    }

    private static WrittenField writeColumn(long[] values) throws IOException {
        return writeSegment(writer -> {
            for (long value : values) {
                writer.getColumnWriter().addValue(value);
            }
            Column column = writer.getColumnWriter().finishColumn();
            return FieldValues.NUMBERS.createEntry(
                    "field", FieldLayout.NUMERIC, column, Column.EMPTY, values.length, 0);
        });
    }

    private static WrittenField writePostings(long[] occurrences) throws IOException {
        return writeText(
                List.of(new BytesRef("a")),
                _ -> occurrences,
                Occurrences.getDocument(occurrences[occurrences.length - 1]) + 1);
    }

    private static WrittenField writeTerms(List<BytesRef> terms) throws IOException {
        return writeText(terms, SegmentRoundTripTest::createTermOccurrences, terms.size() + 6);
    }

    /** Writes only direct postings. */
    private static WrittenField writeText(
            List<BytesRef> terms, IntFunction<long[]> occurrencesByOrdinal, int documentCount) throws IOException {
        return writeSegment(writer -> {
            TemplateAssigner assigner = new TemplateAssigner(1, null, 1, 1);
            assigner.assignTemplates();
            TextWriter textWriter = new TextWriter(writer, assigner, new byte[documentCount], documentCount);
            for (int ordinal = 0; ordinal < terms.size(); ordinal++) {
                BytesRef term = terms.get(ordinal);
                long[] occurrences = occurrencesByOrdinal.apply(ordinal);
                byte[] padded = Arrays.copyOf(term.bytes, term.length + TermBytes.PADDING_BYTES);
                textWriter.addTerm(
                        padded, 0, term.length, new LongsRef(occurrences, 0, occurrences.length), new LongsRef(), 0);
            }
            return textWriter
                    .finishField(assigner.getTemplates(), () -> null)
                    .createEntry(
                            "field", FieldLayout.TEXT, writer.getColumnWriter().finishColumn(), Column.EMPTY, 1, 0);
        });
    }

    private static WrittenField writeSegment(FieldWriter fieldWriter) throws IOException {
        ByteArrayOutputStream stream = new ByteArrayOutputStream();
        SegmentWriter writer = new SegmentWriter(stream);
        writer.addField(fieldWriter.writeField(writer));
        writer.finishSegment();
        SegmentData segment = new SegmentData(MemorySegment.ofArray(stream.toByteArray()), CorruptDataException::new);
        return new WrittenField(segment, segment.readFields().getFirst());
    }
}
