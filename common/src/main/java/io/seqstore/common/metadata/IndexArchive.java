package io.seqstore.common.metadata;

import io.seqstore.common.Json;
import io.seqstore.common.ShardId;
import io.seqstore.common.TimeBounds;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Where the content of an archived index is stored. Such an index has no copies, and any data node serves it.
 *
 * @param ownsSnapshot whether a lifecycle policy created the snapshot for this index, and may delete it with the index
 * @param shards in shard order
 */
public record IndexArchive(String repositoryName, String snapshotName, boolean ownsSnapshot, List<Shard> shards) {
    /** The internal index setting whose value is this record as JSON. */
    public static final String SETTING_KEY = "index.archive.content";

    /**
     * @param blobId names the blobs of the shard
     * @param directoryOffset of the directory in the shard's search blob, which ends with it
     * @param sizeBytes of both blobs
     * @param timeBounds a search of a range of {@code @timestamp} outside them can omit the shard
     * @param hasUntypedValues whether some path is past the field limit, and would be indexed again after a mapping update
     */
    public record Shard(
            UUID blobId,
            long directoryOffset,
            int directoryLength,
            long sizeBytes,
            int searchFormatVersion,
            long historyId,
            long checkpoint,
            long documentCount,
            long receivedDocumentCount,
            long receivedBytes,
            TimeBounds timeBounds,
            boolean hasUntypedValues) {}

    public IndexArchive {
        shards = List.copyOf(shards);
    }

    /** Returns null unless the index of {@code shardId} exists and is archived. */
    public static @Nullable IndexArchive findArchive(ClusterMetadata metadata, ShardId shardId) {
        IndexMetadata index = metadata.findIndex(shardId.indexId());
        return index == null ? null : index.settings().getArchive();
    }

    public Shard getShard(ShardId shardId) {
        return shards.get(shardId.shardNumber());
    }

    public boolean hasUntypedValues() {
        return shards.stream().anyMatch(Shard::hasUntypedValues);
    }

    /** Returns the sentence that tells a client how to change the index. */
    public String describeRestore() {
        return "To change it, restore it with POST /_snapshot/" + repositoryName + "/" + snapshotName
                + "/_restore, after deleting the index or with rename_pattern";
    }

    public String formatSetting() {
        return Json.MAPPER.valueToTree(this).toString();
    }
}
