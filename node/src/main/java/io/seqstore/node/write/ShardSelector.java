package io.seqstore.node.write;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the shard of one index for a batch of generated ids. Shards take turns that are long enough to fill a segment.
 * The smallest local primary, which saves a network hop, takes the turn of a remote shard unless that one is behind, so
 * shards stay evenly filled even if all clients use one node. A busy shard gets a concurrent turn beside it, and a stalled
 * one loses its turn, and new turns avoid {@link BusyNodes}. Thread-safe.
 * See journal/541-turns-of-generated-ids.md.
 */
final class ShardSelector {
    static final int MAX_TURN_OPERATIONS = 200_000;

    /** Concurrent small requests can be merged even on an empty index. */
    private static final int MIN_TURN_OPERATIONS = 128;

    /** Below its maximum, a turn is the larger of these fractions of the largest shard and of the index. */
    private static final int SHARD_TURN_DIVISOR = 12;

    private static final int INDEX_TURN_DIVISOR = 72;

    /** Larger documents count as several operations toward a turn. */
    private static final int BYTES_PER_OPERATION = 2048;

    /** A remote shard is behind if a local one leads it by this fraction, or by the maximum. */
    private static final int LEAD_DIVISOR = 24;

    private static final long MAX_LEAD_OPERATIONS = 1_000_000;

    /** A shard with this many pending requests of this coordinator is busy. */
    private static final int BUSY_REQUEST_COUNT = 8;

    private static final long LOAD_CHECK_INTERVAL_MILLIS = 1_000;

    /** At each check, one in this many turns leaves a starved primary. If all coordinators left at once, it would fall idle. */
    private static final int ENDED_TURN_DIVISOR = 3;

    /** A smaller index causes no lasting load, and is filled evenly instead. */
    private static final long MIN_STEERED_OPERATIONS = 100_000;

    private final Environment environment;
    private final long indexId;
    private final ShardLoad[] loads;

    /** The order in which shards are scheduled. It differs between coordinators, so that they do not move together. */
    private final List<Integer> schedule = new ArrayList<>();

    /** In order of preference. There are several only after a shard was busy. */
    private final List<Turn> turns = new ArrayList<>();

    private int scheduleIndex;

    private BusyNodes busyNodes = BusyNodes.NONE;
    private long nextLoadCheckMillis = Long.MIN_VALUE;

    /**
     * @param isSilent tests a node name
     * @param localOperationCounts returns the size of this node's copy of a shard, or 0 if it has none
     */
    record Environment(
            String localNodeName,
            Predicate<String> isSilent,
            Supplier<BusyNodes> busyNodes,
            ToLongFunction<ShardMetadata> localOperationCounts,
            RandomGenerator random) {}

    private static final class Turn {
        final int shardNumber;
        final long length;
        final long initialResponseCount;
        long routedOperations;

        /** The shard's size at the first response, or -1. Until then its size may be out of date. */
        long initialOperationCount = -1;

        Turn(int shardNumber, long length, long initialResponseCount) {
            this.shardNumber = shardNumber;
            this.length = length;
            this.initialResponseCount = initialResponseCount;
        }
    }

    ShardSelector(Environment environment, IndexMetadata index) {
        this.environment = environment;
        indexId = index.indexId();
        LatencyBaseline baseline = new LatencyBaseline();
        loads = new ShardLoad[index.getShardCount()];
        Arrays.setAll(loads, _ -> new ShardLoad(baseline));
        for (int shardNumber = 0; shardNumber < loads.length; shardNumber++) {
            schedule.add(shardNumber);
        }
        Collections.shuffle(schedule, environment.random());
    }

    ShardLoad getLoad(int shardNumber) {
        return loads[shardNumber];
    }

    int getShardCount() {
        return loads.length;
    }

    /** Returns an available shard, or else the one that is most likely to answer first. */
    synchronized int selectShard(ClusterMetadata metadata, int itemCount, long sourceBytes, long nowMillis) {
        if (loads.length == 1) {
            return 0;
        }
        int shardNumber =
                findAvailableShard(metadata, Math.max(itemCount, sourceBytes / BYTES_PER_OPERATION), nowMillis);
        return shardNumber >= 0 ? shardNumber : selectFallbackShard(metadata);
    }

    /** Returns a shard that is healthy and not stalled, and counts {@code operationCount} toward its turn, or returns -1. */
    synchronized int findAvailableShard(ClusterMetadata metadata, long operationCount, long nowMillis) {
        if (nowMillis >= nextLoadCheckMillis) {
            checkLoad(metadata, nowMillis);
        }
        Turn turn = findOpenTurn(metadata, nowMillis);
        if (turn == null) {
            turn = startTurn(metadata, nowMillis);
        }
        if (turn == null) {
            turn = turns.stream()
                    .min(Comparator.comparingInt(busy -> loads[busy.shardNumber].getPendingRequestCount()))
                    .orElse(null);
        }
        if (turn == null) {
            return -1;
        }
        turn.routedOperations += operationCount;
        return turn.shardNumber;
    }

