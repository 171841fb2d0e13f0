package io.seqstore.tests.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The violations found in a history: for each rule, a count and the first examples. */
public final class Violations {
    private static final int MAX_EXAMPLE_COUNT = 4;

    /** What a history can get wrong, with the promise that forbids it. */
    public enum Rule {
        LOST_WRITE("P1"),
        REUSED_SEQUENCE_NUMBER("P2"),
        DIVERGENT_COPIES("P2"),
        CHANGED_HISTORY("P2"),
        STALE_GET("P3"),
        UNEXPECTED_FILE_COPY("P5"),
        FROZEN_CHECKPOINT("P6"),
        NOT_LINEARIZABLE("P7"),
        WRONG_CONDITION_RESULT("P7"),
        DUPLICATE_WRITE("P7"),
        FAILED_WRITE_APPLIED("P7"),
        ROLLED_BACK_READ("P7"),
        UNKNOWN_DOCUMENT("P7"),
        WRONG_SEARCH_RESULT("P7"),
        MODEL_MISMATCH("P7"),
        INVALID_RESPONSE("P7"),
        INSUFFICIENT_HISTORY("none");

        private final String promise;

        Rule(String promise) {
            this.promise = promise;
        }
    }

    private final Map<Rule, List<String>> examples = new EnumMap<>(Rule.class);
    private final Map<Rule, Integer> counts = new EnumMap<>(Rule.class);

    void add(Rule rule, String description) {
        if (counts.merge(rule, 1, Integer::sum) <= MAX_EXAMPLE_COUNT) {
            examples.computeIfAbsent(rule, key -> new ArrayList<>()).add(description);
        }
    }

    public Set<Rule> getViolatedRules() {
        return counts.keySet();
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder();
        examples.forEach((rule, descriptions) -> text.append("%s (promise %s): %d times%n  %s%n"
                .formatted(rule, rule.promise, counts.get(rule), String.join("\n  ", descriptions))));
        return text.isEmpty() ? "No violation." : text.toString();
    }
}
