package io.seqstore.tests.workload;

import io.seqstore.tests.history.Event;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The start time of the latest successful write of each kind. */
final class Progress {
    private final Map<String, Long> successTimesNanos = new ConcurrentHashMap<>();

    void reportAttempt(String kind, Event.Call call, boolean successful) {
        successTimesNanos.merge(kind, successful ? call.startNanos() : -1, Math::max);
    }

    /** Returns the kinds of write that have, or have not, succeeded with a start after {@code timeNanos}. */
    List<String> findKinds(boolean successful, long timeNanos) {
        return successTimesNanos.entrySet().stream()
                .filter(entry -> (entry.getValue() > timeNanos) == successful)
                .map(Map.Entry::getKey)
                .toList();
    }
}
