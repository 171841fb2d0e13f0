package io.seqstore.node.catalog.lifecycle;

import io.seqstore.common.Json;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.node.catalog.transaction.EntryType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records that an index no longer uses an archive snapshot, until the repository has been told. Only such a record, and never the absence of an
 * index, lets the cluster delete an archive by itself, so a loss of metadata deletes none.
 *
 * @param deletesSnapshot if false, only an attempt that is incomplete or {@linkplain #isRedundant redundant} is deleted
 * @param ownsSnapshot if false, the index was a mount, and deletes the snapshot only if the owner's deletion had to leave it
 * @param isArchived whether the snapshot was the content of the index, and so is complete. Release 0.4.0 omits and ignores it.
 * @param retainedHistoryIds of the shards of an index that has begun another attempt, or null. Release 0.4.0 omits and ignores it.
 */
public record ArchiveRelease(
        String repositoryName,
        String snapshotName,
        long indexId,
        boolean deletesSnapshot,
        boolean ownsSnapshot,
        boolean isArchived,
        @Nullable List<Long> retainedHistoryIds) {
    public static final EntryType<ArchiveRelease> ENTRIES = new EntryType<>("archive_release", ArchiveRelease.class);

    public static ArchiveRelease ofAttempt(
            String repositoryName,
            String snapshotName,
            long indexId,
            boolean deletesSnapshot,
            @Nullable List<Long> retainedHistoryIds) {
        return new ArchiveRelease(
                repositoryName,
                snapshotName,
                indexId,
                deletesSnapshot,
                /* ownsSnapshot= */ true,
                /* isArchived= */ false,
                retainedHistoryIds);
    }

    /** Returns whether the index still had the content of {@code shards}. The snapshot of a replaced history can be the only copy of acknowledged writes. */
    public boolean isRedundant(List<IndexArchive.Shard> shards) {
        return shards.stream().map(IndexArchive.Shard::historyId).toList().equals(retainedHistoryIds);
    }

    public String formatEntryName() {
        return snapshotName + "/" + indexId;
    }

    public MetadataChange createChange() {
        return new MetadataChange.PutEntry(
                ENTRIES.getKind(),
                formatEntryName(),
                Json.MAPPER.valueToTree(this).toString(),
                MetadataEntry.ANY_VERSION);
    }
}
