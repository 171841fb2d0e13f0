package io.seqstore.controller.client;

import io.seqstore.common.ShardId;
import io.seqstore.controller.port.EventLoop;
import io.seqstore.controller.state.Command;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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
    private final EventLoop loop;
    private final Map<Key, Command> unsentCommands = new LinkedHashMap<>();
    private final Set<Key> keysInFlight = new HashSet<>();
    private int inFlightBatchCount;
    private boolean sendScheduled;

    public ShardRequestBatcher(Function<List<Command>, CompletableFuture<?>> sender, EventLoop loop) {
        this.sender = sender;
        this.loop = loop;
    }

    /** Any thread may call this. */
    public void submitCommand(ShardId shardId, Command command) {
        loop.execute(() -> {
            unsentCommands.put(new Key(shardId, command.getClass()), command);
            if (!sendScheduled) {
                sendScheduled = true;
                loop.execute(this::sendBatch);
            }
        });
    }

    private void sendBatch() {
        sendScheduled = false;
        if (inFlightBatchCount == MAX_BATCHES_IN_FLIGHT) {
            return;
        }
        Map<Key, Command> batch = new LinkedHashMap<>();
        for (Key key : List.copyOf(unsentCommands.keySet())) {
            if (batch.size() < MAX_BATCH_SIZE && keysInFlight.add(key)) {
                batch.put(key, unsentCommands.remove(key));
            }
        }
        if (!batch.isEmpty()) {
            inFlightBatchCount++;
            sender.apply(List.copyOf(batch.values()))
                    .whenCompleteAsync(
                            (response, failure) -> {
                                if (failure == null) {
                                    finishBatch(batch.keySet());
                                } else {
                                    batch.forEach(unsentCommands::putIfAbsent);
                                    loop.schedule(RETRY_DELAY_MILLIS, () -> finishBatch(batch.keySet()));
                                }
                            },
                            loop);
        }
    }

    private void finishBatch(Set<Key> keys) {
        inFlightBatchCount--;
        keysInFlight.removeAll(keys);
        sendBatch();
    }
}
