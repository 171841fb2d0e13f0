package io.seqstore.node.snapshot;

import io.seqstore.common.Release;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.node.archive.ShardUploader;
import io.seqstore.node.catalog.lifecycle.ArchiveRelease;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.snapshot.blob.RepositoryLocations;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies one {@link ArchiveRelease}. The upload of an abandoned attempt can write blobs after that and then die, so the entry stays, and
 * is applied again, until every data node has confirmed that it uploads no more. Not thread-safe.
 */
final class ReleaseProcedure {
    private final ArchiveProcedure.Ports ports;
    private final Peers peers;
    private final ArchiveRelease release;
    private final Consumer<MetadataChange> committer;

    /** The nodes that may still upload, or null before the first check. */
    private @Nullable Set<String> pendingNames;

    /** {@link #pendingNames} and the unreachable ones among them, when the blobs were last deleted. */
    private List<Set<String>> appliedState = List.of();

    ReleaseProcedure(
            ArchiveProcedure.Ports ports, Peers peers, Consumer<MetadataChange> committer, ArchiveRelease release) {
        this.committer = committer;
        this.ports = ports;
        this.peers = peers;
        this.release = release;
    }

    /** Call it again while the metadata has the release. The files of an unregistered repository stay as they are. Blocks. */
    void advanceRelease() throws IOException {
        Set<String> uploaderNames = findUploaders(peers.getMetadata());
        List<Set<String>> state = List.of(
                uploaderNames,
                uploaderNames.stream().filter(name -> !peers.isReachable(name)).collect(Collectors.toSet()));
        if (state.equals(appliedState) && !uploaderNames.isEmpty()) {
            return;
        }
        boolean isRegistered =
                RepositoryLocations.ENTRIES.findValue(ports.fetchConfirmedMetadata(), release.repositoryName()) != null;
        if (isRegistered) {
            new ArchiveDeletion(
                            ports.openRepository(release.repositoryName()),
                            release.snapshotName(),
                            ports::fetchConfirmedMetadata)
                    .releaseSnapshot(release);
        }
        // A repetition must not delete a complete snapshot that the first application had to keep.
        ArchiveRelease remainder = isRegistered && !uploaderNames.isEmpty()
                ? ArchiveRelease.ofAttempt(
                        release.repositoryName(),
                        release.snapshotName(),
                        release.indexId(),
                        /* deletesSnapshot= */ false,
                        null)
                : null;
        if (!release.equals(remainder)) {
            committer.accept(
                    remainder != null
                            ? remainder.createChange()
                            : new MetadataChange.DeleteEntry(
                                    ArchiveRelease.ENTRIES.getKind(),
                                    release.formatEntryName(),
                                    MetadataEntry.ANY_VERSION));
        }
        appliedState = state;
    }

    /** A node of an earlier release cannot be asked. */
    private Set<String> findUploaders(ClusterMetadata metadata) {
        if (release.isArchived() || !release.ownsSnapshot()) {
            return Set.of();
        }
        Set<String> previousNames = pendingNames;
        List<String> names = metadata.getNodes().stream()
                .filter(node -> node.descriptor().hasDataRole())
                .map(NodeMetadata::name)
                .filter(name -> previousNames == null || previousNames.contains(name))
                .filter(name -> FeatureLevels.isSupportedByNode(metadata, name, Release.FEATURE_LEVEL_0_5_0))
                .toList();
        List<Boolean> answers = Futures.collectResults(
                        names,
                        name -> peers.isReachable(name)
                                ? ShardUploader.mayStillUpload(
                                        peers, name, metadata.getVersion(), release.snapshotName())
                                : CompletableFuture.completedFuture(true))
                .join();
        Set<String> uploaderNames = IntStream.range(0, names.size())
                .filter(answers::get)
                .mapToObj(names::get)
                .collect(Collectors.toSet());
        pendingNames = uploaderNames;
        return uploaderNames;
    }
}
