package io.seqstore.node.search;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.search.view.ViewRenewer;
import io.seqstore.search.task.SearchTask;
import io.seqstore.transport.InboundMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Performs explicit refreshes. A refresh invalidates the barrier of every copy that may hold one. If such a copy does
 * not confirm, the refresh instead lasts {@link ViewRenewer#MAX_BARRIER_AGE}, by when that barrier has expired.
 */
final class Refresher {
    /** A copy that is cut off does not learn of its removal, and uses its last barrier until that expires. */
    private static final Duration REMOVAL_MEMORY = ViewRenewer.MAX_BARRIER_AGE.multipliedBy(5);
    /** Includes slack for clocks that run at different rates. */
    static final Duration EXPIRY_DELAY = ViewRenewer.MAX_BARRIER_AGE.plusMillis(20);

    private final Peers peers;
    private final ViewRenewer renewer;
    /** For each local shard, the time at which each node's copy was last seen leaving the in-sync set. */
    private final Map<ShardId, Map<String, Long>> removalTimes = new HashMap<>();

    private ClusterMetadata observedMetadata;

    Refresher(Peers peers, ViewRenewer renewer) {
        this.peers = peers;
        this.renewer = renewer;
        this.observedMetadata = peers.getMetadata();
        SearchMessage.INVALIDATE_VIEWS.registerHandler(peers, this::handleInvalidation);
        SearchMessage.RENEW_VIEWS.registerHandler(peers, this::handleRenewal);
    }

    synchronized void observeMetadata(ClusterMetadata metadata, MetadataDelta delta) {
        for (ShardMetadata shard : delta.changedShards()) {
            ShardMetadata previous = observedMetadata.findShard(shard.shardId());
            if (previous == null || previous.findAssignedCopy(peers.getLocalNodeName()) == null) {
                continue;
            }
            if (shard.findInSyncCopy(peers.getLocalNodeName()) == null || shard.historyId() != previous.historyId()) {
                renewer.invalidateBarrier(shard.shardId());
            }
            for (InSyncCopy copy : previous.inSyncCopies()) {
                if (shard.findInSyncCopy(copy.nodeName()) == null) {
                    removalTimes
                            .computeIfAbsent(shard.shardId(), _ -> new HashMap<>())
                            .put(copy.nodeName(), System.nanoTime());
                }
            }
        }
        observedMetadata = metadata;
    }

    synchronized void removeExpiredRemovals() {
        removalTimes
                .values()
                .forEach(times ->
                        times.values().removeIf(nanos -> System.nanoTime() - nanos > REMOVAL_MEMORY.toNanos()));
        removalTimes.values().removeIf(Map::isEmpty);
    }

    /** Returns the nodes that, as far as this node knows, can have passed a barrier that has not expired. */
    private synchronized Set<String> listBarrierHolders(ShardId shardId) {
        Set<String> nodeNames =
                new HashSet<>(removalTimes.getOrDefault(shardId, Map.of()).keySet());
        for (ClusterMetadata metadata : List.of(observedMetadata, peers.getMetadata())) {
            ShardMetadata shard = metadata.findShard(shardId);
            if (shard != null) {
                shard.assignedCopies().stream()
                        .map(AssignedCopy::nodeName)
                        .filter(name -> shard.findInSyncCopy(name) != null || peers.isReachable(name))
                        .forEach(nodeNames::add);
            }
        }
        return nodeNames;
    }

    /** Completes when no copy can answer a search from a barrier that began before this call. It never fails. */
    CompletableFuture<Void> invalidateViews(Collection<ShardId> shardIds) {
        CompletableFuture<Boolean> completion = new CompletableFuture<Boolean>()
                .completeOnTimeout(false, EXPIRY_DELAY.toMillis(), TimeUnit.MILLISECONDS);
        Map<ShardId, Set<String>> holders = new HashMap<>();
        shardIds.forEach(shardId -> holders.put(shardId, listBarrierHolders(shardId)));
        CompletableFuture<Boolean> allConfirmed = CompletableFuture.completedFuture(true);
        for (Map.Entry<String, List<ShardId>> entry : groupByNode(holders).entrySet()) {
            // Each node names the holders that it knows, in case this node's metadata is older.
            CompletableFuture<Boolean> confirmed = SearchMessage.INVALIDATE_VIEWS
                    .sendRequest(peers, entry.getKey(), encodeShardIds(entry.getValue()), EXPIRY_DELAY)
                    .thenApply(reader -> entry.getValue().stream()
                            .allMatch(shardId -> holders.getOrDefault(shardId, Set.of())
                                    .containsAll(reader.readList(WireReader::readString))));
            allConfirmed = allConfirmed.thenCombine(confirmed, Boolean::logicalAnd);
        }
        allConfirmed.thenAccept(isConfirmed -> {
            if (isConfirmed) {
                completion.complete(true);
            }
        });
        return CompletableFuture.allOf(completion);
    }

    /** Makes every in-sync copy index what has been acknowledged, and returns how many did. Blocks. */
    SearchService.RefreshCounts renewViews(Collection<ShardId> shardIds, SearchTask task) throws InterruptedException {
        ClusterMetadata metadata = peers.getMetadata();
        Map<ShardId, List<String>> startedCopies = new HashMap<>();
        for (ShardId shardId : shardIds) {
            ShardMetadata shard = metadata.findShard(shardId);
            startedCopies.put(
                    shardId,
                    shard == null
                            ? List.of()
                            : shard.assignedCopies().stream()
                                    .map(AssignedCopy::nodeName)
                                    .filter(name -> metadata.isCopyStarted(shard, name))
                                    .toList());
        }
        PendingResponses<List<ShardId>> pending = new PendingResponses<>(peers, task);
        groupByNode(startedCopies)
                .forEach((nodeName, nodeShardIds) -> pending.sendRequest(
                        nodeName,
                        nodeShardIds,
                        SearchMessage.RENEW_VIEWS,
                        encodeShardIds(nodeShardIds),
                        task.getRemainingTime()));
        int renewedCount = 0;
        while (!pending.isEmpty()) {
            PendingResponses.Exchange<List<ShardId>> exchange = pending.pollResponse();
            if (exchange != null && !exchange.response().isCompletedExceptionally()) {
                renewedCount += exchange.getPayload().readVarInt();
            }
        }
        return new SearchService.RefreshCounts(
                renewedCount,
                startedCopies.values().stream().mapToInt(List::size).sum() - renewedCount);
    }

    private static Map<String, List<ShardId>> groupByNode(Map<ShardId, ? extends Collection<String>> nodesByShard) {
        Map<String, List<ShardId>> shardsByNode = new HashMap<>();
        nodesByShard.forEach((shardId, nodeNames) -> nodeNames.forEach(name ->
                shardsByNode.computeIfAbsent(name, _ -> new ArrayList<>()).add(shardId)));
        return shardsByNode;
    }

    private static WireWriter encodeShardIds(List<ShardId> shardIds) {
        return new WireWriter().writeCollection(shardIds, (shardId, writer) -> writer.writeShardId(shardId));
    }

    private void handleInvalidation(InboundMessage message) {
        WireWriter response = new WireWriter();
        for (ShardId shardId : message.getPayload().readList(WireReader::readShardId)) {
            renewer.invalidateBarrier(shardId);
            response.writeCollection(listBarrierHolders(shardId), (name, writer) -> writer.writeString(name));
        }
        message.respond(response);
    }

    private void handleRenewal(InboundMessage message) {
        CompletableFuture<Integer> renewedCount = CompletableFuture.completedFuture(0);
        for (ShardId shardId : message.getPayload().readList(WireReader::readShardId)) {
            renewedCount = renewedCount.thenCombine(
                    renewer.renewViewOnce(shardId).handle((_, failure) -> failure == null ? 1 : 0), Integer::sum);
        }
        message.respondWhenComplete(renewedCount.thenApply(count -> new WireWriter().writeVarInt(count)));
    }
}
