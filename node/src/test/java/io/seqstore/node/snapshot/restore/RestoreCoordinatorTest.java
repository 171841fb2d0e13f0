package io.seqstore.node.snapshot.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.settings.Settings;
import io.seqstore.node.Node;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.snapshot.SnapshotService;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RestoreCoordinatorTest {
    @Test
    void removesTheEntryOfAnAbsentCoordinatorWithoutAnIncompleteIndex(@TempDir Path directory) throws Exception {
        Settings settings = Settings.EMPTY
                .withValue("node.processors", 1)
                .withValue("path.data", directory.resolve("data"))
                .withValue("path.runtime", directory.resolve("runtime"))
                .withValue("transport.port", 0);
        RestoreEntry entry = new RestoreEntry(
                new RestoreRequest("backups", "first", "uuid", List.of(0), IndexRenaming.NONE, true, null, null),
                "absent",
                /* isCreating= */ false);
        try (Node node = Node.start(settings, null)) {
            node.joinCluster(new Endpoint("127.0.0.1", 0)).get();
            Catalog catalog = new Catalog(settings, node.getController(), node.getPeers());
            ClusterMetadata metadata = catalog.getMetadataAccess()
                    .commitChanges(latest -> List.of(RestoreEntry.ENTRIES.createChange(latest, "id", entry)));
            assertThat(RestoreEntry.ENTRIES.getValues(metadata)).containsOnlyKeys("id");

            try (SnapshotService _ = new SnapshotService(node, catalog)) {
                while (!RestoreEntry.ENTRIES.getValues(metadata).isEmpty()) {
                    Thread.sleep(20);
                    metadata = node.getController().fetchLatestMetadata().get();
                }
            }
        }
    }
}
