package io.seqstore.node.shard;

import io.seqstore.replication.copy.Timeouts;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Detects a shard loop that runs no tick, as during a read from a blocked disk. Its primaries cannot resign. Thread-safe. */
final class LoopStallDetector {
    private final LongSupplier clockMillis;
    private final AtomicLongArray tickMillis;

    LoopStallDetector(int loopCount, LongSupplier clockMillis) {
        this.clockMillis = clockMillis;
        tickMillis = new AtomicLongArray(loopCount);
        IntStream.range(0, loopCount).forEach(this::recordTick);
    }

    void recordTick(int loopIndex) {
        tickMillis.set(loopIndex, clockMillis.getAsLong());
    }

    /** The timeouts are those after which a replica without progress is removed. */
    boolean isAnyLoopStalled(boolean overloaded) {
        long timeoutMillis = overloaded ? Timeouts.MAX_STALL_MILLIS : Timeouts.STALL_MILLIS;
        long nowMillis = clockMillis.getAsLong();
        return IntStream.range(0, tickMillis.length())
                .anyMatch(loopIndex -> nowMillis - tickMillis.get(loopIndex) > timeoutMillis);
    }
}
