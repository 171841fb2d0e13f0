package io.seqstore.node.search;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.indexing.IndexingService;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.read.CopyChooser;
import io.seqstore.node.read.Preference;
import io.seqstore.node.read.ReadRouter;
import io.seqstore.node.shard.LocalCopies;
import io.seqstore.node.shard.LocalCopy;
import io.seqstore.search.fetch.StoredDocument;
import io.seqstore.storage.History;
import io.seqstore.storage.HistoryOperation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads the hits, ids and batches of a view from another copy once its own has closed, as after a move. A stable sequence number names the
 * same operation on all copies with the same {@code historyId}. Thread-safe.
 */
final class RemoteSources {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_RESPONSE_BYTES = 1 << 20;

    private final Peers peers;
    private final LocalCopies copies;
    private final IndexingService indexing;

    RemoteSources(Peers peers, LocalCopies copies, IndexingService indexing) {
        this.indexing = indexing;
        this.peers = peers;
        this.copies = copies;
        registerHandler(SearchMessage.READ_SOURCES, (copy, payload) -> {
            List<Long> seqNos = payload.readList(WireReader::readVarLong);
            return () -> encodeDocuments(copy.get(), seqNos);
        });
        registerHandler(SearchMessage.FIND_SEQ_NOS, (copy, payload) -> {
            long maxSeqNo = payload.readLong();
            List<String> ids = payload.readList(WireReader::readString);
            return () -> encodeSeqNos(copy.get(), ids, maxSeqNo);
        });
        registerHandler(SearchMessage.READ_BATCH, (copy, payload) -> {
            long seqNo = payload.readVarLong();
            long oldestViewSeqNo = payload.readLong();
            return () -> encodeBatch(copy.get(), seqNo, oldestViewSeqNo);
        });
    }

    /** Returns the result of {@code localRead}, or that of {@code remoteRead} if the local copy has closed. */
    static <T> T readWithFallback(Supplier<T> localRead, Supplier<T> remoteRead) {
        try {
            return localRead.get();
        } catch (StoreException failure) {
            if (failure.getStatus() != 503 || failure.getType().equals(History.REPLACED_ERROR_TYPE)) {
                throw failure;
            }
            return remoteRead.get();
        }
    }

    /** Blocks. Throws status 404 if the shard has compacted operations above {@code maxSeqNo}. */
    long[] findSeqNos(LocalCopy closedCopy, Collection<String> ids, long maxSeqNo) {
        return sendRequest(
                        SearchMessage.FIND_SEQ_NOS,
                        closedCopy,
                        request -> request.writeLong(maxSeqNo)
                                .writeCollection(ids, (id, writer) -> writer.writeString(id)))
                .readList(WireReader::readVarLong)
                .stream()
                .mapToLong(Long::longValue)
                .toArray();
    }

    /** Loads a non-empty prefix of {@code seqNos}. Blocks. Throws status 404 if the shard no longer has one of the operations. */
    List<StoredDocument> loadDocuments(LocalCopy closedCopy, long[] seqNos) {
        List<StoredDocument> documents = new ArrayList<>(seqNos.length);
        WireReader response = sendRequest(
                SearchMessage.READ_SOURCES,
                closedCopy,
                request -> request.writeCollection(
                        Arrays.stream(seqNos).boxed().toList(), (seqNo, writer) -> writer.writeVarLong(seqNo)));
        while (response.hasRemaining()) {
            documents.add(decodeDocument(seqNos[documents.size()], response));
        }
        return documents;
    }

    /**
     * Returns the first batch that ends at or after {@code seqNo}, or null. Blocks. Throws status 404 if the shard may have dropped a
     * version that was live at {@code oldestViewSeqNo} or later.
     */
    @Nullable
    Batch loadBatch(LocalCopy closedCopy, long seqNo, long oldestViewSeqNo) {
        WireReader response = sendRequest(
                SearchMessage.READ_BATCH,
                closedCopy,
                request -> request.writeVarLong(seqNo).writeLong(oldestViewSeqNo));
        return response.hasRemaining() ? Batch.readFrom(response) : null;
    }

