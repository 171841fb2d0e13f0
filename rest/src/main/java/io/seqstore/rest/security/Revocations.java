package io.seqstore.rest.security;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.EntryConditions;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.ControllerClient;
import io.seqstore.controller.state.Command;
import io.seqstore.controller.state.RemovedNodes;
import io.seqstore.node.Node;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.storage.io.LocalDisk;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import io.seqstore.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts a change of a user, role or key in force on nodes that reach no controller. A change is announced
 * to at least half of the {@link LeaseQuorum}. A node accepts stored credentials only under a lease, which it renews with the controller
 * leader or with more than half of that quorum. So it learns of the change, or its lease ends. Thread-safe.
 */
public final class Revocations {
    static final String REMOVED_NODES_STOPPED_PARAMETER = "removed_nodes_stopped";

    private static final Logger LOGGER = LoggerFactory.getLogger(Revocations.class);
    private static final String FILE_NAME = "credential.versions";
    private static final long LEADER_TIMEOUT_MILLIS = 500;
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration ANNOUNCEMENT_TIMEOUT = Duration.ofSeconds(5);
    /** Clocks run at slightly different rates. */
    private static final long LEASE_MARGIN_MILLIS = 250;

    private static final long REPAIR_RETRY_MILLIS = 1_000;

    private final MetadataAccess metadataAccess;
    private final ControllerClient controller;
    private final Transport transport;
    private final AtomicBoolean isUpdatingQuorum = new AtomicBoolean();
    private final CredentialVersions versions;
    private final CredentialLease lease = new CredentialLease(this::renewLease);

    public Revocations(Node node, MetadataAccess metadataAccess, boolean isSecured) {
        controller = node.getController();
        this.metadataAccess = metadataAccess;
        transport = node.getTransport();
        versions = new CredentialVersions(
                new LocalDisk(), node.getSettings().get(NodeSettings.PATH_DATA).resolve(FILE_NAME));
        transport.registerHandler(MessageTypes.ANNOUNCE_CREDENTIALS, message -> {
            versions.recordVersions(
                    EntryConditions.readFrom(message.getPayload()).versions());
            message.respondWhenComplete(
                    CompletableFuture.supplyAsync(this::persistVersions, Thread::startVirtualThread));
        });
        transport.registerHandler(MessageTypes.READ_CREDENTIAL_VERSIONS, message -> {
            long version = message.getPayload().readVarLong();
            Map<EntryKey, Long> changes = versions.findVersionsAfter(version);
            if (changes == null) {
                message.respondWithFailure(createUnavailableError("changes after version=" + version + " are unknown"));
            } else {
                message.respond(new EntryConditions(changes).writeTo(new WireWriter()));
            }
        });
        node.getController().addListener((metadata, delta) -> {
            versions.adoptCluster(metadata);
            if (isSecured) {
                startQuorumUpdate();
            }
            if (delta.changedEntries().stream()
                    .anyMatch(entry -> entry.key().kind().equals(Command.AcceptMetadataLoss.ENTRY_KIND))) {
                deleteRevivedEntries(isSecured);
            }
        });
    }

    /** Must be called once this process has joined the cluster. Until then it renews no lease. */
    public void startAnswering() {
        versions.startAnswering(metadataAccess.getMetadata().getVersion());
    }

    /** Completes once the node knows every revocation that has been reported as in force, or fails with status 503. */
    CompletableFuture<?> confirmLease() {
        return lease.confirmLease();
    }

    /** Throws a status 503 error if {@code metadata} lacks an announced change of an entry, or may have lost one. */
    void requireCurrent(ClusterMetadata metadata, List<EntryKey> keys) {
        if (RevivedCredentials.isCheckPending(metadata)) {
            throw createUnavailableError(
                    "metadata was lost, so only the user [admin] is accepted until enough data nodes have reported their revocations; start or remove the nodes "
                            + RevivedCredentials.listAwaitedNodes(metadata, LeaseQuorum.getQuorumOrInitial(metadata)));
        }
        for (EntryKey key : keys) {
            if (versions.lacksEvictedChanges(metadata) || versions.isOutdated(metadata, key)) {
                throw createUnavailableError(
                        "this node has not received the last change of " + key.kind() + " [" + key.name() + "]");
            }
        }
    }

    /**
     * Announces the state of {@code keys} in the local metadata, and returns the nodes that do not confirm it. Blocks.
     *
     * @param isRevocation true to return only once those accept no earlier state either, or to throw a status 503 error
     */
    List<String> announceChange(Collection<EntryKey> keys, boolean isRevocation) {
        tryUpdateQuorum();
        ClusterMetadata committed = metadataAccess.getMetadata();
        List<String> unconfirmedNames = sendAnnouncement(committed, keys);
        if (isRevocation && !unconfirmedNames.isEmpty()) {
            LeaseQuorum quorum = LeaseQuorum.findQuorum(committed);
            if (quorum == null || !quorum.enforcesAnnouncement(unconfirmedNames)) {
                List<String> removedNames = RemovedNodes.listNames(committed);
                throw createUnavailableError("the change is stored, but nodes " + unconfirmedNames
                        + " do not answer and may still accept the old credential; "
                        + (removedNames.isEmpty()
                                ? "start or remove them, and repeat it"
                                : "make sure that the removed nodes " + removedNames
                                        + " are stopped, and repeat it with [" + REMOVED_NODES_STOPPED_PARAMETER
                                        + "=true]"));
            }
            waitForLeaseExpiry();
        }
        return unconfirmedNames;
    }

