package io.seqstore.tests.search;

import static io.seqstore.tests.search.RandomValues.quoteText;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The seeded documents of {@link PhysicalStateIT}: {@link RandomDocuments}, rare tokens, dotted keys beside maps, and the bounds of each type. */
final class StateCorpus {
    static final String LARGE_INDEX = "corpus-large";

    /** Each has the documents of one day. The large index has the first. */
    static final List<String> INDICES = List.of(LARGE_INDEX, "corpus-second", "corpus-third", "corpus-fourth");

    /** A segment hashes its rare tokens from 16,384 documents. */
    private static final int LARGE_DOCUMENT_COUNT = 17_500;

    private static final int SMALL_DOCUMENT_COUNT = 300;

    /** The later documents of the large index have only the fields that can be hashed. */
    private static final int DETAILED_DOCUMENT_COUNT = 2000;

    /** The values of explicitly mapped fields, by type, as JSON. Some are out of range. */
    static final Map<String, List<String>> BOUNDS_BY_TYPE = new LinkedHashMap<>();

    static {
        addBounds(
                "long",
                "-9223372036854775808 -9223372036854775807 -1 0 9007199254740992 9007199254740993 9223372036854775806 9223372036854775807 9223372036854775808");
        addBounds(
                "unsigned_long",
                "-1 0 1 9223372036854775807 9223372036854775808 18446744073709551614 18446744073709551615");
        addBounds("integer", "-2147483649 -2147483648 0 1 1.5 2147483647 2147483648");
        addBounds("byte", "-129 -128 0 127 128");
        addBounds("double", "-1.7976931348623157E308 -0.0 0.0 4.9E-324 0.1 1 9007199254740993 1.7976931348623157E308");
        addBounds("float", "-3.4028235E38 -0.0 0.0 1.4E-45 0.1 16777217 3.4028235E38 1E39");
        addBounds(
                "date",
                "'0001-01-01T00:00:00Z' '1969-12-31T23:59:59.999Z' '1970-01-01T00:00:00Z' '2024-02-29T12:00:00.0005Z' '2262-04-12T00:00:00Z' '9999-12-31T23:59:59.999Z'");
        addBounds(
                "date_nanos",
                "'1969-12-31T23:59:59Z' '1970-01-01T00:00:00Z' '1970-01-01T00:00:00.000000001Z' '2024-02-29T12:00:00.0005Z' '2262-04-11T23:47:16.854775807Z'");
        addBounds(
                "ip",
                "'::' '0.0.0.0' '::ffff:10.0.0.1' '10.0.0.1' '255.255.255.255' 'ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff'");
        addBounds("boolean", "true false 'true' ''");
        addBounds("keyword", "'' 'a' 'A' '1.0' 1.50 true 'a\\tb' '～' '😀' 'longer-than-ignore-above'");
    }

    static final List<String> MIXED_VALUES = parseValues("200 500 1000 '500' 499.5 -7 9223372036854775807 'n/a' true");

    static final String MAPPING = BOUNDS_BY_TYPE.keySet().stream()
            .map(type -> "'%s_value':{'type':'%s'%s}"
                    .formatted(type, type, type.equals("keyword") ? ",'ignore_above':12" : ""))
            .collect(Collectors.joining(
                    ",",
                    "{'properties':{'@timestamp':{'type':'date'},'uid':{'type':'long'},'trace':{'properties':{'id':{'type':'keyword'}}},"
                            + "'attributes':{'subobjects':false,'properties':{'http':{'type':'flattened'}}},",
                    "}}"))
            .replace('\'', '"');

    /** Written and refreshed first, it decides the dynamic types. */
    private static final String FIRST_MEMBERS =
            ",\"line\":\"first\",\"mixed\":200,\"response\":{\"code\":200},\"attributes\":{\"http.size\":200}}";

    /** By index, the bulks that fill it. Each must be refreshed before the next is sent. */
    final Map<String, List<String>> bulksByIndex = new LinkedHashMap<>();

    /** By index and id, the sources that the bulks leave. */
    final Map<String, Map<String, String>> sourcesByIndex = new LinkedHashMap<>();

    /** Also of documents that are overwritten or deleted. */
    final List<String> traceIds = new ArrayList<>();

    final List<String> lines = new ArrayList<>();

    private final RandomValues values;

    StateCorpus(long seed) {
        values = new RandomValues(seed);
        for (int day = 0; day < INDICES.size(); day++) {
            addIndex(day, day == 0 ? LARGE_DOCUMENT_COUNT : SMALL_DOCUMENT_COUNT);
        }
    }

