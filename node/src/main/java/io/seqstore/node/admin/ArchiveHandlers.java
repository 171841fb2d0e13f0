package io.seqstore.node.admin;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.archive.ArchivedShards;
import io.seqstore.node.peer.Peers;
import io.seqstore.storage.ArchivedHistory;
import io.seqstore.transport.MessageTypes;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;

/** Answers the administrative requests for the archived shards that this node serves. */
public final class ArchiveHandlers {
    private ArchiveHandlers() {}

    public static void registerHandlers(
            Peers peers, ArchivedShards archives, LongUnaryOperator searchCpuNanosByIndexId) {
        peers.registerHandler(
                MessageTypes.VERIFY_ARCHIVE,
                request -> archives.scanShard(request.readShardId(), (blobs, shard) -> {
                    blobs.verifyShard(shard);
                    ArchivedHistory history = blobs.openHistory(shard);
                    return CopyVerifier.encodeDigest(
                            HistoryDigest.computeDigest(history, history.getCompactedSeqNo(), shard.checkpoint()));
                }));
        peers.registerHandler(
                MessageTypes.ARCHIVED_OPERATIONS,
                request -> archives.scanShard(
                        request.readShardId(),
                        (blobs, shard) -> OperationFeed.readLocalPage(
                                blobs.openHistory(shard), request.readVarLong(), request.readVarInt())));
        peers.registerHandler(
                MessageTypes.ARCHIVE_SEARCH_TIMES,
                request -> CompletableFuture.completedFuture(new WireWriter()
                        .writeCollection(
                                request.readList(WireReader::readVarLong),
                                (indexId, writer) ->
                                        writer.writeVarLong(searchCpuNanosByIndexId.applyAsLong(indexId)))));
    }
}
