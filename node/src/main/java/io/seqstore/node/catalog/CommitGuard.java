package io.seqstore.node.catalog;

import io.seqstore.common.metadata.ClusterMetadata;

/** The credential on whose behalf metadata is changed. */
public interface CommitGuard {
    /** Bound on the thread that handles a request. It is unbound for a node's own changes. */
    ScopedValue<CommitGuard> CURRENT = ScopedValue.newInstance();

    /** Throws unless the credential has the same privileges in {@code metadata} as when the request was authorized. */
    void requireValid(ClusterMetadata metadata);
}
