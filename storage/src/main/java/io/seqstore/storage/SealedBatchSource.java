package io.seqstore.storage;

import io.seqstore.common.ShardId;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Fetches sealed batches from the copy that encodes them for a shard. No answer is trusted, and none is required. */
@FunctionalInterface
public interface SealedBatchSource {
    /**
     * Asks for the first sealed batch that ends at or after {@code fromSeqNo}.
     *
     * @param checkpoint the end of the requester's stable history
     * @param maxBytes the longest batch that the requester accepts
     * @param isMerge asks instead for the merged batch from {@code fromSeqNo} through {@code checkpoint}
     */
    record Request(long fromSeqNo, long checkpoint, int maxBytes, boolean isMerge) {
        public static Request readFrom(WireReader reader) {
            return new Request(reader.readVarLong(), reader.readVarLong(), reader.readVarInt(), reader.readBoolean());
        }

        public void writeTo(WireWriter writer) {
            writer.writeVarLong(fromSeqNo)
                    .writeVarLong(checkpoint)
                    .writeVarInt(maxBytes)
                    .writeBoolean(isMerge);
        }
    }

    /**
     * @param lastSeqNo the end of the encoder's batch, or -1 if the requester should ask again later
     * @param batch null if it starts too early or is too long, so that the requester encodes through {@code lastSeqNo} itself
     */
    record Offer(long lastSeqNo, @Nullable Batch batch) {
        public static final Offer PENDING = new Offer(-1, null);

        /** The answer to a copy that encodes for itself. */
        public static final Offer NONE = new Offer(Long.MAX_VALUE, null);

        public static Offer readFrom(WireReader reader) {
            return new Offer(reader.readLong(), reader.hasRemaining() ? Batch.readFrom(reader) : null);
        }

        public WireWriter encodeOffer() {
            WireWriter writer = new WireWriter(Long.BYTES + (batch == null ? 0 : batch.getEncodedLength()));
            writer.writeLong(lastSeqNo);
            if (batch != null) {
                batch.writeTo(writer);
            }
            return writer;
        }
    }

    /** Blocks for a bounded time, during which it calls {@code cancellationCheck}. A failure counts as {@link Offer#PENDING}. */
    Offer fetchOffer(ShardId shardId, Request request, Runnable cancellationCheck);
}
