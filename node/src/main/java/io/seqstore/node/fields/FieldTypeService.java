package io.seqstore.node.fields;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.ControllerClient;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.node.peer.Peers;
import io.seqstore.search.mapping.FieldProposal;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the proposals of this node's copies to the node that decides for their index: that of its first started primary.
 * A request is repeated until it is decided, but its caller waits only briefly. Thread-safe.
 */
public final class FieldTypeService implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FieldTypeService.class);

    /** After this time a request is overdue, and its copy indexes the values as untyped. */
    private static final Duration DECISION_TIMEOUT = Duration.ofSeconds(3);

    /** Applies while the controllers seem unavailable, so that the indexing threads do not wait once for each index. */
    private static final Duration SHORT_DECISION_TIMEOUT = Duration.ofMillis(100);

    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    /** After this many failures the link to the deciding node may be the cause, so this node decides itself. */
    private static final int MAX_REMOTE_ATTEMPT_COUNT = 3;

    /** The local copies. Both methods block, and throw status 503 if the node has no usable copy. */
    public interface LocalScanner {
        /** Returns the proposals of the stable operations that are not indexed, or not under a type. */
        List<FieldProposal> scanFields(ShardId shardId);

        /** Returns the type that release 0.1.0 gave to each dynamic path of the shard. */
        List<FieldProposal> readRecordedFields(ShardId shardId);
    }

    private final Peers peers;
    private final ControllerClient controller;
    private final LocalScanner scanner;
    private final FieldDecider decider;
    private final Map<Long, CompletableFuture<Void>> overdueRequests = new ConcurrentHashMap<>();
    private final Map<Long, CompletableFuture<Void>> upgrades = new ConcurrentHashMap<>();

    /** By index id, a mapping version that an operation names and the controllers lack, or else -1. */
    private final Map<Long, CompletableFuture<Long>> lostVersionChecks = new ConcurrentHashMap<>();

    private volatile boolean lastRequestOverdue;
    private volatile boolean closed;

    public FieldTypeService(Peers peers, ControllerClient controller, LocalScanner scanner) {
        this.peers = peers;
        this.controller = controller;
        this.scanner = scanner;
        decider = new FieldDecider(controller, new ShardScans(peers, scanner));
        peers.registerHandler(MessageTypes.DECIDE_FIELDS, this::handleDecisionRequest);
        peers.registerHandler(MessageTypes.DECIDE_SHARD_FIELDS, this::handleRefresh);
        controller.addListener(this::observeMetadata);
    }

    /** Returns the number of mapping versions that the operations of release 0.1.0 can name. Release 0.2.0 recorded none. */
    public int getReleaseMappingCount(long indexId) {
        FieldEntries.IndexEntry entry = FieldEntries.findEntry(peers.getMetadata(), indexId);
        return entry == null || entry.releaseMappingCount() == 0 ? Integer.MAX_VALUE : entry.releaseMappingCount();
    }

    /**
     * Returns true if the controllers lack {@code mappingVersion} although an operation names it, as after a recovery of lost
     * metadata. It does not block: one call starts the check, and a later one has its result.
     */
    public boolean isMappingLost(long indexId, long mappingVersion) {
        CompletableFuture<Long> check = lostVersionChecks.computeIfAbsent(
                indexId,
                _ -> controller
                        .fetchLatestMetadata()
                        .thenApply(metadata ->
                                metadata.getIndex(indexId).getMappingVersion() < mappingVersion ? mappingVersion : -1)
                        .exceptionally(_ -> -1L));
        return check.isDone() && lostVersionChecks.remove(indexId, check) && check.join() >= mappingVersion;
    }

    /** Returns false while a request for the index is overdue. */
    public boolean canDecideFields(long indexId) {
        CompletableFuture<Void> request = overdueRequests.get(indexId);
        return request == null || request.isDone();
    }

    /** Blocks until the local metadata has a decision on each of {@code proposals}, or {@link #canDecideFields} is false. */
    public void decideFields(long indexId, List<FieldProposal> proposals) {
        if (!canDecideFields(indexId) || !FieldDecider.needsDecision(peers.getMetadata(), indexId, proposals)) {
            return;
        }
        CompletableFuture<Void> request = startRequest(indexId, proposals);
        Duration timeout = lastRequestOverdue ? SHORT_DECISION_TIMEOUT : DECISION_TIMEOUT;
        request.copy()
                .completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        lastRequestOverdue = !request.isDone();
        if (!request.isDone()) {
            overdueRequests.put(indexId, request);
            request.thenRun(() -> {
                lastRequestOverdue = false;
                overdueRequests.remove(indexId, request);
            });
        }
    }

    /** Throws status 503, and starts the decision, while an index of release 0.1.0 has no index-wide fields. */
    public void requireUpgradedFields(long indexId) {
        if (MappedFieldsReader.isUpgrading(peers.getMetadata(), indexId)) {
            CompletableFuture<Void> upgrade = upgrades.computeIfAbsent(indexId, _ -> startRequest(indexId, List.of()));
            upgrade.thenRun(() -> upgrades.remove(indexId, upgrade));
            throw StoreException.ofUnavailableShard(
                    "the dynamic fields of indexId=" + indexId + " are not yet collected from all of its shards");
        }
    }

    /** Throws status 503 if the index is upgrading and lacks a primary, so that a search does not wait for the upgrade. */
    public void requireUpgradableFields(long indexId) {
        ClusterMetadata metadata = peers.getMetadata();
        if (MappedFieldsReader.isUpgrading(metadata, indexId)) {
            ShardScans.requireAllPrimaries(metadata, metadata.getIndex(indexId));
        }
    }

    /**
     * Has the fields of the acknowledged writes of the shards decided, so that no later write to another shard can decide
     * them. It never fails, and completes without the decisions if they are overdue.
     */
    public CompletableFuture<?> decideShardFields(Collection<ShardId> shardIds) {
        ClusterMetadata metadata = peers.getMetadata();
        Map<String, List<ShardId>> shardsByNode = shardIds.stream()
                .map(metadata::findShard)
                .filter(shard -> shard != null
                        && metadata.hasStartedPrimary(shard)
                        && metadata.getIndex(shard.shardId().indexId()).getShardCount() > 1)
                .collect(Collectors.groupingBy(
                        shard -> Objects.requireNonNull(shard.primaryNode()),
                        Collectors.mapping(ShardMetadata::shardId, Collectors.toList())));
        return Futures.collectSuccesses(
                shardsByNode.entrySet(),
                entry -> peers.sendRequest(
                        entry.getKey(),
                        Lane.SEARCH,
                        MessageTypes.DECIDE_SHARD_FIELDS,
                        new WireWriter()
                                .writeCollection(entry.getValue(), (shardId, writer) -> writer.writeShardId(shardId)),
                        DECISION_TIMEOUT));
    }

    /** Blocks until the local metadata has at least {@code version}, and returns it. Throws status 503 after a timeout. */
    public ClusterMetadata waitForMetadata(long version) {
        return awaitVersion(version).join();
    }

    @Override
    public void close() {
        closed = true;
    }

    private CompletableFuture<ClusterMetadata> awaitVersion(long version) {
        return controller
                .waitForMetadata(metadata -> metadata.getVersion() >= version, DECISION_TIMEOUT)
                .exceptionally(_ -> {
                    throw StoreException.ofUnavailableShard(
                            "metadata version=" + version + " has not reached node [" + peers.getLocalNodeName() + "]");
                });
    }

    private CompletableFuture<Void> startRequest(long indexId, List<FieldProposal> proposals) {
        return CompletableFuture.runAsync(() -> repeatUntilDecided(indexId, proposals), Thread::startVirtualThread);
    }

    private void repeatUntilDecided(long indexId, List<FieldProposal> proposals) {
        for (int attempt = 1; FieldDecider.needsDecision(peers.getMetadata(), indexId, proposals); attempt++) {
            if (closed) {
                throw StoreException.ofUnavailableShard("node [" + peers.getLocalNodeName() + "] is stopping");
            }
            try {
                var _ = waitForMetadata(sendRequest(indexId, proposals, attempt).join());
            } catch (RuntimeException e) {
                if (attempt == MAX_REMOTE_ATTEMPT_COUNT + 1) {
                    LOGGER.warn(
                            "the field types of indexId={} are still undecided: {}",
                            indexId,
                            StoreException.from(e).getReason());
                }
                LockSupport.parkNanos(RETRY_DELAY.toNanos());
            }
        }
    }

    private CompletableFuture<Long> sendRequest(long indexId, List<FieldProposal> proposals, int attempt) {
        ClusterMetadata metadata = peers.getMetadata();
        IndexMetadata index = metadata.getIndex(indexId);
        String nodeName = metadata.getShards(index).stream()
                .filter(metadata::hasStartedPrimary)
                .map(ShardMetadata::primaryNode)
                .findFirst()
                .orElse(peers.getLocalNodeName());
        if (attempt > MAX_REMOTE_ATTEMPT_COUNT || nodeName.equals(peers.getLocalNodeName())) {
            return decider.decideFields(indexId, proposals);
        }
        WireWriter request = new WireWriter()
                .writeVarLong(metadata.getVersion())
                .writeVarLong(indexId)
                .writeCollection(proposals, FieldProposal::writeTo);
        return peers.sendRequest(nodeName, Lane.SEARCH, MessageTypes.DECIDE_FIELDS, request, DECISION_TIMEOUT)
                .thenApply(WireReader::readVarLong);
    }

    private CompletableFuture<WireWriter> handleDecisionRequest(WireReader request) {
        return awaitVersion(request.readVarLong())
                .thenComposeAsync(
                        _ -> decider.decideFields(request.readVarLong(), request.readList(FieldProposal::readFrom)),
                        Thread::startVirtualThread)
                .thenApply(version -> new WireWriter().writeVarLong(version));
    }

    private CompletableFuture<WireWriter> handleRefresh(WireReader request) {
        return Futures.collectSuccesses(
                        request.readList(WireReader::readShardId),
                        shardId -> CompletableFuture.supplyAsync(
                                () -> {
                                    decideFields(shardId.indexId(), scanner.scanFields(shardId));
                                    return shardId;
                                },
                                Thread::startVirtualThread))
                .thenApply(_ -> new WireWriter(0));
    }

    /** The first reachable node deletes the entries that a change has left unused. */
    private void observeMetadata(ClusterMetadata metadata, MetadataDelta delta) {
        boolean hasNewFieldSet = delta.changedEntries().stream()
                .anyMatch(entry -> entry.key().kind().equals(FieldEntries.FIELD_SETS.getKind()));
        if ((hasNewFieldSet || !delta.deletedIndexIds().isEmpty())
                && metadata.getNodes().stream()
                        .filter(NodeMetadata::isReachable)
                        .limit(1)
                        .anyMatch(node -> node.name().equals(peers.getLocalNodeName()))) {
            decider.startCleanup();
        }
    }
}
