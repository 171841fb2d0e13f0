package io.seqstore.node.admin;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.read.ReadRouter;
import io.seqstore.node.shard.LocalCopies;
import io.seqstore.storage.History;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Reads pages of one copy's history. */
final class OperationFeed {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** A page ends early once its operations total this size. */
    private static final int MAX_PAGE_BYTES = 8 << 20;

    private static final int ENTRY_OVERHEAD_BYTES = 128;

    /** A page takes about four times its size while it is built, so the pages in progress get an eighth of the heap. */
    private final Semaphore pagePermits =
            new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() / (32L * MAX_PAGE_BYTES), 1, 1024), true);

    private final Peers peers;

    private final ReadRouter router;

    OperationFeed(Peers peers, LocalCopies copies, Executor executor) {
        this.peers = peers;

        router = new ReadRouter(peers);
        peers.registerHandler(MessageTypes.OPERATIONS, request -> {
            ShardId shardId = request.readShardId();

            return copies.passReadBarrier(shardId)
                    .thenApplyAsync(
                            ignored -> {
                                pagePermits.acquireUninterruptibly();
                                try {
                                    return readLocalPage(
                                            copies.getCopy(shardId).history(),
                                            request.readVarLong(),
                                            request.readVarInt());
                                } finally {
                                    pagePermits.release();
                                }
                            },
                            executor);
        });
    }

    CompletableFuture<OperationPage> readPage(ShardId shardId, long fromSeqNo, int size, @Nullable String preference) {
        if (fromSeqNo < 0 || size < 1) {
            throw StoreException.ofIllegalArgument(
                    "expected from_seq_no >= 0 and size >= 1, found from_seq_no=" + fromSeqNo + " and size=" + size);
        }
        WireWriter request =
                new WireWriter().writeShardId(shardId).writeVarLong(fromSeqNo).writeVarInt(size);
        return router.routeRead(
                        shardId,
                        preference,
                        nodeName -> peers.sendRequest(
                                nodeName,
                                Lane.SEARCH,
                                IndexArchive.findArchive(peers.getMetadata(), shardId) == null
                                        ? MessageTypes.OPERATIONS
                                        : MessageTypes.ARCHIVED_OPERATIONS,
                                request,
                                TIMEOUT))
                .thenApply(response -> {
                    long oldestAvailableSeqNo = response.readVarLong();
                    if (fromSeqNo < oldestAvailableSeqNo) {
                        throw new HistoryGoneException(fromSeqNo, oldestAvailableSeqNo);
                    }
                    return OperationPage.readFrom(response);
                });
    }

    static WireWriter readLocalPage(History history, long fromSeqNo, int size) {
        long checkpoint = history.getStableCheckpoint();
        List<OperationPage.Entry> entries = new ArrayList<>();
        SourceReader sources = new SourceReader();
        AtomicLong pageBytes = new AtomicLong();
        long nextSeqNo = HistoryScanner.scanOperations(history, fromSeqNo, checkpoint, (batch, index) -> {
            OperationPage.Entry entry = OperationPage.Entry.of(batch, index, sources);
            entries.add(entry);
            return entries.size() < size
                    && pageBytes.addAndGet(ENTRY_OVERHEAD_BYTES + (long) entry.source().length) < MAX_PAGE_BYTES;
        });
        // Read after the scan, so that it reflects a compaction that ran during the scan.
        WireWriter response = new WireWriter().writeVarLong(history.getUnreplayableSeqNo() + 1);
        return new OperationPage(checkpoint, nextSeqNo, entries).writeTo(response);
    }
}
