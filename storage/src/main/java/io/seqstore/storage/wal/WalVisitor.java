package io.seqstore.storage.wal;

import io.seqstore.common.ShardId;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Receives the content of the log during recovery, in order. Each position is that of the end of the affected bytes. */
public interface WalVisitor {
    void onRecord(WalRecord record, long endPosition) throws IOException;

    /** Reports damage to synced data. A null {@code shardId} means that records of any copy may be lost. */
    void onCorruption(@Nullable ShardId shardId, long endPosition, String reason) throws IOException;

    /** Reports a synced record whose header is intact, and whose payload is not. */
    default void onDamagedRecord(WalRecord record, long endPosition, String reason) throws IOException {
        onCorruption(record.shardId(), endPosition, reason);
    }

    /** Returns the records to keep when recovery abandons a log that has lost its end. */
    default List<RecordRange> listRetainedRanges() {
        return List.of();
    }
}
