package io.seqstore.node.archive;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.RemoteFile;
import io.seqstore.common.StoreException;
import io.seqstore.common.TimeBounds;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.node.snapshot.blob.BlobStore;
import io.seqstore.replication.port.FileCopyStream;
import io.seqstore.search.index.ArchivedIndex;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.format.SegmentData;
import io.seqstore.search.query.field.TimeFilter;
import io.seqstore.storage.ArchivedHistory;
import io.seqstore.storage.history.MetadataCache;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Writes the blobs of an archived shard, and reads them sequentially, past the cache. Blocks. */
public record ShardBlobs(BlobStore store, String snapshotName) {
    private static final int WINDOW_CHUNK_COUNT = 64;

    /** The slots and the buckets of an id run are read alternately. */
    private static final int WINDOW_COUNT = 2;

    /** Uploads a shard, then reads all of it back. {@code files} and {@code view} must hold its final history, through {@code checkpoint}. */
    public IndexArchive.Shard uploadShard(
            UUID blobId, FileCopyStream files, SearchView view, long historyId, long checkpoint, int featureLevel)
            throws IOException {
        AtomicReference<ChunkedBlob> data = new AtomicReference<>();
        AtomicReference<byte[]> history = new AtomicReference<>();
        store.createBlob(ArchiveKeys.getDataKey(snapshotName, blobId), output -> {
            ChunkedBlob.Writer writer = new ChunkedBlob.Writer(output);
            history.set(ArchivedHistory.writeFiles(files, writer));
            data.set(writer.finishBlob(ArchiveKeys.getDataKey(snapshotName, blobId)));
        });
        ArchivedHistory written = openHistory(requireNonNull(data.get()), requireNonNull(history.get()));
        if (Math.min(written.getStableCheckpoint(), view.getMaxSeqNo()) < checkpoint
                || written.getLiveDocumentCount() != view.getReader().numDocs()) {
            throw StoreException.ofUnavailableShard("the files have checkpoint=" + written.getStableCheckpoint()
                    + " and " + written.getLiveDocumentCount() + " documents, and the search index maxSeqNo="
                    + view.getMaxSeqNo() + " and " + view.getReader().numDocs() + " documents; expected checkpoint="
                    + checkpoint);
        }
        AtomicReference<@Nullable TimeBounds> timeBounds = new AtomicReference<>();
        view.runGuarded(() -> timeBounds.set(TimeFilter.computeBounds(view)));
        AtomicReference<IndexArchive.Shard> shard = new AtomicReference<>();
        store.createBlob(ArchiveKeys.getSearchKey(snapshotName, blobId), output -> {
            ChunkedBlob.Writer writer = new ChunkedBlob.Writer(output);
            byte[] searchIndex = ArchivedIndex.writeSegments(view, writer);
            ChunkedBlob search = writer.finishBlob(ArchiveKeys.getSearchKey(snapshotName, blobId));
            byte[] directory = new ShardDirectory(
                            blobId,
                            blobId,
                            requireNonNull(data.get()),
                            requireNonNull(history.get()),
                            search,
                            searchIndex)
                    .encodeDirectory(featureLevel);
            output.write(directory);
            shard.set(new IndexArchive.Shard(
                    blobId,
                    search.length(),
                    directory.length,
                    files.getTotalBytes() + search.length() + directory.length,
                    SegmentData.FORMAT_VERSION,
                    historyId,
                    written.getStableCheckpoint(),
                    written.getLiveDocumentCount(),
                    written.getReceivedCounts().documentCount(),
                    written.getReceivedCounts().sourceBytes(),
                    Objects.requireNonNullElse(timeBounds.get(), TimeBounds.ALL),
                    !view.getFields().untypedSegments().isEmpty()));
        });
        verifyShard(requireNonNull(shard.get()));
        return requireNonNull(shard.get());
    }

    void deleteBlobs(UUID blobId) throws IOException {
        store.deleteBlobs(ArchiveKeys.getDirectory(snapshotName), ArchiveKeys.listBlobNames(blobId));
    }

    /** Reads both blobs, and verifies every chunk, batch and id bucket. */
    public void verifyShard(IndexArchive.Shard shard) throws IOException {
        ShardDirectory directory = ShardDirectory.readDirectory(store, snapshotName, shard);
        openHistory(directory.data(), directory.history()).verifyFiles();
        ChunkedBlob search = directory.search();
        for (int chunk = 0; chunk < search.getChunkCount(); chunk += WINDOW_CHUNK_COUNT) {
            var _ = search.readChunks(store, chunk, Math.min(search.getChunkCount(), chunk + WINDOW_CHUNK_COUNT));
        }
    }

    /** Needs no search index, and so works with an archive of any release. */
    public ArchivedHistory openHistory(IndexArchive.Shard shard) throws IOException {
        ShardDirectory directory = ShardDirectory.readDirectory(store, snapshotName, shard);
        return openHistory(directory.data(), directory.history());
    }

    private ArchivedHistory openHistory(ChunkedBlob data, byte[] description) throws IOException {
        return new ArchivedHistory(description, new SequentialReader(data), new MetadataCache(0), () -> {});
    }

    private final class SequentialReader implements RemoteFile {
        private final ChunkedBlob blob;

        /** By first chunk, least recently used first. */
        private final LinkedHashMap<Integer, byte[]> windows = new LinkedHashMap<>();

        SequentialReader(ChunkedBlob blob) {
            this.blob = blob;
        }

        @Override
        public synchronized byte[] readRange(long offset, int length) {
            blob.requireRange(offset, length);
            byte[] bytes = new byte[length];
            for (int copied = 0; copied < length; ) {
                int startChunk =
                        (int) ((offset + copied) / ChunkedBlob.CHUNK_BYTES) / WINDOW_CHUNK_COUNT * WINDOW_CHUNK_COUNT;
                byte[] window = loadWindow(startChunk);
                int start = (int) (offset + copied - blob.getOffset(startChunk));
                int count = Math.min(length - copied, window.length - start);
                System.arraycopy(window, start, bytes, copied, count);
                copied += count;
            }
            return bytes;
        }

        private byte[] loadWindow(int startChunk) {
            byte[] window = windows.get(startChunk);
            if (window == null) {
                if (windows.size() == WINDOW_COUNT) {
                    windows.pollFirstEntry();
                }
                try {
                    window = blob.readChunks(
                            store, startChunk, Math.min(blob.getChunkCount(), startChunk + WINDOW_CHUNK_COUNT));
                } catch (IOException e) {
                    throw StoreReads.createError(store.getLocation(), e.toString());
                }
            }
            windows.putLast(startChunk, window);
            return window;
        }

        @Override
        public void prefetchRange(long offset, int length) {}
    }
}
