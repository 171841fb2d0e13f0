package io.seqstore.node.shard;

import io.seqstore.common.ShardId;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The search indices of this node's copies, as write admission and administration see them. Thread-safe. */
public interface DerivedIndices {
    /** The value of a counter that a node does not report. */
    long UNMEASURED = -1;

    /** The tasks that the search index of a copy has completed since the copy was opened. */
    record Work(long indexingMillis, long mergeCount, long mergeMillis) {}

    /** The search index of one copy. {@code backlogOperationCount} counts stable operations not yet indexed. */
    record Statistics(long storeBytes, long backlogOperationCount, int runningMergeCount, Work work) {
        public static final Statistics EMPTY = new Statistics(0, 0, 0, new Work(0, 0, 0));

        public static Statistics readFrom(WireReader reader) {
            return reader.readRecord(Statistics::readFields);
        }

        private static Statistics readFields(WireReader reader) {
            return new Statistics(
                    reader.readVarLong(),
                    reader.readVarLong(),
                    reader.readVarInt(),
                    reader.hasRemaining()
                            ? new Work(reader.readVarLong(), reader.readVarLong(), reader.readVarLong())
                            : new Work(UNMEASURED, UNMEASURED, UNMEASURED));
        }

        public Statistics withFurtherMerge() {
            return new Statistics(storeBytes, backlogOperationCount, runningMergeCount + 1, work);
        }

        public void writeTo(WireWriter writer) {
            writer.writeRecord(this::writeFields);
        }

        private void writeFields(WireWriter writer) {
            writer.writeVarLong(storeBytes).writeVarLong(backlogOperationCount).writeVarInt(runningMergeCount);
            writer.writeVarLong(work.indexingMillis)
                    .writeVarLong(work.mergeCount)
                    .writeVarLong(work.mergeMillis);
        }
    }

    /**
     * Returns the node's indexing backlog as a fraction of its bound, without blocking. Writes to every shard with a
     * copy on this node are delayed from 0.5, and wait and are finally refused from 1.
     */
    double getBacklogRatio();

    /** Returns, by index id, how much each index has recently added to that backlog. Operations that wait on purpose do not count. */
    Map<Long, Long> getBacklogWeights();

    Statistics getStatistics(ShardId shardId);

    /** Indexes the copy's whole backlog and commits it. */
    CompletableFuture<Void> flushIndex(ShardId shardId);

    CompletableFuture<Void> forceMergeIndex(ShardId shardId);
}
