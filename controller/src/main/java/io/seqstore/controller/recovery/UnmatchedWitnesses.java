package io.seqstore.controller.recovery;

import io.seqstore.controller.protocol.ClusterWitness;
import io.seqstore.controller.state.AppliedState;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The nodes that have seen metadata which this controller has not applied. That is transient on a follower; on the leader
 * it means that committed entries were lost. Not thread-safe.
 */
final class UnmatchedWitnesses {
    /** A follower learns of a commit with the leader's next message, which is later than the nodes do. */
    private static final long OVERDUE_MILLIS = 1_000;

    private record Report(ClusterWitness witness, long sinceMillis) {}

    private final Set<ClusterWitness> comparedWitnesses = new HashSet<>();
    private final Set<ClusterWitness> loggedWitnesses = new HashSet<>();

    private final Map<String, Report> reportsByNode = new TreeMap<>();
    private AppliedState state = AppliedState.INITIAL;

    void recordWitness(String nodeName, ClusterWitness witness, long nowMillis) {
        if (state.lacksChangesOf(witness)) {
            reportsByNode.merge(
                    nodeName,
                    new Report(witness, nowMillis),
                    (previous, next) -> previous.witness.equals(witness) ? previous : next);
        } else if (state.metadata().getClusterUuid().isEmpty()) {
            // The node was erased, and no longer keeps a new cluster from forming.
            reportsByNode.remove(nodeName);
        }
    }

    void applyState(AppliedState applied) {
        state = applied;
        comparedWitnesses.clear();
        loggedWitnesses.clear();
        reportsByNode.values().removeIf(report -> !applied.lacksChangesOf(report.witness));
    }

    boolean isEmpty() {
        return reportsByNode.isEmpty();
    }

    /** Returns a mutable map of the witnesses that replication lag does not explain, by node name. */
    Map<String, ClusterWitness> findOverdueWitnesses(long nowMillis) {
        Map<String, ClusterWitness> witnesses = new TreeMap<>();
        reportsByNode.forEach((nodeName, report) -> {
            if (nowMillis - report.sinceMillis >= OVERDUE_MILLIS) {
                witnesses.put(nodeName, report.witness);
            }
        });
        return witnesses;
    }

    /** Returns whether {@link #compareWithLog} has seen each of {@code witnesses} since the last applied state. */
    boolean hasCompared(Collection<ClusterWitness> witnesses) {
        return comparedWitnesses.containsAll(witnesses);
    }

    /**
     * Drops the Raft index of each witness that the whole log satisfies: Raft itself supports no less advanced log, and the index
     * may belong to entries whose loss this log has accepted.
     */
    void compareWithLog(AppliedState replayed) {
        for (Report report : reportsByNode.values()) {
            comparedWitnesses.add(report.witness);
            if (!replayed.lacksChangesOf(report.witness)) {
                loggedWitnesses.add(report.witness);
            }
        }
    }

    long getMaxRaftIndex() {
        return reportsByNode.values().stream()
                .filter(report -> !loggedWitnesses.contains(report.witness))
                .mapToLong(report -> report.witness.raftIndex())
                .max()
                .orElse(-1);
    }
}
