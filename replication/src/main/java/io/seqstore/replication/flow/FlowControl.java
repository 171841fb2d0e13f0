package io.seqstore.replication.flow;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the primaries of one host may stamp writes: a shard needs {@link NodeCredit credit} from the node of each
 * required copy. Excess load therefore waits before it takes sequence numbers, where it can still be refused, and not in
 * sockets and logs, where it would delay other indices and make a healthy copy look slow.
 */
public final class FlowControl {
    /** The backlog, as a percentage of a node's limit, above which writes are paced. They stop at 100. */
    public static final int PACING_BACKLOG_PERCENT = 50;

    private static final long MAX_WINDOW_BYTES = 4 << 20;

    private final long maxQueuedBytes;
    private final Map<String, NodeCredit> creditsByNode = new HashMap<>();
    private final SharedBytes queuedBytes = new SharedBytes();

    private final Set<ShardFlow> waitingShards = new LinkedHashSet<>();

    private @Nullable ShardFlow servedShard;

    public FlowControl(long maxQueuedBytes) {
        this.maxQueuedBytes = maxQueuedBytes;
    }

    /**
     * Reserves memory for a write that is about to be queued. One write may exceed the limit, so that every request that
     * HTTP accepts can succeed.
     *
     * @param priority the write may use the memory that is otherwise kept for indices below their share
     */
    public boolean tryReserveMemory(long indexId, long byteCount, boolean priority) {
        boolean available = queuedBytes.getTotalBytes() < 2 * maxQueuedBytes
                && (priority || queuedBytes.hasRoom(indexId, maxQueuedBytes));
        if (available) {
            queuedBytes.addBytes(indexId, byteCount);
        }
        return available;
    }

    public void releaseMemory(long indexId, long byteCount) {
        queuedBytes.addBytes(indexId, -byteCount);
    }

    public long getQueuedBytes() {
        return queuedBytes.getTotalBytes();
    }

    /** Gives a turn to each waiting shard that has credit again, oldest write first. {@code flusher} makes the resumed shard stamp its writes. */
    public void serveWaitingShards(long nowMillis, Runnable flusher) {
        if (waitingShards.isEmpty()) {
            return;
        }
        List<ShardFlow> shards = waitingShards.stream()
                .filter(shard -> shard.hasCredit(nowMillis))
                .sorted(Comparator.comparingLong(ShardFlow::getFirstArrivalMillis))
                .toList();
        for (ShardFlow shard : shards) {
            if (shard.hasCredit(nowMillis) && waitingShards.remove(shard)) {
                servedShard = shard;
                shard.resumeWrites();
                flusher.run();
                servedShard = null;
            }
        }
    }

    /** A shard that cannot go first joins the waiting ones, so that returned credit goes to the oldest write. */
    boolean tryTakeTurn(ShardFlow shard, long nowMillis) {
        boolean granted = (waitingShards.isEmpty() || shard.equals(servedShard)) && shard.hasCredit(nowMillis);
        if (!granted) {
            waitingShards.add(shard);
        }
        return granted;
    }

    boolean isWaiting(ShardFlow shard) {
        return waitingShards.contains(shard);
    }

    void removeShard(ShardFlow shard) {
        waitingShards.remove(shard);
    }

    NodeCredit getCredit(String nodeName) {
        return creditsByNode.computeIfAbsent(nodeName, _ -> new NodeCredit(Math.min(MAX_WINDOW_BYTES, maxQueuedBytes)));
    }
}
