package io.seqstore.tests.search;

import java.util.function.Supplier;

/** Seeded bulk requests with overwrites, deletes, arrays, nulls, absent fields and dotted keys. */
record RandomDocuments(RandomValues values) {
    static final String EXPLICIT_MAPPING = """
            {"properties": {"uid": {"type": "long"}, "time": {"type": "date"}, "precise": {"type": "date_nanos"},
              "level": {"type": "keyword"}, "tags": {"type": "keyword"}, "count": {"type": "long"},
              "ratio": {"type": "double"}, "load": {"type": "float"}, "ok": {"type": "boolean"},
              "message": {"type": "text"}, "title": {"type": "text"},
              "client": {"properties": {"ip": {"type": "ip"}, "port": {"type": "long"}}}}}""";

    String createBulk(int operationCount, int idCount) {
        StringBuilder bulk = new StringBuilder();
        for (int operation = 0; operation < operationCount; operation++) {
            int id = values.nextInt(idCount);
            boolean isDelete = values.isOneIn(8);
            bulk.append("{\"%s\":{\"_id\":\"id-%d\"}}\n".formatted(isDelete ? "delete" : "index", id))
                    .append(isDelete ? "" : createDocument(id) + "\n");
        }
        return bulk.toString();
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
