package io.seqstore.replication.copy;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The term confirmations that a reading copy has received directly from replicas. Within a term, a session id identifies
 * one copy in one incarnation.
 */
final class Witnesses {
    private final Map<Long, Long> barrierIdsBySessionId = new LinkedHashMap<>();

    void recordConfirmation(long sessionId, long barrierId) {
        barrierIdsBySessionId.merge(sessionId, barrierId, Math::max);
    }

    /** Returns whether each of {@code sessionIds} has confirmed {@code barrierId} or a later barrier. */
    boolean haveConfirmed(List<Long> sessionIds, long barrierId) {
        for (Long sessionId : sessionIds) {
            if (barrierIdsBySessionId.getOrDefault(sessionId, 0L) < barrierId) {
                return false;
            }
        }
        return true;
    }

    /** Forgets the sessions that have not confirmed {@code barrierId}, and returns the others. */
    List<Long> retainResponsiveSessions(long barrierId) {
        barrierIdsBySessionId.values().removeIf(confirmedId -> confirmedId < barrierId);
        return new ArrayList<>(barrierIdsBySessionId.keySet());
    }

    void clear() {
        barrierIdsBySessionId.clear();
    }
}
