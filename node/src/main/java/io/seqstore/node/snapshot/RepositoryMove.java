package io.seqstore.node.snapshot;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.IndexMetadata;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;

/** Checks that the new location of a repository has the archives of its indices. A copy has the same id before it has those. */
final class RepositoryMove {
    private static final int CONCURRENT_CHECK_COUNT = 8;

    private final String repositoryName;
    private final Repository target;
    private final Set<String> verifiedNames = ConcurrentHashMap.newKeySet();

    RepositoryMove(String repositoryName, Repository target) {
        this.repositoryName = repositoryName;
        this.target = target;
    }

    /** Throws status 400 if an archive is incomplete there. A repetition checks only new archives. Blocks. */
    void requireArchives(ClusterMetadata metadata) {
        metadata.getIndices().stream()
                .filter(index -> {
                    IndexArchive archive = index.settings().getArchive();
                    return archive != null
                            && archive.repositoryName().equals(repositoryName)
                            && !verifiedNames.contains(archive.snapshotName());
                })
                .gather(Gatherers.mapConcurrent(CONCURRENT_CHECK_COUNT, this::verifyArchive))
                .forEach(verifiedNames::add);
    }

    /** Returns the name of the snapshot. */
    private String verifyArchive(IndexMetadata index) {
        IndexArchive archive = requireNonNull(index.settings().getArchive());
        ArchiveSnapshot snapshot = new ArchiveSnapshot(target, archive.snapshotName());
        if (!SnapshotService.callRepository(
                () -> snapshot.findDescription() != null && snapshot.containsShards(archive.shards()))) {
            throw new StoreException(
                    400,
                    "repository_conflict_exception",
                    "location [" + target.getLocation() + "] lacks all or part of snapshot [" + snapshot.name()
                            + "], which holds index [" + index.name() + "]; complete the copy, and repeat the request");
        }
        return snapshot.name();
    }
}
