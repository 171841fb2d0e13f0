package io.seqstore.node.shard;

import io.seqstore.common.ShardId;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.concurrent.CompletableFuture;

/** The search indices of this node's copies, as write admission and administration see them. Thread-safe. */
public interface DerivedIndices {
    /** The search index of one copy. {@code backlogOperationCount} counts stable operations not yet indexed. */
    record Statistics(long storeBytes, long backlogOperationCount, int runningMergeCount) {
        public static final Statistics EMPTY = new Statistics(0, 0, 0);

        public static Statistics readFrom(WireReader reader) {
            return reader.readRecord(Statistics::readFields);
        }

        private static Statistics readFields(WireReader reader) {
            return new Statistics(reader.readVarLong(), reader.readVarLong(), reader.readVarInt());
        }

        public void writeTo(WireWriter writer) {
            writer.writeRecord(this::writeFields);
        }

        private void writeFields(WireWriter writer) {
            writer.writeVarLong(storeBytes).writeVarLong(backlogOperationCount).writeVarInt(runningMergeCount);
        }
    }

    /**
     * Returns the estimated time that this node needs for its overdue indexing, without blocking. Overdue are all
     * unindexed operations of a searched copy, and those beyond two batches of any other. The estimate is not smoothed.
     */
    long getOverdueIndexingNanos();

    /**
     * Returns, without blocking, whether the copy is in sync and has indexed what preceded its admission, so that a search
     * waits no longer than on a copy that never left. That needs no search. It is also true if the index keeps failing.
     */
    boolean isSearchReady(ShardId shardId);

    Statistics getStatistics(ShardId shardId);

    /** Indexes the copy's whole backlog and commits it. */
    CompletableFuture<Void> flushIndex(ShardId shardId);

    CompletableFuture<Void> forceMergeIndex(ShardId shardId);
}