    /** Records the operator's statement that no removed node runs. Blocks. */
    void declareRemovedNodesStopped() {
        metadataAccess.commitChanges(metadata -> listDeletions(metadata, RemovedNodes.ENTRY_KIND));
    }

    private static void waitForLeaseExpiry() {
        Futures.runDelayed(
                        CredentialLease.DURATION_MILLIS + LEASE_MARGIN_MILLIS,
                        () -> CompletableFuture.completedFuture(true))
                .join();
    }

    /** Returns the nodes that do not confirm it, including the removed ones that may still run. Blocks. */
    private List<String> sendAnnouncement(ClusterMetadata committed, Collection<EntryKey> keys) {
        var announcement = new EntryConditions(CredentialVersions.computeMinimumVersions(committed, keys));
        List<NodeMetadata> confirmed = Futures.collectSuccesses(
                        List.copyOf(committed.getNodes()),
                        node -> sendRequest(
                                        node,
                                        MessageTypes.ANNOUNCE_CREDENTIALS,
                                        announcement.writeTo(new WireWriter()),
                                        node.isReachable() ? ANNOUNCEMENT_TIMEOUT : PEER_TIMEOUT)
                                .thenApply(_ -> node))
                .join();
        return Stream.concat(
                        committed.getNodes().stream()
                                .filter(node -> !confirmed.contains(node))
                                .map(NodeMetadata::name),
                        RemovedNodes.listNames(committed).stream())
                .distinct()
                .toList();
    }

    /** The first reachable node follows changes of the data nodes, so that a replaced set is retired while it still runs. */
    private void startQuorumUpdate() {
        ClusterMetadata metadata = metadataAccess.getMetadata();
        boolean isResponsible = metadata.getNodes().stream()
                .filter(NodeMetadata::isReachable)
                .limit(1)
                .anyMatch(node -> node.getAddress().equals(transport.getLocalAddress()));
        if (isResponsible && isQuorumOutdated(metadata) && isUpdatingQuorum.compareAndSet(false, true)) {
            var _ = CompletableFuture.runAsync(this::tryUpdateQuorum, Thread::startVirtualThread)
                    .thenRunAsync(
                            () -> {
                                isUpdatingQuorum.set(false);
                                startQuorumUpdate();
                            },
                            CompletableFuture.delayedExecutor(REPAIR_RETRY_MILLIS, TimeUnit.MILLISECONDS));
        }
    }

    private void tryUpdateQuorum() {
        try {
            updateQuorum();
        } catch (RuntimeException failure) {
            LOGGER.warn(
                    "cannot update the credential lease quorum: {}",
                    StoreException.from(failure).getReason());
        }
    }

    private static boolean isQuorumOutdated(ClusterMetadata metadata) {
        return !new LeaseQuorum(LeaseQuorum.listEligibleNodes(metadata), List.of(), List.of())
                        .equals(LeaseQuorum.findQuorum(metadata))
                || !RemovedNodes.listNames(metadata).isEmpty()
                || RevivedCredentials.isCheckPending(metadata);
    }

    /** Advances the quorum as far as the nodes that answer allow. Blocks. */
    private void updateQuorum() {
        for (ClusterMetadata metadata = metadataAccess.getMetadata();
                isQuorumOutdated(metadata);
                metadata = metadataAccess.getMetadata()) {
            List<MetadataChange> changes = prepareQuorumStep(metadata);
            if (changes.isEmpty()) {
                return;
            }
            controller
                    .executeTransaction(changes)
                    .exceptionallyCompose(
                            failure -> StoreException.from(failure).getType().equals(MetadataChange.CONFLICT_TYPE)
                                    ? metadataAccess.fetchConfirmedMetadata()
                                    : CompletableFuture.failedFuture(failure))
                    .join();
        }
    }

