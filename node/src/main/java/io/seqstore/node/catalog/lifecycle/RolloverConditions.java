package io.seqstore.node.catalog.lifecycle;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.common.settings.Quantities;
import io.seqstore.node.admin.CopyStatistics;
import io.seqstore.search.json.JsonFields;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** When an index rolls over: once any {@code max_*} condition and every {@code min_*} condition holds. */
public record RolloverConditions(List<Condition> conditions) {
    /** What a condition measures; the constant's name is the suffix of the condition's key. */
    public enum Measure {
        AGE,
        DOCS,
        SIZE,
        PRIMARY_SHARD_DOCS,
        PRIMARY_SHARD_SIZE;

        private long parseThreshold(String text) {
            long threshold = switch (this) {
                case AGE -> Quantities.parseDuration(text).toMillis();
                case DOCS, PRIMARY_SHARD_DOCS -> Long.parseLong(text);
                case SIZE, PRIMARY_SHARD_SIZE -> Quantities.parseByteSize(text);
            };
            if (threshold < 0) {
                throw new IllegalArgumentException("negative threshold");
            }
            return threshold;
        }

        private long computeValue(long ageMillis, List<CopyStatistics> primaries) {
            return switch (this) {
                case AGE -> ageMillis;
                case DOCS ->
                    primaries.stream().mapToLong(CopyStatistics::documentCount).sum();
                case SIZE ->
                    primaries.stream().mapToLong(CopyStatistics::storeBytes).sum();
                case PRIMARY_SHARD_DOCS ->
                    primaries.stream()
                            .mapToLong(CopyStatistics::documentCount)
                            .max()
                            .orElse(0);
                case PRIMARY_SHARD_SIZE ->
                    primaries.stream()
                            .mapToLong(CopyStatistics::storeBytes)
                            .max()
                            .orElse(0);
            };
        }
    }

    /** @param label the key of the condition in a rollover response, such as {@code [max_docs: 5]} */
    public record Condition(String label, boolean isMaximum, Measure measure, long threshold) {}

    /** Whether each condition holds, by label. */
    public record Evaluation(boolean isSatisfied, Map<String, Boolean> results) {}

    public static RolloverConditions parse(JsonNode json) {
        JsonFields fields = new JsonFields("rollover", json);
        List<Condition> conditions = new ArrayList<>();
        for (Measure measure : Measure.values()) {
            for (String bound : List.of("max_", "min_")) {
                String key = bound + measure.name().toLowerCase(Locale.ROOT);
                String text = fields.getString(key);
                if (text != null) {
                    long threshold = fields.getParsed(key, 0L, measure::parseThreshold);
                    conditions.add(
                            new Condition("[" + key + ": " + text + "]", bound.equals("max_"), measure, threshold));
                }
            }
        }
        fields.rejectUnreadKeys();
        if (!conditions.isEmpty() && conditions.stream().noneMatch(Condition::isMaximum)) {
            throw StoreException.ofIllegalArgument("a min_* rollover condition requires a max_* condition");
        }
        return new RolloverConditions(conditions);
    }

    /** Adds {@code min_docs: 1} unless there is a minimum document count, so that an empty index stays the write index. */
    RolloverConditions withDefaultMinimum() {
        List<Condition> extended = new ArrayList<>(conditions);
        if (conditions.stream().noneMatch(condition -> !condition.isMaximum && condition.measure == Measure.DOCS)) {
            extended.add(new Condition("[min_docs: 1]", false, Measure.DOCS, 1));
        }
        return new RolloverConditions(extended);
    }

    boolean reachesAnyAge(long ageMillis) {
        return conditions.stream()
                .anyMatch(condition -> condition.measure == Measure.AGE && ageMillis >= condition.threshold);
    }

    Evaluation evaluateIndex(long ageMillis, List<CopyStatistics> copies) {
        List<CopyStatistics> primaries =
                copies.stream().filter(copy -> copy.status().primary()).toList();
        Map<String, Boolean> results = new LinkedHashMap<>();
        boolean isAnyMaximumReached = conditions.isEmpty();
        boolean isEveryMinimumReached = true;
        for (Condition condition : conditions) {
            boolean isReached = condition.measure.computeValue(ageMillis, primaries) >= condition.threshold;
            results.put(condition.label, isReached);
            isAnyMaximumReached |= condition.isMaximum && isReached;
            isEveryMinimumReached &= condition.isMaximum || isReached;
        }
        return new Evaluation(isAnyMaximumReached && isEveryMinimumReached, results);
    }
}
