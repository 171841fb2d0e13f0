package io.seqstore.controller.state;

import io.seqstore.common.Release;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.MetadataEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Completes the conversion of the indices of release 0.1.0. Each controller converts its own log, also on release 0.2.0, so
 * whatever differs from that release's conversion must be a committed change.
 */
final class ConvertedIndexPlanner {
    private static final String CONVERTED_FIELDS_JSON = "{\"upgrading\":true}";

    private ConvertedIndexPlanner() {}

    /**
     * Must precede each registration. Before the first one of a later release, it repeats each index's last mapping as a new
     * version, which tells later operations from those of release 0.1.0.
     */
    static void markReleaseMappings(MetadataEditor editor) {
        ClusterMetadata metadata = editor.getMetadata();
        if (!metadata.getNodes().stream()
                .allMatch(node -> node.descriptor().release().equals(Release.V0_1_0))) {
            return;
        }
        List<IndexMetadata> indices = new ArrayList<>();
        List<MetadataEntry> entries = new ArrayList<>();
        for (IndexMetadata index : metadata.getIndices()) {
            MetadataEntry entry = metadata.findEntry("index_fields", Long.toString(index.indexId()));
            if (entry != null && entry.json().equals(CONVERTED_FIELDS_JSON)) {
                indices.add(new IndexMetadata(
                        index.indexId(),
                        index.name(),
                        index.creationTimeMillis(),
                        index.settings(),
                        Stream.concat(
                                        index.mappings().stream(),
                                        Stream.of(index.mappings().getLast()))
                                .toList()));
                entries.add(new MetadataEntry(
                        entry.key(),
                        editor.getNextVersion(),
                        "{\"upgrading\":true,\"releaseMappingCount\":"
                                + index.mappings().size() + "}"));
            }
        }
        if (!indices.isEmpty()) {
            editor.applyEdit(new MetadataDelta(
                    metadata.getVersion(),
                    editor.getNextVersion(),
                    metadata.getClusterUuid(),
                    List.of(),
                    List.of(),
                    indices,
                    List.of(),
                    List.of(),
                    entries,
                    List.of()));
        }
    }
}
