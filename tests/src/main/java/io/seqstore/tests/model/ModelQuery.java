package io.seqstore.tests.model;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Json;
import io.seqstore.tests.history.LiveDocument;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/** A query in the query DSL, and the same query as a predicate on sources. */
record ModelQuery(String json, Predicate<JsonNode> predicate) {
    static ModelQuery matchGroups(List<Long> groups) {
        Set<Long> groupSet = Set.copyOf(groups);
        return createLeaf(
                "terms",
                "group",
                groups,
                source -> groupSet.contains(source.path("group").asLong()));
    }

    /** {@code sample} is any source; time ranges begin at its timestamp. */
    static ModelQuery generateQuery(JsonNode sample) {
        ModelQuery first = generateLeaf(sample);
        ModelQuery second = generateLeaf(sample);
        return switch (ThreadLocalRandom.current().nextInt(5)) {
            case 0 -> first.intersectWith(second);
            case 1 -> createBool("should", first.json + "," + second.json, first.predicate.or(second.predicate));
            case 2 -> createBool("must_not", first.json, first.predicate.negate());
            default -> first;
        };
    }

    ModelQuery intersectWith(ModelQuery other) {
        return createBool("filter", json + "," + other.json, predicate.and(other.predicate));
    }

    List<LiveDocument> findMatches(Collection<LiveDocument> documents) {
        return documents.stream()
                .filter(document -> predicate.test(document.source()))
                .toList();
    }

    private static ModelQuery generateLeaf(JsonNode sample) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        String word = ModelSources.selectWord();
        String level = ModelSources.selectUniform(ModelSources.LEVELS);
        String subnet = "10.0." + random.nextInt(4) + ".";
        return switch (random.nextInt(12)) {
            case 0 ->
                createLeaf(
                        "term",
                        "level",
                        level,
                        source -> source.path("level").asText().equals(level));
            case 1 ->
                createLeaf(
                        "prefix",
                        "tags",
                        word,
                        source -> source.path("tags")
                                .valueStream()
                                .anyMatch(tag -> tag.asText().startsWith(word)));
            case 2 -> matchText("match", word);
            case 3 -> matchText("match_phrase", "w0 " + word);
            case 4 -> matchAtLeast("latency", random.nextInt(ModelSources.MAX_LATENCY));
            case 5 -> matchAtLeast("@timestamp", sample.path("@timestamp").asLong());
            case 6 -> matchAtLeast("labels." + ModelSources.selectLabelName(), random.nextInt(ModelSources.MAX_LABEL));
            case 7 ->
                createLeaf(
                        "exists",
                        "field",
                        "tags",
                        source -> !source.path("tags").isEmpty());
            case 8 ->
                createLeaf(
                        "term",
                        "address",
                        subnet + "0/24",
                        source -> source.path("address").asText().startsWith(subnet));
            case 9 ->
                createLeaf(
                        "term",
                        "labels.owner.keyword",
                        word,
                        source -> source.at("/labels/owner").asText().equals(word));
            default -> new ModelQuery("{\"match_all\":{}}", _ -> true);
        };
    }

    private static ModelQuery matchText(String type, String text) {
        return createLeaf(
                type,
                "message",
                text,
                source -> (" " + source.path("message").asText() + " ").contains(" " + text + " "));
    }

    private static ModelQuery matchAtLeast(String field, long minimum) {
        JsonPointer pointer = JsonPointer.compile("/" + field.replace('.', '/'));
        return createLeaf(
                "range",
                field,
                Map.of("gte", minimum),
                source -> source.at(pointer).asDouble(-1) >= minimum);
    }

    private static ModelQuery createLeaf(String type, String key, Object argument, Predicate<JsonNode> predicate) {
        return new ModelQuery(
                Json.MAPPER.valueToTree(Map.of(type, Map.of(key, argument))).toString(), predicate);
    }

    private static ModelQuery createBool(String occurrence, String clauses, Predicate<JsonNode> predicate) {
        return new ModelQuery("{\"bool\":{\"" + occurrence + "\":[" + clauses + "]}}", predicate);
    }
}
