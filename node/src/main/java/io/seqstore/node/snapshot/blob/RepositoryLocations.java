package io.seqstore.node.snapshot.blob;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.node.catalog.transaction.EntryType;

/** The registered repositories. */
public final class RepositoryLocations {
    /** By repository name, the text from which {@link BlobStores#openStore} opens it. */
    public static final EntryType<String> ENTRIES = new EntryType<>("snapshot_repository", String.class);

    private RepositoryLocations() {}

    /** Throws status 404 unless {@code repositoryName} is registered. */
    public static String getLocation(ClusterMetadata metadata, String repositoryName) {
        String location = ENTRIES.findValue(metadata, repositoryName);
        if (location == null) {
            throw createMissingError(repositoryName);
        }
        return location;
    }

    public static StoreException createMissingError(String repositoryName) {
        return new StoreException(
                404, "repository_missing_exception", "repository [" + repositoryName + "] is missing");
    }
}
