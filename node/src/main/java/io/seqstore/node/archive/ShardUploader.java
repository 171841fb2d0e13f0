package io.seqstore.node.archive;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.Json;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ArchiveRequest;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.ControllerClient;
import io.seqstore.node.concurrent.BoundedExecutors;
import io.seqstore.node.indexing.IndexingService;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.shard.LocalCopies;
import io.seqstore.node.shard.LocalCopy;
import io.seqstore.node.snapshot.blob.BlobStore;
import io.seqstore.node.snapshot.blob.BlobStores;
import io.seqstore.node.snapshot.blob.RepositoryLocations;
import io.seqstore.replication.port.CopyStatus;
import io.seqstore.replication.port.FileCopyStream;
import io.seqstore.replication.primary.WriteBlock;
import io.seqstore.search.index.SearchView;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Uploads the shards whose primary is on this node. Thread-safe. */
public final class ShardUploader {
    private static final Duration METADATA_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration UPLOAD_TIMEOUT = Duration.ofHours(24);

    /** An upload also merges and compacts, so more would take processors from writes. */
    private static final int CONCURRENT_UPLOAD_COUNT = 1;

    private record Upload(ShardId shardId, String snapshotName) {}

    private final ControllerClient controller;
    private final LocalCopies copies;
    private final IndexingService indexing;
    private final BlobStores stores;

    /** By repository, so that a hung store delays no other. */
    private final Map<String, Executor> executors = new ConcurrentHashMap<>();

    /** A coordinator that has lost its connection asks again. */
    private final Map<Upload, CompletableFuture<IndexArchive.Shard>> runningUploads = new ConcurrentHashMap<>();

    public ShardUploader(ControllerClient controller, LocalCopies copies, IndexingService indexing, BlobStores stores) {
        this.controller = controller;
        this.copies = copies;
        this.indexing = indexing;
        this.stores = stores;
    }

    public void registerHandler(Peers peers) {
        peers.registerHandler(MessageTypes.ARCHIVE_SHARD, request -> {
            long metadataVersion = request.readVarLong();
            Upload upload = new Upload(request.readShardId(), request.readString());
            return controller
                    .waitForMetadata(metadata -> metadata.getVersion() >= metadataVersion, METADATA_TIMEOUT)
                    .thenCompose(metadata -> startUpload(upload, getRequest(metadata, upload)))
                    .thenApply(shard -> new WireWriter()
                            .writeString(Json.MAPPER.valueToTree(shard).toString()));
        });
        peers.registerHandler(MessageTypes.HAS_ARCHIVE_UPLOAD, request -> {
            long metadataVersion = request.readVarLong();
            String snapshotName = request.readString();
            return controller
                    .waitForMetadata(metadata -> metadata.getVersion() >= metadataVersion, METADATA_TIMEOUT)
                    .thenApply(_ -> new WireWriter()
                            .writeBoolean(runningUploads.keySet().stream()
                                    .anyMatch(upload -> upload.snapshotName.equals(snapshotName))));
        });
    }

    /**
     * Completes with false only if the node writes no more blobs of {@code snapshotName}.
     *
     * @param metadataVersion no longer has the attempt that names {@code snapshotName}
     */
    public static CompletableFuture<Boolean> mayStillUpload(
            Peers peers, String nodeName, long metadataVersion, String snapshotName) {
        WireWriter request = new WireWriter().writeVarLong(metadataVersion).writeString(snapshotName);
        return peers.sendRequest(nodeName, Lane.SEARCH, MessageTypes.HAS_ARCHIVE_UPLOAD, request, METADATA_TIMEOUT)
                .handle((response, failure) -> failure != null || response.readBoolean());
    }

    /** @param metadataVersion has the attempt that names {@code snapshotName} */
    public static CompletableFuture<IndexArchive.Shard> requestUpload(
            Peers peers, String nodeName, long metadataVersion, ShardId shardId, String snapshotName) {
        WireWriter request = new WireWriter()
                .writeVarLong(metadataVersion)
                .writeShardId(shardId)
                .writeString(snapshotName);
        return peers.sendRequest(nodeName, Lane.SEARCH, MessageTypes.ARCHIVE_SHARD, request, UPLOAD_TIMEOUT)
                .thenApply(response -> {
                    try {
                        return Json.MAPPER
                                .readerFor(IndexArchive.Shard.class)
                                .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                                .readValue(response.readString());
                    } catch (JsonProcessingException e) {
                        throw new UncheckedIOException(e);
                    }
                });
    }

