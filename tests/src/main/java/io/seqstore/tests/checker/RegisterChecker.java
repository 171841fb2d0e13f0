package io.seqstore.tests.checker;

import io.seqstore.common.batch.ShardRouting;
import io.seqstore.tests.checker.Violations.Rule;
import io.seqstore.tests.history.Action;
import io.seqstore.tests.history.Event;
import io.seqstore.tests.history.Event.RegisterRequest;
import io.seqstore.tests.history.Event.RegisterSearch;
import io.seqstore.tests.history.Outcome;
import io.seqstore.tests.history.RecordedHistory;
import io.seqstore.tests.history.Version;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Gathers everything that responses showed about each register, and checks it. */
final class RegisterChecker {
    private final Event.Header header;
    private final FinalState finalState;
    private final Violations violations;
    private final Map<String, Set<Version>> observationsByKey = new HashMap<>();

    private RegisterChecker(Event.Header header, FinalState finalState, Violations violations) {
        this.header = header;
        this.finalState = finalState;
        this.violations = violations;
    }

    static void checkRegisters(RecordedHistory history, FinalState finalState, Violations violations) {
        RegisterChecker checker = new RegisterChecker(history.getHeader(), finalState, violations);
        checker.collectObservations(history);
        checker.checkOrders(history);
    }

    private void collectObservations(RecordedHistory history) {
        finalState
                .getOperations(header.registerIndex())
                .forEach(version -> getObservations(version.id()).add(version));
        history.getEvents(Event.FeedPage.class).stream()
                .filter(page -> page.index().equals(header.registerIndex()))
                .flatMap(page -> page.operations().stream())
                .forEach(version -> getObservations(version.id()).add(version));
        for (RegisterRequest request : history.getEvents(RegisterRequest.class)) {
            getObservations(request.key());
            if (request.result() != null) {
                addObservation(
                        request.result(),
                        request.outcome().isAcknowledged() ? Rule.LOST_WRITE : Rule.ROLLED_BACK_READ,
                        request.call());
            }
            if (request.outcome() == Outcome.FOUND && request.action() != Action.GET) {
                violations.add(Rule.INVALID_RESPONSE, request + " of a new value was reported as a no-op");
            }
        }
        for (RegisterSearch search : history.getEvents(RegisterSearch.class)) {
            search.hits().forEach(hit -> addObservation(hit, Rule.ROLLED_BACK_READ, search.call()));
        }
    }

    private void addObservation(Version version, Rule ruleIfMissing, Event.Call call) {
        getObservations(version.id()).add(version);
        if (!finalState.mayContain(
                header.registerIndex(), ShardRouting.getShardNumber(version.id(), header.shardCount()), version)) {
            violations.add(ruleIfMissing, call + " returned " + version + ", which is not in the final history");
        }
    }

    private Set<Version> getObservations(String key) {
        return observationsByKey.computeIfAbsent(key, _ -> new LinkedHashSet<>());
    }

    private void checkOrders(RecordedHistory history) {
        Map<String, List<RegisterRequest>> requestsByKey =
                history.getEvents(RegisterRequest.class).stream().collect(Collectors.groupingBy(RegisterRequest::key));
        Map<String, LinearizabilityChecker> checkersByKey = new HashMap<>();
        observationsByKey.forEach((key, observations) -> {
            List<RegisterRequest> requests = requestsByKey.getOrDefault(key, List.of());
            LinearizabilityChecker checker =
                    new LinearizabilityChecker(RegisterTimeline.buildStates(key, requests, observations, violations));
            requests.stream()
                    .filter(request ->
                            request.outcome().isAnswer() && !request.outcome().isAcknowledged())
                    .forEach(checker::addRead);
            checkersByKey.put(key, checker);
        });
        SearchVisibility visibility = new SearchVisibility(history, header.registerIndex());
        for (RegisterSearch search : history.getEvents(RegisterSearch.class)) {
            Map<String, Version> hitsByKey = new HashMap<>();
            for (Version hit : search.hits()) {
                Version duplicate = hitsByKey.put(hit.id(), hit);
                if (duplicate != null) {
                    violations.add(
                            Rule.WRONG_SEARCH_RESULT, search.call() + " returned both " + duplicate + " and " + hit);
                }
            }
            long cutoffNanos = visibility.getCutoffNanos(search.call());
            checkersByKey.forEach(
                    (key, checker) -> checker.addSearch(search.call(), cutoffNanos, key, hitsByKey.get(key)));
        }
        checkersByKey.values().forEach(checker -> checker.checkOrder(violations));
    }
}
