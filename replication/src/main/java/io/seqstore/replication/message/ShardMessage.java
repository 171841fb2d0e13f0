package io.seqstore.replication.message;

import io.seqstore.common.ShardId;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/**
 * A message between the primary of a shard and one replica. Nothing in it is modified after it is sent.
 *
 * @param replicaIncarnation the incarnation of the replica's node, in both directions
 * @param sessionId identifies one reconciliation of the replica; it increases within a term
 */
public record ShardMessage(ShardId shardId, long term, long replicaIncarnation, long sessionId, Payload payload) {
    /** Verifies the checksums of batches, which share the reader's array. */
    public static ShardMessage readFrom(WireReader reader) {
        return reader.readRecord(ShardMessage::readFields);
    }

    private static ShardMessage readFields(WireReader reader) {
        return new ShardMessage(
                reader.readShardId(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                PayloadCodec.readPayload(reader));
    }

    public void writeTo(WireWriter writer) {
        writer.writeLargeRecord(this::writeFields);
    }

    private void writeFields(WireWriter writer) {
        writer.writeShardId(shardId)
                .writeVarLong(term)
                .writeVarLong(replicaIncarnation)
                .writeVarLong(sessionId);
        PayloadCodec.writePayload(payload, writer);
    }

    /** Returns whether no write waits for this message, so that it belongs on a lower-priority connection. */
    public boolean isRecoveryTraffic() {
        return switch (payload) {
            case ToReplica.Replicate replicate -> replicate.delivery() == ToReplica.Delivery.CATCH_UP;
            case ToReplica.Probe probe -> probe.followsCatchUp();
            case ToReplica.FileCopyChunk _ -> true;
            default -> false;
        };
    }
}
