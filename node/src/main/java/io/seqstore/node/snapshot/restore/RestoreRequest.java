package io.seqstore.node.snapshot.restore;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.seqstore.node.snapshot.Repository;
import io.seqstore.node.snapshot.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An authorized restore, in a form that is small enough for the cluster metadata.
 *
 * @param indexNumbers the positions in {@link Snapshot#indices} of the indices to restore
 */
public record RestoreRequest(
        String repositoryName,
        String snapshotName,
        String snapshotUuid,
        List<Integer> indexNumbers,
        IndexRenaming renaming,
        boolean includeAliases,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable MountOptions mount,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SettingChanges settingChanges) {

    /** Throws status 404 if {@code snapshot} has replaced the one of this request. */
    public RestorePlan createPlan(Snapshot snapshot, boolean includeGlobalState) {
        if (!snapshot.uuid().equals(snapshotUuid)) {
            throw Repository.createMissingError(snapshotName);
        }
        Map<String, String> targetNames = new TreeMap<>();
        for (int number : indexNumbers) {
            String name = snapshot.indices().get(number).name();
            targetNames.put(name, mount != null ? mount.targetName() : renaming.renameIndex(name));
        }
        return new RestorePlan(snapshot, targetNames, includeAliases, includeGlobalState, mount, settingChanges);
    }
}
