package io.seqstore.tests.search;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Seeded bulk requests with overwrites, deletes, arrays, nulls, absent fields and dotted keys. */
record RandomDocuments(RandomValues values, DocumentShape shape, int firstUid) {
    static final String EXPLICIT_MAPPING = """
            {"properties": {"uid": {"type": "long"}, "time": {"type": "date"}, "precise": {"type": "date_nanos"},
              "level": {"type": "keyword"}, "tags": {"type": "keyword"}, "count": {"type": "long"},
              "ratio": {"type": "double"}, "load": {"type": "float"}, "ok": {"type": "boolean"},
              "message": {"type": "text"}, "title": {"type": "text"},
              "client": {"properties": {"ip": {"type": "ip"}, "port": {"type": "long"}}}}}""";

    /** Has the field names of a dynamic mapping, with other types. */
    static final String WIDER_MAPPING = """
        {"properties": {"time": {"type": "date_nanos"}, "count": {"type": "double"}, "ratio": {"type": "double"},
          "client": {"properties": {"port": {"type": "unsigned_long"}}}}}""";

    RandomDocuments(RandomValues values) {
        this(values, DocumentShape.UNIFORM, 0);
    }

    /** Returns the bulk requests that fill an index. Each must be refreshed before the next is sent. */
    List<String> createBulks(int idCount) {
        List<String> bulks = new ArrayList<>();
        if (shape != DocumentShape.UNIFORM) {
            bulks.add("{\"index\":{\"_id\":\"first\"}}\n"
                    + DocumentShape.FIRST_DOCUMENT.formatted(firstUid + idCount + 1) + "\n");
        }
        if (shape == DocumentShape.SPARSE) {
            // With min_doc_count 0, OpenSearch would list the values of deleted documents.
            bulks.add(IntStream.range(0, idCount)
                    .mapToObj(this::createIndexOperation)
                    .collect(Collectors.joining()));
        } else {
            for (int operationCount : new int[] {1500, 600, 20, 300, 5}) {
                bulks.add(createBulk(operationCount, idCount));
            }
        }
        // With min_doc_count 0, OpenSearch lists the "missing" key for its tombstones until a merge drops them.
        // A live document without values makes both systems always list that key.
        bulks.add("{\"index\":{\"_id\":\"empty\"}}\n{\"uid\":" + (firstUid + idCount) + "}\n");
        return bulks;
    }

    private String createBulk(int operationCount, int idCount) {
        StringBuilder bulk = new StringBuilder();
        for (int operation = 0; operation < operationCount; operation++) {
            int id = values.nextInt(idCount);
            bulk.append(values.isOneIn(8) ? "{\"delete\":{\"_id\":\"id-" + id + "\"}}\n" : createIndexOperation(id));
        }
        return bulk.toString();
    }

    private String createIndexOperation(int id) {
        return "{\"index\":{\"_id\":\"id-" + id + "\"}}\n"
                + shape.reshapeDocument(createDocument(firstUid + id), values) + "\n";
    }

    String createDocument(int id) {
        String address = RandomValues.quoteText(values.nextAddress());
        return "{\"uid\":" + id
                + createMember("time", 1, () -> "\"" + values.nextInstant() + "\"")
                + createMember(
                        "precise", 2, () -> "\"" + values.nextInstant().plusNanos(values.nextInt(1_000_000)) + "\"")
                + ",\"level\":" + RandomValues.quoteText(values.nextKeyword())
                + createMember("tags", 4, () -> RandomValues.quoteText(values.nextKeyword()))
                + createMember("count", 3, values::nextLong)
                + createMember("ratio", 2, values::nextDouble)
                + ",\"load\":" + values.nextDouble()
                + createMember("ok", 1, values::nextBoolean)
                + createMember("message", 2, () -> RandomValues.quoteText(values.nextText(12)))
                + createMember("title", 1, () -> RandomValues.quoteText(values.nextText(4)))
                + values.selectOne(
                        "",
                        ",\"client.ip\":" + address,
                        ",\"client\":{\"ip\":" + address + ",\"port\":" + values.nextLong() + "}",
                        ",\"client\":[{\"ip\":" + address + "},{\"port\":" + values.nextLong() + "}]")
                + "}";
    }

    private String createMember(String name, int maxValueCount, Supplier<String> generator) {
        if (values.isOneIn(6)) {
            return values.nextOption(name, "null", "[]");
        }
        return ",\"" + name + "\":"
                + (maxValueCount > 1 && values.isOneIn(2)
                        ? values.nextArray(maxValueCount, generator)
                        : generator.get());
    }
}
