package io.seqstore.node.search;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.shard.LocalCopy;
import io.seqstore.search.fetch.StoredDocument;
import io.seqstore.search.index.SearchView;
import io.seqstore.storage.RetainedHistory;
import io.seqstore.storage.StoredOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** A view of a local copy with the history that holds its sources. The open view keeps compaction from dropping them, and keeps their files if the copy moves. */
record ShardView(
        SearchView view,
        IndexMetadata index,
        Supplier<List<String>> indexNames,
        LocalCopy copy,
        RetainedHistory history,
        RemoteSources remoteSources)
        implements AutoCloseable {
    List<StoredDocument> loadDocuments(long[] seqNos) {
        return RemoteSources.readWithFallback(
                () -> loadLocalDocuments(seqNos), () -> remoteSources.loadDocuments(copy, seqNos));
    }

    private List<StoredDocument> loadLocalDocuments(long[] seqNos) {
        List<StoredDocument> documents = new ArrayList<>(seqNos.length);
        for (StoredOperation stored : history.readOperations(seqNos)) {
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
        }
    }
}
