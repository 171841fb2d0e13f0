package io.seqstore.common.metadata;

import java.util.Comparator;
import java.util.List;

/**
 * The evidence that an index was deleted on purpose: one metadata entry per recent deletion. An index that is merely
 * absent from the metadata may have been lost with it, so nodes keep its files.
 */
public final class DeletedIndices {
    private static final String KIND = "deleted_index";

    /** A node that misses more deletions keeps the files of the earlier ones for the default retention window. */
    private static final int MAX_ENTRY_COUNT = 4_096;

    private DeletedIndices() {}

    public static boolean containsIndex(ClusterMetadata metadata, long indexId) {
        return metadata.findEntry(KIND, Long.toString(indexId)) != null;
    }

    public static MetadataEntry createEntry(long indexId, long version) {
        return new MetadataEntry(new EntryKey(KIND, Long.toString(indexId)), version, "{}");
    }

    /** Returns the oldest entries beyond the limit. */
    public static List<EntryKey> listExpiredEntries(ClusterMetadata metadata) {
        return metadata.getEntries(KIND).stream()
                .sorted(Comparator.comparingLong(MetadataEntry::version).reversed())
                .skip(MAX_ENTRY_COUNT)
                .map(MetadataEntry::key)
                .toList();
    }
}
