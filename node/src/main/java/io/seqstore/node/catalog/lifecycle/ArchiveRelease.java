package io.seqstore.node.catalog.lifecycle;

import io.seqstore.common.Json;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.node.catalog.transaction.EntryType;

/**
 * Records that an index no longer uses an archive snapshot, until the repository has been told. Only such a record, and never the absence of an
 * index, lets the cluster delete an archive by itself, so a loss of metadata deletes none.
 *
 * @param deletesSnapshot if false, only an upload that never completed is deleted
 * @param ownsSnapshot if false, the index was a mount, and deletes the snapshot only if the owner's deletion had to leave it
 */
public record ArchiveRelease(
        String repositoryName, String snapshotName, long indexId, boolean deletesSnapshot, boolean ownsSnapshot) {
    public static final EntryType<ArchiveRelease> ENTRIES = new EntryType<>("archive_release", ArchiveRelease.class);

    public String formatEntryName() {
        return snapshotName + "/" + indexId;
    }

    MetadataChange createChange() {
        return new MetadataChange.PutEntry(
                ENTRIES.getKind(),
                formatEntryName(),
                Json.MAPPER.valueToTree(this).toString(),
                MetadataEntry.ANY_VERSION);
    }
}
