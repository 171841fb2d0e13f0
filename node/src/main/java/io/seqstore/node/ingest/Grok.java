package io.seqstore.node.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.common.StoreException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Grok patterns, with the definitions of the opensearch-grok library. Its matcher limits neither CPU time nor memory, so the expanded
 * expression runs on {@link BoundedRegex}. Thread-safe.
 */
public final class Grok {
    private static final Pattern REFERENCE = Pattern.compile("%\\{(\\w+)(?::([^:{}]+)(?::(\\w+))?)?}");
    private static final Set<String> TYPES = Set.of("int", "long", "float", "double", "boolean", "string");
    private static final List<String> DEFINITION_RESOURCES = List.of(
            "/patterns/grok-patterns",
            "/patterns/haproxy",
            "/patterns/java",
            "/patterns/linux-syslog",
            "/patterns/mongodb",
            "/patterns/postgresql",
            "/patterns/redis",
            "grok-patterns.txt");
    static final Map<String, String> STANDARD_DEFINITIONS = Map.copyOf(readDefinitions());
    private static final int MAX_EXPANDED_LENGTH = 200_000;
    private static final int MAX_DEPTH = 50;

    private record Target(FieldPath path, String type) {}

    private final Map<String, String> definitions = new HashMap<>(STANDARD_DEFINITIONS);
    private final Map<String, Target> targetsByGroup = new HashMap<>();
    private final BoundedRegex regex;

    public Grok(List<String> patterns, Map<String, String> customDefinitions) {
        definitions.putAll(customDefinitions);
        StringBuilder expression = new StringBuilder();
        for (String pattern : patterns) {
            expandPattern(pattern, expression.append(expression.isEmpty() ? "(?:" : "|(?:"), 0);
            expression.append(')');
        }
        regex = new BoundedRegex(expression.toString());
    }

    /** Returns the type of each field that the patterns can capture, in order. Of several for one field, the first counts. */
    public SequencedMap<String, String> listFieldTypes() {
        SequencedMap<String, String> types = new LinkedHashMap<>();
        regex.listGroupNames().stream()
                .map(this::getTarget)
                .forEach(target -> types.putIfAbsent(target.path.text(), target.type));
        return types;
    }

    /** Passes the field and text of each capture, if the patterns match. */
    public void forEachCapture(String text, LongConsumer scratchReserver, BiConsumer<String, String> consumer) {
        List<BoundedRegex.Capture> captures = regex.findCaptures(text, scratchReserver);
        if (captures != null) {
            captures.forEach(
                    capture -> consumer.accept(getTarget(capture.name()).path.text(), capture.text()));
        }
    }

    /** Sets a field for each capture. Several for one field become an array. */
    void extractFields(String text, IngestDocument document) {
        List<BoundedRegex.Capture> captures = regex.findCaptures(text, document::reserveScratchMemory);
        if (captures == null) {
            throw StoreException.ofIllegalArgument("the grok patterns do not match the field's value");
        }
        Set<String> assignedPaths = new HashSet<>();
        for (BoundedRegex.Capture capture : captures) {
            Target target = getTarget(capture.name());
            JsonNode value = Conversions.convertValue(TextNode.valueOf(capture.text()), target.type);
            if (assignedPaths.add(target.path.text())) {
                document.setValue(target.path, value);
            } else {
                Processors.appendValue(document, target.path, value, true);
            }
        }
    }

    private Target getTarget(String groupName) {
        Target target = targetsByGroup.get(groupName);
        return target != null ? target : new Target(FieldPath.parse(groupName), "string");
    }

    private void expandPattern(String pattern, StringBuilder output, int depth) {
        if (depth > MAX_DEPTH || output.length() > MAX_EXPANDED_LENGTH) {
            throw StoreException.ofIllegalArgument("grok pattern [" + pattern
                    + "] is circular, or expands to more than " + MAX_EXPANDED_LENGTH + " characters");
        }
        int literalStart = 0;
        for (Matcher reference = REFERENCE.matcher(pattern); reference.find(); literalStart = reference.end()) {
            String definition = definitions.get(reference.group(1));
            String field = reference.group(2);
            String type = reference.group(3) == null ? "string" : reference.group(3);
            if (definition == null || !TYPES.contains(type)) {
                throw StoreException.ofIllegalArgument(
                        "grok reference [" + reference.group() + "] has an unknown pattern or type");
            }
            output.append(pattern, literalStart, reference.start());
            if (field == null) {
                output.append("(?:");
            } else {
                String groupName = "grok_" + targetsByGroup.size();
                targetsByGroup.put(
                        groupName, new Target(FieldPath.parse(field), type.equals("int") ? "integer" : type));
                output.append("(?<").append(groupName).append('>');
            }
            expandPattern(definition, output, depth + 1);
            output.append(')');
        }
        output.append(pattern, literalStart, pattern.length());
    }

    /** A later definition replaces an earlier one. */
    private static Map<String, String> readDefinitions() {
        Map<String, String> result = new HashMap<>();
        for (String resource : DEFINITION_RESOURCES) {
            try (InputStream input = requireNonNull(Grok.class.getResourceAsStream(resource), resource)) {
                new String(input.readAllBytes(), UTF_8)
                        .lines()
                        .filter(line -> line.matches("\\w+ .+"))
                        .map(line -> line.split(" +", 2))
                        .forEach(parts -> result.put(parts[0], parts[1]));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return result;
    }
}
