package io.seqstore.node.admin;

import io.seqstore.common.metadata.IndexMetadata;
import java.util.Collection;

/** The {@code _shards} object of a broadcast request. Copies that are unassigned or absent count only in {@code total}, but a force merge counts each absent data node as failed. */
public record CopyCounts(int total, int successful, int failed) {
    /** An archived index has no copy to refresh, flush or merge. */
    public static int countLocalCopies(Collection<IndexMetadata> indices) {
        return countCopies(indices.stream()
                .filter(index -> index.settings().getArchive() == null)
                .toList());
    }

    public static int countCopies(Collection<IndexMetadata> indices) {
        return indices.stream()
                .mapToInt(index -> index.getShardCount() * index.settings().getCopyCount())
                .sum();
    }
}
