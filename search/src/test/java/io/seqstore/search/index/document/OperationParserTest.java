package io.seqstore.search.index.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.search.index.MemoryOperationSource;
import io.seqstore.search.index.OperationCursor;
import io.seqstore.search.mapping.DateFormat;
import io.seqstore.search.mapping.DynamicFieldsBuilder;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.IpAddresses;
import io.seqstore.search.mapping.KeyedFields;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.Mapping;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperationParserTest {
    private static final List<FieldMapping> KEYED_FIELDS =
            List.of(MappedFields.createField("a.b.c", "keyword"), MappedFields.createField("f99999", "long"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'type':'long' | [1,'2',3.9,'-4.5',1e2,'',null] | a#long=1 a#long=2 a#long=3 a#long=-4 a#long=100
            'type':'long' | [9223372036854775807,'-9223372036854775808'] | a#long=9223372036854775807 a#long=-9223372036854775808
            'type':'long' | [9223372036854775808,1e999,'x',true] | _ignored=a _ignored=a _ignored=a _ignored=a
            'type':'byte' | [127,128] | a#long=127 _ignored=a
            'type':'long','coerce':false | [1.0,1.5,'1'] | a#long=1 _ignored=a _ignored=a
            'type':'long','null_value':7 | null | a#long=7
            'type':'float' | [0.1,1e39,'NaN'] | a#float=0.10000000149011612 _ignored=a _ignored=a
            'type':'scaled_float','scaling_factor':10 | 1.26 | a#double=1.3
            'type':'boolean' | [true,'false','',1] | a#boolean=1 a#boolean=0 a#boolean=0 _ignored=a
            'type':'date' | ['1970-01-02',12345,'1970-01-01T01:00:00.5+01:00','1970-02-30'] | a#date=86400000 a#date=12345 a#date=500 _ignored=a
            'type':'date','format':'epoch_second' | 1.5 | a#date=1500
            'type':'date_nanos' | ['1970-01-01T00:00:01.000000001Z','1969-01-01'] | a#date_nanos=1000000001 _ignored=a
            'type':'ip' | ['10.0.0.1','2001:DB8:0:0:1:0:0:1','1.2','localhost'] | a#ip=10.0.0.1 a#ip=2001:db8::1:0:0:1 _ignored=a _ignored=a
            'type':'keyword','ignore_above':2 | ['äö','abc',12] | a#keyword=äö _ignored=a a#keyword=12
            'type':'keyword','normalizer':'lowercase' | 'ÄB\\ud800' | a#keyword=äb�
            'type':'keyword' | [{'b':[1,{'c':'}'}]},'x'] | _ignored=a a#keyword=x
            'type':'keyword','copy_to':'b' | 'x' | a#keyword=x b#text=x b.keyword#keyword=x
            'type':'long','fields':{'raw':{'type':'keyword'}} | 'x' | _ignored=a a.raw#keyword=x
            'type':'constant_keyword','value':'x' | null | a#keyword=x
            'type':'constant_keyword','value':'x' | 'y' | _ignored=a a#keyword=x
            'type':'nested' | [{'b':1}] | ``
            'type':'nested','include_in_parent':true | [{'b':1}] | a.b#long=1
            'type':'flattened' | {'b':{'c':1}} | _keyed_values#keyword=a.b.c#keyword:1 _flattened_paths#keyword=a.b.c a#keyword=1
            'type':'geo_point' | {'lat':1,'lon':2} | ``
            'type':'object' | [1,{'b':2}] | _ignored=a a.b#long=2
            'enabled':false | [1,{'b':2}] | ``
            'dynamic':false,'properties':{'b':{'type':'long'}} | {'b':1,'c':2} | a.b#long=1
            'dynamic':'strict' | {'c':2} | _ignored=a.c
            """)
    void appliesExplicitMapping(String definition, String value, String expected) {
        assertThat(String.join(" ", parseQuoted("{'properties':{'a':{" + definition + "}}}", "{'a':" + value + "}")))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {} | {'a':[1,'2',2.5,'x']} | a#long=1 a#long=2 a#double/long=2.5 a#text/long=x a.keyword#keyword=x
            {} | {'a':['x',1]} | a#text=x a.keyword#keyword=x a#text=1 a.keyword#keyword=1
            {} | {'a':'1970/01/02','b':'1970'} | a#date=86400000 b#text=1970 b.keyword#keyword=1970
            {} | {'a.b':1,'a':{'b':'2'},'a':true} | a.b#long=1 a.b#long=2 a#boolean=1
            {} | {'_seq_no':5,'a':{},'b':[[],null]} | _ignored=_seq_no
            {} | {'a':['x',1,'7']} | a#text=x a.keyword#keyword=x a#text=1 a.keyword#keyword=1 a#text=7 a.keyword#keyword=7
            {} | {'a':[1,'2.5']} | a#long=1 a#double/long=2.5
            {} | {'a':[1,true,1e30,1e999]} | a#long=1 a#boolean/long=1 a#double/long=1.0E30 a#text/long=1e999 a.keyword#keyword=1e999
            {'dynamic_templates':[{'t':{'match':'a','mapping':{'type':'keyword','null_value':'n'}}}]} | {'a':null,'b':null} | a#keyword=n
            {'dynamic_templates':[{'t':{'match':'a*','mapping':{'enabled':false}}}]} | {'a':{'b':1},'ab.c':1,'ac':1,'b':1} | b#long=1
            {'dynamic_templates':[{'t':{'match_mapping_type':'object','mapping':{'type':'flattened'}}}]} | {'a':{'b':{'c':1}}} | _keyed_values#keyword=a.b.c#keyword:1 _flattened_paths#keyword=a.b.c a#keyword=1
            {'enabled':false} | {'a':1} | ``
            {'date_detection':false,'numeric_detection':true} | {'a':'12'} | a#long=12
            {'dynamic_templates':[{'t':{'path_match':'a.*','unmatch':'c','mapping':{'type':'keyword'}}}]} | {'a':{'b':1,'c':2}} | a.b#keyword=1 a.c#long=2
            """)
    void appliesDynamicMapping(String mapping, String source, String expected) {
        assertThat(String.join(" ", parseQuoted(mapping, source))).isEqualTo(expected);
    }

    @Test
    void indexesFieldsPastTheLimitAsUntyped() {
        String source = IntStream.range(0, 100_000)
                .mapToObj(index -> "'f" + index + "':1")
                .collect(Collectors.joining(",", "{", "}"));

        List<String> values = parseQuoted("{}", source, "{'f99999':2,'f0':3}");

        assertThat(values)
                .hasSize(1_000 + 2 * 99_001 + 1)
                .endsWith("_untyped#keyword=f99999", "_keyed_values#keyword=f99999#long:2", "f0#long=3");
        assertThat(values.subList(999, 1001)).containsExactly("f999#long=1", "_untyped#keyword=f1000");
    }

    @Test
    void boundsTheValuesThatAMappingMultiplies() {
        String mapping = "{'properties':{'a':{'type':'keyword','null_value':'" + "x".repeat(30_000) + "'}}}";

        List<String> values = parseQuoted(mapping, "{'a':[" + "null,".repeat(10_000) + "null]}", "{'a':'y'}");

        assertThat(values).hasSizeBetween(40, 50).endsWith("_ignored=_source", "a#keyword=y");
    }

    /** ES|QL relies on these reports to find the values that a keyword lacks. */
    @Test
    void reportsEachMappedFieldOncePastTheLimitOfIgnoredValues() {
        String mapping = """
                {'properties':{'a':{'type':'long'},'b':{'type':'long'},
                 'c':{'type':'keyword','fields':{'short':{'type':'keyword','ignore_above':1}}}}}""";

        List<String> values = parseQuoted(mapping, "{'a':[" + "'x',".repeat(2000) + "'x'],'b':['x','y'],'c':'xy'}");

        assertThat(values).hasSize(1004).endsWith("_ignored=b", "c#keyword=xy", "_ignored=c.short");
        assertThat(parseQuoted(
                        "{'properties':{'a':{'type':'long'},'@timestamp':{'type':'date'}}}",
                        "{'a':[" + "'x',".repeat(2000) + "'x'],'@timestamp':{'b':1}}"))
                .contains("_ignored=@timestamp");
    }

    @Test
    void ignoresDeepPathsAndOversizedKeywords() {
        String source = "{'k':'" + "x".repeat(40_000) + "','a':" + "{'a':".repeat(900) + "1" + "}".repeat(901);

        assertThat(parseQuoted("{'properties':{'k':{'type':'keyword'}}}", source))
                .containsExactly("_ignored=k", "_ignored=a" + ".a".repeat(Mapping.MAX_DEPTH));
    }

    @Test
    void findsTheSameValuesAsJackson() throws IOException {
        Random random = new Random(1);
        List<ObjectWriter> writers = List.of(
                Json.MAPPER.writer(),
                Json.MAPPER.writerWithDefaultPrettyPrinter(),
                Json.MAPPER.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII));
        List<String> sources = new ArrayList<>();
        List<String> expected = new ArrayList<>();
        while (sources.size() < 5_000) {
            sources.add(writers.get(random.nextInt(3)).writeValueAsString(createObject(random, 0)));
            collectLeaves("", Json.MAPPER.readTree(sources.getLast()), expected);
        }
        String mapping =
                "{'dynamic_templates':[{'all':{'match':'*','mapping':{'type':'keyword'}}}]}".replace('\'', '"');

        assertThat(parseSources(mapping, sources)).isEqualTo(expected);
    }

    @Test
    void parsesDecimalsAsTheJdkDoes() {
        Random random = new Random(2);
        for (int remaining = 100_000; remaining > 0; remaining--) {
            String text = (random.nextLong() >> random.nextInt(20, 64)) + "."
                    + (random.nextLong() >>> random.nextInt(20, 64));
            assertThat(DecimalDigits.parseDouble(JsonScalar.ofString(text))).isEqualTo(Double.parseDouble(text));
        }
    }

    @Test
    void parsesTimestampsAsDateFormatDoes() {
        Random random = new Random(3);
        IsoTimestampParser parser = new IsoTimestampParser(false);
        int acceptedCount = 0;
        for (int remaining = 50_000; remaining > 0; remaining--) {
            Instant instant = Instant.ofEpochSecond(
                    random.nextInt(), random.nextInt(1000) * (long) Math.pow(10, random.nextInt(10)));
            char[] text = instant.toString()
                    .replace("Z", List.of("Z", "", "+05:30", "-11:00").get(random.nextInt(4)))
                    .toCharArray();
            text[random.nextInt(text.length)] = "0123456789-:.TZ+ ".charAt(random.nextInt(17));
            if (parser.parseTimestamp(JsonScalar.ofString(new String(text)))) {
                acceptedCount++;
                assertThat(Instant.ofEpochSecond(parser.epochSecond, parser.nanosecond))
                        .isEqualTo(DateFormat.DEFAULT.parse(new String(text), ZoneOffset.UTC, false));
            }
        }
        assertThat(acceptedCount).isGreaterThan(10_000);
    }

    private static ObjectNode createObject(Random random, int depth) {
        List<String> names = List.of(
                "a", "ab", "ü\"", "thirteen_char", "a_name_of_more_than_16_bytes_1", "a_name_of_more_than_16_bytes_2");
        ObjectNode object = Json.MAPPER.createObjectNode();
        random.ints(random.nextInt(5), 0, names.size())
                .forEach(index -> object.putPOJO(names.get(index), createValue(random, depth + 1)));
        return object;
    }

    private static Object createValue(Random random, int depth) {
        int[] codePoints = "ab #!]\"\\/\n\t\u0001é接😀".codePoints().toArray();
        return switch (random.nextInt(depth < 3 ? 7 : 5)) {
            case 0 -> null;
            case 1 -> random.nextBoolean();
            case 2 -> random.nextLong() >> random.nextInt(64);
            case 3 -> Math.scalb(random.nextGaussian(), random.nextInt(-50, 50));
            case 4 ->
                random.ints(random.nextInt(20), 0, codePoints.length)
                        .mapToObj(index -> Character.toString(codePoints[index]))
                        .collect(Collectors.joining());
            case 5 -> createObject(random, depth);
            default ->
                Stream.generate(() -> createValue(random, depth + 1))
                        .limit(random.nextInt(4))
                        .toList();
        };
    }

    private static void collectLeaves(String path, JsonNode node, List<String> leaves) {
        if (node.isObject()) {
            node.forEachEntry((name, child) -> collectLeaves(path.isEmpty() ? name : path + "." + name, child, leaves));
        } else if (node.isArray()) {
            node.forEach(child -> collectLeaves(path, child, leaves));
        } else if (!node.isNull()) {
            leaves.add(path + "#keyword=" + node.asText());
        }
    }

    private static List<String> parseQuoted(String mapping, String... sources) {
        return parseSources(
                mapping.replace('\'', '"'),
                Stream.of(sources).map(source -> source.replace('\'', '"')).toList());
    }

    /** Returns each value that reaches the sink, apart from sequence numbers, as "field=value". */
    private static List<String> parseSources(String mapping, List<String> sources) {
        List<String> values = parseSources(mapping, sources, false);
        assertThat(parseSources(mapping, sources, true)).isEqualTo(values);
        return values;
    }

    private static List<String> parseSources(String mapping, List<String> sources, boolean hasColumns) {
        MemoryOperationSource history = new MemoryOperationSource(mapping);
        history.setColumns(hasColumns);
        sources.forEach(source -> history.appendOperation("id" + history.getMaxSeqNo(), source));
        RecordingSink sink = new RecordingSink(new ArrayList<>());
        new OperationCursor(history, 0, history.getMaxSeqNo())
                .parseRemainingOperations(new OperationParser(
                        history::getMapping,
                        new TypeSelector(new DynamicFieldsBuilder(history.getCatalog()), true),
                        sink,
                        _ -> {}));
        return sink.values.stream()
                .filter(value -> !value.startsWith("_seq_no#"))
                .map(value -> value.replace("_ignored#keyword", "_ignored"))
                .toList();
    }

    /** The prefix is a hash, so it is decoded only for the fields that the tests name. */
    private static String formatKeyedTerm(byte[] term) {
        int start = KeyedFields.PREFIX_BYTES;
        for (FieldMapping field : KEYED_FIELDS) {
            if (Arrays.equals(KeyedFields.computePrefix(field), Arrays.copyOf(term, start))) {
                return field.getIndexedName() + ":"
                        + (field.kind().isNumeric()
                                ? Long.toString(NumericUtils.sortableBytesToLong(term, start))
                                : new String(term, start, term.length - start, UTF_8));
            }
        }
        return "?";
    }

    private record RecordingSink(List<String> values) implements DocumentSink {
        @Override
        public LongConsumer getLongConsumer(FieldMapping field) {
            return value -> values.add(field.getIndexedName() + "="
                    + (field.kind().isFloatingPoint()
                            ? Double.toString(NumericUtils.sortableLongToDouble(value))
                            : Long.toString(value)));
        }

        @Override
        public BytesConsumer getBytesConsumer(FieldMapping field) {
            if (field.name().equals("_keyed_values")) {
                return (bytes, offset, length) -> values.add(field.getIndexedName() + "="
                        + formatKeyedTerm(Arrays.copyOfRange(bytes, offset, offset + length)));
            }
            return (bytes, offset, length) -> values.add(field.getIndexedName() + "="
                    + (field.kind() == FieldKind.IP
                            ? IpAddresses.formatAddress(new BytesRef(bytes, offset, length))
                            : new String(bytes, offset, length, UTF_8)));
        }

        @Override
        public void finishDocument() {}
    }
}
