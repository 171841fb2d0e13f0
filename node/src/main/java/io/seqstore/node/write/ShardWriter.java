package io.seqstore.node.write;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.SourceBlocks;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.shard.ShardLoop;
import io.seqstore.node.shard.health.StallWatchdog;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Turns item groups into shard requests for the shards of one loop. A large group is compressed on the calling thread.
 * Small groups are merged on the loop: they are sent at the end of its pass, or accumulate while earlier ones are in
 * flight, so merging adds no latency to an idle shard.
 */
final class ShardWriter {
    private static final int MAX_MERGED_REQUESTS_IN_FLIGHT = 2;

    /** How long after its timeout a group fails without the loop, which enforces the timeout unless it is stalled. */
    private static final long STALL_MARGIN_MILLIS = 3_000;

    /** Generated ids are not checked for existence, so no client may be able to predict one and create it first. */
    private static final RandomGenerator RANDOM = new SecureRandom();

    /** Groups with different timeouts or alias epochs are not merged, so that no client's request fails another's items. */
    private record MergeKey(ShardId shardId, long timeoutMillis, long aliasEpoch, int mappingVersion) {}

    private record WaitingGroup(ItemGroup group, Runnable onComplete) {}

    private final ShardLoop loop;
    private final ShardRequestRunner runner;
    private final WriteMetrics metrics;
    private final StallWatchdog watchdog = new StallWatchdog();
    private final Map<MergeKey, MergeQueue> mergeQueues = new HashMap<>();

    /** The queues that have had to wait for a request in flight since the last tick. */
    private final List<MergeQueue> delayedQueues = new ArrayList<>();

    private final WriteRequest.Builder mergeBuilder = new WriteRequest.Builder();

    ShardWriter(ShardLoop loop, ShardRequestRunner runner, WriteMetrics metrics) {
        this.loop = loop;
        this.runner = runner;
        this.metrics = metrics;
        // A stuck request must not hold back later ones for more than a tick.
        loop.addPoller(this::sendDelayedGroups);
    }

    /**
     * Any thread may call this, and must then call {@link ShardLoop#startQueuedTasks}. {@code onComplete} runs after the group's
     * response is set, on the loop unless that is stalled.
     */
    void writeGroup(ShardId shardId, ShardSelector selector, ItemGroup group, long timeoutMillis, Runnable onComplete) {
        StallWatchdog.Watch watch = watchdog.startWatch(
                Math.max(timeoutMillis, WriteService.MIN_TIMEOUT_MILLIS) + STALL_MARGIN_MILLIS, () -> {
                    StoreException failure = StoreException.ofUnavailableShard("write to shard " + shardId
                            + " timed out, outcome unknown: a shard thread of the coordinating node is stalled");
                    if (group.tryExpire(shardId, failure)) {
                        onComplete.run();
                    }
                });
        submitGroup(shardId, selector, group, timeoutMillis, () -> {
            watch.cancel();
            onComplete.run();
        });
    }

    private void sendDelayedGroups() {
        List<MergeQueue> queues = List.copyOf(delayedQueues);
        delayedQueues.clear();
        queues.forEach(MergeQueue::sendGroups);
    }

    private void submitGroup(
            ShardId shardId, ShardSelector selector, ItemGroup group, long timeoutMillis, Runnable onComplete) {
        if (group.getSourceBytes() < SourceBlocks.MIN_COMPRESSED_BLOCK_BYTES) {
            loop.queueTask(() -> mergeQueues
                    .computeIfAbsent(
                            new MergeKey(shardId, timeoutMillis, group.getAliasEpoch(), group.getMappingVersion()),
                            key -> new MergeQueue(key, selector))
                    .addGroup(new WaitingGroup(group, onComplete)));
            return;
        }
        WriteRequest request = group.tryBuildRequest(generateRequestId(shardId, group.getIndex()));
        if (request == null) {
            return;
        }
        loop.queueTask(() -> {
            if (!group.isComplete()) {
                sendRequest(
                        shardId,
                        group.getIndex(),
                        selector,
                        request,
                        computeDeadline(timeoutMillis),
                        group::isCancelled,
                        response -> {
                            if (group.trySetResponse(response)) {
                                onComplete.run();
                            }
                        });
            }
        });
    }

