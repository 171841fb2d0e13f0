package io.seqstore.tests.checker;

import io.seqstore.tests.checker.Violations.Rule;
import io.seqstore.tests.history.Event;
import io.seqstore.tests.history.Event.Assignment;
import io.seqstore.tests.history.Event.Recovery;
import io.seqstore.tests.history.RecordedHistory;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks that returning copies replay operations (P5). A new copy starts from nothing and may copy files. A node's copy
 * is new from a complete assignment that omits the node until its next finished recovery.
 */
final class RecoveryChecker {
    private RecoveryChecker() {}

    static void checkRecoveries(RecordedHistory history, boolean fileCopyAllowed, Violations violations) {
        Map<String, List<Event.ShardEvent>> eventsByShard = history.getEvents(Event.ShardEvent.class).stream()
                .collect(Collectors.groupingBy(event -> event.index() + "/" + event.shard()));
        for (List<Event.ShardEvent> events : eventsByShard.values()) {
            checkShard(events, history.getHeader(), fileCopyAllowed, violations);
        }
    }

    private static void checkShard(
            List<Event.ShardEvent> events, Event.Header header, boolean fileCopyAllowed, Violations violations) {
        Set<String> establishedNodes = null;
        // One recovery is sampled many times, always with the same reason.
        Set<String> excusedRecoveries = new HashSet<>();
        for (Event.ShardEvent event : events) {
            if (event instanceof Assignment assignment && assignment.nodes().size() > header.replicaCount()) {
                if (establishedNodes == null) {
                    establishedNodes = new HashSet<>(assignment.nodes());
                }
                establishedNodes.retainAll(assignment.nodes());
            } else if (event instanceof Recovery recovery) {
                String identity = recovery.node() + ": " + recovery.reason();
                if (establishedNodes != null && !establishedNodes.contains(recovery.node())) {
                    excusedRecoveries.add(identity);
                    if (recovery.finished()) {
                        establishedNodes.add(recovery.node());
                    }
                }
                // The history of an append-only index is never gone, so even a new copy of it replays operations.
                boolean allowed = (fileCopyAllowed || excusedRecoveries.contains(identity))
                        && !recovery.index().equals(header.logIndex());
                if (!allowed && (recovery.mode().equals("files") || recovery.fileBytes() > 0)) {
                    violations.add(Rule.UNEXPECTED_FILE_COPY, recovery.toString());
                }
            }
        }
    }
}
