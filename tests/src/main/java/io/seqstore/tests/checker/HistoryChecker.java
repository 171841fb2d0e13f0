package io.seqstore.tests.checker;

import io.seqstore.tests.checker.Violations.Rule;
import io.seqstore.tests.history.Action;
import io.seqstore.tests.history.Event;
import io.seqstore.tests.history.Outcome;
import io.seqstore.tests.history.RecordedHistory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks a history that ends with the final reads against the promises P1 to P7 of docs/guarantees.md. */
public final class HistoryChecker {
    private static final List<String> REQUIRED_CATEGORIES =
            List.of("log writes acknowledged", "register writes acknowledged", "register gets answered", "FinalCopy");

    private HistoryChecker() {}

    /** {@code fileCopyAllowed} is true if a disk was lost or a copy was absent for longer than the retention period. */
    public static Violations checkHistory(RecordedHistory history, boolean fileCopyAllowed) {
        Violations violations = new Violations();
        Map<String, Long> counts = countEvents(history);
        if (!counts.keySet().containsAll(REQUIRED_CATEGORIES)) {
            violations.add(Rule.INSUFFICIENT_HISTORY, "expected " + REQUIRED_CATEGORIES + ", found " + counts);
        }
        for (Event.InvalidResponse response : history.getEvents(Event.InvalidResponse.class)) {
            violations.add(Rule.INVALID_RESPONSE, response.description());
        }
        for (Event.ModelCheck check : history.getEvents(Event.ModelCheck.class)) {
            if (check.difference() != null) {
                violations.add(Rule.MODEL_MISMATCH, check.toString());
            }
        }
        RecoveryChecker.checkRecoveries(history, fileCopyAllowed, violations);
        FinalState finalState = new FinalState(history, violations);
        LogChecker.checkLogs(history, finalState, violations);
        RegisterChecker.checkRegisters(history, finalState, violations);
        return violations;
    }

    /** Returns how many requests of each category the history holds. */
    public static Map<String, Long> countEvents(RecordedHistory history) {
        Map<String, Long> counts = new TreeMap<>();
        for (Event event : history.events()) {
            switch (event) {
                case Event.Bulk bulk ->
                    bulk.outcomes()
                            .forEach(outcome -> counts.merge("log writes " + describeOutcome(outcome), 1L, Long::sum));
                case Event.RegisterRequest request ->
                    counts.merge(
                            (request.action() == Action.GET ? "register gets " : "register writes ")
                                    + describeOutcome(request.outcome()),
                            1L,
                            Long::sum);
                case Event.ModelCheck check -> counts.merge("model " + check.kind(), 1L, Long::sum);
                default -> counts.merge(event.getClass().getSimpleName(), 1L, Long::sum);
            }
        }
        return counts;
    }

    private static String describeOutcome(Outcome outcome) {
        return switch (outcome) {
            case CREATED, UPDATED, DELETED -> "acknowledged";
            case FOUND, NOT_FOUND, CONFLICT -> "answered";
            case REJECTED -> "rejected";
            case UNKNOWN -> "unknown";
        };
    }
}