    private void sendRequest(
            ShardId shardId,
            IndexMetadata index,
            ShardSelector selector,
            WriteRequest request,
            long deadlineMillis,
            RetryCancellation cancellation,
            Consumer<ShardResponse> onResponse) {
        sendUntilExecuted(shardId, index, selector, request, deadlineMillis, cancellation, response -> {
            // Refused items are written again, and counted then.
            if (!response.hasAliasRefusal()) {
                metrics.recordResults(request, response.results());
            }
            onResponse.accept(response);
        });
    }

    private void sendUntilExecuted(
            ShardId shardId,
            IndexMetadata index,
            ShardSelector selector,
            WriteRequest request,
            long deadlineMillis,
            RetryCancellation cancellation,
            Consumer<ShardResponse> onResponse) {
        runner.startRequest(shardId, selector, request, deadlineMillis, cancellation, response -> {
            DeferredItems deferred = DeferredItems.findIn(response);
            if (deferred == null) {
                onResponse.accept(response);
                return;
            }
            WriteRequest remainder = deferred.buildRequest(request, generateRequestId(shardId, index));
            sendUntilExecuted(
                    shardId,
                    index,
                    selector,
                    remainder,
                    deadlineMillis,
                    cancellation,
                    resent -> onResponse.accept(deferred.mergeResponse(resent)));
        });
    }

    private static long computeDeadline(long timeoutMillis) {
        return ShardLoop.getMonotonicMillis() + Math.max(timeoutMillis, WriteService.MIN_TIMEOUT_MILLIS);
    }

    private static RequestId generateRequestId(ShardId shardId, IndexMetadata index) {
        return generateRequestId(shardId.shardNumber(), index.getShardCount());
    }

    static RequestId generateRequestId(int shardNumber, int shardCount) {
        return RequestId.generate(FaultPoints.getWallClockMillis(), RANDOM, shardNumber, shardCount);
    }

    private final class MergeQueue {
        private final MergeKey key;
        private final ShardSelector selector;
        private List<WaitingGroup> waitingGroups = new ArrayList<>();
        private long waitingBytes;
        private int waitingItemCount;
        private int inFlightCount;

        MergeQueue(MergeKey key, ShardSelector selector) {
            this.key = key;
            this.selector = selector;
        }

        void addGroup(WaitingGroup waiting) {
            waitingGroups.add(waiting);
            waitingBytes += waiting.group.getWeightBytes();
            waitingItemCount += waiting.group.getItemCount();
            if (waitingBytes >= SourceBlocks.TARGET_BLOCK_BYTES || waitingItemCount >= ItemGroup.MAX_ITEM_COUNT) {
                sendGroups();
            } else if (waitingGroups.size() == 1 && inFlightCount < MAX_MERGED_REQUESTS_IN_FLIGHT) {
                loop.execute(this::sendGroups);
            } else if (waitingGroups.size() == 1) {
                delayedQueues.add(this);
            }
        }

        void sendGroups() {
            if (waitingGroups.isEmpty()) {
                return;
            }
            List<WaitingGroup> groups = waitingGroups;
            waitingGroups = new ArrayList<>();
            waitingBytes = 0;
            waitingItemCount = 0;
            groups.removeIf(waiting -> !waiting.group.tryCopyTo(mergeBuilder));
            inFlightCount++;
            if (groups.isEmpty()) {
                finishRequest();
                return;
            }
            IndexMetadata index = groups.getFirst().group.getIndex();
            WriteRequest request = mergeBuilder
                    .build(generateRequestId(key.shardId, index))
                    .withAliasEpoch(key.aliasEpoch)
                    .withMappingVersion(key.mappingVersion);
            sendRequest(
                    key.shardId,
                    index,
                    selector,
                    request,
                    computeDeadline(key.timeoutMillis),
                    mayHaveExecuted -> groups.stream().allMatch(waiting -> waiting.group.isCancelled(mayHaveExecuted)),
                    response -> completeGroups(groups, response));
        }

        private void finishRequest() {
            inFlightCount--;
            sendGroups();
            if (inFlightCount == 0) {
                mergeQueues.remove(key, this);
            }
        }

        private void completeGroups(List<WaitingGroup> groups, ShardResponse response) {
            finishRequest();
            for (WaitingGroup waiting : groups) {
                if (waiting.group.trySetResponse(response)) {
                    waiting.onComplete.run();
                }
            }
        }
    }
}
