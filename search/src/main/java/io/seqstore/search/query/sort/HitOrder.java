package io.seqstore.search.query.sort;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.common.Json;
import io.seqstore.search.json.JsonFields;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The total order of a search's hits: by the sort keys, then by shard, then by document number.
 *
 * @param collapses whether only the first hit of each value of the last key is kept. Responses omit that key.
 */
public record HitOrder(List<SortKey> keys, boolean collapses) implements Comparator<Hit> {
    private static final int MAX_KEY_COUNT = 16;
    private static final HitOrder BY_RELEVANCE = parse(TextNode.valueOf(SortKey.SCORE));

    public static HitOrder parse(@Nullable JsonNode definition) {
        List<SortKey> keys = new ArrayList<>();
        visitKeys(definition, (name, options) -> keys.add(SortKey.parse(name, options)));
        if (keys.isEmpty()) {
            return BY_RELEVANCE;
        }
        if (keys.size() > MAX_KEY_COUNT) {
            throw JsonFields.createError(
                    "[sort] has [" + keys.size() + "] keys, which exceeds the limit of [" + MAX_KEY_COUNT + "]");
        }
        return new HitOrder(List.copyOf(keys), false);
    }

    public HitOrder withCollapseField(String field) {
        ObjectNode options = Json.MAPPER.createObjectNode();
        return new HitOrder(
                Stream.concat(keys.stream(), Stream.of(SortKey.parse(field, options)))
                        .toList(),
                true);
    }

    /** See {@link SortKey#isInternal}. */
    public HitOrder toInternal() {
        return new HitOrder(keys.stream().map(SortKey::toInternal).toList(), collapses);
    }

    /** Returns the keys that the request named. */
    public List<SortKey> getRequestedKeys() {
        return collapses ? keys.subList(0, keys.size() - 1) : keys;
    }

    private static void visitKeys(@Nullable JsonNode definition, BiConsumer<String, ObjectNode> visitor) {
        for (JsonNode element : JsonFields.toElements(definition)) {
            if (element.isObject()) {
                element.properties()
                        .forEach(entry -> visitor.accept(
                                entry.getKey(),
                                entry.getValue() instanceof ObjectNode options
                                        ? options
                                        : Json.MAPPER.createObjectNode().set("order", entry.getValue())));
            } else {
                visitor.accept(JsonFields.requireScalar("sort", element).asText(), Json.MAPPER.createObjectNode());
            }
        }
    }

    public boolean usesDocumentOrder() {
        return keys.stream().anyMatch(SortKey::isDocumentOrder);
    }

    public boolean usesScores() {
        return keys.stream().anyMatch(SortKey::isScore);
    }

    /** Returns whether this is the default order, for which hits show no sort values. */
    public boolean isByRelevance() {
        return getRequestedKeys().size() == 1 && startsWithRelevance();
    }

    public boolean startsWithRelevance() {
        return keys.getFirst().isScore() && keys.getFirst().descending();
    }

    @Override
    public int compare(Hit left, Hit right) {
        for (int index = 0; index < keys.size(); index++) {
            int comparison = keys.get(index).compareValues(left.sortValues()[index], right.sortValues()[index]);
            if (comparison != 0) {
                return comparison;
            }
        }
        int comparison = Integer.compare(left.shardIndex(), right.shardIndex());
        return comparison != 0 ? comparison : Integer.compare(left.document(), right.document());
    }
}
