package io.seqstore.node.snapshot;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.catalog.transaction.EntryType;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.snapshot.blob.BlobStore;
import io.seqstore.node.snapshot.blob.BlobStores;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Binds a registered repository to one directory, so that a node without the mount cannot write a snapshot to its own disk. */
final class RepositoryIdentities {
    /** By repository name. A repository of an earlier release has none until its next snapshot. */
    static final EntryType<Identity> ENTRIES = new EntryType<>("snapshot_repository_id", Identity.class);

    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(5);

    /** Release 0.3.0 sends this text too, with the error type of every other verification. */
    private static final String LOCAL_LOCK_REASON =
            "does not share file locks between nodes; mount it without nolock or local_lock";

    record Identity(String id) {}

    private final Peers peers;

    RepositoryIdentities(Peers peers, BlobStores stores) {
        this.peers = peers;
        peers.registerHandler(MessageTypes.VERIFY_REPOSITORY, request -> {
            String location = request.readString();
            String id = request.readString();
            boolean isLocked = request.readBoolean();
            return CompletableFuture.supplyAsync(
                    () -> SnapshotService.callRepository(() -> {
                        Repository repository = new Repository(stores.openStore(location));
                        repository.verifyId(id);
                        try (BlobStore.Lock lock = isLocked ? repository.tryAcquireLock() : null) {
                            // A lock that this node holds for a snapshot or a deletion should have excluded the sender.
                            if (lock != null || (isLocked && repository.isLockedByThisProcess())) {
                                throw new StoreException(
                                        500,
                                        "repository_verification_exception",
                                        "location [" + location + "] " + LOCAL_LOCK_REASON);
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
        String id = repository.initializeId();
        try (BlobStore.Lock lock = repository.tryAcquireLock()) {
            // A silent node is checked when it coordinates a snapshot, or writes a file of one.
            verifyPeers(repository, id, lock != null, error -> error.getStatus() < 503);
        }
        return new Identity(id);
    }

    /** Fails if the lock of {@code repository}, which the caller holds, does not exclude a running data node. Blocks. */
    void verifyExclusion(Repository repository) throws IOException {
        String id = repository.findId();
        if (id != null) {
            verifyPeers(repository, id, true, error -> error.getReason().endsWith(LOCAL_LOCK_REASON));
        }
    }

    private void verifyPeers(Repository repository, String id, boolean isLocked, Predicate<StoreException> isRefusal) {
        Futures.collectResults(
                        peers.getMetadata().getNodes().stream()
                                .filter(node -> node.descriptor().hasDataRole())
                                .map(NodeMetadata::name)
                                .filter(name -> peers.isReachable(name) && !name.equals(peers.getLocalNodeName()))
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
                                    if (error != null && isRefusal.test(error)) {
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
