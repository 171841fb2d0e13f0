package io.seqstore.node.indexing.plan;

import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The state of one copy, and of its node, at the time of a plan.
 *
 * @param index null while the index is not open
 * @param hasThread whether a task with the priority may start now
 */
public record Observation(
        long nowNanos,
        long stableSeqNo,
        Role role,
        @Nullable Index index,
        Demand demand,
        Predicate<Priority> hasThread) {
    /**
     * The copy's part in its shard. It only saves CPU: any copy of one history builds an equivalent index.
     *
     * @param sourceNode the primary from which the copy pulls segments, or null if it builds its own
     * @param replicaNodes the reachable copies that pull from this one
     */
    public record Role(boolean inSync, @Nullable String sourceNode, long historyId, Set<String> replicaNodes) {
        public static final Role OUT_OF_SYNC = new Role(false, null, 0, Set.of());
    }

    /**
     * @param indexedSeqNo the end of the tail, or else of the segments
     * @param minimumVisibleSeqNo below it, compacted history does not describe a state that the shard had
     * @param needsMerge whether a merge is worthwhile among the segments up to a sequence number
     * @param tailTooLarge whether the node needs the memory of this copy's tail
     */
    public record Index(
            long sealedSeqNo,
            long indexedSeqNo,
            long minimumVisibleSeqNo,
            int batchOperationCount,
            boolean uncommitted,
            LongPredicate needsMerge,
            FieldTypes fieldTypes,
            boolean tailTooLarge) {}

    /** Whether documents must be indexed again under other field types. */
    public enum FieldTypes {
        SETTLED,
        /** They must, but no type can be decided now. */
        UNDECIDED,
        DECIDABLE
    }

    /**
     * What callers wait for. Each number is the lowest that is not reached yet, or {@link #NONE}.
     *
     * @param viewSeqNo needed by a search or a refresh
     * @param sealSeqNo needed in segments, by a flush or a replica
     * @param searched whether the copy has been searched recently
     */
    public record Demand(long viewSeqNo, long sealSeqNo, boolean forceMerge, boolean searched) {
        public static final long NONE = Long.MAX_VALUE;
    }
}
