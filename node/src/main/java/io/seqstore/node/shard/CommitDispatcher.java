package io.seqstore.node.shard;

import io.seqstore.storage.StorageThreads;
import io.seqstore.transport.BlockableEventLoop;
import io.seqstore.transport.BusyPolling;
import io.seqstore.transport.Transport;
import java.util.List;

/**
 * Chooses the thread that writes and syncs each group of log records. At a low rate that is the shard loop that began the group,
 * because the hand-offs to the commit thread and back cost as much as the fsync. Thread-safe.
 */
final class CommitDispatcher {
    private final List<BlockableEventLoop> loops;
    private final BusyPolling busyPolling;
    private final StorageThreads storage;
    private final BlockingBudget budget = new BlockingBudget(System.nanoTime());

    CommitDispatcher(Transport transport, StorageThreads storage) {
        loops = transport.getDataLoops();
        busyPolling = transport.getBusyPolling();
        this.storage = storage;
    }

    void recordCommit(long durationNanos) {
        budget.recordCommit(durationNanos, System.nanoTime());
    }

    /** Runs when a group gets its first record. On a loop the commit follows the present pass, so that it covers all its records. */
    void scheduleCommit() {
        for (BlockableEventLoop loop : loops) {
            if (loop.inEventLoop() && !loop.isShuttingDown()) {
                if (!loop.getPacer().isSaturated() && permitsBlocking()) {
                    // By then the frames of the pass are sent, so the replicas sync at the same time. A paced loop
                    // sends them
                    // afterwards, with the acknowledgments.
                    loop.executeAfterEventLoopIteration(() -> commitOnLoop(loop));
                } else {
                    loop.executeOutputTask(storage::wakeCommitThread);
                }
                return;
            }
        }
        storage.wakeCommitThread();
    }

    /** A loop that polls is saturated by gets. */
    private boolean permitsBlocking() {
        long nowNanos = System.nanoTime();
        return budget.permitsCommit(nowNanos) && !busyPolling.isPolling(nowNanos);
    }

    private void commitOnLoop(BlockableEventLoop loop) {
        if (loop.canBlock()) {
            storage.commitGroup(loop::runBlocking);
        } else {
            storage.wakeCommitThread();
        }
    }
}