    private void checkLoad(ClusterMetadata metadata, long nowMillis) {
        nextLoadCheckMillis = nowMillis + LOAD_CHECK_INTERVAL_MILLIS;
        long operationCount =
                Arrays.stream(loads).mapToLong(ShardLoad::getOperationCount).sum();
        busyNodes = operationCount < MIN_STEERED_OPERATIONS
                ? BusyNodes.NONE
                : environment.busyNodes().get();
        if (busyNodes.starvedNodes().isEmpty()) {
            return;
        }
        turns.removeIf(turn -> {
            ShardMetadata shard = metadata.findShard(new ShardId(indexId, turn.shardNumber));
            return shard != null
                    && busyNodes.hasStarvedPrimary(shard)
                    && environment.random().nextInt(ENDED_TURN_DIVISOR) == 0
                    && !findCandidates(metadata, nowMillis).stream().allMatch(busyNodes::hasStarvedPrimary);
        });
    }

    /** Removes the turns that are over, up to the first whose shard is not busy, and returns that one. */
    private @Nullable Turn findOpenTurn(ClusterMetadata metadata, long nowMillis) {
        int turnIndex = 0;
        while (turnIndex < turns.size()) {
            Turn turn = confirmTurn(turnIndex, metadata, nowMillis);
            if (isComplete(turn) || findAvailableMetadata(metadata, turn.shardNumber, nowMillis) == null) {
                turns.remove(turnIndex);
            } else if (loads[turn.shardNumber].getPendingRequestCount() < BUSY_REQUEST_COUNT) {
                return turn;
            } else {
                turnIndex++;
            }
        }
        return null;
    }

    /** The first response shows a shard's real size. If a remote shard is not behind after all, a local one takes the turn. */
    private Turn confirmTurn(int turnIndex, ClusterMetadata metadata, long nowMillis) {
        Turn turn = turns.get(turnIndex);
        ShardLoad load = loads[turn.shardNumber];
        if (turn.initialOperationCount >= 0 || load.getResponseCount() == turn.initialResponseCount) {
            return turn;
        }
        turn.initialOperationCount = load.getOperationCount();
        ShardMetadata shard = metadata.findShard(new ShardId(indexId, turn.shardNumber));
        if (shard != null && !isLocal(shard)) {
            int shardNumber = preferLocalShard(
                    turn.shardNumber,
                    load.getOperationCount() - turn.routedOperations,
                    findCandidates(metadata, nowMillis));
            if (shardNumber != turn.shardNumber) {
                turns.set(turnIndex, new Turn(shardNumber, turn.length, loads[shardNumber].getResponseCount()));
            }
        }
        return turns.get(turnIndex);
    }

    /** The operations of other coordinators count too, so that a turn fills one segment however many share it. */
    private boolean isComplete(Turn turn) {
        return turn.routedOperations >= turn.length
                || (turn.initialOperationCount >= 0
                        && loads[turn.shardNumber].getOperationCount() - turn.initialOperationCount >= turn.length);
    }

    private @Nullable Turn startTurn(ClusterMetadata metadata, long nowMillis) {
        List<ShardMetadata> candidates = findCandidates(metadata, nowMillis);
        if (candidates.isEmpty()) {
            return null;
        }
        for (ShardMetadata shard : candidates) {
            loads[shard.shardId().shardNumber()].raiseOperationCount(
                    environment.localOperationCounts().applyAsLong(shard));
        }
        int scheduledNumber = candidates.getFirst().shardId().shardNumber();
        scheduleIndex = schedule.indexOf(scheduledNumber) + 1;
        int shardNumber = preferLocalShard(scheduledNumber, loads[scheduledNumber].getOperationCount(), candidates);
        Turn turn = new Turn(shardNumber, computeTurnLength(), loads[shardNumber].getResponseCount());
        turns.add(turn);
        return turn;
    }

    /** Returns the smallest local candidate, unless it leads the scheduled shard by too much. */
    private int preferLocalShard(int scheduledNumber, long scheduledOperationCount, List<ShardMetadata> candidates) {
        int shardNumber = scheduledNumber;
        long limit = scheduledOperationCount + Math.min(scheduledOperationCount / LEAD_DIVISOR, MAX_LEAD_OPERATIONS);
        for (ShardMetadata shard : candidates) {
            long operationCount = loads[shard.shardId().shardNumber()].getOperationCount();
            if (isLocal(shard) && operationCount <= limit) {
                shardNumber = shard.shardId().shardNumber();
                limit = operationCount - 1;
            }
        }
        return shardNumber;
    }

