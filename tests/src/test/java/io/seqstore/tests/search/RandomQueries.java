package io.seqstore.tests.search;

import static io.seqstore.tests.search.RandomValues.quoteText;

import java.time.Instant;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Seeded queries, as JSON text, on the fields of {@link RandomDocuments}. */
record RandomQueries(RandomValues values, boolean isDynamic) {
    /** A field and a generator of its values as JSON text. */
    record Field(String name, Supplier<String> generator) {}

    Field selectKeywordField() {
        return new Field(
                values.selectOne("level", "tags") + (isDynamic ? ".keyword" : ""),
                () -> quoteText(values.nextKeyword()));
    }

    Field selectNumberField() {
        return values.isOneIn(2)
                ? new Field(values.selectOne("count", "client.port"), values::nextLong)
                : new Field(values.selectOne("ratio", "load"), values::nextDouble);
    }

    Field selectDateField() {
        return new Field(values.selectOne("time", "time", "precise"), () -> "\"" + values.nextInstant() + "\"");
    }

    /** Returns a field with doc values and fewer than 64 distinct values. */
    Field selectValueField() {
        return switch (values.nextInt(6)) {
            case 0, 1 -> selectKeywordField();
            case 2, 3 -> selectNumberField();
            case 4 -> new Field("ok", values::nextBoolean);
            default -> new Field(isDynamic ? "client.ip.keyword" : "client.ip", () -> quoteText(values.nextAddress()));
        };
    }

    private String selectTextField() {
        return values.selectOne("message", "message", "title");
    }

    String createQuery(int depth) {
        Field field = selectValueField();
        return switch (values.nextInt(depth > 0 ? 20 : 15)) {
            case 0 -> "{\"term\":{\"%s\":%s}}".formatted(field.name, field.generator.get());
            case 1 -> "{\"terms\":{\"%s\":%s}}".formatted(field.name, values.nextArray(5, field.generator));
            case 2 -> createRange(field, "");
            case 3, 4 -> createDateRange(values.nextTimeZone());
            case 5 ->
                "{\"exists\":{\"field\":\"%s\"}}"
                        .formatted(
                                values.selectOne(field.name, field.name, "client", "message", "time", "absent", "c*"));
            case 6 ->
                values.selectOne(
                        "{\"match_all\":{}}",
                        "{\"term\":{\"absent\":1}}",
                        "{\"term\":{\"count\":7.5}}",
                        "{\"range\":{\"count\":{\"gt\":-7.5,\"lte\":\"70.5\"}}}",
                        "{\"ids\":{\"values\":%s}}"
                                .formatted(values.nextArray(9, () -> "\"id-" + values.nextInt(2000) + "\"")),
                        "{\"term\":{\"client.ip\":\"%s\"}}"
                                .formatted(values.selectOne("10.1.0.0/16", "10.0.0.128/25", "2001:db8::/126")));
            case 7, 8 -> createPatternQuery();
            case 9, 10, 11 -> createTextQuery();
            case 12, 13 ->
                "{\"query_string\":{\"query\":%s%s}}"
                        .formatted(quoteText(createQueryString(2)), createQueryStringOptions());
            case 14 ->
                "{\"simple_query_string\":{\"query\":%s%s}}"
                        .formatted(quoteText(createSimpleQueryString()), createQueryStringOptions());
            case 15 ->
                values.isOneIn(2)
                        ? "{\"constant_score\":{\"filter\":%s}}".formatted(createQuery(depth - 1))
                        : "{\"dis_max\":{\"queries\":%s}}".formatted(values.nextArray(3, () -> createQuery(depth - 1)));
            default ->
                Stream.of("must", "filter", "should", "must_not")
                        .map(occur -> values.nextOption(
                                occur, values.nextArray(occur.equals("should") ? 4 : 2, () -> createQuery(depth - 1))))
                        .collect(Collectors.joining("", "{\"bool\":{\"boost\":1", createMinimumShouldMatch() + "}}"));
        };
    }

    private String createMinimumShouldMatch() {
        return values.nextOption("minimum_should_match", "1", "2", "-1", "\"50%\"", "\"-25%\"", "\"2<75%\"");
    }

    private String createRange(Field field, String options) {
        String lower = "\"%s\":%s".formatted(values.selectOne("gt", "gte"), field.generator.get());
        String upper = "\"%s\":%s".formatted(values.selectOne("lt", "lte"), field.generator.get());
        return "{\"range\":{\"%s\":{%s%s}}}"
                .formatted(field.name, values.selectOne(lower, upper, lower + "," + upper), options);
    }

    private String createDateRange(String timeZone) {
        // OpenSearch shifts epoch milliseconds by the time zone, although they name an instant.
        return createRange(new Field(selectDateField().name, () -> createDateBound(timeZone.isEmpty())), timeZone);
    }

