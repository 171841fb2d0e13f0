package io.seqstore.node.catalog;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps clients from reading or writing an index until its restore is complete. */
public final class RestoreBlock {

    private RestoreBlock() {}

    public static @Nullable String findSource(IndexMetadata index) {
        return index.settings().getValues().get(IndexSettings.RESTORE_SOURCE_KEY);
    }

    public static boolean hasRestoringIndex(List<IndexMetadata> indices) {
        return indices.stream().anyMatch(index -> findSource(index) != null);
    }

    /** Returns {@code index}, or throws a status 503 error while it is being restored. */
    public static IndexMetadata requireRestored(IndexMetadata index) {
        if (findSource(index) != null) {
            throw createError(index);
        }
        return index;
    }

    public static StoreException createError(IndexMetadata index) {
        return StoreException.ofUnavailableShard("index [" + index.name()
                + "] is being restored; if that has failed, repeat the restore or delete the index");
    }
}
