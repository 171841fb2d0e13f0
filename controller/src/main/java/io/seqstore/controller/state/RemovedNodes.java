package io.seqstore.controller.state;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.MetadataEntry;
import java.util.List;

/**
 * One metadata entry for each node that was removed or replaced without evidence that its process has stopped. Such a process can
 * still hold a credential lease. The owner of the lease quorum deletes the entry once it cannot.
 */
public final class RemovedNodes {
    public static final String ENTRY_KIND = "removed_node";

    /** Only a secured cluster has this entry. */
    public static final EntryKey LEASE_QUORUM_KEY = new EntryKey("credential_lease_quorum", "cluster");

    private RemovedNodes() {}

    public static List<String> listNames(ClusterMetadata metadata) {
        return metadata.getEntries(ENTRY_KIND).stream().map(MetadataEntry::name).toList();
    }

    static void recordRemoval(MetadataEditor editor, String nodeName) {
        ClusterMetadata metadata = editor.getMetadata();
        if (metadata.findEntry(LEASE_QUORUM_KEY.kind(), LEASE_QUORUM_KEY.name()) != null) {
            long version = editor.getNextVersion();
            editor.applyEdit(new MetadataDelta(
                    metadata.getVersion(),
                    version,
                    metadata.getClusterUuid(),
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of(new MetadataEntry(new EntryKey(ENTRY_KIND, nodeName), version, "{}")),
                    List.of()));
        }
    }
}
