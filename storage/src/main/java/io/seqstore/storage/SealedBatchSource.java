package io.seqstore.storage;

import io.seqstore.common.ShardId;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchDelta;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.List;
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
     * @param mayShareInputs whether the answer may omit the bytes that sealing copied from the requester's batches. It needs
     *     feature level 4, and selects the encoding of the answer.
     */
    record Request(long fromSeqNo, long checkpoint, int maxBytes, boolean isMerge, boolean mayShareInputs) {
        public static Request readFrom(WireReader reader) {
            return new Request(
                    reader.readVarLong(),
                    reader.readVarLong(),
                    reader.readVarInt(),
                    reader.readBoolean(),
                    reader.hasRemaining() && reader.readBoolean());
        }

        public void writeTo(WireWriter writer) {
            writer.writeVarLong(fromSeqNo)
                    .writeVarLong(checkpoint)
                    .writeVarInt(maxBytes)
                    .writeBoolean(isMerge)
                    .writeBoolean(mayShareInputs);
        }
    }

    /**
     * @param lastSeqNo the end of the encoder's batch, or -1 if the requester should ask again later
     * @param delta null if the batch starts too early or is too long, so that the requester encodes through {@code lastSeqNo} itself
     */
    record Offer(long lastSeqNo, @Nullable BatchDelta delta) {
        public static final Offer PENDING = new Offer(-1, null);

        /** The answer to a copy that encodes for itself. */
        public static final Offer NONE = new Offer(Long.MAX_VALUE, null);

        /** Returns an offer that needs none of the requester's batches. */
        public static Offer ofWholeBatch(Batch batch) {
            return new Offer(batch.getLastSeqNo(), BatchDelta.of(batch, List.of()));
        }

        /** Reads the answer to {@code request}. */
        public static Offer readFrom(WireReader reader, Request request) {
            long lastSeqNo = reader.readLong();
            if (!reader.hasRemaining()) {
                return new Offer(lastSeqNo, null);
            }
            return new Offer(
                    lastSeqNo,
                    request.mayShareInputs ? BatchDelta.readFrom(reader) : BatchDelta.readWholeBatch(reader));
        }

        public WireWriter encodeOffer(Request request) {
            WireWriter writer = new WireWriter(Long.BYTES + (delta == null ? 0 : delta.getMaxEncodedLength()));
            writer.writeLong(lastSeqNo);
            if (delta != null && request.mayShareInputs) {
                delta.writeTo(writer);
            } else if (delta != null) {
                delta.writeWholeBatch(writer);
            }
            return writer;
        }
    }

    /** Blocks for a bounded time, during which it calls {@code cancellationCheck}. A failure counts as {@link Offer#PENDING}. */
    Offer fetchOffer(ShardId shardId, Request request, Runnable cancellationCheck);
}
