package io.seqstore.node.search;

import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.read.CopyChooser;
import io.seqstore.node.read.Preference;
import io.seqstore.search.execution.SliceExecutor;
import io.seqstore.search.query.sort.DocumentPositions;
import io.seqstore.search.task.SearchTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Opens and closes points in time, as the coordinator and as a data node. Thread-safe. */
public final class PointsInTime {
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

    private final Peers peers;
    private final CopyChooser chooser;
    private final SearchContexts contexts;

    PointsInTime(Peers peers, CopyChooser chooser, ShardRunner runner) {
        this.chooser = chooser;
        this.peers = peers;
        this.contexts = runner.contexts();
        SearchMessage.RENEW_POINT_IN_TIME.registerHandler(peers, message -> {
            WireReader payload = message.getPayload();
            contexts.renewPointInTime(
                    new NodeRequest.Lender(payload.readLong(), payload.readSignedVarLong()),
                    payload.readList(ShardTarget::readFrom));
        });
        SearchMessage.CLOSE_ALL_POINTS_IN_TIME.registerHandler(
                peers, message -> message.respond(new WireWriter().writeVarInt(contexts.removeAllPointsInTime())));
        SearchMessage.OPEN_POINT_IN_TIME.registerHandler(
                peers,
                message -> runner.handleRequest(
                        message,
                        (payload, _) -> new OpenOperation(
                                Duration.ofMillis(payload.readVarLong()), QueryRequest.readOwner(payload))));
        SearchMessage.CLOSE_POINT_IN_TIME.registerHandler(peers, message -> {
            WireReader payload = message.getPayload();
            message.respond(new WireWriter()
                    .writeVarInt(
                            contexts.removePointInTime(payload.readLong(), payload.readList(ShardTarget::readFrom))));
        });
    }

    /** Takes a view of one copy of each shard that {@code request} selects. Blocks. */
    public PointInTime openPointInTime(SearchRequest request, Duration keepAlive, SearchTask task)
            throws InterruptedException {
        Scrolls.validateKeepAlive("keep_alive", keepAlive);
        Preference preference = Preference.parse(request.preference(), peers.getLocalNodeName());
        List<ShardId> shards = request.selectShards(preference).stream()
                .sorted(DocumentPositions.SHARD_ORDER)
                .toList();
        Map<Integer, RemoteContext> contextsByShardIndex = new TreeMap<>();
        Set<RemoteContext> unusedContexts = new HashSet<>();
        ShardFanOut fanOut =
                new ShardFanOut(
                        peers,
                        chooser,
                        task,
                        SearchMessage.OPEN_POINT_IN_TIME,
                        preference,
                        false,
                        task.getRemainingTime()) {
                    @Override
                    void writeRequest(String nodeName, long contextId, WireWriter writer) {
                        unusedContexts.add(new RemoteContext(nodeName, contextId));
                        writer.writeVarLong(keepAlive.toMillis()).writeString(request.owner());
                    }

                    @Override
                    @Nullable
                    NodeTiming readResponse(
                            String nodeName, long contextId, List<ShardTarget> targets, WireReader reader) {
                        targets.forEach(target ->
                                contextsByShardIndex.put(target.shardIndex(), new RemoteContext(nodeName, contextId)));
                        return null;
                    }
                };
        try {
            fanOut.addTargets(ShardTarget.numberShards(shards));
            List<ShardFailure> failures = fanOut.awaitResponses();
            if (contextsByShardIndex.size() < shards.size()) {
                throw failures.isEmpty()
                        ? StoreException.ofUnavailableShard("an index was deleted while the point in time was opened")
                        : failures.getFirst().error();
            }
            contextsByShardIndex.values().forEach(unusedContexts::remove);
            return new PointInTime(shards, List.copyOf(contextsByShardIndex.values()));
        } finally {
            unusedContexts.forEach(context -> context.sendRelease(peers));
        }
    }

    /** Renews the keep-alive of views that a slice does not read, so that slices can be read one after the other. */
    static void sendRenewal(Peers peers, String nodeName, NodeRequest.Lender lender, List<ShardTarget> targets) {
        SearchMessage.RENEW_POINT_IN_TIME.sendMessage(
                peers,
                nodeName,
                new WireWriter()
                        .writeLong(lender.contextId())
                        .writeSignedVarLong(lender.keepAliveMillis())
                        .writeCollection(targets, ShardTarget::writeTo));
    }

    /** Returns the number of views that were open. Those on an absent node expire. Blocks. */
    public int closePointInTime(PointInTime pointInTime) {
        List<CompletableFuture<WireReader>> responses = new ArrayList<>();
        pointInTime.groupTargets().forEach((context, targets) -> {
            if (peers.isReachable(context.nodeName())) {
                responses.add(SearchMessage.CLOSE_POINT_IN_TIME.sendRequest(
                        peers,
                        context.nodeName(),
                        new WireWriter().writeLong(context.contextId()).writeCollection(targets, ShardTarget::writeTo),
                        CLOSE_TIMEOUT));
            }
        });
        return sumViewCounts(responses);
    }

    /** Closes the points in time of all owners on the reachable nodes, and returns the number of their views. Blocks. */
    public int closeAllPointsInTime() {
        FeatureLevels.requireLevel(peers.getMetadata(), Release.FEATURE_LEVEL_0_4_0, "closing all points in time");
        return sumViewCounts(peers.getMetadata().getNodes().stream()
                .filter(NodeMetadata::isReachable)
                .map(node -> SearchMessage.CLOSE_ALL_POINTS_IN_TIME.sendRequest(
                        peers, node.name(), new WireWriter(), CLOSE_TIMEOUT))
                .toList());
    }

    private static int sumViewCounts(List<CompletableFuture<WireReader>> responses) {
        return responses.stream()
                .mapToInt(response -> response.join().readVarInt())
                .sum();
    }

    private final class OpenOperation implements ShardRunner.ShardOperation {
        private final Duration keepAlive;
        private final String owner;

        OpenOperation(Duration keepAlive, String owner) {
            this.owner = owner;
            this.keepAlive = keepAlive;
        }

        @Override
        public CompletableFuture<?> processShard(int shardIndex, ShardView shard, SliceExecutor executor) {
            // The context keeps the view that the runner has opened.
            return CompletableFuture.completedFuture(shard);
        }

        @Override
        public boolean awaitsReindexing() {
            return true;
        }

        @Override
        public CompletableFuture<WireWriter> completeResponse(
                WireWriter response, SearchContext context, RequestProgress progress) {
            contexts.retainAsPointInTime(context, keepAlive, owner);
            return CompletableFuture.completedFuture(response);
        }
    }
}
