package io.seqstore.node.catalog.lifecycle;

import java.util.Optional;

/** What lifecycle policies read from repositories. Each method throws if the repository fails, and can block without a limit. */
public interface RepositoryReader {
    /** Describes the latest snapshot of the snapshot policy, if it has a successful one. */
    Optional<SnapshotEvidence> findEvidence(String policyName);

    void verifyRepository(String repositoryName);
}
