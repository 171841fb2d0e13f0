package io.seqstore.node.indexing;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.indexing.plan.ListingRequest;
import io.seqstore.node.peer.Peers;
import io.seqstore.search.index.IndexedRange;
import io.seqstore.search.index.RangeRequest;
import io.seqstore.search.index.RemoteBuilder;
import io.seqstore.search.index.SegmentFile;
import io.seqstore.search.index.SegmentListing;
import io.seqstore.search.index.format.SegmentData;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Both ends of the one request by which a copy obtains segments from another copy of its history. The serving copy pins
 * no file and needs no acknowledgment, and a copy whose request fails does the work itself. Thread-safe.
 *
 * <pre>
 * request = segmentFormatVersion:varint shardId historyId:i64 ( LISTING ListingRequest knownFileName*    SegmentListing
 *                                                             | PART RangeRequest                        IndexedRange
 *                                                             | CHUNK fileName offset length )           bytes
 * </pre>
 */
final class SegmentExchange {
    static final String REPLACED_ERROR_TYPE = "segment_replaced_exception";

    private static final int CHUNK_BYTES = 448 << 10;
    private static final int MAX_PENDING_CHUNKS = 4;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration PART_RETRY_DELAY = Duration.ofSeconds(3);

    /** A node builds no part while its own copies occupy more than this fraction of its indexing threads. */
    private static final double MAX_OWN_UTILIZATION = 0.25;

    private enum Content {
        /** The names of the copy's segments, once it has new ones. */
        LISTING,
        /** The names of segments that a replica builds now, so that the primary of a hot shard can use its idle cores. */
        PART,
        /** Bytes of a file that either has named. */
        CHUNK
    }

    /** The copy of a shard on another node. */
    record Peer(String nodeName, ShardId shardId, long historyId) {}

    private final Peers peers;
    private final IndexingPool pool;
    private final Function<ShardId, CopyPipeline> copies;
    private final int threadCount;
    private final Semaphore freePartSlots;
    private final Cache<String, Boolean> decliningNodes = Caffeine.newBuilder()
            .expireAfterWrite(PART_RETRY_DELAY)
            .executor(Runnable::run)
            .build();

    /** {@code copies} throws a status 503 error for a shard without an open copy. */
    SegmentExchange(Peers peers, IndexingPool pool, int threadCount, Function<ShardId, CopyPipeline> copies) {
        this.peers = peers;
        this.pool = pool;
        this.threadCount = threadCount;
        this.copies = copies;
        freePartSlots = new Semaphore(2 * threadCount);
        peers.getTransport()
                .registerHandler(
                        MessageTypes.PULL_SEGMENTS,
                        message -> message.respondWhenComplete(CompletableFuture.completedFuture(message.getPayload())
                                .thenCompose(request -> handleRequest(message.getSender(), request))));
    }

    CompletableFuture<SegmentListing> requestListing(
            Peer peer, ListingRequest request, Set<String> knownFileNames, Duration timeout) {
        return sendRequest(
                        peer,
                        Content.LISTING,
                        timeout,
                        writer -> request.writeTo(writer)
                                .writeCollection(knownFileNames, (name, target) -> target.writeString(name)))
                .thenApply(SegmentListing::readFrom);
    }

    /** Blocks until the file is copied. Throws a status 503 error if the peer does not deliver it. */
    void fetchFile(Peer peer, SegmentFile file, OutputStream target) throws IOException {
        ArrayDeque<CompletableFuture<WireReader>> responses = new ArrayDeque<>();
        int requestedBytes = 0;
        for (int offset = 0; offset < file.sizeBytes(); offset += CHUNK_BYTES) {
            while (requestedBytes < file.sizeBytes() && responses.size() < MAX_PENDING_CHUNKS) {
                responses.add(requestChunk(peer, file, requestedBytes));
                requestedBytes += CHUNK_BYTES;
            }
            int length = Math.min(CHUNK_BYTES, file.sizeBytes() - offset);
            WireReader chunk = awaitResponse(peer, Content.CHUNK, responses.remove());
            target.write(chunk.getBuffer(), chunk.skipBytes(length), length);
        }
    }

    /** Returns the threads of those of {@code replicas} that have not declined or failed recently. Nodes are assumed to be equal. */
    List<RemoteBuilder> getRemoteBuilders(List<Peer> replicas) {
        return Collections.nCopies(threadCount, replicas).stream()
                .flatMap(List::stream)
                .filter(peer -> decliningNodes.getIfPresent(peer.nodeName) == null)
                .map(this::createRemoteBuilder)
                .toList();
    }

