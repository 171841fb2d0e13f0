package io.seqstore.node.indexing;

import io.seqstore.node.indexing.plan.Priority;
import io.seqstore.node.indexing.plan.Task;
import io.seqstore.node.shard.DerivedIndices;
import java.util.concurrent.TimeUnit;

/** The statistics of one copy's completed tasks. Thread-safe. */
final class TaskCounters {
    private long indexingNanos;
    private long mergeCount;
    private long mergeNanos;

    synchronized void recordTask(Task task, long durationNanos) {
        if (task.getPriority() == Priority.MERGE) {
            mergeCount++;
            mergeNanos += durationNanos;
        } else if (task.getSlot() == Task.Slot.EXTEND || task instanceof Task.SealTail || task instanceof Task.Import) {
            indexingNanos += durationNanos;
        }
    }

    synchronized DerivedIndices.Work getCompletedWork() {
        return new DerivedIndices.Work(
                TimeUnit.NANOSECONDS.toMillis(indexingNanos), mergeCount, TimeUnit.NANOSECONDS.toMillis(mergeNanos));
    }
}
