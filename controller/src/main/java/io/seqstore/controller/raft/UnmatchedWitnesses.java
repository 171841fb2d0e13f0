package io.seqstore.controller.raft;

import io.seqstore.controller.protocol.ClusterWitness;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The nodes that have seen metadata which this controller has not applied. That is transient on a follower; on the leader
 * it means that committed entries were lost. Thread-safe.
 */
final class UnmatchedWitnesses {
    /** A follower learns of a commit with the leader's next message, which is later than the nodes do. */
    private static final long OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Report(ClusterWitness witness, long sinceNanos) {}

    private final Map<String, Report> reportsByNode = new HashMap<>();
    private AppliedState state = AppliedState.INITIAL;

    synchronized void recordWitness(String nodeName, ClusterWitness witness) {
        if (state.lacksChangesOf(witness)) {
            reportsByNode.merge(
                    nodeName,
                    new Report(witness, System.nanoTime()),
                    (previous, next) -> previous.witness.equals(witness) ? previous : next);
        } else if (state.metadata().getClusterUuid().isEmpty()) {
            // The node was erased, and no longer keeps a new cluster from forming.
            reportsByNode.remove(nodeName);
        }
    }

    synchronized void applyState(AppliedState applied) {
        state = applied;
        reportsByNode.values().removeIf(report -> !applied.lacksChangesOf(report.witness));
    }

    synchronized boolean isEmpty() {
        return reportsByNode.isEmpty();
    }

    /** Returns a mutable map of the witnesses that replication lag does not explain, by node name. */
    synchronized Map<String, ClusterWitness> findOverdueWitnesses() {
        Map<String, ClusterWitness> witnesses = new TreeMap<>();
        reportsByNode.forEach((nodeName, report) -> {
            if (System.nanoTime() - report.sinceNanos >= OVERDUE_NANOS) {
                witnesses.put(nodeName, report.witness);
            }
        });
        return witnesses;
    }

    synchronized long getMaxRaftIndex() {
        return reportsByNode.values().stream()
                .mapToLong(report -> report.witness.raftIndex())
                .max()
                .orElse(-1);
    }
}
