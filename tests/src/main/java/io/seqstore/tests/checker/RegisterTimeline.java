package io.seqstore.tests.checker;

import io.seqstore.tests.checker.Violations.Rule;
import io.seqstore.tests.history.Action;
import io.seqstore.tests.history.Event.RegisterRequest;
import io.seqstore.tests.history.Outcome;
import io.seqstore.tests.history.Version;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Orders the observed versions of one register by sequence number, and checks each against the request that wrote it. */
final class RegisterTimeline {
    /**
     * A state of the register. A null {@code version} stands for writes with an unknown outcome that nothing observed,
     * which a gap in {@code _version} reveals; any result is possible in such a state.
     */
    record State(@Nullable Version version, @Nullable RegisterRequest writer) {}

    private final Violations violations;
    private final List<State> states = new ArrayList<>();
    private final Map<Long, RegisterRequest> writesByValue = new HashMap<>();
    private final Map<Long, RegisterRequest> deletesBySeqNo = new HashMap<>();
    private final Queue<RegisterRequest> unknownDeletes = new ArrayDeque<>();
    private final Set<Long> appliedValues = new HashSet<>();
    private long unobservedWriteCount;

    private RegisterTimeline(List<RegisterRequest> requests, Violations violations) {
        this.violations = violations;
        requests.stream()
                .filter(request -> request.action() != Action.GET)
                .sorted(Comparator.comparingLong(request -> request.call().startNanos()))
                .forEach(this::addWrite);
    }

    static List<State> buildStates(
            String key, List<RegisterRequest> requests, Collection<Version> observations, Violations violations) {
        Map<Long, Version> versionsBySeqNo = new TreeMap<>();
        for (Version observed : observations) {
            Version known = versionsBySeqNo.putIfAbsent(observed.seqNo(), observed);
            if (known != null && !known.matches(observed)) {
                violations.add(Rule.REUSED_SEQUENCE_NUMBER, "responses show both " + known + " and " + observed);
            } else if (observed.baseValue() != Version.UNKNOWN) {
                versionsBySeqNo.put(observed.seqNo(), observed);
            }
        }
        RegisterTimeline timeline = new RegisterTimeline(requests, violations);
        timeline.states.add(new State(new Version(key, -1, 0, 0, Version.TOMBSTONE, Version.TOMBSTONE), null));
        versionsBySeqNo.values().forEach(timeline::appendVersion);
        if (timeline.unobservedWriteCount < 0) {
            violations.add(
                    Rule.DUPLICATE_WRITE,
                    "_version of " + key + " counts " + -timeline.unobservedWriteCount
                            + " more writes than clients sent");
        }
        return timeline.states;
    }

    private void addWrite(RegisterRequest write) {
        if (write.outcome() == Outcome.UNKNOWN) {
            unobservedWriteCount++;
        }
        if (write.action() != Action.DELETE) {
            writesByValue.put(write.value(), write);
        } else if (write.result() != null) {
            RegisterRequest other = deletesBySeqNo.put(write.result().seqNo(), write);
            if (other != null) {
                violations.add(Rule.REUSED_SEQUENCE_NUMBER, write + " has the sequence number of " + other);
            }
        } else if (write.outcome() == Outcome.UNKNOWN) {
            unknownDeletes.add(write);
        }
    }

    private void appendVersion(Version version) {
        Version previous = Objects.requireNonNull(states.getLast().version);
        RegisterRequest writer = findWriter(version);
        // _version restarts at 1 once compaction has dropped the tombstone.
        boolean adjacent = version.versionNumber() == previous.versionNumber() + 1
                || (previous.deletesDocument() && version.versionNumber() == 1);
        if (adjacent) {
            if (writer != null && !isValidTransition(previous, version, writer)) {
                violations.add(Rule.WRONG_CONDITION_RESULT, writer + " wrote " + version + " over " + previous);
            }
        } else {
            boolean mayHaveRestarted = previous.deletesDocument() || !unknownDeletes.isEmpty();
            long skippedCount = version.versionNumber() - previous.versionNumber() - 1;
            if (skippedCount < 0 && !mayHaveRestarted) {
                violations.add(Rule.ROLLED_BACK_READ, version + " does not follow the observed " + previous);
            } else {
                unobservedWriteCount -= skippedCount > 0 ? skippedCount : Math.max(1, version.versionNumber() - 1);
            }
            states.add(new State(null, null));
        }
        states.add(new State(version, writer));
    }

    private @Nullable RegisterRequest findWriter(Version version) {
        RegisterRequest writer =
                version.deletesDocument() ? deletesBySeqNo.get(version.seqNo()) : writesByValue.get(version.value());
        if (writer == null && version.deletesDocument()) {
            // Deletes with an unknown outcome differ only in their start, and the earliest constrains the order least.
            writer = unknownDeletes.poll();
        }
        if (writer == null) {
            violations.add(Rule.UNKNOWN_DOCUMENT, "no client sent " + version);
        } else if (!version.deletesDocument() && !appliedValues.add(version.value())) {
            violations.add(Rule.DUPLICATE_WRITE, writer + " took effect again as " + version);
            return null;
        } else if (writer.outcome() == Outcome.UNKNOWN) {
            unobservedWriteCount--;
        } else if (!writer.outcome().isAcknowledged()) {
            violations.add(Rule.FAILED_WRITE_APPLIED, writer + " took effect as " + version);
        }
        return writer;
    }

    private static boolean isValidTransition(Version previous, Version next, RegisterRequest writer) {
        boolean existed = !previous.deletesDocument();
        if (writer.outcome().isAcknowledged() && existed == (writer.outcome() == Outcome.CREATED)) {
            return false;
        }
        return switch (writer.action()) {
            case GET, INDEX -> true;
            case CREATE -> !existed;
            case DELETE -> existed;
            case COMPARE_AND_SET -> previous.matches(Objects.requireNonNull(writer.expectedVersion()));
            case UPDATE ->
                existed
                        && (next.baseValue() == previous.baseValue()
                                || next.baseValue() == Version.UNKNOWN
                                || previous.baseValue() == Version.UNKNOWN);
        };
    }
}
