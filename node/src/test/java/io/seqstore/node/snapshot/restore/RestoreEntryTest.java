package io.seqstore.node.snapshot.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.node.catalog.lifecycle.ModelCatalog;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreEntryTest {
    private final ModelCatalog catalog = new ModelCatalog();

    @Test
    void protectsItsSnapshotUntilAnotherNodeAdoptsIt() {
        RestoreEntry entry = new RestoreEntry(
                new RestoreRequest("backups", "first", "uuid", List.of(0), null, true, null, null),
                "paused",
                /* isCreating= */ true);
        commitChanges(List.of(RestoreEntry.ENTRIES.createChange(catalog.getMetadata(), "id", entry)));
        assertThat(entry.isProtecting(catalog.getMetadata(), "id")).isTrue();
        assertThat(RestorePlan.listRequiredUuids(catalog.getMetadata())).containsExactly("uuid");

        commitChanges(RestoreEntry.planAdoption(catalog.getMetadata(), "id", "other"));
        assertThat(entry.isProtecting(catalog.getMetadata(), "id")).isFalse();

        commitChanges(RestoreEntry.planRemoval(catalog.getMetadata(), "id"));
        assertThat(entry.isProtecting(catalog.getMetadata(), "id")).isFalse();
        assertThat(RestorePlan.listRequiredUuids(catalog.getMetadata())).isEmpty();
    }

    private void commitChanges(List<MetadataChange> changes) {
        catalog.commitPlan(null, planner -> changes.forEach(planner::addChange));
    }
}
