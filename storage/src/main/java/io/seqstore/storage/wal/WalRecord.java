package io.seqstore.storage.wal;

import io.seqstore.common.ShardId;
import io.seqstore.common.wire.WireReader;

/** A log record for one shard copy. The log does not interpret {@code type} or the payload, and does not copy the payload. */
public record WalRecord(ShardId shardId, int type, byte[] buffer, int offset, int length) {
    public WireReader openPayload() {
        return new WireReader(buffer, offset, length);
    }
}
