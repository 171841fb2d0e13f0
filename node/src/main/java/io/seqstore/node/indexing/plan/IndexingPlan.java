package io.seqstore.node.indexing.plan;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one copy does now, and when it is planned again if no task completes and no caller or role changes earlier. */
public final class IndexingPlan {
    /** A request to the primary, or to its predecessor. It replaces any earlier one. */
    public record Pull(long id, String nodeName, ListingRequest request, long timeoutNanos) {}

    final List<Task> tasks = new ArrayList<>();
    final Set<Priority> blockedPriorities = EnumSet.noneOf(Priority.class);

    @Nullable
    Pull pull;

    @Nullable
    String refusedNode;

    private long wakeSeqNo = Long.MAX_VALUE;
    private OptionalLong wakeNanos = OptionalLong.empty();

    public List<Task> getTasks() {
        return tasks;
    }

    /** Returns the priorities of the tasks that are due but have no thread. */
    public Set<Priority> getBlockedPriorities() {
        return blockedPriorities;
    }

    public @Nullable Pull getPull() {
        return pull;
    }

    /** Returns the new primary if this copy has nothing more for it, so that its pending request for segments must fail. */
    public @Nullable String getRefusedNode() {
        return refusedNode;
    }

    /** Returns the stable checkpoint from which on the plan is outdated. */
    public long getWakeSeqNo() {
        return wakeSeqNo;
    }

    public OptionalLong getWakeNanos() {
        return wakeNanos;
    }

    void wakeAtSeqNo(long seqNo) {
        wakeSeqNo = Math.min(wakeSeqNo, seqNo);
    }

    void wakeAtTime(long nanos) {
        if (wakeNanos.isEmpty() || nanos - wakeNanos.getAsLong() < 0) {
            wakeNanos = OptionalLong.of(nanos);
        }
    }
}