    /** Returns the next transaction, or nothing if too few nodes answer. Blocks. */
    private List<MetadataChange> prepareQuorumStep(ClusterMetadata metadata) {
        String quorumName = LeaseQuorum.KEY.name();
        LeaseQuorum quorum = LeaseQuorum.getQuorumOrInitial(metadata);
        MetadataChange rewrite = LeaseQuorum.ENTRIES.createChange(metadata, quorumName, quorum);
        if (RevivedCredentials.isCheckPending(metadata)) {
            return RevivedCredentials.listAwaitedNodes(metadata, quorum).isEmpty()
                    ? listDeletions(metadata, RevivedCredentials.REPORTS.getKind(), rewrite)
                    : List.of();
        }
        // A removed node stops renewing its lease once it hears of a quorum version above its metadata.
        long quorumVersion = LeaseQuorum.ENTRIES.getVersion(metadata, quorumName);
        if (LeaseQuorum.findQuorum(metadata) == null
                || metadata.getEntries(RemovedNodes.ENTRY_KIND).stream()
                        .anyMatch(removal -> removal.version() > quorumVersion)) {
            return List.of(rewrite);
        }
        List<String> removedNames = RemovedNodes.listNames(metadata);
        if (!quorum.canRetirePreviousMembers(removedNames)) {
            return List.of();
        }
        List<String> unconfirmedNames = announceQuorum(metadata, quorum);
        LeaseQuorum successor = quorum.computeSuccessor(LeaseQuorum.listEligibleNodes(metadata), unconfirmedNames);
        if (!successor.equals(quorum)) {
            return List.of(LeaseQuorum.ENTRIES.createChange(metadata, quorumName, successor));
        }
        if (removedNames.isEmpty() || !quorum.enforcesAnnouncement(unconfirmedNames)) {
            return List.of();
        }
        waitForLeaseExpiry();
        return listDeletions(metadata, RemovedNodes.ENTRY_KIND, LeaseQuorum.createCondition(metadata));
    }

    private static List<MetadataChange> listDeletions(
            ClusterMetadata metadata, String kind, MetadataChange... otherChanges) {
        return Stream.concat(
                        Stream.of(otherChanges),
                        metadata.getEntries(kind).stream()
                                .map(entry -> new MetadataChange.DeleteEntry(kind, entry.name(), entry.version())))
                .toList();
    }

    /** Returns the nodes that do not confirm {@code quorum}. An unleased one must also have {@code metadata}. Blocks. */
    private List<String> announceQuorum(ClusterMetadata metadata, LeaseQuorum quorum) {
        List<String> staleNames = quorum.unleasedNodes().isEmpty() ? List.of() : metadataAccess.listUnconfirmedNodes();
        return Stream.concat(
                        sendAnnouncement(metadata, List.of(LeaseQuorum.KEY)).stream(),
                        staleNames.stream().filter(quorum.unleasedNodes()::contains))
                .toList();
    }

    private CompletableFuture<?> renewLease() {
        CompletableFuture<ClusterMetadata> confirmed = metadataAccess.fetchConfirmedMetadata();
        return confirmed
                .thenApply(_ -> true)
                .orTimeout(LEADER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .exceptionally(_ -> false)
                .thenCompose(
                        isRenewed -> isRenewed ? CompletableFuture.completedFuture(true) : readVersionsFromDataNodes())
                .thenCompose(isRenewed ->
                        isRenewed ? CompletableFuture.completedFuture(true) : confirmed.thenApply(_ -> true));
    }

    /** Returns whether more than half of the quorum has answered, and none knows a later quorum. */
    private CompletableFuture<Boolean> readVersionsFromDataNodes() {
        ClusterMetadata metadata = metadataAccess.getMetadata();
        LeaseQuorum quorum = LeaseQuorum.findQuorum(metadata);
        List<String> members = quorum == null ? List.of() : quorum.members();
        return Futures.collectSuccesses(
                        members.stream()
                                .flatMap(name -> Stream.ofNullable(metadata.findNode(name)))
                                .toList(),
                        node -> sendRequest(
                                        node,
                                        MessageTypes.READ_CREDENTIAL_VERSIONS,
                                        new WireWriter().writeVarLong(metadata.getVersion()),
                                        PEER_TIMEOUT)
                                .thenApply(EntryConditions::readFrom))
                .thenApply(answers -> {
                    answers.forEach(answer -> versions.recordVersions(answer.versions()));
                    return 2 * answers.size() > members.size()
                            && answers.stream()
                                    .noneMatch(answer -> answer.versions().containsKey(LeaseQuorum.KEY));
                });
    }

    private void deleteRevivedEntries(boolean isSecured) {
        var _ = CompletableFuture.runAsync(
                        () -> metadataAccess.commitChanges(metadata -> RevivedCredentials.planDeletions(
                                metadata, versions, transport.getLocalAddress().name(), isSecured)),
                        Thread::startVirtualThread)
                .exceptionally(failure -> {
                    LOGGER.warn(
                            "cannot check the credentials for lost changes: {}",
                            StoreException.from(failure).getReason());
                    CompletableFuture.delayedExecutor(REPAIR_RETRY_MILLIS, TimeUnit.MILLISECONDS)
                            .execute(() -> deleteRevivedEntries(isSecured));
                    return null;
                });
    }

    /** A node with a full disk still confirms, or no credential could be revoked. */
    private WireWriter persistVersions() {
        try {
            versions.persistVersions();
        } catch (IOException failure) {
            LOGGER.warn("cannot write [{}]: {}", FILE_NAME, failure.toString());
        }
        return new WireWriter(0);
    }

    private CompletableFuture<WireReader> sendRequest(
            NodeMetadata node, int messageType, WireWriter payload, Duration timeout) {
        return transport.request(node.getAddress(), Lane.SEARCH, messageType, payload, timeout);
    }

    private static StoreException createUnavailableError(String reason) {
        return new StoreException(503, Caller.ERROR_TYPE, reason);
    }
}
