package io.seqstore.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Json;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.value.TypedValue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The {@code order} of a terms aggregation. Ties are broken by ascending key. */
final class BucketOrder implements Comparator<Map.Entry<TypedValue, Bucket>> {
    private static final Pattern METRIC_SUFFIX = Pattern.compile("([^\\[]+)\\[(.+)]|([^.]+)\\.(.+)");

    private enum Kind {
        COUNT,
        KEY,
        METRIC
    }

    private record Criterion(Kind kind, List<String> path, boolean descending) {}

    private final List<Criterion> criteria = new ArrayList<>();

    BucketOrder(@Nullable JsonNode definition, Aggregations children) {
        for (JsonNode element : JsonFields.toElements(definition)) {
            JsonFields fields = new JsonFields("order", element);
            for (String name : fields.getUnreadKeys()) {
                Kind kind = switch (name) {
                    case "_count" -> Kind.COUNT;
                    case "_key", "_term" -> Kind.KEY;
                    default -> Kind.METRIC;
                };
                List<String> path = parsePath(name);
                if (kind == Kind.METRIC) {
                    var _ = children.createResults().getOrderValue(path); // Throws for an invalid path.
                }
                criteria.add(new Criterion(
                        kind, path, fields.getChoice(name, "desc", "asc").equals("desc")));
            }
        }
        if (criteria.isEmpty()) {
            criteria.add(new Criterion(Kind.COUNT, List.of(), true));
        }
    }

    private static List<String> parsePath(String text) {
        List<String> path = new ArrayList<>(List.of(text.split(">", -1)));
        Matcher matcher = METRIC_SUFFIX.matcher(path.getLast());
        if (matcher.matches()) {
            int group = matcher.group(1) != null ? 1 : 3;
            path.set(path.size() - 1, matcher.group(group));
            path.add(matcher.group(group + 1));
        }
        return path;
    }

    /** Returns the order of buckets whose counts and metrics are equal. */
    BucketOrder getKeyOrder() {
        boolean descending = criteria.stream()
                .filter(criterion -> criterion.kind == Kind.KEY)
                .findFirst()
                .map(Criterion::descending)
                .orElse(false);
        return new BucketOrder(
                Json.MAPPER.createObjectNode().put("_key", descending ? "desc" : "asc"), Aggregations.NONE);
    }

    boolean isByDescendingCount() {
        return criteria.getFirst().kind == Kind.COUNT && criteria.getFirst().descending;
    }

    /** Returns whether this is the default order: by descending count, and then by ascending key. */
    boolean isByDescendingCountOnly() {
        return isByDescendingCount()
                && criteria.stream()
                        .allMatch(criterion ->
                                criterion.kind == Kind.COUNT || (criterion.kind == Kind.KEY && !criterion.descending));
    }

    boolean isByKey() {
        return criteria.getFirst().kind == Kind.KEY;
    }

    boolean usesMetrics() {
        return criteria.stream().anyMatch(criterion -> criterion.kind == Kind.METRIC);
    }

    @Override
    public int compare(Map.Entry<TypedValue, Bucket> left, Map.Entry<TypedValue, Bucket> right) {
        for (Criterion criterion : criteria) {
            int sign = criterion.descending ? -1 : 1;
            int comparison = switch (criterion.kind) {
                case COUNT -> sign * Long.compare(left.getValue().documentCount, right.getValue().documentCount);
                case KEY -> sign * left.getKey().compareTo(right.getKey());
                // NaN, an average without values, is last in both directions.
                case METRIC ->
                    Double.compare(
                            sign * left.getValue().getOrderValue(criterion.path),
                            sign * right.getValue().getOrderValue(criterion.path));
            };
            if (comparison != 0) {
                return comparison;
            }
        }
        return left.getKey().compareTo(right.getKey());
    }
}