    /** The length is the same for all shards: one in proportion to a shard's own size would make large shards grow faster. */
    private long computeTurnLength() {
        long maxOperationCount = 0;
        long totalOperationCount = 0;
        for (ShardLoad load : loads) {
            maxOperationCount = Math.max(maxOperationCount, load.getOperationCount());
            totalOperationCount += load.getOperationCount();
        }
        return Math.clamp(
                Math.max(maxOperationCount / SHARD_TURN_DIVISOR, totalOperationCount / INDEX_TURN_DIVISOR),
                MIN_TURN_OPERATIONS,
                MAX_TURN_OPERATIONS);
    }

    /**
     * Returns the available shards without a turn, in scheduled order. Any remote node of a stalled shard can be the cause,
     * so only the shards with the fewest such nodes are returned, and of those the ones that depend least on busy nodes.
     */
    private List<ShardMetadata> findCandidates(ClusterMetadata metadata, long nowMillis) {
        Set<String> suspectNodes = findSuspectNodes(metadata, nowMillis);
        Set<Integer> shardsWithTurn = new HashSet<>();
        turns.forEach(turn -> shardsWithTurn.add(turn.shardNumber));
        List<ShardMetadata> candidates = new ArrayList<>();
        int minSuspectCount = Integer.MAX_VALUE;
        int minBusyWeight = Integer.MAX_VALUE;
        for (int offset = 0; offset < loads.length; offset++) {
            Integer shardNumber = schedule.get((scheduleIndex + offset) % loads.length);
            ShardMetadata shard = shardsWithTurn.contains(shardNumber)
                    ? null
                    : findAvailableMetadata(metadata, shardNumber, nowMillis);
            if (shard == null) {
                continue;
            }
            int suspectCount = 0;
            for (InSyncCopy copy : shard.inSyncCopies()) {
                suspectCount += suspectNodes.contains(copy.nodeName()) ? 1 : 0;
            }
            int busyWeight = busyNodes.computeWeight(shard);
            if (suspectCount < minSuspectCount || (suspectCount == minSuspectCount && busyWeight < minBusyWeight)) {
                minBusyWeight = busyWeight;
                minSuspectCount = suspectCount;
                candidates.clear();
            }
            if (suspectCount == minSuspectCount && busyWeight == minBusyWeight) {
                candidates.add(shard);
            }
        }
        return candidates;
    }

    private Set<String> findSuspectNodes(ClusterMetadata metadata, long nowMillis) {
        Set<String> nodeNames = new HashSet<>();
        for (int shardNumber = 0; shardNumber < loads.length; shardNumber++) {
            ShardMetadata shard = loads[shardNumber].isStalled(nowMillis)
                    ? metadata.findShard(new ShardId(indexId, shardNumber))
                    : null;
            if (shard != null) {
                shard.inSyncCopies().forEach(copy -> nodeNames.add(copy.nodeName()));
            }
        }
        nodeNames.remove(environment.localNodeName());
        return nodeNames;
    }

    /** Returns the next healthy shard of the schedule, or the next of all if none is healthy. */
    private int selectFallbackShard(ClusterMetadata metadata) {
        int shardNumber = 0;
        for (int attempt = 0; attempt <= loads.length; attempt++) {
            scheduleIndex %= loads.length;
            shardNumber = schedule.get(scheduleIndex++);
            if (findHealthyMetadata(metadata, shardNumber) != null) {
                break;
            }
        }
        return shardNumber;
    }

    private boolean isLocal(ShardMetadata shard) {
        return environment.localNodeName().equals(shard.primaryNode());
    }

    private @Nullable ShardMetadata findAvailableMetadata(ClusterMetadata metadata, int shardNumber, long nowMillis) {
        ShardMetadata shard = findHealthyMetadata(metadata, shardNumber);
        return shard == null
                        || loads[shardNumber].isStalled(nowMillis)
                        || environment.isSilent().test(requireNonNull(shard.primaryNode()))
                ? null
                : shard;
    }

    /** Returns the shard if a write would wait for no promotion, handoff or removal. */
    private @Nullable ShardMetadata findHealthyMetadata(ClusterMetadata metadata, int shardNumber) {
        IndexMetadata index = metadata.findIndex(indexId);
        ShardMetadata shard = metadata.findShard(new ShardId(indexId, shardNumber));
        if (index == null
                || shard == null
                || shard.primaryNode() == null
                || shard.handoffNode() != null
                || !shard.permitsWrites(index.settings().getMinInSyncCopies())) {
            return null;
        }
        for (InSyncCopy copy : shard.inSyncCopies()) {
            if (!metadata.isCopyStarted(shard, copy.nodeName())) {
                return null;
            }
        }
        return shard;
    }
}
