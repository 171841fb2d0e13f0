package io.seqstore.replication;

import io.seqstore.replication.copy.ReadQueue;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Starts the read barriers of all copies of a host together, once the previous ones have finished, so that their
 * messages share frames. See {@code journal/012-read-barrier-or-leases.md}.
 */
final class BarrierBatcher {
    private final Set<LocalShard> waitingShards = new LinkedHashSet<>();
    private final List<ReadQueue> runningQueues = new ArrayList<>();

    /** Queues the shard for the next batch if it has reads that need a barrier. */
    void collectReads(LocalShard shard) {
        OpenCopy copy = shard.findOpenCopy();
        if (copy != null && copy.getContext().getReads().needsBarrier()) {
            waitingShards.add(shard);
        }
    }

    /** Returns whether it started a batch, whose copies then need a flush. */
    boolean tryStartBatch() {
        runningQueues.removeIf(reads -> !reads.isBarrierRunning());
        if (!runningQueues.isEmpty() || waitingShards.isEmpty()) {
            return false;
        }
        for (LocalShard shard : waitingShards) {
            shard.runOnOpenCopy(copy -> {
                copy.startBarrier();
                runningQueues.add(copy.getContext().getReads());
            });
        }
        waitingShards.clear();
        return true;
    }

    /** Stops waiting for the running batch, so that a stalled shard delays the others by at most one tick. */
    void tick() {
        runningQueues.clear();
    }
}
