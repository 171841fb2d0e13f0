package io.seqstore.tests.search;

import java.util.function.Supplier;

/** Seeded aggregations, as JSON text. They stay within the sizes at which both systems are exact. */
record RandomAggregations(RandomValues values, RandomQueries queries) {
    String createAggregations(int depth, boolean isTopLevel) {
        return "{\"first\":" + createAggregation(depth, isTopLevel)
                + values.nextOption("second", createAggregation(0, false)) + "}";
    }

    private String createAggregation(int depth, boolean isTopLevel) {
        // OpenSearch miscounts a bucket whose only sub-aggregation is on an unmapped field, so these are not nested.
        if (isTopLevel && values.isOneIn(30)) {
            return "{\"%s\":{\"field\":\"absent\"}}"
                    .formatted(values.selectOne("terms", "stats", "min", "sum", "cardinality", "percentiles"));
        }
        if (values.isOneIn(depth > 0 ? 5 : 2)) {
            return createMetric();
        }
        if (values.isOneIn(10)) {
            return "{\"terms\":{\"field\":\"%s\",\"shard_size\":100,\"order\":{\"%s\":\"%s\"}},\"aggs\":{\"a\":{\"max\":{\"field\":\"ratio\"}},\"b\":{\"stats\":{\"field\":\"count\"}}}}"
                    .formatted(
                            queries.selectValueField().name(),
                            values.selectOne("a", "b.sum", "b.avg", "b.min"),
                            values.selectOne("asc", "desc"));
        }
        String definition = switch (values.nextInt(9)) {
            case 0, 1, 2 -> createTerms();
            case 3, 4 -> createDateHistogram(isTopLevel, isTopLevel && depth == 0);
            case 5 -> createHistogram();
            case 6 -> createRange();
            case 7 ->
                values.isOneIn(3)
                        ? "\"missing\":{\"field\":\""
                                + queries.selectValueField().name() + "\"}"
                        : "\"filter\":" + queries.createQuery(0);
            default ->
                "\"filters\":{\"filters\":%s%s}"
                        .formatted(
                                values.isOneIn(3)
                                        ? values.nextArray(3, () -> queries.createQuery(0))
                                        : "{\"z\":%s,\"a\":%s}"
                                                .formatted(queries.createQuery(0), queries.createQuery(1)),
                                values.nextOption("other_bucket", "true"));
        };
        return "{" + definition + (depth > 0 ? ",\"aggs\":" + createAggregations(depth - 1, false) : "") + "}";
    }

    /** Avoids arrays of numbers: OpenSearch can count a document once for each value with the same key. */
    String createComposite() {
        RandomQueries.Field field = queries.selectValueField();
        while (field.name().equals("count") || field.name().equals("ratio")) {
            field = queries.selectValueField();
        }
        boolean isDate = values.isOneIn(2);

        String histogram = isDate
                ? "\"date_histogram\":{\"field\":\"time\",\"calendar_interval\":\"1d\"" + values.nextTimeZone()
                : "\"histogram\":{\"field\":\"client.port\",\"interval\":14";
        return "{\"composite\":{\"sources\":[{\"a\":{\"terms\":{\"field\":\"" + field.name() + "\""
                + createSourceOptions() + "}}},{\"b\":{" + histogram + createSourceOptions() + "}}}]"
                + values.nextOption("size", "1", "300")
                + values.nextOption(
                        "after",
                        "{\"a\":" + field.generator().get() + ",\"b\":" + (isDate ? "1710028800000" : "28") + "}")
                + "}" + values.nextOption("aggs", "{\"metric\":" + createMetric() + "}") + "}";
    }

    private String createSourceOptions() {
        return values.nextOption("order", "\"desc\"") + values.nextOption("missing_bucket", "true");
    }

    /** Returns {@code top_hits} and {@code extended_stats}, at the top level or within terms. */
    String createBucketDetails() {
        String details = "{\"hits\":{\"top_hits\":{\"sort\":[{\""
                + values.selectOne("time", queries.selectValueField().name()) + "\":\""
                + values.selectOne("asc", "desc") + "\"},\"uid\"]"
                + values.nextOption("size", "1", "7") + values.nextOption("from", "2")
                + values.nextOption("_source", "false", "[\"message\"]")
                + values.nextOption("docvalue_fields", "[\"count\"]")
                + "}},\"spread\":{\"extended_stats\":{\"field\":\"" + values.selectOne("count", "client.port") + "\""
                + values.nextOption("sigma", "0.5") + values.nextOption("missing", "3")
                + values.nextOption("format", "\"0.0\"") + "}}}";
        return values.isOneIn(4)
                ? details
                : "{\"parent\":{\"terms\":{\"shard_size\":100,\"field\":\""
                        + queries.selectValueField().name() + "\"},\"aggs\":" + details + "}}";
    }

