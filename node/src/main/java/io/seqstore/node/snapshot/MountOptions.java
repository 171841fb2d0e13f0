package io.seqstore.node.snapshot;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ArchiveRequest;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.search.index.format.SegmentData;
import java.util.List;
import java.util.Map;

/**
 * What makes a restore of one index a mount. An archive snapshot is searched as it is. Any other, and one whose search index has the format of
 * another release, is restored and then archived.
 *
 * @param settings replace those in the snapshot
 * @param ignoredKeys are removed from those in the snapshot
 */
public record MountOptions(
        String repositoryName, String targetName, Map<String, String> settings, List<String> ignoredKeys) {
    void applySettings(Snapshot snapshot, Snapshot.Index source, Map<String, String> indexSettings) {
        ignoredKeys.forEach(indexSettings::remove);
        indexSettings.putAll(settings);
        if (IndexSettings.parse(indexSettings).getShardCount() != source.parseShardCount()) {
            throw StoreException.ofIllegalArgument("a mount cannot change [index.number_of_shards]");
        }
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
