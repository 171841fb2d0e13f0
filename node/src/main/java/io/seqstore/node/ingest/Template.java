package io.seqstore.node.ingest;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Compiles the variables of Mustache: three braces insert a field's text, and two insert it with JSON escapes. */
final class Template {
    private static final Pattern VARIABLE = Pattern.compile("\\{\\{(\\{)?([^{}]*+)}}(}?)");

    private Template() {}

    static Function<IngestDocument, FieldPath> compilePath(String text) {
        if (!text.contains("{{")) {
            FieldPath path = FieldPath.parse(text);
            return _ -> path;
        }
        // A first component that comes from the document must not name metadata, such as _index.
        boolean hasLiteralRoot = text.substring(0, text.indexOf("{{")).contains(".");
        return compileText(hasLiteralRoot ? text : FieldPath.SOURCE_PREFIX + text)
                .andThen(FieldPath::parse);
    }

    /** Returns a function that creates a new tree, in which each string is a template. */
    static Function<IngestDocument, JsonNode> compileValue(JsonNode value) {
        if (value.isArray()) {
            List<Function<IngestDocument, JsonNode>> elements =
                    value.valueStream().map(Template::compileValue).toList();
            return document -> {
                ArrayNode array = Json.MAPPER.createArrayNode();
                elements.forEach(element -> array.add(element.apply(document)));
                return array;
            };
        }
        if (value.isObject()) {
            var members = value.propertyStream()
                    .map(member -> Map.entry(compileText(member.getKey()), compileValue(member.getValue())))
                    .toList();
            return document -> {
                ObjectNode object = Json.MAPPER.createObjectNode();
                members.forEach(member -> object.set(
                        member.getKey().apply(document), member.getValue().apply(document)));
                return object;
            };
        }
        return value.isTextual() && value.asText().contains("{{")
                ? compileText(value.asText()).andThen(TextNode::valueOf)
                : _ -> value;
    }

    static Function<IngestDocument, String> compileText(String text) {
        List<BiConsumer<IngestDocument, StringBuilder>> parts = new ArrayList<>();
        int literalStart = 0;
        for (Matcher variable = VARIABLE.matcher(text); variable.find(); ) {
            boolean isEscaped = variable.group(1) == null;
            String name = variable.group(2).strip();
            if (name.matches("[#^/>!&=].*") || (!isEscaped && variable.group(3).isEmpty())) {
                throw StoreException.ofIllegalArgument(
                        "[" + variable.group() + "] in a template is not supported; only variables are");
            }
            String literal = text.substring(literalStart, variable.start());
            FieldPath path = FieldPath.parse(name);
            parts.add((document, output) -> appendValue(output.append(literal), document, path, isEscaped));
            literalStart = isEscaped ? variable.start(3) : variable.end();
        }
        String suffix = text.substring(literalStart);
        return document -> {
            StringBuilder output = new StringBuilder();
            parts.forEach(part -> part.accept(document, output));
            return output.append(suffix).toString();
        };
    }

    private static void appendValue(StringBuilder output, IngestDocument document, FieldPath path, boolean isEscaped) {
        JsonNode value = document.findValue(path);
        String text = value.isNull() ? "" : IngestDocument.toText(value);
        document.addBytes(text.length());
        if (isEscaped) {
            JsonStringEncoder.getInstance().quoteAsString(text, output);
        } else {
            output.append(text);
        }
    }
}
