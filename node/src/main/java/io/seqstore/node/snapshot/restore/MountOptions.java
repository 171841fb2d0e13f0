package io.seqstore.node.snapshot.restore;

import io.seqstore.common.metadata.ArchiveRequest;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.node.snapshot.Snapshot;
import io.seqstore.search.index.format.SegmentData;
import java.util.List;
import java.util.Map;

/**
 * What makes a restore of one index a mount. An archive snapshot is searched as it is. Any other, and one whose search index has the format of
 * another release, is restored and then archived.
 */
public record MountOptions(String repositoryName, String targetName) {
    void applySettings(Snapshot snapshot, Snapshot.Index source, Map<String, String> indexSettings) {
        List<IndexArchive.Shard> shards = source.listArchivedShards();
        if (!shards.isEmpty()
                && shards.stream().allMatch(shard -> shard.searchFormatVersion() == SegmentData.FORMAT_VERSION)) {
            indexSettings.put(
                    IndexArchive.SETTING_KEY,
                    new IndexArchive(repositoryName, snapshot.name(), /* ownsSnapshot= */ false, shards)
                            .formatSetting());
        } else {
            indexSettings.put(
                    ArchiveRequest.SETTING_KEY,
                    new ArchiveRequest(repositoryName, /* forcesMerge= */ true, /* isMount= */ true, null, null)
                            .formatSetting());
        }
    }
}
