package io.seqstore.node.indexing;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.shard.MessageTypes;
import io.seqstore.node.shard.Peers;
import io.seqstore.search.index.ExportedSegments;
import io.seqstore.search.index.IndexedRange;
import io.seqstore.search.index.RangeRequest;
import io.seqstore.search.index.RemoteBuilder;
import io.seqstore.search.index.SegmentFile;
import io.seqstore.search.index.format.SegmentData;
import io.seqstore.transport.Lane;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * Lets the primary of a hot shard use the idle cores of its replicas. They build parts of its backlog from their own
 * history, and it fetches the files. It builds any part that a replica declines or fails to deliver. Thread-safe.
 */
final class RangeDelegation {
    private static final Duration BUILD_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(3);

    /** A node declines while its own copies occupy more than this fraction of its indexing threads. */
    private static final double MAX_OWN_UTILIZATION = 0.25;

    private static final double SAMPLE_WEIGHT = 0.1;

    private final Peers peers;
    private final IndexingPool pool;
    private final SegmentExchange exchange;
    private final Function<ShardId, CopyIndexer> indexers;
    private final int threadCount;
    private final Semaphore freeSlots;
    private final Cache<String, Boolean> unavailableNodes = Caffeine.newBuilder()
            .expireAfterWrite(RETRY_DELAY)
            .executor(Runnable::run)
            .build();
    private volatile double ownUtilization;

    /** {@code indexers} throws a status 503 error for a shard without an open copy. */
    RangeDelegation(
            Peers peers,
            IndexingPool pool,
            SegmentExchange exchange,
            int threadCount,
            Function<ShardId, CopyIndexer> indexers) {
        this.peers = peers;
        this.pool = pool;
        this.exchange = exchange;
        this.threadCount = threadCount;
        this.indexers = indexers;
        freeSlots = new Semaphore(2 * threadCount);
        peers.registerHandler(
                MessageTypes.BUILD_RANGE,
                request -> CompletableFuture.supplyAsync(() -> handleRequest(request), pool.getTransferExecutor()));
    }

    /** Called on each tick. */
    void sampleUtilization() {
        int delegatedCount = 2 * threadCount - freeSlots.availablePermits();
        double sample = (double) Math.max(0, threadCount - pool.getIdleThreadCount() - delegatedCount) / threadCount;
        double previous = ownUtilization;
        ownUtilization = previous + SAMPLE_WEIGHT * (sample - previous);
    }

    /** Returns the threads of those of {@code nodeNames} that have not declined or failed recently. Nodes are assumed to be equal. */
    List<RemoteBuilder> getBuilders(ShardId shardId, long historyId, List<String> nodeNames) {
        return Collections.nCopies(threadCount, nodeNames).stream()
                .flatMap(List::stream)
                .filter(nodeName -> unavailableNodes.getIfPresent(nodeName) == null)
                .<RemoteBuilder>map(nodeName -> new RemoteBuilder() {
                    @Override
                    public IndexedRange buildRange(RangeRequest range) {
                        WireWriter request = SegmentExchange.createMessage(shardId, historyId);
                        range.writeTo(request);
                        return sendRequest(nodeName, request);
                    }

                    @Override
                    public void copyFile(SegmentFile file, OutputStream target) throws IOException {
                        exchange.fetchFile(nodeName, shardId, file, target);
                    }
                })
                .toList();
    }

    private IndexedRange sendRequest(String nodeName, WireWriter request) {
        try {
            return IndexedRange.readFrom(
                    peers.sendRequest(nodeName, Lane.RECOVERY, MessageTypes.BUILD_RANGE, request, BUILD_TIMEOUT)
                            .join());
        } catch (CompletionException e) {
            unavailableNodes.put(nodeName, true);
            throw StoreException.ofUnavailableShard("node [" + nodeName + "] built no segment: " + e.getCause());
        }
    }

    private WireWriter handleRequest(WireReader request) {
        if (request.readVarInt() != SegmentData.FORMAT_VERSION
                || ownUtilization > MAX_OWN_UTILIZATION
                || !freeSlots.tryAcquire()) {
            throw StoreException.ofUnavailableShard("the node has no idle indexing thread, or another segment format");
        }
        try {
            ShardId shardId = request.readShardId();
            ExportedSegments<IndexedRange> built =
                    indexers.apply(shardId).buildRange(request.readLong(), RangeRequest.readFrom(request));
            exchange.serveSegments(shardId, built, BUILD_TIMEOUT);
            WireWriter response = new WireWriter();
            built.getDescription().writeTo(response);
            return response;
        } finally {
            freeSlots.release();
        }
    }
}
