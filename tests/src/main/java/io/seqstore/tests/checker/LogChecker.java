package io.seqstore.tests.checker;

import io.seqstore.tests.checker.Violations.Rule;
import io.seqstore.tests.history.Event;
import io.seqstore.tests.history.Event.Bulk;
import io.seqstore.tests.history.Outcome;
import io.seqstore.tests.history.RecordedHistory;
import io.seqstore.tests.history.Version;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks the append-only index: each document is stored at most once, and gets and searches agree with that. */
final class LogChecker {
    private final Violations violations;
    private final NavigableMap<Long, List<Bulk>> attemptsByBulk;
    private final Map<Long, Version> storedByValue = new HashMap<>();
    private final Map<Long, Long> storedCountsByBulk = new HashMap<>();

    private LogChecker(RecordedHistory history, Violations violations) {
        this.violations = violations;
        attemptsByBulk = history.getEvents(Bulk.class).stream()
                .collect(Collectors.groupingBy(Bulk::firstValue, TreeMap::new, Collectors.toList()));
    }

    static void checkLogs(RecordedHistory history, FinalState finalState, Violations violations) {
        String index = history.getHeader().logIndex();
        LogChecker checker = new LogChecker(history, violations);
        finalState.getOperations(index).forEach(checker::checkStoredDocument);
        checker.attemptsByBulk.values().forEach(checker::checkAttempts);
        for (Event.LogGet get : history.getEvents(Event.LogGet.class)) {
            if (!get.expectedVersion().equals(get.result())) {
                violations.add(Rule.STALE_GET, get.toString());
            }
        }
        SearchVisibility visibility = new SearchVisibility(history, index);
        for (Event.LogSearch search : history.getEvents(Event.LogSearch.class)) {
            checker.checkSearch(search, visibility.getCutoffNanos(search.call()));
        }
    }

    private void checkStoredDocument(Version stored) {
        Map.Entry<Long, List<Bulk>> bulk = attemptsByBulk.floorEntry(stored.value());
        if (bulk == null
                || stored.value() - bulk.getKey()
                        >= bulk.getValue().getFirst().outcomes().size()) {
            violations.add(Rule.UNKNOWN_DOCUMENT, "no client sent " + stored);
            return;
        }
        int itemIndex = (int) (stored.value() - bulk.getKey());
        List<Outcome> outcomes = bulk.getValue().stream()
                .map(attempt -> attempt.outcomes().get(itemIndex))
                .toList();
        if (outcomes.stream().noneMatch(outcome -> outcome.isAcknowledged() || outcome == Outcome.UNKNOWN)) {
            violations.add(
                    Rule.FAILED_WRITE_APPLIED,
                    stored + " is stored, but " + bulk.getValue().getFirst().call() + " returned " + outcomes);
        }
        Version duplicate = storedByValue.putIfAbsent(stored.value(), stored);
        if (duplicate != null) {
            violations.add(Rule.DUPLICATE_WRITE, stored + " repeats " + duplicate);
        }
        storedCountsByBulk.merge(bulk.getKey(), 1L, Long::sum);
    }

    private void checkAttempts(List<Bulk> attempts) {
        for (Bulk attempt : attempts) {
            for (Version acknowledged : attempt.acknowledgedVersions()) {
                Version stored = storedByValue.get(acknowledged.value());
                if (!acknowledged.equals(stored)) {
                    violations.add(
                            Rule.LOST_WRITE,
                            attempt.call() + " acknowledged " + acknowledged + ", but the final history has " + stored);
                }
            }
            for (int itemIndex = 0; itemIndex < attempt.outcomes().size(); itemIndex++) {
                long value = attempt.firstValue() + itemIndex;
                Outcome outcome = attempt.outcomes().get(itemIndex);
                if (outcome == Outcome.CONFLICT && !storedByValue.containsKey(value)) {
                    violations.add(
                            Rule.LOST_WRITE,
                            attempt.call() + " returned 409 for value=" + value + ", which is not stored");
                } else if (outcome.isAnswer() && outcome != Outcome.CONFLICT && outcome != Outcome.CREATED) {
                    violations.add(
                            Rule.INVALID_RESPONSE,
                            attempt.call() + " returned " + outcome + " for the new document with value=" + value);
                }
            }
        }
    }

    private void checkSearch(Event.LogSearch search, long cutoffNanos) {
        Map<Long, List<Bulk>> bulks = attemptsByBulk.subMap(search.minBulk(), true, search.maxBulk(), true);
        if (!bulks.keySet().containsAll(search.countsByBulk().keySet())) {
            violations.add(Rule.WRONG_SEARCH_RESULT, search.call() + " returned a bulk that does not match its query");
        }
        bulks.forEach((bulk, attempts) -> {
            long count = search.countsByBulk().getOrDefault(bulk, 0L);
            long minCount = attempts.stream()
                    .filter(attempt -> attempt.call().endNanos() < cutoffNanos)
                    .mapToLong(attempt -> attempt.acknowledgedVersions().size())
                    .sum();
            Event.Call firstCall = attempts.getFirst().call();
            long maxCount =
                    firstCall.startNanos() > search.call().endNanos() ? 0 : storedCountsByBulk.getOrDefault(bulk, 0L);
            if (count < minCount || count > maxCount) {
                violations.add(
                        Rule.WRONG_SEARCH_RESULT,
                        search.call() + " counted " + count + " documents of bulk=" + bulk + " (" + firstCall
                                + "), expected " + minCount + " to " + maxCount + " at cutoffNanos=" + cutoffNanos);
            }
        });
    }
}
