package io.seqstore.node.indexing.plan;

/** One step of work on a copy's search index. */
public sealed interface Task {
    /** A copy runs at most one task of each slot at a time. */
    enum Slot {
        OPEN,
        EXTEND,
        SEAL_TAIL,
        REPLACE,
        COMMIT
    }

    /** Opens the last commit, or an empty index. */
    record Open() implements Task {}

    /**
     * Makes the stable operations visible in the open tail. It includes those that arrive while it waits for a thread, so a busy node takes
     * fewer and larger steps.
     */
    record Append(long limitSeqNo) implements Task {
        public long selectLastSeqNo(long stableSeqNo) {
            return Math.min(stableSeqNo, limitSeqNo);
        }
    }

    /**
     * Builds segments for the next operations, at most up to {@code limitSeqNo}.
     *
     * @param parallel whether latency matters more than the size of the segments
     */
    record Seal(long limitSeqNo, Priority priority, boolean parallel) implements Task {}

    /** Writes the open tail and the stable operations after it as a segment. Unlike {@link Seal}, it does not delay an {@link Append}. */
    record SealTail(Priority priority) implements Task {}

    /** Fetches and publishes the files of the last listing. */
    record Import(Priority priority) implements Task {}

    /** Runs one merge among the segments that end at or below {@code limitSeqNo}. */
    record Merge(long limitSeqNo) implements Task {}

    record ForceMerge() implements Task {}

    /** Indexes documents again whose field types have been decided since. */
    record Reindex() implements Task {}

    record Commit() implements Task {}

    default Slot getSlot() {
        return switch (this) {
            case Open _ -> Slot.OPEN;
            case Append _, Seal _ -> Slot.EXTEND;
            case SealTail _ -> Slot.SEAL_TAIL;
            case Import _, Merge _, ForceMerge _, Reindex _ -> Slot.REPLACE;
            case Commit _ -> Slot.COMMIT;
        };
    }

    /** Returns whether the task can analyze documents. An import does so for the tail beyond its segments. */
    default boolean analyzesDocuments() {
        return switch (this) {
            case Append _, Seal _, SealTail _, Import _, Reindex _ -> true;
            case Open _, Merge _, ForceMerge _, Commit _ -> false;
        };
    }

    /** Returns the priority with which the task takes an indexing thread, if it takes one. */
    default Priority getPriority() {
        return switch (this) {
            case Seal seal -> seal.priority();
            case SealTail seal -> seal.priority();
            case Merge _, ForceMerge _, Reindex _ -> Priority.MERGE;
            case Import importTask -> importTask.priority();
            case Open _, Append _, Commit _ -> Priority.REQUESTED;
        };
    }
}