    private RemoteBuilder createRemoteBuilder(Peer peer) {
        return new RemoteBuilder() {
            @Override
            public IndexedRange buildRange(RangeRequest range) {
                try {
                    return IndexedRange.readFrom(awaitResponse(
                            peer, Content.PART, sendRequest(peer, Content.PART, TIMEOUT, range::writeTo)));
                } catch (StoreException e) {
                    decliningNodes.put(peer.nodeName, true);
                    throw e;
                }
            }

            @Override
            public void copyFile(SegmentFile file, OutputStream target) throws IOException {
                fetchFile(peer, file, target);
            }
        };
    }

    private CompletableFuture<WireReader> requestChunk(Peer peer, SegmentFile file, int offset) {
        return sendRequest(
                peer,
                Content.CHUNK,
                TIMEOUT.multipliedBy(MAX_PENDING_CHUNKS),
                writer -> writer.writeString(file.info().fileName())
                        .writeVarInt(offset)
                        .writeVarInt(Math.min(CHUNK_BYTES, file.sizeBytes() - offset)));
    }

    /** The timeout starts now, so that a chunk is not late because of those before it. */
    private static WireReader awaitResponse(Peer peer, Content content, CompletableFuture<WireReader> response) {
        try {
            return response.copy()
                    .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        } catch (CompletionException e) {
            StoreException error = StoreException.from(e);
            throw error.getType().equals(REPLACED_ERROR_TYPE)
                    ? error
                    : StoreException.ofUnavailableShard(peer + " sent no " + content + ": " + error.getReason());
        }
    }

    private CompletableFuture<WireReader> sendRequest(
            Peer peer, Content content, Duration timeout, Consumer<WireWriter> arguments) {
        WireWriter request = new WireWriter()
                .writeVarInt(SegmentData.FORMAT_VERSION)
                .writeShardId(peer.shardId)
                .writeLong(peer.historyId)
                .writeEnum(content);
        arguments.accept(request);
        return peers.sendRequest(peer.nodeName, Lane.RECOVERY, MessageTypes.PULL_SEGMENTS, request, timeout);
    }

    private CompletableFuture<WireWriter> handleRequest(String sender, WireReader request) {
        int formatVersion = request.readVarInt();
        if (formatVersion != SegmentData.FORMAT_VERSION) {
            throw StoreException.ofUnavailableShard(
                    "segment formatVersion=" + formatVersion + ", expected " + SegmentData.FORMAT_VERSION);
        }
        CopyPipeline copy = copies.apply(request.readShardId());
        long historyId = request.readLong();
        return switch (request.readEnum(Content.values())) {
            case LISTING ->
                copy.listSegments(
                        sender,
                        historyId,
                        ListingRequest.readFrom(request),
                        Set.copyOf(request.readList(WireReader::readString)));
            case PART ->
                CompletableFuture.supplyAsync(
                        () -> buildPart(copy, historyId, RangeRequest.readFrom(request)), pool.getTransferExecutor());
            case CHUNK -> CompletableFuture.supplyAsync(() -> readChunk(copy, request), pool.getTransferExecutor());
        };
    }

    private WireWriter buildPart(CopyPipeline copy, long historyId, RangeRequest range) {
        if (pool.getOwnUtilization() > MAX_OWN_UTILIZATION || !freePartSlots.tryAcquire()) {
            throw StoreException.ofUnavailableShard("the node has no idle indexing thread");
        }
        try {
            if (!copy.getStatus().searchReady() || copy.getStatus().role().historyId() != historyId) {
                throw StoreException.ofUnavailableShard("this copy is not search-ready with historyId=" + historyId);
            }
            return copy.getWorker().buildPart(range).writeTo(new WireWriter());
        } finally {
            freePartSlots.release();
        }
    }

    /** A file's name is unique, so the history need not be compared. */
    private static WireWriter readChunk(CopyPipeline copy, WireReader request) {
        String fileName = request.readString();
        int offset = request.readVarInt();
        int length = Math.min(CHUNK_BYTES, request.readVarInt());
        WireWriter chunk = new WireWriter(length);
        try {
            if (!copy.getWorker().getOpenIndex().index().getSharing().readFile(fileName, offset, length, chunk)) {
                throw new StoreException(503, REPLACED_ERROR_TYPE, "this copy has no segment [" + fileName + "]");
            }
            return chunk;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (CorruptDataException e) {
            copy.requestPlan();
            throw e;
        }
    }
}
