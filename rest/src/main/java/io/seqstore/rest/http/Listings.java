package io.seqstore.rest.http;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import java.util.concurrent.CompletionException;

/** Chooses the metadata for a response that only lists it, so that no shard would notice that it is stale. */
public final class Listings {
    public static final String LOCAL_PARAMETER = "local";

    private Listings() {}

    /** Returns confirmed metadata, or with {@code local=true} this node's own. Otherwise throws status 503. Blocks. */
    public static ClusterMetadata fetchMetadata(MetadataAccess metadataAccess, RestRequest request) {
        ClusterMetadata local = metadataAccess.getMetadata();
        // A node that has received no metadata would list an empty cluster.
        if (local.getVersion() == 0) {
            return metadataAccess.fetchConfirmedMetadata().join();
        }
        if (request.getBooleanParameter(LOCAL_PARAMETER, false)) {
            return local;
        }
        try {
            return metadataAccess.fetchConfirmedMetadata().join();
        } catch (CompletionException failure) {
            StoreException cause = StoreException.from(failure);
            throw new StoreException(
                    cause.getStatus(),
                    cause.getType(),
                    cause.getReason() + "; [local=true] lists this node's metadata, which can be stale",
                    cause);
        }
    }
}