    /** Copies compact independently, so status 404 from one of them says nothing about the others. */
    private WireReader sendRequest(SearchMessage type, LocalCopy closedCopy, UnaryOperator<WireWriter> payloadWriter) {
        ShardId shardId = closedCopy.shardId();
        Function<String, CompletableFuture<WireReader>> read = nodeName -> type.sendRequest(
                peers,
                nodeName,
                payloadWriter.apply(new WireWriter().writeShardId(shardId).writeLong(closedCopy.historyId())),
                READ_TIMEOUT);
        try {
            return new ReadRouter(peers).routeRead(shardId, null, read).join();
        } catch (CompletionException failure) {
            ClusterMetadata metadata = peers.getMetadata();
            ShardMetadata shard = metadata.findShard(shardId);
            if (shard != null && StoreException.from(failure).getStatus() == 404) {
                for (String nodeName :
                        new CopyChooser(peers::isSilent).listCopies(metadata, shard, Preference.DEFAULT)) {
                    try {
                        return read.apply(nodeName).join();
                    } catch (CompletionException otherFailure) {
                        failure.addSuppressed(otherFailure);
                    }
                }
            }
            throw failure;
        }
    }

    /** {@code decoder} returns the work, which does not run on a search thread, because those of two nodes could wait for each other. */
    private void registerHandler(
            SearchMessage type, BiFunction<Supplier<LocalCopy>, WireReader, Supplier<WireWriter>> decoder) {
        type.registerHandler(peers, message -> {
            WireReader payload = message.getPayload();
            ShardId shardId = payload.readShardId();
            long historyId = payload.readLong();
            Supplier<WireWriter> work = decoder.apply(() -> getCopy(shardId, historyId), payload);
            message.respondWhenComplete(
                    copies.passReadBarrier(shardId).thenApplyAsync(_ -> work.get(), Thread::startVirtualThread));
        });
    }

    private LocalCopy getCopy(ShardId shardId, long historyId) {
        LocalCopy copy = copies.getCopy(shardId);
        if (copy.historyId() != historyId) {
            throw SearchContexts.createMissingError(shardId);
        }
        return copy;
    }

    private static void requireStable(LocalCopy copy, long seqNo) {
        if (seqNo > copy.history().getStableCheckpoint()) {
            throw StoreException.ofUnavailableShard("the copy of shard " + copy.shardId() + " is behind the view");
        }
    }

    private WireWriter encodeSeqNos(LocalCopy copy, List<String> ids, long maxSeqNo) {
        requireStable(copy, maxSeqNo);
        try (var _ = copy.history().acquireLease(maxSeqNo)) {
            if (copy.history().getCompactedSeqNo() > maxSeqNo) {
                throw SearchContexts.createMissingError(copy.shardId());
            }
            return new WireWriter()
                    .writeCollection(
                            Arrays.stream(indexing.findSeqNos(copy, ids, maxSeqNo))
                                    .boxed()
                                    .toList(),
                            (seqNo, writer) -> writer.writeVarLong(seqNo));
        }
    }

    private static WireWriter encodeBatch(LocalCopy copy, long seqNo, long oldestViewSeqNo) {
        requireStable(copy, seqNo);
        History history = copy.history();
        List<Batch> batches = history.readOverlappingBatches(seqNo, history.getStableCheckpoint(), 1);
        if (history.getUnreplayableSeqNo() >= 0 && history.getCompactedSeqNo() > oldestViewSeqNo) {
            throw SearchContexts.createMissingError(copy.shardId());
        }
        WireWriter writer = new WireWriter();
        batches.stream().limit(1).forEach(batch -> batch.writeTo(writer));
        return writer;
    }

    /** Encodes a non-empty prefix of {@code seqNos}. */
    private static WireWriter encodeDocuments(LocalCopy copy, List<Long> seqNos) {
        WireWriter writer = new WireWriter();
        long byteCount = 0;
        for (int index = 0; index < seqNos.size() && byteCount < MAX_RESPONSE_BYTES; index++) {
            requireStable(copy, seqNos.get(index));
            HistoryOperation stored = copy.history().readOperation(seqNos.get(index));
            if (stored == null) {
                throw SearchContexts.createMissingError(copy.shardId());
            }
            Operation operation = stored.operation();
            writer.writeString(operation.getId())
                    .writeOptionalString(operation.routing())
                    .writeLong(operation.version())
                    .writeLong(operation.previousSeqNo())
                    .writeLong(operation.requestId().high())
                    .writeLong(operation.requestId().low())
                    .writeVarInt(operation.itemIndex())
                    .writeLong(stored.term())
                    .writeByteArray(stored.source());
            byteCount += stored.source().length;
        }
        return writer;
    }

    private static StoredDocument decodeDocument(long seqNo, WireReader reader) {
        Operation operation = new Operation(
                seqNo,
                OperationType.INDEX,
                reader.readString(),
                reader.readOptionalString(),
                reader.readLong(),
                reader.readLong(),
                new RequestId(reader.readLong(), reader.readLong()),
                reader.readVarInt());
        return new StoredDocument(operation, reader.readLong(), reader.readByteArray());
    }
}
