package io.seqstore.node.esql;

import io.seqstore.node.esql.EsqlParser.DissectContext;
import io.seqstore.node.esql.EsqlParser.GrokContext;
import io.seqstore.node.ingest.Dissect;
import io.seqstore.node.ingest.Grok;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The columns of {@code DISSECT} and {@code GROK}. They share one match per row, and are null if the pattern does not match. */
final class Extractions {
    /** A compiled pattern takes some dozen bytes per character of its expansion. */
    private static final long GROK_BYTES = 64 * 1024;

    private Extractions() {}

    static Map<String, Expression> analyzeDissect(DissectContext node, Invocation text) {
        Location location = text.location();
        if (node.NAME() != null && !node.NAME().getText().equalsIgnoreCase("append_separator")) {
            throw location.createSyntaxError(
                    "DISSECT does not support option [" + node.NAME().getText() + "]");
        }
        Dissect dissect = location.compileArgument(() -> new Dissect(
                ParsedQuery.unquoteString(node.pattern.getText()),
                node.separator == null ? "" : ParsedQuery.unquoteString(node.separator.getText())));
        if (dissect.hasReferenceKeys()) {
            throw location.createSyntaxError("DISSECT does not support reference keys");
        }
        Expression match = Variable.cacheExpression(text.bindValues(
                DataType.INTERNAL, values -> dissect.findFields((String) values[0], StringFunctions::checkLength)));
        Map<String, Expression> columns = new LinkedHashMap<>();
        dissect.listFieldNames().forEach(name -> columns.put(name, selectField(text, match, name, DataType.KEYWORD)));
        return columns;
    }

    static Map<String, Expression> analyzeGrok(GrokContext node, Invocation text) {
        List<String> patterns = node.STRING().stream()
                .map(pattern -> ParsedQuery.unquoteString(pattern.getText()))
                .toList();
        text.environment().evaluation().reserveRetainedBytes(GROK_BYTES);
        Grok grok = text.location().compileArgument(() -> new Grok(patterns, Map.of()));
        Expression match =
                Variable.cacheExpression(text.bind(DataType.INTERNAL, Kernel.ofCostlyValues((values, evaluation) -> {
                    return evaluation.callWithScratchMemory(scratchReserver -> {
                        Map<String, List<String>> captures = new HashMap<>();
                        grok.forEachCapture(
                                (String) values[0],
                                scratchReserver,
                                (name, value) -> captures.computeIfAbsent(name, _ -> new ArrayList<>(1))
                                        .add(value));
                        return captures;
                    });
                })));
        Map<String, Expression> columns = new LinkedHashMap<>();
        text.location()
                .compileArgument(grok::listFieldTypes)
                .forEach((name, type) -> columns.put(
                        name,
                        selectField(
                                text,
                                match,
                                name,
                                Objects.requireNonNullElse(Casts.findTarget(type), DataType.DOUBLE))));
        return columns;
    }

    private static Expression selectField(Invocation text, Expression match, String name, DataType type) {
        Expression captures =
                text.derive("capture", match).bindValues(DataType.KEYWORD, values -> ((Map<?, ?>) values[0]).get(name));
        return Variable.cacheExpression(Casts.convertArgument(text.derive("cast", captures), type));
    }
}
