package io.seqstore.controller.client;

import io.seqstore.common.ShardId;
import io.seqstore.controller.state.Command;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Sends a node's in-sync requests and copy reports with one request in flight, until they are committed. It keeps the
 * newest of each kind per shard, so its size is bounded by the node's copies.
 */
public final class ShardRequestBatcher {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final long RETRY_DELAY_MILLIS = 100;
    private static final int MAX_BATCH_SIZE = 4_096;

    private record Key(ShardId shardId, Class<?> commandType) {}

    private final LeaderRequests leaderRequests;
    private final ScheduledExecutorService executor;
    private final Map<Key, Command> pendingCommands = new ConcurrentHashMap<>();
    private final AtomicBoolean sending = new AtomicBoolean();

    public ShardRequestBatcher(LeaderRequests leaderRequests, ScheduledExecutorService executor) {
        this.leaderRequests = leaderRequests;
        this.executor = executor;
    }

    public void submitCommand(ShardId shardId, Command command) {
        pendingCommands.put(new Key(shardId, command.getClass()), command);
        scheduleBatch(0);
    }

    private void scheduleBatch(long delayMillis) {
        if (!pendingCommands.isEmpty() && sending.compareAndSet(false, true)) {
            executor.schedule(this::sendBatch, delayMillis, TimeUnit.MILLISECONDS);
        }
    }

    private void sendBatch() {
        Map<Key, Command> batch = new HashMap<>();
        pendingCommands.entrySet().stream()
                .limit(MAX_BATCH_SIZE)
                .forEach(entry -> batch.put(entry.getKey(), entry.getValue()));
        leaderRequests
                .sendCommands(List.copyOf(batch.values()), REQUEST_TIMEOUT)
                .whenComplete((response, failure) -> {
                    if (failure == null) {
                        batch.forEach(pendingCommands::remove);
                    }
                    sending.set(false);
                    scheduleBatch(failure == null ? 0 : RETRY_DELAY_MILLIS);
                });
    }
}
