package io.seqstore.node.indexing;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.shard.MessageTypes;
import io.seqstore.node.shard.Peers;
import io.seqstore.search.index.IndexedRange.SegmentFile;
import io.seqstore.search.index.SealedRange;
import io.seqstore.search.index.format.SegmentData;
import io.seqstore.transport.Lane;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.lucene.util.IOUtils;

/**
 * Moves built segments between nodes. A primary offers each sealed range to its replicas, which fetch the files in
 * chunks. Nothing is retried or acknowledged: a replica that misses a range indexes it from its own operations.
 */
final class SegmentExchange implements AutoCloseable {
    private static final int CHUNK_BYTES = 448 << 10;
    private static final int MAX_OFFER_COUNT = 1024;
    private static final Duration OFFER_LIFETIME = Duration.ofSeconds(20);
    private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(2);

    private record OfferedRange(ShardId shardId, SealedRange range, long expiryNanos) {}

    private final Peers peers;
    private final Queue<OfferedRange> offeredRanges = new ConcurrentLinkedQueue<>();

    /** {@code executor} runs the handlers, which may block on the disk. */
    SegmentExchange(Peers peers, Executor executor, Consumer<RangeOffer> offerConsumer) {
        this.peers = peers;
        peers.getTransport()
                .registerHandler(
                        MessageTypes.SEGMENT_OFFER,
                        message -> executor.execute(() -> {
                            if (message.getPayload().readVarInt() == SegmentData.FORMAT_VERSION) {
                                offerConsumer.accept(RangeOffer.readFrom(message.getPayload()));
                            }
                        }));
        peers.registerHandler(
                MessageTypes.SEGMENT_CHUNK,
                request -> CompletableFuture.supplyAsync(() -> readChunk(request), executor));
    }

    /** Takes over {@code range}, and closes it when the offer expires. */
    void offerRange(ShardId shardId, long historyId, SealedRange range, List<String> replicaNodes) {
        offeredRanges.add(new OfferedRange(shardId, range, System.nanoTime() + OFFER_LIFETIME.toNanos()));
        WireWriter message = new WireWriter().writeVarInt(SegmentData.FORMAT_VERSION);
        new RangeOffer(peers.getLocalNodeName(), shardId, historyId, range.getRange()).writeTo(message);
        replicaNodes.forEach(
                nodeName -> peers.sendMessage(nodeName, Lane.RECOVERY, MessageTypes.SEGMENT_OFFER, message));
    }

    /** Blocks until the file is copied. Throws a status 503 error if the offering node does not deliver it. */
    void fetchFile(RangeOffer offer, SegmentFile file, OutputStream target) throws IOException {
        for (int offset = 0; offset < file.sizeBytes(); offset += CHUNK_BYTES) {
            int length = Math.min(CHUNK_BYTES, file.sizeBytes() - offset);
            WireWriter request = new WireWriter()
                    .writeShardId(offer.shardId())
                    .writeString(file.info().fileName())
                    .writeVarInt(offset)
                    .writeVarInt(length);
            try {
                WireReader chunk = peers.sendRequest(
                                offer.nodeName(), Lane.RECOVERY, MessageTypes.SEGMENT_CHUNK, request, CHUNK_TIMEOUT)
                        .join();
                target.write(chunk.getBuffer(), chunk.skipBytes(length), length);
            } catch (CompletionException e) {
                throw StoreException.ofUnavailableShard(
                        "node [" + offer.nodeName() + "] did not send " + file + ": " + e.getCause());
            }
        }
    }

    void expireOffers() {
        int excessCount = offeredRanges.size() - MAX_OFFER_COUNT;
        for (OfferedRange offered : offeredRanges) {
            if (excessCount-- > 0 || System.nanoTime() - offered.expiryNanos > 0) {
                withdrawOffer(offered);
            }
        }
    }

    @Override
    public void close() {
        offeredRanges.forEach(this::withdrawOffer);
    }

    private void withdrawOffer(OfferedRange offered) {
        if (offeredRanges.remove(offered)) {
            IOUtils.closeWhileHandlingException(offered.range);
        }
    }

    private WireWriter readChunk(WireReader request) {
        ShardId shardId = request.readShardId();
        String fileName = request.readString();
        int offset = request.readVarInt();
        int length = Math.min(CHUNK_BYTES, request.readVarInt());
        WireWriter chunk = new WireWriter(length);
        try {
            for (OfferedRange offered : offeredRanges) {
                if (offered.shardId.equals(shardId) && offered.range.readBytes(fileName, offset, length, chunk)) {
                    return chunk;
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        throw StoreException.ofUnavailableShard(
                "segment [" + fileName + "] of shard " + shardId + " is no longer offered");
    }
}
