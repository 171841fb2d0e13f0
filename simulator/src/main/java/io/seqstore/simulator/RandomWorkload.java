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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Bursts of writes, gets and search barriers, on a few documents so that they collide. Each seed has its own mix. */
final class RandomWorkload {
    static final int MAX_ITEM_COUNT = 3;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final List<String> ids;
    private final List<WriteAction> actions = new ArrayList<>(List.of(WriteAction.INDEX));
    private final double readProbability;
    private final double generatedIdProbability;
    private final double conditionProbability;
    private final double externalVersionProbability;
    private final int maxBurstSize;
    private final AliasMoveWorkload aliasMoves;
    private final Map<ShardId, LastWrite> lastWrites = new HashMap<>();

    private record LastWrite(String id, long seqNo, long term, long version) {}

    RandomWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        ids = List.of("a", "a", "a", "b", "b", "c", "d", "e").subList(0, scheduler.drawElement(List.of(1, 6, 8)));
        for (int count = 0; count < 5; count++) {
            actions.add(scheduler.drawElement(List.of(WriteAction.values())));
        }
        readProbability = scheduler.drawElement(List.of(0.1, 0.3, 0.6));
        generatedIdProbability = scheduler.drawElement(List.of(0.0, 0.2, 0.6));
        conditionProbability = scheduler.drawElement(List.of(0.0, 0.3));
        externalVersionProbability = scheduler.drawElement(List.of(0.0, 0.0, 0.5));
        maxBurstSize = scheduler.drawElement(List.of(2, 5, 10));
        aliasMoves = new AliasMoveWorkload(cluster);
    }

    /** Schedules a few requests within the next {@code spanMillis}. */
    void scheduleBurst(ShardId shardId, int spanMillis) {
        for (int remaining = scheduler.getRandom().nextInt(maxBurstSize) + 1; remaining > 0; remaining--) {
            cluster.getClient().scheduleRequest(scheduler.getRandom().nextInt(spanMillis), () -> sendRequest(shardId));
        }
    }

    private void sendRequest(ShardId shardId) {
        if (!cluster.hasIndex()) {
            return;
        }
        if (scheduler.drawBoolean(readProbability)) {
            sendRead(shardId, drawId(shardId));
            return;
        }
        int itemCount = scheduler.drawBoolean(0.6) ? 1 : scheduler.getRandom().nextInt(MAX_ITEM_COUNT) + 1;
        WriteRequest request = cluster.getClient()
                .createRequest(
                        shardId,
                        Stream.generate(() -> drawItem(shardId))
                                .limit(itemCount)
                                .toList());
        aliasMoves.sendWrite(shardId, request).addSuccessListener(results -> {
            if (results.getOutcome(0) != WriteOutcome.FAILED && results.getSeqNo(0) >= 0) {
                lastWrites.put(
                        shardId,
                        new LastWrite(
                                request.getId(0), results.getSeqNo(0), results.getTerm(0), results.getVersion(0)));
            }
            if (scheduler.drawBoolean(0.4) && cluster.hasIndex()) {
                sendRead(shardId, request.getId(itemCount - 1));
            }
        });
    }

    private void sendRead(ShardId shardId, String id) {
        SimulatedNode node = scheduler.drawElement(cluster.getNodes());
        if (scheduler.drawBoolean(0.7)) {
            cluster.getClient().sendGet(node, shardId, id);
        } else {
            cluster.getClient().sendBarrier(node, shardId);
        }
    }

    /** The id of the last write can be a generated one. */
    private String drawId(ShardId shardId) {
        LastWrite last = lastWrites.get(shardId);
        return last != null && scheduler.drawBoolean(0.25) ? last.id() : scheduler.drawElement(ids);
    }

    private WriteItem drawItem(ShardId shardId) {
        if (scheduler.drawBoolean(generatedIdProbability)) {
            return WriteItem.GENERATED;
        }
        WriteAction action = scheduler.drawElement(actions);
        LastWrite last = lastWrites.get(shardId);
        if (last != null && action != WriteAction.CREATE) {
            if (scheduler.drawBoolean(conditionProbability)) {
                return new WriteItem(action, last.id(), null, last.seqNo(), last.term(), VersionType.INTERNAL, 0);
            } else if (action != WriteAction.UPDATE && scheduler.drawBoolean(externalVersionProbability)) {
                VersionType type = scheduler.drawElement(List.of(VersionType.EXTERNAL, VersionType.EXTERNAL_GTE));
                long version =
                        Math.max(0, last.version() + scheduler.getRandom().nextInt(-1, 3));
                return new WriteItem(action, drawId(shardId), null, -1, 0, type, version);
            }
        }
        return WriteItem.of(action, drawId(shardId), null);
    }
}
