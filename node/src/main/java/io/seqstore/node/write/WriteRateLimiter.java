package io.seqstore.node.write;

import io.seqstore.common.ShardId;
import java.util.HashMap;
import java.util.Map;

/**
 * Applies {@code index.write.rate_limit} on the primaries of one loop. Each shard has an equal part of the limit, so the
 * primaries need not communicate. A shard may be {@link #BURST_MILLIS} ahead of its rate, plus one request of any size. Not thread-safe.
 */
final class WriteRateLimiter {
    private static final long BURST_MILLIS = 1_000;

    /** Only the shards that are ahead of their rates. */
    private final Map<ShardId, Debt> debtsByShard = new HashMap<>();

    /** The admitted bytes that {@code bytesPerSecond} had not yet covered at {@code timeMillis}. */
    private record Debt(double byteCount, double bytesPerSecond, long timeMillis) {
        double computeRemainingBytes(long nowMillis) {
            return Math.max(0, byteCount - bytesPerSecond * (nowMillis - timeMillis) / 1000);
        }
    }

    /** Returns 0 if the shard may take a request, and otherwise the time until it may. */
    long computeWaitMillis(ShardId shardId, double bytesPerSecond, long nowMillis) {
        recordBytes(shardId, 0, bytesPerSecond, nowMillis);
        return Math.max(0, (long) Math.ceil(1000 * getDebtBytes(shardId, nowMillis) / bytesPerSecond - BURST_MILLIS));
    }

    void recordBytes(ShardId shardId, long byteCount, double bytesPerSecond, long nowMillis) {
        debtsByShard.put(shardId, new Debt(getDebtBytes(shardId, nowMillis) + byteCount, bytesPerSecond, nowMillis));
    }

    void removeRepaidDebts(long nowMillis) {
        debtsByShard.values().removeIf(debt -> debt.computeRemainingBytes(nowMillis) == 0);
    }

    private double getDebtBytes(ShardId shardId, long nowMillis) {
        Debt debt = debtsByShard.get(shardId);
        return debt == null ? 0 : debt.computeRemainingBytes(nowMillis);
    }
}