    private String createDateBound(boolean allowsEpochMillis) {
        Instant instant = values.nextInstant();
        String text = instant.toString();
        return allowsEpochMillis && values.isOneIn(6)
                ? Long.toString(instant.toEpochMilli())
                : quoteText(values.selectOne(text, text.substring(0, 10), text.substring(0, 13), text.substring(0, 19))
                        + values.selectOne("", "", "||/d", "||-1h/h", "||+1M/M", "||/w", "||-90m", "||+1d/y"));
    }

    private String createPatternQuery() {
        String field = values.isOneIn(2) ? selectTextField() : selectKeywordField().name;
        String type = values.selectOne("prefix", "wildcard", "regexp", "term", "fuzzy");
        String pattern = switch (type) {
            case "prefix" -> values.selectOne("err", "Err", "web-1", "IN", "日", "caf", "", "a*");
            case "wildcard" -> values.selectOne("*rror*", "web-?", "*", "a\\*b", "?", "*É", "i*O", "ош*а", "10.*");
            case "regexp" ->
                values.selectOne("err.*", "web-[0-9]+", "(INFO|disk)", ".", "[^a-z]+", "web-<1-5>", "e.*&.*s", "caf.");
            default ->
                values.isOneIn(2) ? values.nextWord() : values.selectOne("INFO", "web-1", "eror", "Warn", "tiemout");
        };
        return "{\"%s\":{\"%s\":{\"value\":%s%s}}}"
                .formatted(
                        type,
                        field,
                        quoteText(pattern),
                        type.equals("fuzzy") ? "" : values.nextOption("case_insensitive", "true"));
    }

    String createTextQuery() {
        String text = quoteText(values.isOneIn(20) ? "--" : values.nextText(3));
        String options = values.nextOption("operator", "\"and\"") + createMinimumShouldMatch();
        String zeroTerms = values.nextOption("zero_terms_query", "\"all\"");
        return switch (values.nextInt(5)) {
            case 0, 1 ->
                "{\"match\":{\"%s\":{\"query\":%s%s}}}".formatted(selectTextField(), text, options + zeroTerms);
            case 2, 3 ->
                "{\"match_phrase\":{\"%s\":{\"query\":%s%s}}}"
                        .formatted(
                                selectTextField(), text, values.nextOption("slop", "1", "2", "5", "101") + zeroTerms);
            default ->
                "{\"multi_match\":{\"query\":%s%s}}"
                        .formatted(
                                text,
                                createFieldsOption()
                                        + options
                                        + zeroTerms
                                        + values.nextOption("type", "\"most_fields\"", "\"phrase\""));
        };
    }

    private String createFieldsOption() {
        return values.nextOption(
                "fields", "[\"message\"]", "[\"message^2\",\"title\"]", "[\"mess*\",\"tags\",\"absent\"]");
    }

    private String createQueryStringOptions() {
        return createFieldsOption()
                + values.nextOption("default_operator", "\"AND\"")
                + values.nextOption("analyze_wildcard", "true");
    }

    private String createQueryString(int depth) {
        return values.joinValues(
                3,
                values.selectOne(" ", " AND ", " OR "),
                () -> values.selectOne("", "", "", "", "NOT ", "-", "+") + createQueryStringClause(depth));
    }

    private String createQueryStringClause(int depth) {
        Field field = selectValueField();
        Field number = selectNumberField();
        return switch (values.nextInt(depth > 0 ? 11 : 9)) {
            case 0, 1 -> values.nextWord();
            case 2 -> quoteText(values.nextText(2)) + values.selectOne("", "~2");
            case 3 -> field.name + ":" + quoteText(field.generator.get().replace("\"", ""));
            case 4 -> number.name + ":" + values.selectOne(">", ">=", "<", "<=") + number.generator.get();
            case 5 ->
                number.name + ":" + values.selectOne("[", "{") + number.generator.get() + " TO "
                        + values.selectOne("*", number.generator.get()) + values.selectOne("]", "}");
            case 6 ->
                values.selectOne(
                        "_exists_:" + field.name,
                        field.name + ":*",
                        "*",
                        "time:[2024-01-01 TO 2024-03-10]",
                        "time:2024-03-10",
                        "client.\\*:*",
                        "_id:id-7");
            case 7 ->
                values.selectOne("", selectTextField() + ":", selectKeywordField().name + ":")
                        + values.selectOne(
                                "Err*",
                                "web\\-1*",
                                "re-t*",
                                "*OUT",
                                "d?sk",
                                "/err.*/",
                                "eror~1",
                                "conection~",
                                "CAFÉ*");
            case 8 ->
                selectTextField() + ":(" + values.joinValues(3, values.selectOne(" ", " AND "), values::nextWord) + ")";
            default -> "(" + createQueryString(depth - 1) + ")";
        };
    }

    private String createSimpleQueryString() {
        return values.joinValues(
                4,
                values.selectOne(" ", " + ", " | "),
                () -> values.selectOne("", "", "", "-")
                        + values.selectOne(
                                values.nextWord(),
                                values.nextWord(),
                                quoteText(values.nextText(2)),
                                "Err*",
                                "re-t*",
                                "eror~1",
                                "(disk | user)",
                                "\"disk full\"~3",
                                "(",
                                "14"));
    }
}
