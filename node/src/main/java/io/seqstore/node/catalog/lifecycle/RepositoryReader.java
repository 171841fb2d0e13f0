package io.seqstore.node.catalog.lifecycle;

import io.seqstore.common.metadata.ClusterMetadata;
import java.util.List;
import java.util.Optional;

/** What lifecycle policies read from repositories. Each read throws if the repository fails, and can block without a limit. */
public interface RepositoryReader {
    /** Describes the latest snapshot of the snapshot policy, if it has a successful one. */
    Optional<SnapshotEvidence> findEvidence(String policyName);

    /** Returns values that change whenever {@link #findEvidence} would read another file. It reads only {@code metadata}. */
    List<String> identifyEvidenceSource(ClusterMetadata metadata, String policyName);

    void verifyRepository(String repositoryName);
}
