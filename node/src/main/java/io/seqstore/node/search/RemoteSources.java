package io.seqstore.node.search;

import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.read.ReadRouter;
import io.seqstore.node.shard.LocalCopies;
import io.seqstore.node.shard.LocalCopy;
import io.seqstore.node.shard.Peers;
import io.seqstore.search.fetch.StoredDocument;
import io.seqstore.storage.StoredOperation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Reads the hits of a view from another copy once its own has closed, as after a move. A stable sequence number names the
 * same operation on all copies with the same {@code historyId}. Thread-safe.
 */
final class RemoteSources {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_RESPONSE_BYTES = 1 << 20;

    private final Peers peers;
    private final LocalCopies copies;

    RemoteSources(Peers peers, LocalCopies copies) {
        this.peers = peers;
        this.copies = copies;
        SearchMessage.READ_SOURCES.registerHandler(peers, message -> {
            WireReader payload = message.getPayload();
            ShardId shardId = payload.readShardId();
            long historyId = payload.readLong();
            List<Long> seqNos = payload.readList(WireReader::readVarLong);
            // Not on a search thread, because those of two nodes could wait for each other.
            message.respondWhenComplete(copies.passReadBarrier(shardId)
                    .thenApplyAsync(_ -> encodeDocuments(shardId, historyId, seqNos), Thread::startVirtualThread));
        });
    }

    /** Blocks. Throws status 404 if the shard no longer has one of the operations. */
    List<StoredDocument> loadDocuments(ShardId shardId, long historyId, long[] seqNos) {
        if (FeatureLevels.getClusterLevel(peers.getMetadata()) < Release.FEATURE_LEVEL_0_3_0) {
            throw SearchContexts.createMissingError(shardId);
        }
        List<StoredDocument> documents = new ArrayList<>(seqNos.length);
        while (documents.size() < seqNos.length) {
            List<Long> remaining = Arrays.stream(seqNos, documents.size(), seqNos.length)
                    .boxed()
                    .toList();
            WireReader response = new ReadRouter(peers)
                    .routeRead(
                            shardId,
                            null,
                            nodeName -> SearchMessage.READ_SOURCES.sendRequest(
                                    peers,
                                    nodeName,
                                    new WireWriter()
                                            .writeShardId(shardId)
                                            .writeLong(historyId)
                                            .writeCollection(remaining, (seqNo, writer) -> writer.writeVarLong(seqNo)),
                                    READ_TIMEOUT))
                    .join();
            while (response.hasRemaining()) {
                documents.add(decodeDocument(seqNos[documents.size()], response));
            }
        }
        return documents;
    }

    /** Encodes a non-empty prefix of {@code seqNos}. */
    private WireWriter encodeDocuments(ShardId shardId, long historyId, List<Long> seqNos) {
        LocalCopy copy = copies.getCopy(shardId);
        WireWriter writer = new WireWriter();
        long byteCount = 0;
        for (int index = 0; index < seqNos.size() && byteCount < MAX_RESPONSE_BYTES; index++) {
            StoredOperation stored =
                    copy.historyId() == historyId ? copy.history().readOperation(seqNos.get(index)) : null;
            if (stored == null) {
                throw copy.historyId() == historyId
                                && seqNos.get(index) > copy.history().getStableCheckpoint()
                        ? StoreException.ofUnavailableShard("the copy of shard " + shardId + " is behind the view")
                        : SearchContexts.createMissingError(shardId);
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