    private static void addBounds(String type, String values) {
        BOUNDS_BY_TYPE.put(type, parseValues(values));
    }

    private static List<String> parseValues(String values) {
        return List.of(values.replace('\'', '"').split(" "));
    }

    static String formatIndexOperation(String id, String source) {
        return "{\"index\":{\"_id\":\"" + id + "\"}}\n" + source + "\n";
    }

    /** The ends of a day are frequent, because they are the bounds by which an index is omitted. */
    static String createTimestamp(int day, RandomValues values) {
        return "\"2025-01-0%dT%sZ\""
                .formatted(
                        day + 1,
                        values.selectOne(
                                "00:00:00.000",
                                "23:59:59.999",
                                "%02d:%02d:00.000".formatted(values.nextInt(24), values.nextInt(60))));
    }

    private void addIndex(int day, int documentCount) {
        int firstUid = 100_000 * day;
        Map<String, String> sources = new LinkedHashMap<>();
        StringBuilder bulk = new StringBuilder();
        for (int operation = 0; operation < documentCount * 21 / 20; operation++) {
            int number = operation < documentCount
                    ? operation
                    : values.nextInt(documentCount / (values.isOneIn(2) ? 1 : 10));
            String id = "id-" + number;
            if (operation >= documentCount && values.isOneIn(3)) {
                sources.remove(id);
                bulk.append("{\"delete\":{\"_id\":\"").append(id).append("\"}}\n");
            } else {
                sources.put(id, createSource(day, firstUid + number, number < DETAILED_DOCUMENT_COUNT));
                bulk.append(formatIndexOperation(id, sources.get(id)));
            }
        }
        String firstSource =
                DocumentShape.FIRST_DOCUMENT.formatted(firstUid + documentCount).replaceFirst("}$", FIRST_MEMBERS);
        sources.put("first", firstSource);
        sourcesByIndex.put(INDICES.get(day), sources);
        bulksByIndex.put(INDICES.get(day), List.of(formatIndexOperation("first", firstSource), bulk.toString()));
    }

    private String createSource(int day, int uid, boolean isDetailed) {
        String traceId = quoteText(createHexadecimalId() + createHexadecimalId());
        traceIds.add(traceId);
        String line = quoteText("%s blk_%d from 10.0.%d.%d took %dms %s"
                .formatted(
                        values.nextWord(),
                        values.nextInt(1_000_000),
                        values.nextInt(4),
                        values.nextInt(256),
                        values.nextInt(20_000),
                        createHexadecimalId()));
        lines.add(line);
        StringBuilder members = new StringBuilder(",\"@timestamp\":" + createTimestamp(day, values));
        if (!isDetailed) {
            return "{\"uid\":%d%s,\"trace\":{\"id\":%s},\"line\":%s}".formatted(uid, members, traceId, line);
        }
        members.append(values.selectOne(
                        ",'trace':{'id':#}", ",'trace.id':#", ",'trace':[{'id':[null,#]}]", ",'trace':{'id':null}")
                .replace('\'', '"')
                .replace("#", traceId));
        members.append(",\"line\":")
                .append(values.isOneIn(20) ? values.selectOne("[null," + line + "]", "81234.50", "[]") : line);
        BOUNDS_BY_TYPE.forEach(
                (type, bounds) -> members.append(values.nextOption(type + "_value", createValues(bounds))));
        members.append(values.nextOption("mixed", createValues(MIXED_VALUES), "{\"nested\":1}"));
        for (String layout : List.of(
                values.selectOne(
                        "",
                        ",'response':{'code':#}",
                        ",'response.code':#",
                        ",'response':{'code':#},'response.code':500"),
                values.selectOne(
                        "",
                        ",'attributes':{'http':{'size':#}}",
                        ",'attributes':{'http.size':#}",
                        ",'attributes':{'http':{'size':#},'http.size':500}"))) {
            members.append(layout.replace('\'', '"').replace("#", createValues(MIXED_VALUES.subList(0, 4))));
        }
        String source =
                DocumentShape.ARBITRARY.reshapeDocument(new RandomDocuments(values).createDocument(uid), values);
        return source.substring(0, source.length() - 1) + members + "}";
    }

    private String createValues(List<String> choices) {
        return values.isOneIn(4) ? values.nextArray(3, () -> values.selectOne(choices)) : values.selectOne(choices);
    }

    private String createHexadecimalId() {
        return Stream.generate(() ->
                        Integer.toHexString(0x10000 + values.nextInt(0x10000)).substring(1))
                .limit(3)
                .collect(Collectors.joining());
    }
}
