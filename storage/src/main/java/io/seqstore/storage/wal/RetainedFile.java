package io.seqstore.storage.wal;

import io.seqstore.common.ShardId;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A sealed file before the first position of the log, with records that the failed copies {@code shardIds} need. */
record RetainedFile(long startPosition, long endPosition, List<ShardId> shardIds) {
    /** Describes a file with the copies whose {@code ranges} overlap it, of which there may be none. */
    static RetainedFile of(long startPosition, long endPosition, List<RecordRange> ranges) {
        return new RetainedFile(
                startPosition,
                endPosition,
                ranges.stream()
                        .filter(range -> range.startPosition() < endPosition && range.endPosition() > startPosition)
                        .map(RecordRange::shardId)
                        .distinct()
                        .sorted()
                        .toList());
    }

    static RetainedFile readFrom(WireReader reader) {
        return new RetainedFile(reader.readLong(), reader.readLong(), reader.readList(WireReader::readShardId));
    }

    void writeTo(WireWriter writer) {
        writer.writeLong(startPosition).writeLong(endPosition);
        writer.writeCollection(shardIds, (shardId, entry) -> entry.writeShardId(shardId));
    }

    /** Returns a visitor that reports damage of unknown ownership only for {@code shardIds}. */
    WalVisitor restrictCorruption(WalVisitor visitor) {
        return new WalVisitor() {
            @Override
            public void onRecord(WalRecord record, long position) throws IOException {
                visitor.onRecord(record, position);
            }

            @Override
            public void onDamagedRecord(WalRecord record, long position, String reason) throws IOException {
                visitor.onDamagedRecord(record, position, reason);
            }

            @Override
            public void onCorruption(@Nullable ShardId shardId, long position, String reason) throws IOException {
                for (ShardId affectedShardId : shardId == null ? shardIds : List.of(shardId)) {
                    visitor.onCorruption(affectedShardId, position, reason);
                }
            }
        };
    }
}
