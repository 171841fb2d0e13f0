package io.seqstore.search.index.document;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Random mappings, and runs of documents with one shape, whose paths collide and whose values sometimes change their type. */
public final class RandomShapes {
    private static final List<String> NAMES = List.of(
            "a", "b", "c", "d", "e", "f", "g", "h", "a.b", "a.keyword", "b.c", "\\u0061", "", "_id", "@timestamp");

    private static final List<String> DEFINITIONS = List.of(
            "{'type':'keyword'}",
            "{'type':'keyword','ignore_above':6,'fields':{'t':{'type':'text'}}}",
            "{'type':'keyword','normalizer':'lowercase','null_value':'none'}",
            "{'type':'keyword','copy_to':['g','h']}",
            "{'type':'keyword','index':false,'doc_values':false}",
            "{'type':'constant_keyword','value':'red'}",
            "{'type':'text'}",
            "{'type':'text','analyzer':'english','fields':{'n':{'type':'long'},'k':{'type':'keyword'}}}",
            "{'type':'text','copy_to':'g','position_increment_gap':3}",
            "{'type':'long'}",
            "{'type':'long','fields':{'k':{'type':'keyword','ignore_above':6},'t':{'type':'text'}}}",
            "{'type':'long','coerce':false,'null_value':5}",
            "{'type':'byte'}",
            "{'type':'unsigned_long'}",
            "{'type':'double'}",
            "{'type':'scaled_float','scaling_factor':10}",
            "{'type':'date'}",
            "{'type':'date','format':'yyyy-dd-MM HH:mm:ss||epoch_second'}",
            "{'type':'date_nanos'}",
            "{'type':'boolean'}",
            "{'type':'ip'}",
            "{'type':'flattened'}",
            "{'type':'geo_point'}",
            "{'enabled':false}",
            "{'dynamic':'strict','properties':{'b':{'type':'text'}}}",
            "{'dynamic':false,'properties':{'c':{'type':'long'}}}",
            "{'type':'nested','properties':{'b':{'type':'keyword'}}}");

    private static final List<String> TEMPLATES = List.of(
            "",
            "",
            "{'t':{'match_mapping_type':'string','mapping':{'type':'keyword','ignore_above':30}}}",
            "{'t':{'match':'c','mapping':{'type':'flattened'}}}",
            "{'t':{'match_mapping_type':'long','mapping':{'type':'long','fields':{'k':{'type':'keyword'},'t':{'type':'text'}}}}}",
            "{'t':{'match':'d','match_mapping_type':'object','mapping':{'enabled':false}}}",
            "{'t':{'match':'b','mapping':{'type':'keyword','null_value':'none'}}}",
            "{'t':{'match':'e','mapping':{'type':'text','copy_to':'f'}}}");

    private static final List<String> ODD_SCALARS = List.of(
            "null",
            "true",
            "-0",
            "1e3",
            "1e999",
            "2.50",
            "9223372036854775807",
            "-9223372036854775809",
            "\"\"",
            "\"7\"",
            "\"red\"",
            "\"\\ud800 \\ud83d\\ude00\\n\"",
            "\"" + "long text ".repeat(30) + "\"",
            "[]",
            "{}",
            "\"1969-12-31T23:59:59Z\"");

    private static final List<String> WORDS =
            List.of("red", "Red", "the", "failed", "größe", "接続", "a.b", "__", "tab\\t", "\\\"", "😀", "x".repeat(260));

    private final Random random;
    private final List<Supplier<String>> shapes = new ArrayList<>();
    private final int oddValuePercent;
    private final int meanRunLength;
    private Supplier<String> shape;

    public RandomShapes(Random random) {
        this.random = random;
        oddValuePercent = choose(List.of(0, 0, 1, 10));
        meanRunLength = choose(List.of(1, 8, 200));
        IntStream.rangeClosed(0, random.nextInt(4)).forEach(_ -> shapes.add(createObject(0)));
        shape = shapes.getFirst();
    }

    public String createMapping() {
        String properties = NAMES.stream()
                .filter(name -> name.length() == 1 && random.nextBoolean())
                .map(name -> "'" + name + "':" + (name.compareTo("g") >= 0 ? "{'type':'text'}" : choose(DEFINITIONS)))
                .collect(Collectors.joining(","));
        return "{'dynamic_templates':[%s],'properties':{%s}}"
                .formatted(choose(TEMPLATES), properties)
                .replace('\'', '"');
    }

    public String createDocument() {
        shape = random.nextInt(meanRunLength) == 0 ? choose(shapes) : shape;
        return random.nextInt(100) < oddValuePercent ? createObject(0).get() : shape.get();
    }

    private <T> T choose(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }

    private Supplier<String> createObject(int depth) {
        List<Supplier<String>> members = Stream.<Supplier<String>>generate(() -> {
                    String name = NAMES.get(random.nextInt(random.nextBoolean() ? 8 : NAMES.size()));
                    Supplier<String> value = createValue(depth + 1);
                    return () -> "\"" + name + "\": " + value.get();
                })
                .limit(random.nextInt(depth == 0 ? 6 : 3))
                .toList();
        return () -> members.stream().map(Supplier::get).collect(Collectors.joining(",", "{", "}"));
    }

    private Supplier<String> createValue(int depth) {
        int choice = depth > 3 ? 0 : random.nextInt(12);
        if (choice < 9) {
            Supplier<String> scalar = createScalar();
            return () -> random.nextInt(100) < oddValuePercent ? choose(ODD_SCALARS) : scalar.get();
        }
        if (choice < 11) {
            return createObject(depth);
        }
        Supplier<String> element = createValue(depth + 1);
        return () -> Stream.generate(element).limit(random.nextInt(4)).collect(Collectors.joining(",", "[", "]"));
    }

    private Supplier<String> createScalar() {
        String zone = choose(List.of("Z", "Z", "", "+02:00", "-0130", "+25:00"));
        String separator = choose(List.of("T", "T", " "));
        String constant = choose(ODD_SCALARS);
        return choose(List.<Supplier<String>>of(
                () -> constant,
                () -> "\"" + choose(WORDS) + "\"",
                () -> "\"" + choose(WORDS.subList(0, 4)) + "\"",
                () -> "\"%s %d %s\"".formatted(choose(WORDS), random.nextInt(), choose(WORDS)),
                () -> "\"%016x\"".formatted(random.nextLong()),
                () -> "\"10.0.0." + random.nextInt(260) + "\"",
                () -> "\"" + random.nextInt(20) + "\"",
                () -> String.valueOf(random.nextInt(-130, 130)),
                () -> String.valueOf(random.nextLong() >> random.nextInt(5, 64)),
                () -> random.nextInt(-99, 99) + choose(List.of("", ".0", ".25", ".125")),
                () -> String.valueOf(random.nextBoolean()),
                () -> "\""
                        + Instant.ofEpochSecond(
                                        random.nextInt(Integer.MAX_VALUE), choose(List.of(0, 5_000_000, 123_456_789)))
                                .toString()
                                .replace("Z", zone)
                                .replace("T", separator)
                        + "\""));
    }
}
