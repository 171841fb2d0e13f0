package io.seqstore.node.catalog;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexMetadata;
import org.jspecify.annotations.Nullable;

/** Keeps clients from reading or writing an index until its restore is complete. */
public final class RestoreBlock {
    /** An index setting that names the snapshot and its index during a restore. */
    public static final String SETTING_KEY = "index.restore.source";

    private RestoreBlock() {}

    public static @Nullable String findSource(IndexMetadata index) {
        return index.settings().getValues().get(SETTING_KEY);
    }

    /** Returns {@code index}, or throws a status 503 error while it is being restored. */
    public static IndexMetadata requireRestored(IndexMetadata index) {
        if (findSource(index) != null) {
            throw StoreException.ofUnavailableShard("index [" + index.name()
                    + "] is being restored; if that was interrupted, repeat the restore or delete the index");
        }
        return index;
    }
}
