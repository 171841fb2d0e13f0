package io.seqstore.node.indexing;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.shard.MessageTypes;
import io.seqstore.node.shard.Peers;
import io.seqstore.search.index.ExportedSegments;
import io.seqstore.search.index.IndexedRange;
import io.seqstore.search.index.MergedSegment;
import io.seqstore.search.index.SegmentFile;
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
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.lucene.util.IOUtils;

/**
 * Moves built segments between nodes. A primary offers each sealed range and each merge to its replicas, which fetch the files in
 * chunks. Nothing is retried or acknowledged: a replica that misses an offer does the work itself.
 */
final class SegmentExchange implements AutoCloseable {
    private static final int CHUNK_BYTES = 448 << 10;
    private static final int MAX_OFFER_COUNT = 1024;
    private static final Duration OFFER_LIFETIME = Duration.ofSeconds(20);
    private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(2);

    private record OpenOffer(ShardId shardId, ExportedSegments<?> segments, long expiryNanos) {}

    private final Peers peers;
    private final Queue<OpenOffer> openOffers = new ConcurrentLinkedQueue<>();

    /** {@code executor} runs the handlers, which may block on the disk. */
    SegmentExchange(
            Peers peers,
            Executor executor,
            Consumer<SegmentOffer<IndexedRange>> rangeConsumer,
            Consumer<SegmentOffer<MergedSegment>> mergeConsumer) {
        this.peers = peers;
        registerOfferHandler(MessageTypes.RANGE_OFFER, IndexedRange::readFrom, rangeConsumer);
        registerOfferHandler(MessageTypes.MERGE_OFFER, MergedSegment::readFrom, mergeConsumer);
        peers.registerHandler(
                MessageTypes.SEGMENT_CHUNK,
                request -> CompletableFuture.supplyAsync(() -> readChunk(request), executor));
    }

    /** Takes over {@code segments}, and closes them when the offer expires. */
    <T> void offerSegments(
            int messageType,
            ShardId shardId,
            long historyId,
            ExportedSegments<T> segments,
            BiConsumer<T, WireWriter> encoder,
            List<String> receivers) {
        if (receivers.isEmpty()) {
            IOUtils.closeWhileHandlingException(segments);
            return;
        }
        serveSegments(shardId, segments, OFFER_LIFETIME);
        WireWriter message = createMessage(shardId, historyId);
        encoder.accept(segments.getDescription(), message);
        receivers.forEach(nodeName -> peers.sendMessage(nodeName, Lane.RECOVERY, messageType, message));
    }

    /** Takes over {@code segments}, and lets other nodes fetch them for {@code lifetime}. */
    void serveSegments(ShardId shardId, ExportedSegments<?> segments, Duration lifetime) {
        openOffers.add(new OpenOffer(shardId, segments, System.nanoTime() + lifetime.toNanos()));
    }

    static WireWriter createMessage(ShardId shardId, long historyId) {
        return new WireWriter()
                .writeVarInt(SegmentData.FORMAT_VERSION)
                .writeShardId(shardId)
                .writeLong(historyId);
    }

    /** Blocks until the file is copied. Throws a status 503 error if the offering node does not deliver it. */
    void fetchFile(String nodeName, ShardId shardId, SegmentFile file, OutputStream target) throws IOException {
        for (int offset = 0; offset < file.sizeBytes(); offset += CHUNK_BYTES) {
            int length = Math.min(CHUNK_BYTES, file.sizeBytes() - offset);
            WireWriter request = new WireWriter()
                    .writeShardId(shardId)
                    .writeString(file.info().fileName())
                    .writeVarInt(offset)
                    .writeVarInt(length);
            try {
                WireReader chunk = peers.sendRequest(
                                nodeName, Lane.RECOVERY, MessageTypes.SEGMENT_CHUNK, request, CHUNK_TIMEOUT)
                        .join();
                target.write(chunk.getBuffer(), chunk.skipBytes(length), length);
            } catch (CompletionException e) {
                throw StoreException.ofUnavailableShard(
                        "node [" + nodeName + "] did not send " + file + ": " + e.getCause());
            }
        }
    }

    void expireOffers() {
        int excessCount = openOffers.size() - MAX_OFFER_COUNT;
        for (OpenOffer offered : openOffers) {
            if (excessCount-- > 0 || System.nanoTime() - offered.expiryNanos > 0) {
                withdrawOffer(offered);
            }
        }
    }

    @Override
    public void close() {
        openOffers.forEach(this::withdrawOffer);
    }

    private <T> void registerOfferHandler(
            int messageType, Function<WireReader, T> decoder, Consumer<SegmentOffer<T>> consumer) {
        peers.getTransport().registerHandler(messageType, message -> {
            WireReader reader = message.getPayload();
            if (reader.readVarInt() == SegmentData.FORMAT_VERSION) {
                consumer.accept(new SegmentOffer<>(
                        message.getSender(), reader.readShardId(), reader.readLong(), decoder.apply(reader)));
            }
        });
    }

    private void withdrawOffer(OpenOffer offered) {
        if (openOffers.remove(offered)) {
            IOUtils.closeWhileHandlingException(offered.segments);
        }
    }

    private WireWriter readChunk(WireReader request) {
        ShardId shardId = request.readShardId();
        String fileName = request.readString();
        int offset = request.readVarInt();
        int length = Math.min(CHUNK_BYTES, request.readVarInt());
        WireWriter chunk = new WireWriter(length);
        try {
            for (OpenOffer offered : openOffers) {
                if (offered.shardId.equals(shardId) && offered.segments.readBytes(fileName, offset, length, chunk)) {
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
