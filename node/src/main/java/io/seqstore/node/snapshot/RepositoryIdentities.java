package io.seqstore.node.snapshot;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.catalog.EntryType;
import io.seqstore.node.shard.Futures;
import io.seqstore.node.shard.MessageTypes;
import io.seqstore.node.shard.Peers;
import io.seqstore.storage.io.DirectoryLock;
import io.seqstore.transport.Lane;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Binds a registered repository to one directory, so that a node without the mount cannot write a snapshot to its own disk. */
final class RepositoryIdentities {
    /** By repository name. A repository of an earlier release has none until its next snapshot. */
    static final EntryType<Identity> ENTRIES = new EntryType<>("snapshot_repository_id", Identity.class);

    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(5);

    record Identity(String id) {}

    private final Peers peers;

    RepositoryIdentities(Peers peers, List<Path> allowedRoots) {
        this.peers = peers;
        peers.registerHandler(MessageTypes.VERIFY_REPOSITORY, request -> {
            String location = request.readString();
            String id = request.readString();
            boolean isLocked = request.readBoolean();
            return CompletableFuture.supplyAsync(
                    () -> SnapshotService.callRepository(() -> {
                        Repository repository = Repository.open(allowedRoots, location);
                        repository.verifyId(id);
                        try (DirectoryLock lock = isLocked ? repository.tryAcquireLock() : null) {
                            if (lock != null) {
                                throw new StoreException(
                                        500,
                                        "repository_verification_exception",
                                        "location [" + location
                                                + "] does not share file locks between nodes; mount it without nolock or local_lock");
                            }
                        }
                        return new WireWriter();
                    }),
                    Thread::startVirtualThread);
        });
    }

    static @Nullable String findId(ClusterMetadata metadata, String repositoryName) {
        Identity identity = ENTRIES.findValue(metadata, repositoryName);
        return identity == null ? null : identity.id;
    }

    /** Returns the identity to store. Fails if a data node sees another directory or other locks. Blocks. */
    Identity createIdentity(Repository repository) throws IOException {
        ClusterMetadata metadata = peers.getMetadata();
        String id = repository.initializeId();
        try (DirectoryLock lock = repository.tryAcquireLock()) {
            verifyPeers(metadata, repository, id, lock != null);
        }
        return new Identity(id);
    }

    private void verifyPeers(ClusterMetadata metadata, Repository repository, String id, boolean isLocked) {
        Futures.collectResults(
                        metadata.getNodes().stream()
                                .filter(node -> node.descriptor().hasDataRole())
                                .map(NodeMetadata::name)
                                .filter(peers::isReachable)
                                .toList(),
                        nodeName -> peers.sendRequest(
                                        nodeName,
                                        Lane.SEARCH,
                                        MessageTypes.VERIFY_REPOSITORY,
                                        new WireWriter()
                                                .writeString(repository.getLocation())
                                                .writeString(id)
                                                .writeBoolean(isLocked),
                                        PEER_TIMEOUT)
                                .handle((_, failure) -> {
                                    StoreException error = failure == null ? null : StoreException.from(failure);
                                    // A silent node is checked when it coordinates a snapshot, or writes a file of one.
                                    if (error != null && error.getStatus() < 503) {
                                        throw new StoreException(
                                                error.getStatus(),
                                                error.getType(),
                                                "on node [" + nodeName + "], " + error.getReason());
                                    }
                                    return nodeName;
                                }))
                .join();
    }
}
