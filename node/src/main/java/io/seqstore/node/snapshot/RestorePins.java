package io.seqstore.node.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.StoreException;
import java.io.IOException;
import java.util.List;
import java.util.UUID;

/**
 * An empty blob for each unfinished restore of one snapshot. Unlike the lock of a restore, it outlives the coordinating process and an
 * outage of the store. Blocks.
 */
public record RestorePins(Repository repository, String snapshotName) {
    private static final String DIRECTORY = "restores";

    /** Returns false if the access to the store is read-only. */
    public boolean tryCreatePin(String clusterUuid, String restoreId) throws IOException {
        return repository.callBlocking(() -> {
            repository.getStore().createDirectory(DIRECTORY);
            return repository
                    .getStore()
                    .tryCreateEmptyBlob(DIRECTORY + "/" + getPrefix() + clusterUuid + "." + restoreId);
        });
    }

    public void deletePin(String restoreId) throws IOException {
        deleteNames("." + restoreId);
    }

    void deletePins() throws IOException {
        deleteNames("");
    }

    /** The metadata decides for the cluster {@code clusterUuid}, whose pins can outlive its restores. */
    void requireNoOtherCluster(String clusterUuid) throws IOException {
        for (String name : listNames()) {
            String owner = name.substring(getPrefix().length(), name.lastIndexOf('.'));
            if (!owner.equals(clusterUuid)) {
                throw new StoreException(
                        503,
                        "concurrent_snapshot_execution_exception",
                        "snapshot [" + snapshotName + "] is being restored by the cluster with uuid [" + owner
                                + "]; complete the restore, delete its indices, or set accept_data_loss=true if the cluster no longer exists");
            }
        }
    }

    /** Writes nothing if there is no such pin, so it also works in a read-only store. */
    private void deleteNames(String suffix) throws IOException {
        List<String> names =
                listNames().stream().filter(name -> name.endsWith(suffix)).toList();
        if (!names.isEmpty()) {
            repository.runBlocking(() -> repository.getStore().deleteBlobs(DIRECTORY, names));
        }
    }

    private List<String> listNames() throws IOException {
        return repository.callBlocking(() -> repository.getStore().listNamesTwice(DIRECTORY)).stream()
                .filter(name -> name.startsWith(getPrefix()))
                .toList();
    }

    /** The name itself could make a file name too long. */
    private String getPrefix() {
        return UUID.nameUUIDFromBytes(snapshotName.getBytes(UTF_8)) + ".";
    }
}
