package io.seqstore.controller.raft;

import io.seqstore.controller.protocol.ClusterWitness;
import java.util.Map;
import java.util.TreeMap;

/**
 * The nodes that have seen metadata which this controller has not applied. That is transient on a follower; on the leader
 * it means that committed entries were lost. Thread-safe.
 */
final class UnmatchedWitnesses {
    private final Map<String, ClusterWitness> witnessesByNode = new TreeMap<>();
    private AppliedState state = AppliedState.INITIAL;

    synchronized void recordWitness(String nodeName, ClusterWitness witness) {
        if (state.lacksChangesOf(witness)) {
            witnessesByNode.put(nodeName, witness);
        } else if (state.metadata().getClusterUuid().isEmpty()) {
            // The node was erased, and no longer keeps a new cluster from forming.
            witnessesByNode.remove(nodeName);
        }
    }

    synchronized void applyState(AppliedState applied) {
        state = applied;
        witnessesByNode.values().removeIf(witness -> !applied.lacksChangesOf(witness));
    }

    synchronized boolean isEmpty() {
        return witnessesByNode.isEmpty();
    }

    synchronized Map<String, ClusterWitness> getWitnessesByNode() {
        return new TreeMap<>(witnessesByNode);
    }

    synchronized long getMaxRaftIndex() {
        return witnessesByNode.values().stream()
                .mapToLong(ClusterWitness::raftIndex)
                .max()
                .orElse(-1);
    }
}
