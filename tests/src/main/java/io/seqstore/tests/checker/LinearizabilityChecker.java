package io.seqstore.tests.checker;

import io.seqstore.tests.checker.RegisterTimeline.State;
import io.seqstore.tests.checker.Violations.Rule;
import io.seqstore.tests.history.Action;
import io.seqstore.tests.history.Event;
import io.seqstore.tests.history.Event.RegisterRequest;
import io.seqstore.tests.history.Outcome;
import io.seqstore.tests.history.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the requests on one register fit the order of its states in real time.
 *
 * <p>Sequence numbers give the order of writes, so no search over orders is needed. Steps are taken by start time. A
 * write's state must come after that of every step that has ended. A read takes the earliest state that explains its
 * result and is not before those; a later choice could only constrain the remaining steps more.
 */
final class LinearizabilityChecker {
    private enum Kind {
        WRITE,
        READ,
        /** Ordered only after acknowledged writes, since a search may lag behind gets. */
        SEARCH
    }

    private record Step(
            Kind kind, long startNanos, long endNanos, Predicate<State> explainedBy, Rule rule, Object source) {}

    private record Assignment(int stateIndex, @Nullable Step step, long endNanos) {}

    private record SearchResult(
            Event.Call call, String key, @Nullable Version hit, long cutoffNanos) {}

    private final List<State> states;
    private final List<Step> steps = new ArrayList<>();

    LinearizabilityChecker(List<State> states) {
        this.states = states;
        for (State state : states) {
            RegisterRequest writer = state.writer();
            if (writer != null) {
                long endNanos =
                        writer.outcome().isAcknowledged() ? writer.call().endNanos() : Long.MAX_VALUE;
                steps.add(new Step(
                        Kind.WRITE,
                        writer.call().startNanos(),
                        endNanos,
                        state::equals,
                        Rule.NOT_LINEARIZABLE,
                        writer));
            }
        }
    }

    /** Adds a get, or a write that stored nothing. */
    void addRead(RegisterRequest request) {
        Predicate<State> explainedBy = request.outcome() == Outcome.CONFLICT
                ? state -> state.version() == null || causesConflict(state.version(), request)
                : state -> showsResult(state, request.result());
        Rule rule = request.action() == Action.GET ? Rule.STALE_GET : Rule.WRONG_CONDITION_RESULT;
        steps.add(new Step(
                Kind.READ, request.call().startNanos(), request.call().endNanos(), explainedBy, rule, request));
    }

    void addSearch(Event.Call call, long cutoffNanos, String key, @Nullable Version hit) {
        steps.add(new Step(
                Kind.SEARCH,
                cutoffNanos,
                call.endNanos(),
                state -> showsResult(state, hit),
                Rule.WRONG_SEARCH_RESULT,
                new SearchResult(call, key, hit, cutoffNanos)));
    }

    void checkOrder(Violations violations) {
        steps.sort(Comparator.comparingLong(Step::startNanos));
        Queue<Assignment> running = new PriorityQueue<>(Comparator.comparingLong(Assignment::endNanos));
        Assignment latestEnded = new Assignment(0, null, 0);
        Assignment latestAcknowledged = latestEnded;
        for (Step step : steps) {
            while (!running.isEmpty() && running.element().endNanos < step.startNanos) {
                Assignment ended = running.remove();
                if (ended.stateIndex > latestEnded.stateIndex) {
                    latestEnded = ended;
                }
                if (Objects.requireNonNull(ended.step).kind == Kind.WRITE
                        && ended.stateIndex > latestAcknowledged.stateIndex) {
                    latestAcknowledged = ended;
                }
            }
            Assignment predecessor = step.kind == Kind.SEARCH ? latestAcknowledged : latestEnded;
            int stateIndex = predecessor.stateIndex + (step.kind == Kind.WRITE ? 1 : 0);
            while (stateIndex < states.size() && !step.explainedBy.test(states.get(stateIndex))) {
                stateIndex++;
            }
            if (stateIndex < states.size()) {
                running.add(new Assignment(stateIndex, step, step.endNanos));
            } else {
                violations.add(
                        step.rule,
                        step.source + " cannot follow "
                                + (predecessor.step == null ? "the start" : predecessor.step.source)
                                + ", which requires "
                                + states.get(predecessor.stateIndex).version() + " or later");
            }
        }
    }

    private static boolean showsResult(State state, @Nullable Version result) {
        Version version = state.version();
        return result == null
                ? version == null || version.deletesDocument()
                : version != null && version.matches(result);
    }

    private static boolean causesConflict(Version current, RegisterRequest request) {
        return switch (request.action()) {
            case CREATE -> !current.deletesDocument();
            case COMPARE_AND_SET -> !current.matches(Objects.requireNonNull(request.expectedVersion()));
            case GET, INDEX, UPDATE, DELETE -> false;
        };
    }
}