    private CompletableFuture<IndexArchive.Shard> startUpload(Upload upload, ArchiveRequest request) {
        Executor executor = executors.computeIfAbsent(
                request.repositoryName(),
                _ -> BoundedExecutors.createExecutor("archive-upload", CONCURRENT_UPLOAD_COUNT));
        CompletableFuture<IndexArchive.Shard> result = runningUploads.computeIfAbsent(
                upload,
                _ -> CompletableFuture.supplyAsync(
                        () -> {
                            try {
                                return uploadShard(upload);
                            } catch (IOException e) {
                                throw new StoreException(503, "repository_exception", e.toString());
                            }
                        },
                        executor));
        return result.whenComplete((_, _) -> runningUploads.remove(upload, result));
    }

    private IndexArchive.Shard uploadShard(Upload upload) throws IOException {
        ShardId shardId = upload.shardId;
        ClusterMetadata metadata = controller.getMetadata();
        ArchiveRequest request = getRequest(metadata, upload);
        BlobStore store = stores.openStore(RepositoryLocations.getLocation(metadata, request.repositoryName()));
        if (!store.hasDirectory(ArchiveKeys.getDirectory(upload.snapshotName))) {
            throw new IOException("location [" + store.getLocation() + "] is not the same directory on every node");
        }
        LocalCopy copy = copies.getCopy(shardId);
        long checkpoint = getFinalCheckpoint(metadata.getShard(shardId), copy);
        indexing.flushIndex(shardId).join();
        indexing.awaitReindexing(shardId, checkpoint).join();
        // A reindexed tail is in no segment yet.
        (request.forcesMerge() ? indexing.forceMergeIndex(shardId) : indexing.flushIndex(shardId)).join();
        copy.store().compact();
        // An archive is never compacted, so it would keep them for as long as it exists.
        long obsoleteCount = copy.store().getStatistics().obsoleteOperationCount();
        if (obsoleteCount > 0) {
            throw StoreException.ofUnavailableShard(
                    metadata.describeShard(shardId) + " still has " + obsoleteCount
                            + " operations of deleted or overwritten documents; an earlier scroll or point in time, a snapshot or an absent copy holds back its compaction");
        }
        FaultPoints.hit("archive.before_upload");
        ShardBlobs blobs = new ShardBlobs(store, upload.snapshotName);
        UUID blobId = UUID.randomUUID();
        try (SearchView view = indexing.acquireView(shardId, checkpoint, /* searching= */ false)
                        .join();
                FileCopyStream files = copy.store().openFileCopy()) {
            if (!copy.equals(copies.findCopy(shardId))) {
                throw StoreException.ofUnavailableShard(
                        "the copy of shard " + shardId + " was replaced during its upload");
            }

            IndexArchive.Shard shard = blobs.uploadShard(
                    blobId, files, view, copy.historyId(), checkpoint, FeatureLevels.getClusterLevel(metadata));
            FaultPoints.hit("archive.after_upload");
            // A release that follows this check finds the blobs, and an earlier one may have missed them.
            var _ = getRequest(controller.fetchLatestMetadata().join(), upload);
            return shard;
        } catch (IOException | RuntimeException failure) {
            try {
                // No other node has learned of blobId, so no description names it.
                blobs.deleteBlobs(blobId);
            } catch (IOException deletionFailure) {
                failure.addSuppressed(deletionFailure);
            }
            throw failure;
        }
    }

    /** Throws status 503 unless no operation can follow those that the local copy has. */
    private long getFinalCheckpoint(ShardMetadata shard, LocalCopy copy) {
        // A node queues a version for its shard threads before it publishes it, so this status follows the write block.
        copies.passReadBarrier(shard.shardId()).join();
        CopyStatus status = copies.getStatuses(List.of(shard.shardId())).join().stream()
                .findFirst()
                .orElse(null);
        if (status == null
                || status.historyId() != copy.historyId()
                || shard.primaryTerm() == 0
                || !WriteBlock.isSettled(shard, status)) {
            throw StoreException.ofUnavailableShard(
                    "the writes of shard " + shard.shardId() + " have not settled on its primary");
        }
        return status.globalCheckpoint();
    }

    private static ArchiveRequest getRequest(ClusterMetadata metadata, Upload upload) {
        ArchiveRequest request =
                metadata.getIndex(upload.shardId.indexId()).settings().getArchiveRequest();
        if (request == null
                || request.attempt() == null
                || !request.attempt().snapshotName().equals(upload.snapshotName)) {
            throw StoreException.ofUnavailableShard(
                    "the upload of snapshot [" + upload.snapshotName + "] has been abandoned");
        }
        return request;
    }
}