    private String describeField(RandomQueries.Field field) {
        return "\"field\":\"" + field.name() + "\""
                + values.nextOption("missing", field.generator().get());
    }

    private String createMetric() {
        return switch (values.nextInt(4)) {
            case 0 ->
                "{\"%s\":{%s}}"
                        .formatted(
                                values.selectOne("value_count", "cardinality"),
                                describeField(queries.selectValueField()));
            case 1 ->
                "{\"%s\":{\"field\":\"time\"%s}}"
                        .formatted(values.selectOne("min", "max"), values.nextOption("format", "\"yyyy-MM-dd\""));
            default ->
                "{\"%s\":{%s}}"
                        .formatted(
                                values.selectOne("min", "max", "sum", "avg", "stats"),
                                describeField(queries.selectNumberField()));
        };
    }

    private String createTerms() {
        boolean filtersKeys = values.isOneIn(5);
        return "\"terms\":{\"shard_size\":100,"
                + describeField(filtersKeys ? queries.selectKeywordField() : queries.selectValueField())
                + values.nextOption("size", "1", "3", "50")
                + values.nextOption(
                        "order",
                        "{\"_key\":\"asc\"}",
                        "{\"_key\":\"desc\"}",
                        "{\"_count\":\"asc\"}",
                        "[{\"_count\":\"desc\"},{\"_key\":\"desc\"}]")
                + values.nextOption("min_doc_count", "0", "1", "3")
                + (filtersKeys
                        ? values.nextOption(values.selectOne("include", "exclude"), "\"web.*\"", "[\"INFO\",\"日本\"]")
                        : "")
                + "}";
    }

    private String createDateHistogram(boolean isTopLevel, boolean allowsManyBuckets) {
        String interval = allowsManyBuckets
                ? values.selectOne(
                        "\"calendar_interval\":\"hour\"",
                        "\"calendar_interval\":\"1d\"",
                        "\"fixed_interval\":\"90m\"",
                        "\"fixed_interval\":\"43200000ms\"",
                        "\"fixed_interval\":\"1d\"")
                : values.selectOne(
                        "\"calendar_interval\":\"week\"",
                        "\"calendar_interval\":\"1M\"",
                        "\"calendar_interval\":\"quarter\"",
                        "\"calendar_interval\":\"year\"",
                        "\"fixed_interval\":\"30d\"");
        String field = queries.selectDateField().name();
        String timeZone = values.nextTimeZone();
        String offset = values.nextOption("offset", "\"+6h\"", "\"-20m\"");
        // Inside an empty parent bucket, OpenSearch applies the offset to extended_bounds twice. SearchApiIT covers
        // this case.
        String bounds = isTopLevel || offset.isEmpty() ? "{\"min\":1698000000000,\"max\":1714000000000}" : "{}";
        return "\"date_histogram\":{\"field\":\"" + field + "\"," + interval + timeZone + offset
                + values.nextOption("format", "\"epoch_millis\"", "\"yyyy-MM-dd HH:mm XXX\"")
                + createHistogramOptions(bounds) + "}";
    }

    private String createHistogram() {
        RandomQueries.Field field = queries.selectNumberField();
        return "\"histogram\":{" + describeField(field) + ",\"interval\":"
                + (field.name().startsWith("c") ? values.selectOne("14", "50") : values.selectOne("0.5", "2"))
                + values.nextOption("offset", "0.25", "1") + createHistogramOptions("{\"min\":-3,\"max\":5}") + "}";
    }

    private String createHistogramOptions(String bounds) {
        return values.nextOption("min_doc_count", "0", "1", "5")
                + values.nextOption("extended_bounds", bounds)
                + values.nextOption("keyed", "true", "false")
                + values.nextOption("order", "{\"_key\":\"desc\"}", "{\"_count\":\"desc\"}");
    }

    private String createRange() {
        boolean isDate = values.isOneIn(3);
        RandomQueries.Field field = isDate ? queries.selectDateField() : queries.selectNumberField();
        // These bounds are exact as floats. seqstore rounds others to a float field's precision; OpenSearch does not.
        Supplier<String> bounds = isDate || field.name().startsWith("c")
                ? field.generator()
                : () -> Double.toString(values.nextInt(12) / 4.0 - 1);
        return "\"%s\":{\"field\":\"%s\",\"ranges\":[{\"from\":%s},{\"to\":%s},{\"from\":%s,\"to\":%s%s}]%s}"
                .formatted(
                        isDate ? "date_range" : "range",
                        field.name(),
                        bounds.get(),
                        bounds.get(),
                        bounds.get(),
                        bounds.get(),
                        values.nextOption("key", "\"named\""),
                        values.nextOption("keyed", "true"));
    }
}
