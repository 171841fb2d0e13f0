package io.seqstore.search.aggregation.pipeline;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.common.StoreException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@code buckets_path}, such as {@code errors>_count}, {@code latency[99]} or {@code size.avg}, over rendered results.
 *
 * @param gapPolicy {@code skip}, {@code insert_zeros} or {@code keep_values}
 */
public record BucketPath(List<String> names, String gapPolicy) {
    private static final Pattern ELEMENT = Pattern.compile("([^\\[]+)\\['?(.+?)'?]");

    /** @param spansBuckets whether the rest of the path is read in each bucket of its first aggregation */
    static BucketPath parse(String text, String gapPolicy, PathScope root, boolean spansBuckets) {
        List<String> names = new ArrayList<>();
        Deque<String> elements = new ArrayDeque<>(List.of(text.split(">", -1)));
        PathScope scope = root;
        while (!elements.isEmpty()) {
            String element = elements.removeFirst();
            if (scope.kind() == PathScope.Kind.MULTI_BUCKET && !element.equals("_bucket_count")) {
                throw StoreException.ofIllegalArgument(
                        "[buckets_path] [" + text + "] does not select one bucket of [" + names.getLast() + "]");
            }
            if (scope.kind() != PathScope.Kind.SINGLE_BUCKET) {
                names.add(element);
                continue;
            }
            Matcher keyed = ELEMENT.matcher(element);
            String name = scope.resolveName(keyed.matches() ? keyed.group(1) : element);
            names.add(name);
            scope = keyed.matches() || (spansBuckets && names.size() == 1)
                    ? scope.getChild(name).selectBucket()
                    : scope.getChild(name);
            if (keyed.matches()) {
                names.add(keyed.group(2));
            } else if (!name.equals(element)) {
                elements.addFirst(element.substring(name.length() + 1));
            }
        }
        return new BucketPath(names, gapPolicy);
    }

    String getFirstName() {
        return names.getFirst();
    }

    BucketPath dropFirstName() {
        return new BucketPath(names.subList(1, names.size()), gapPolicy);
    }

    /** Returns the result named {@code name}, with or without the prefix of {@code typed_keys}, or a missing node. */
    public static JsonNode findResult(JsonNode bucket, String name) {
        return bucket.has(name)
                ? bucket.get(name)
                : bucket.propertyStream()
                        .filter(entry -> entry.getKey()
                                .substring(entry.getKey().indexOf('#') + 1)
                                .equals(name))
                        .map(Map.Entry::getValue)
                        .findFirst()
                        .orElse(MissingNode.getInstance());
    }

    /** Returns the buckets of a result by their keys as text, whether they are an array or an object. */
    static List<Map.Entry<String, JsonNode>> listBuckets(JsonNode result) {
        JsonNode buckets = result.path("buckets");
        return buckets.isObject()
                ? buckets.propertyStream().toList()
                : IntStream.range(0, buckets.size())
                        .mapToObj(index -> {
                            JsonNode bucket = buckets.get(index);
                            return Map.entry(
                                    bucket.path(bucket.has("key_as_string") ? "key_as_string" : "key")
                                            .asText(Integer.toString(index)),
                                    bucket);
                        })
                        .toList();
    }

    /** Returns NaN for a gap, and null if the path leads to a pipeline that has no result in this bucket. */
    @Nullable
    Double readValue(JsonNode bucket) {
        JsonNode node = bucket;
        for (String name : names) {
            node = selectChild(node, name);
            if (node.isMissingNode()) {
                return null;
            }
        }
        JsonNode value = !node.isObject()
                ? node
                : node.has("value")
                        ? node.get("value")
                        : node.path("values").size() == 1
                                ? node.get("values").iterator().next()
                                : node.path("doc_count");
        if (value.isMissingNode() || (value.isTextual() && !value.asText().equals("NaN"))) {
            throw createError();
        }
        double number = value.isObject() ? value.path("value").asDouble(Double.NaN) : value.asDouble(Double.NaN);
        boolean isEmptyBucket = bucket.path("doc_count").asLong() == 0
                && !names.equals(List.of("_count"))
                && !gapPolicy.equals("keep_values");
        return Double.isFinite(number) && !isEmptyBucket ? number : gapPolicy.equals("insert_zeros") ? 0 : Double.NaN;
    }

    double readValueOrNaN(JsonNode bucket) {
        return Objects.requireNonNullElse(readValue(bucket), Double.NaN);
    }

    private JsonNode selectChild(JsonNode node, String name) {
        if (node.has("doc_count")) {
            return findResult(node, name.equals("_count") ? "doc_count" : name.equals("_key") ? "key" : name);
        }
        if (node.has("buckets")) {
            List<Map.Entry<String, JsonNode>> buckets = listBuckets(node);
            return name.equals("_bucket_count")
                    ? IntNode.valueOf(buckets.size())
                    : buckets.stream()
                            .filter(entry -> entry.getKey().equals(name))
                            .map(Map.Entry::getValue)
                            .findFirst()
                            .orElse(MissingNode.getInstance());
        }
        double percent = TextNode.valueOf(name).asDouble(Double.NaN);
        JsonNode values = node.path("values");
        JsonNode child = values.isArray()
                ? values.valueStream()
                        .filter(entry -> entry.path("key").asDouble() == percent)
                        .findFirst()
                        .orElse(MissingNode.getInstance())
                : values.isObject()
                        ? values.path(String.valueOf(percent))
                        : node.has(name)
                                ? node.get(name)
                                : node.path("std_deviation_bounds").path(name.replaceFirst("^std_", ""));
        if (child.isMissingNode()) {
            throw createError();
        }
        return child;
    }

    private StoreException createError() {
        return StoreException.ofIllegalArgument("[buckets_path] " + names + " does not select one number");
    }
}
