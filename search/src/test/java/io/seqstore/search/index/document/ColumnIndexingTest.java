package io.seqstore.search.index.document;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.BatchSealer;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.SourceAppender;
import io.seqstore.common.batch.SourceBlocks;
import io.seqstore.search.index.build.CollectedField;
import io.seqstore.search.index.build.SegmentBuilder;
import io.seqstore.search.mapping.DynamicFields;
import io.seqstore.search.mapping.DynamicFieldsBuilder;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.Mapping;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares what a builder collects from columns with what it collects when the same sources are parsed one at a time. */
final class ColumnIndexingTest {
    private static final int SEED_COUNT = Integer.getInteger("seedCount", 400);

    @Test
    void matchesReferenceOnRandomShapesAndMappings() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Random random = new Random(seed * 7919L);
            RandomShapes shapes = new RandomShapes(random);
            compareFields(
                    shapes.createMapping(),
                    Stream.generate(shapes::createDocument).limit(600).toList(),
                    random);
        }
    }

    /** The limit falls among the bound values of the last field, so every earlier value must be counted exactly. */
    @Test
    void reachesTheLimitOfADocumentAtTheSameValue() {
        String mapping = """
                {"properties": {"big": {"type": "keyword", "null_value": "%s"}, "n": {"type": "double"}}}""".formatted("x".repeat(20_000));
        List<String> sources = IntStream.range(0, 12)
                .mapToObj(number ->
                        "{\"n\":[0.05,-12.5,%d],\"t\":\"2027-01-01T00:00:00.5Z\",\"big\":[%snull],\"s\":[%s\"end\"]}"
                                .formatted(
                                        number,
                                        "null,".repeat(58),
                                        IntStream.range(0, 2000)
                                                .mapToObj(index -> "\"\\u0061" + index + "\",")
                                                .collect(Collectors.joining())))
                .toList();
        for (int seed = 0; seed < 12; seed++) {
            assertThat(compareFields(mapping, sources, new Random(seed * 7919L)).get("_ignored#keyword"))
                    .anyMatch(value -> value.endsWith("_source"));
        }
    }

    private static Map<String, NavigableSet<String>> compareFields(
            String mappingJson, List<String> sources, Random random) {
        Mapping mapping = Mapping.parse(mappingJson);
        MappedFields catalog = new MappedFields(mapping, DynamicFields.EMPTY, random.nextInt(4) == 0 ? 3 : 1000);
        boolean proposing = random.nextInt(8) > 0;
        int skippedPercent = random.nextInt(4) == 0 ? 5 : 0;
        TypeSelector expectedTypes = new TypeSelector(new DynamicFieldsBuilder(catalog), proposing);
        TypeSelector actualTypes = new TypeSelector(new DynamicFieldsBuilder(catalog), proposing);
        try (SegmentBuilder expected = SegmentBuilder.createReadable(1L << 30);
                SegmentBuilder actual = SegmentBuilder.createReadable(1L << 30)) {
            PathResolver resolver = new PathResolver(mapping, expectedTypes, expected);
            DocumentParser reference = new DocumentParser(resolver);
            LongConsumer seqNos = expected.getLongConsumer(MappedFields.SEQ_NO);
            OperationParser parser = new OperationParser(_ -> mapping, actualTypes, actual, _ -> {});
            for (Batch batch : createBatches(sources, random)) {
                for (int index = 0; index < batch.getOperationCount(); index++) {
                    if (random.nextInt(100) >= skippedPercent) {
                        parser.parseOperation(batch, index, batch.getOperationCount());
                        expectedTypes.startOperation(batch.getRequestId(index).getTimestampMillis());
                        byte[] source = sources.get((int) batch.getSeqNo(index)).getBytes(UTF_8);
                        reference.parseSource(source, 0, source.length);
                        resolver.indexConstants();
                        seqNos.accept(batch.getSeqNo(index));
                        expected.finishDocument();
                    }
                }
            }
            parser.flushDocuments();
            Map<String, NavigableSet<String>> fields = describeFields(actual);
            Map<String, NavigableSet<String>> expectedFields = describeFields(expected);
            assertThat(fields.keySet()).as(mappingJson).isEqualTo(expectedFields.keySet());
            expectedFields.forEach((name, values) -> {
                NavigableSet<String> differences = new TreeSet<>(values);
                fields.get(name).stream()
                        .filter(value -> !differences.remove(value))
                        .toList()
                        .forEach(differences::add);
                assertThat(differences)
                        .as("field=%s mapping=%s", name, mappingJson)
                        .isEmpty();
            });
            assertThat(actualTypes.getProposals()).isEqualTo(expectedTypes.getProposals());
            assertThat(actualTypes.hasFoundUntypedValue()).isEqualTo(expectedTypes.hasFoundUntypedValue());
            return fields;
        }
    }

    /** Returns batches of rows and of columns, or one sealed batch. */
    private static List<Batch> createBatches(List<String> sources, Random random) {
        List<Batch> batches = new ArrayList<>();
        for (int first = 0, end; first < sources.size(); first = end) {
            end = Math.min(sources.size(), first + 1 + random.nextInt(random.nextBoolean() ? 10 : 400));
            SourceAppender appender =
                    random.nextInt(4) == 0 ? new SourceBlocks.Builder() : SourceAppender.ofColumns(0, null);
            for (String source : sources.subList(first, end)) {
                byte[] bytes = source.getBytes(UTF_8);
                appender.addSource(bytes, 0, bytes.length);
            }
            BatchBuilder builder = new BatchBuilder(1, 0);
            int firstSource = builder.addBlocks(appender.build());
            RequestId requestId = new RequestId((long) first << 32, first);
            for (int index = 0; index < end - first; index++) {
                builder.addOperation(
                        new Operation(
                                first + index,
                                OperationType.INDEX,
                                null,
                                null,
                                1,
                                Operation.NO_SEQ_NO,
                                requestId,
                                index),
                        firstSource + index);
            }
            batches.add(builder.build());
        }
        return random.nextInt(5) == 0 ? List.of(BatchSealer.sealBatches(batches)) : batches;
    }

    private static Map<String, NavigableSet<String>> describeFields(SegmentBuilder builder) {
        Map<String, NavigableSet<String>> descriptions = new TreeMap<>();
        builder.captureFields().forEach((name, field) -> {
            NavigableSet<String> values = new TreeSet<>();
            int previous = 0;
            for (int index = 0; index < field.documents().valueCount(); index++) {
                int document = field.documents().getDocument(index);
                assertThat(document).isGreaterThanOrEqualTo(previous);
                values.add(document + "=" + describeValue(field, index));
                previous = document;
            }
            descriptions.put(name, values);
        });
        return descriptions;
    }

    /** A keyword that a document repeats counts once, as in a segment. */
    private static String describeValue(CollectedField field, int index) {
        return switch (field) {
            case CollectedField.Numeric numbers -> index + ":" + numbers.values()[index];
            case CollectedField.Keyword keyword -> readTerm(keyword.terms(), keyword.termIds()[index]);
            case CollectedField.Text text -> {
                int[] starts = text.texts().starts();
                int textIndex = text.textIndices()[index];
                yield Arrays.stream(text.texts().tokens(), starts[textIndex], starts[textIndex + 1])
                        .mapToObj(token -> token < 0 ? "gap" + token : readTerm(text.terms(), token))
                        .collect(Collectors.joining("|"));
            }
        };
    }

    private static String readTerm(CollectedField.TermIds terms, int id) {
        return new String(
                terms.bytes(), terms.offsets()[id], terms.offsets()[id + 1] - terms.offsets()[id], ISO_8859_1);
    }
}
