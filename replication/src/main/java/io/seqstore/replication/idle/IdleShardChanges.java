package io.seqstore.replication.idle;

import io.seqstore.common.ShardId;
import io.seqstore.common.TimeBounds;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a poll of an {@link IdleShardLog}: the latest change of each shard between the poll's cursor and {@code end}.
 *
 * @param isSnapshot whether the log could not continue from that cursor, so that every shard without a change is revoked
 */
public record IdleShardChanges(Cursor end, boolean isSnapshot, List<Change> changes) {
    /** A position in the log of one process. */
    public record Cursor(long logId, long position) {
        static final Cursor NONE = new Cursor(0, 0);

        public static Cursor readFrom(WireReader reader) {
            return new Cursor(reader.readLong(), reader.readVarLong());
        }

        public WireWriter writeTo(WireWriter writer) {
            return writer.writeLong(logId).writeVarLong(position);
        }
    }

    /** @param bounds null for a revocation */
    public record Change(
            ShardId shardId, long inSyncVersion, @Nullable TimeBounds bounds) {
        private static Change readFrom(WireReader reader) {
            return new Change(
                    reader.readShardId(),
                    reader.readVarLong(),
                    reader.readBoolean() ? new TimeBounds(reader.readLong(), reader.readLong()) : null);
        }

        private void writeTo(WireWriter writer) {
            writer.writeShardId(shardId).writeVarLong(inSyncVersion).writeBoolean(bounds != null);
            if (bounds != null) {
                writer.writeLong(bounds.minMillis()).writeLong(bounds.maxMillis());
            }
        }
    }

    public static IdleShardChanges readFrom(WireReader reader) {
        return new IdleShardChanges(Cursor.readFrom(reader), reader.readBoolean(), reader.readList(Change::readFrom));
    }

    public WireWriter encode() {
        return end.writeTo(new WireWriter()).writeBoolean(isSnapshot).writeCollection(changes, Change::writeTo);
    }
}
