package io.seqstore.storage;

import io.seqstore.common.ShardId;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.storage.wal.WalRecord;
import io.seqstore.storage.wal.WriteAheadLog;

/**
 * The log record that names the oldest manifest to which the shard's later records apply. Creation and a file copy change a
 * copy without records, so replay cannot bring an older manifest up to date. The record does not pin the log: the control file
 * stores the same bound when the record is trimmed.
 */
final class BaseRecord {
    static final int TYPE = 4;

    private BaseRecord() {}

    /** Returns the record's end position. The shard must have a durable manifest at or after {@code manifestPosition}. */
    static long appendRecord(WriteAheadLog wal, ShardId shardId, long manifestPosition) {
        WireWriter writer = new WireWriter(Long.BYTES).writeLong(manifestPosition);
        return wal.appendRecord(new WalRecord(shardId, TYPE, writer.getBuffer(), 0, writer.getLength()));
    }

    /** Returns a position above that of every existing manifest, by appending a record that excludes none. */
    static long allocatePosition(WriteAheadLog wal, ShardId shardId) {
        return appendRecord(wal, shardId, 0);
    }

    static long readManifestPosition(WalRecord record) {
        return record.openPayload().readLong();
    }
}
