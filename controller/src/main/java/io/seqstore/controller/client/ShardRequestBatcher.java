package io.seqstore.controller.client;

import io.seqstore.common.ShardId;
import io.seqstore.controller.state.Command;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/**
 * Sends a node's in-sync requests and copy reports in batches, until they are committed. It keeps the newest of each kind
 * per shard, so its size is bounded by the node's copies, and has at most one of each in flight, so they stay in order.
 */
public final class ShardRequestBatcher {
    private static final long RETRY_DELAY_MILLIS = 100;
    private static final int MAX_BATCH_SIZE = 4_096;

    /** During a failover, the requests of promoted primaries must not wait for the commit of earlier batches. */
    static final int MAX_BATCHES_IN_FLIGHT = 8;

    private record Key(ShardId shardId, Class<?> commandType) {}

    private final Function<List<Command>, CompletableFuture<?>> sender;
    private final ScheduledExecutorService executor;
    private final Map<Key, Command> unsentCommands = new ConcurrentHashMap<>();
    private final AtomicBoolean sendScheduled = new AtomicBoolean();
    private final Set<Key> keysInFlight = new HashSet<>();
    private int inFlightBatchCount;

    public ShardRequestBatcher(
            Function<List<Command>, CompletableFuture<?>> sender, ScheduledExecutorService executor) {
        this.sender = sender;
        this.executor = executor;
    }

    /** Any thread may call this. */
    public void submitCommand(ShardId shardId, Command command) {
        unsentCommands.put(new Key(shardId, command.getClass()), command);
        if (sendScheduled.compareAndSet(false, true)) {
            executor.execute(this::sendBatch);
        }
    }

    private void sendBatch() {
        sendScheduled.set(false);
        if (inFlightBatchCount == MAX_BATCHES_IN_FLIGHT) {
            return;
        }
        Map<Key, Command> batch = new HashMap<>();
        for (Key key : List.copyOf(unsentCommands.keySet())) {
            if (batch.size() < MAX_BATCH_SIZE && keysInFlight.add(key)) {
                batch.put(key, unsentCommands.remove(key));
            }
        }
        if (!batch.isEmpty()) {
            inFlightBatchCount++;
            sender.apply(List.copyOf(batch.values())).whenComplete((response, failure) -> {
                if (failure != null) {
                    batch.forEach(unsentCommands::putIfAbsent);
                }
                executor.schedule(
                        () -> finishBatch(batch.keySet()),
                        failure == null ? 0 : RETRY_DELAY_MILLIS,
                        TimeUnit.MILLISECONDS);
            });
        }
    }

    private void finishBatch(Set<Key> keys) {
        inFlightBatchCount--;
        keysInFlight.removeAll(keys);
        sendBatch();
    }
}
