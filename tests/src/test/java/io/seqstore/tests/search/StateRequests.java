package io.seqstore.tests.search;

import static io.seqstore.tests.search.RandomValues.quoteText;

import java.util.List;

/** Seeded requests on a {@link StateCorpus}. Their results depend neither on scores nor on the order of ties. */
record StateRequests(StateCorpus corpus, RandomValues values) {
    /** Requests for which other seeds have found wrong answers. */
    static final List<Request> REGRESSIONS = List.of(new Request("/_query", """
            {"query":"FROM corpus-* | WHERE double_value > -1 | SORT double_value, uid | LIMIT 30 | KEEP uid"}"""));

    record Request(String path, String body) {}

    /** A field, and one of its values as JSON. */
    private record Operand(String field, String value) {}

    Request createRequest() {
        RandomQueries queries = new RandomQueries(values, true);
        String target = values.isOneIn(4) ? StateCorpus.LARGE_INDEX : "corpus-*";
        if (values.isOneIn(2)) {
            return new Request("/_query", "{\"query\":" + quoteText("FROM " + target + createCommands()) + "}");
        }
        String body = switch (values.nextInt(10)) {
            case 0 -> RandomRequests.createFilterRequest(queries);
            case 1 -> RandomRequests.createAggregationRequest(queries);
            case 2 -> RandomRequests.createSortRequest(queries);
            default -> createSearchBody();
        };
        return new Request("/" + target + "/_search", body);
    }

    private Operand selectOperand() {
        int kind = values.nextInt(10);
        if (kind < 6) {
            String type = values.selectOne(List.copyOf(StateCorpus.BOUNDS_BY_TYPE.keySet()));
            return new Operand(type + "_value", values.selectOne(StateCorpus.BOUNDS_BY_TYPE.get(type)));
        }
        return switch (kind) {
            case 6 -> new Operand("trace.id", selectValue(corpus.traceIds));
            case 7 -> new Operand("line.keyword", selectValue(corpus.lines));
            default ->
                new Operand(
                        values.selectOne("mixed", "response.code", "attributes.http.size"),
                        values.selectOne(StateCorpus.MIXED_VALUES.subList(0, 7)));
        };
    }

    /** Prefers the first documents, which have the unusual spellings and most overwrites. */
    private String selectValue(List<String> choices) {
        return choices.get(values.nextInt(choices.size() / (values.isOneIn(2) ? 1 : 10)));
    }

    private String createTimestamp() {
        return StateCorpus.createTimestamp(values.nextInt(StateCorpus.INDICES.size()), values);
    }

    private String createSearchBody() {
        String field = selectOperand().field;
        String timeRange = "{'range':{'@timestamp':{'%s':%s}}}"
                .formatted(values.selectOne("gt", "gte", "lt", "lte"), createTimestamp());
        String query = values.selectOne(
                createQuery(),
                timeRange,
                "{'bool':{'filter':[%s,%s]}}".formatted(timeRange, createQuery()),
                "{'bool':{'should':[%s,%s]}}".formatted(createTokenQuery(), createTokenQuery()));
        String sort = values.selectOne("", "{'%s':'%s'},".formatted(field, values.selectOne("asc", "desc")));
        String aggregation = values.selectOne(
                        "'value_count':{'field':'#'}", "'terms':{'field':'#','size':20,'order':{'_key':'desc'}}")
                .replace("#", field);
        // The apostrophe of a word is not a quote.
        return "{'track_total_hits':true,'size':5,'query':%s,'sort':[%s'uid'],'fields':['%s'],'aggs':{'checksum':{'sum':{'field':'uid'}}%s}}"
                .formatted(query, sort, field, values.nextOption("values", "{" + aggregation + "}"))
                .replaceAll("(?<!don)'", "\"");
    }

    private String createQuery() {
        Operand operand = selectOperand();
        return switch (values.nextInt(6)) {
            case 0 -> "{'term':{'%s':%s}}".formatted(operand.field, operand.value);
            case 1, 2 ->
                "{'range':{'%s':{'%s':%s}}}"
                        .formatted(operand.field, values.selectOne("gt", "gte", "lt", "lte"), operand.value);
            case 3 -> "{'exists':{'field':'%s'}}".formatted(values.selectOne(operand.field, "_ignored"));
            default -> createTokenQuery();
        };
    }

    private String[] selectLineWords() {
        return selectValue(corpus.lines).replace("\"", "").split(" ");
    }

    private String createTokenQuery() {
        String[] words = selectLineWords();
        String token = values.selectOne(words[1], words[3], words[5], words[6]);
        return switch (values.nextInt(7)) {
            case 0, 1 -> "{'match':{'line':'%s'}}".formatted(token);
            case 2 -> "{'match_phrase':{'line':'%s %s'}}".formatted(words[5], words[6]);
            case 3 -> "{'prefix':{'line':'%s'}}".formatted(token.substring(0, token.length() - 2));
            case 4 ->
                "{'wildcard':{'%s':'*%s*'}}"
                        .formatted(values.selectOne("line", "line.keyword", "trace.id"), words[6].substring(2, 6));
            case 5 -> "{'term':{'trace.id':%s}}".formatted(selectValue(corpus.traceIds));
            default -> "{'term':{'line.keyword':%s}}".formatted(selectValue(corpus.lines));
        };
    }

    private String createCommands() {
        String field = selectOperand().field;
        String order = values.selectOne("", " DESC") + values.selectOne("", " NULLS FIRST", " NULLS LAST");
        return (values.isOneIn(4) ? "" : " | WHERE " + createCondition(1))
                + values.selectOne(
                                " | STATS COUNT(*)",
                                " | STATS COUNT(*), SUM(uid)",
                                " | STATS MIN(#), MAX(#)",
                                " | STATS COUNT(#)",
                                " | STATS COUNT(*) BY # | SORT #" + order + " | LIMIT 30",
                                " | STATS COUNT(*) BY hour = BUCKET(@timestamp, 1 hour) | SORT hour",
                                " | SORT #" + order + ", uid | LIMIT 30 | KEEP uid, #",
                                " | SORT @timestamp DESC, uid | LIMIT 30 | KEEP uid, #")
                        .replace("#", field);
    }

    private String createCondition(int depth) {
        Operand operand = selectOperand();
        String operator = values.selectOne("==", "!=", "<", "<=", ">", ">=");
        return switch (values.nextInt(depth > 0 ? 14 : 9)) {
            case 0 -> operand.field + values.selectOne(" IS NULL", " IS NOT NULL");
            case 1 -> "%s IN (%s, null)".formatted(operand.field, operand.value);
            case 2 -> "@timestamp %s %s".formatted(operator, createTimestamp());
            case 3 ->
                values.selectOne("MATCH(line, \"%s\")", "line LIKE \"*%s*\"").formatted(selectLineWords()[1]);
            case 9, 10 -> "NOT (" + createCondition(depth - 1) + ")";
            case 11, 12, 13 ->
                createCondition(depth - 1) + values.selectOne(" AND ", " OR ") + createCondition(depth - 1);
            default -> operand.field + " " + operator + " " + operand.value;
        };
    }
}
