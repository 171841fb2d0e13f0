package io.seqstore.node.esql;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.search.query.parse.QueryParser;
import java.util.Map;

/** The functions that stand for a query of the index. */
final class FullTextFunctions {
    private FullTextFunctions() {}

    static boolean isFullText(String name) {
        return name.equals("match") || name.equals("match_phrase") || name.equals("qstr");
    }

    /** {@code options} are those of the query. */
    static Expression bind(Invocation invocation, Map<String, Expression> options, ExpressionAnalyzer.Scope scope) {
        Location location = invocation.location();
        if (!scope.hasDocuments()) {
            throw location.createSyntaxError(
                    "[" + invocation.name() + "] requires documents, so it is not supported after ROW or STATS");
        }
        ObjectNode query = Json.MAPPER.createObjectNode();
        ObjectNode body;
        if (invocation.name().equals("qstr")) {
            body = query.putObject("query_string")
                    .put("query", invocation.requireCount(1, 1).requireString(0));
        } else {
            Field field =
                    Variable.findField(invocation.requireCount(2, 2).arguments().getFirst());
            if (field == null) {
                throw location.createError("argument 1 of [" + invocation.name() + "] must be a field of the indices");
            }
            body = query.putObject(invocation.name()).putObject(field.name()).set("query", toJson(invocation, 1));
        }
        if (!invocation.name().equals("match_phrase")) {
            body.put("lenient", true);
        }
        options.forEach((name, value) -> body.set(name, toJson(invocation.derive(invocation.name(), value), 0)));
        var _ = location.compileArgument(
                () -> new QueryParser(invocation.environment().nowMillis()).parseQuery(query));
        return Variable.ofQuery(query);
    }

    private static JsonNode toJson(Invocation invocation, int index) {
        DataType type = invocation.requireComparable(index).type();
        return IndexFilter.toJson(type, invocation.requireConstant(index, type));
    }
}
