package io.seqstore.simulator;

import io.seqstore.common.ShardId;
import io.seqstore.common.batch.VersionType;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.simulator.cluster.Scheduler;
import io.seqstore.simulator.cluster.SimulatedCluster;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Bursts of writes of every kind, gets and search barriers, on a few documents so that they collide. */
final class RandomWorkload {
    static final int MAX_ITEM_COUNT = 3;
    private static final List<String> IDS = List.of("a", "a", "a", "b", "b", "c");
    private static final List<WriteAction> ACTIONS = List.of(
            WriteAction.INDEX,
            WriteAction.INDEX,
            WriteAction.INDEX,
            WriteAction.CREATE,
            WriteAction.UPDATE,
            WriteAction.DELETE);

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Map<ShardId, LastWrite> lastWrites = new HashMap<>();

    private record LastWrite(String id, long seqNo, long term) {}

    RandomWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
    }

    /** Schedules a few requests within the next {@code spanMillis}. */
    void scheduleBurst(ShardId shardId, int spanMillis) {
        for (int remaining = scheduler.getRandom().nextInt(2, 9); remaining > 0; remaining--) {
            scheduler.scheduleEvent(scheduler.getRandom().nextInt(spanMillis), () -> sendRequest(shardId));
        }
    }

    private void sendRequest(ShardId shardId) {
        if (scheduler.drawBoolean(0.25)) {
            sendRead(shardId, scheduler.drawElement(IDS));
            return;
        }
        int itemCount = scheduler.drawBoolean(0.6) ? 1 : scheduler.getRandom().nextInt(MAX_ITEM_COUNT) + 1;
        WriteRequest request = cluster.getClient()
                .createRequest(
                        shardId,
                        Stream.generate(() -> drawItem(shardId))
                                .limit(itemCount)
                                .toList());
        cluster.getClient().sendWrite(shardId, request).addSuccessListener(results -> {
            if (results.getOutcome(0) != WriteOutcome.FAILED && results.getSeqNo(0) >= 0) {
                lastWrites.put(shardId, new LastWrite(request.getId(0), results.getSeqNo(0), results.getTerm(0)));
            }
            if (scheduler.drawBoolean(0.4)) {
                sendRead(shardId, request.getId(itemCount - 1));
            }
        });
    }

    private void sendRead(ShardId shardId, String id) {
        SimulatedNode node = scheduler.drawElement(cluster.getNodes());
        if (scheduler.drawBoolean(0.8)) {
            cluster.getClient().sendGet(node, shardId, id);
        } else {
            cluster.getClient().sendBarrier(node, shardId);
        }
    }

    private WriteItem drawItem(ShardId shardId) {
        LastWrite last = lastWrites.get(shardId);
        if (last != null && scheduler.drawBoolean(0.15)) {
            return new WriteItem(
                    scheduler.drawBoolean(0.8) ? WriteAction.INDEX : WriteAction.DELETE,
                    last.id(),
                    null,
                    last.seqNo(),
                    last.term(),
                    VersionType.INTERNAL,
                    0);
        }
        return scheduler.drawBoolean(0.2)
                ? WriteItem.GENERATED
                : WriteItem.of(scheduler.drawElement(ACTIONS), scheduler.drawElement(IDS), null);
    }
}
