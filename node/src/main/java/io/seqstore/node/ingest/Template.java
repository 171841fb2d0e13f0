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
import org.jspecify.annotations.Nullable;

/** Compiles the variables of Mustache: three braces insert a field's text, and two insert it with JSON escapes. */
final class Template {
    private static final Pattern VARIABLE = Pattern.compile("\\{\\{(\\{)?([^{}]*+)}}(}?)");

    private Template() {}

    static Function<IngestDocument, FieldPath> compilePath(String text) {
        if (!text.contains("{{")) {
            FieldPath path = FieldPath.parse(text);
            return _ -> path;
        }
        return compilePathText(text).andThen(FieldPath::parse);
    }

    /** As {@link #compilePath}, but the function returns null if the document gives no valid path, which no field can have. */
    static Function<IngestDocument, @Nullable FieldPath> compileOptionalPath(String text) {
        if (!text.contains("{{")) {
            FieldPath path = FieldPath.parse(text);
            return _ -> path;
        }
        Function<IngestDocument, String> pathText = compilePathText(text);
        return document -> FieldPath.tryParse(pathText.apply(document));
    }

    /** A first component that comes from the document must not name metadata, such as {@code _index}. */
    static Function<IngestDocument, String> compilePathText(String text) {
        int variableStart = text.indexOf("{{");
        boolean hasLiteralRoot =
                variableStart < 0 || text.substring(0, variableStart).contains(".");
        return compileText(hasLiteralRoot ? text : FieldPath.SOURCE_PREFIX + text);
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
        if (parts.isEmpty()) {
            return _ -> suffix;
        }
        return document -> {
            StringBuilder output = new StringBuilder();
            parts.forEach(part -> part.accept(document, output));
            return output.append(suffix).toString();
        };
    }

    private static void appendValue(StringBuilder output, IngestDocument document, FieldPath path, boolean isEscaped) {
        // As in Mustache, a top-level key with the whole name precedes the nested members.
        JsonNode member = path.isMetadata() ? null : document.getSource().get(path.text());
        JsonNode value = member != null ? member : document.findValue(path);
        String text = value.isNull() ? "" : IngestDocument.toText(value);
        document.addBytes(text.length());
        if (isEscaped) {
            JsonStringEncoder.getInstance().quoteAsString(text, output);
        } else {
            output.append(text);
        }
    }
}
