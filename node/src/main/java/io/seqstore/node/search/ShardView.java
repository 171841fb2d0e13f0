package io.seqstore.node.search;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.archive.ArchivedShard;
import io.seqstore.node.shard.LocalCopy;
import io.seqstore.search.fetch.StoredDocument;
import io.seqstore.search.index.SearchView;
import io.seqstore.storage.HistoryOperation;
import io.seqstore.storage.RetainedHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A view of a shard with the history that holds its sources. The view of a local copy keeps compaction from dropping them, and keeps
 * their files if the copy moves.
 */
record ShardView(
        SearchView view,
        IndexMetadata index,
        int shardNumber,
        Supplier<List<String>> indexNames,
        RetainedHistory history,
        Origin origin)
        implements AutoCloseable {
    private static final int MAX_LOADED_BYTES = 256 << 10;

    sealed interface Origin {}

    record Local(LocalCopy copy, RemoteSources remoteSources) implements Origin {}

    /** The view holds one reference to {@code shard}. */
    record Archived(ArchivedShard shard) implements Origin {}

    @Nullable
    ArchivedShard findArchive() {
        return origin instanceof Archived archived ? archived.shard : null;
    }

    /** The loader of {@link StoredDocument#loadChunk}. */
    List<StoredDocument> loadDocuments(long[] seqNos) {
        return origin instanceof Local local
                ? RemoteSources.readWithFallback(
                        () -> loadLocalDocuments(seqNos), () -> local.remoteSources.loadDocuments(local.copy, seqNos))
                : loadLocalDocuments(seqNos);
    }

    private List<StoredDocument> loadLocalDocuments(long[] seqNos) {
        List<StoredDocument> documents = new ArrayList<>(seqNos.length);
        for (HistoryOperation stored : history.readOperations(seqNos, MAX_LOADED_BYTES)) {
            if (stored == null) {
                throw StoreException.ofUnavailableShard(
                        "a copy of index [" + index.name() + "] no longer holds seqNo=" + seqNos[documents.size()]);
            }
            documents.add(new StoredDocument(stored.operation(), stored.term(), stored.source()));
        }
        return documents;
    }

    @Override
    public void close() {
        try (history) {
            view.close();
        } finally {
            if (origin instanceof Archived archived) {
                archived.shard.releaseReference();
            }
        }
    }
}
