package io.seqstore.node.indexing.plan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.stream.IntStream;

/** Three copies of one shard on a simulated clock and network. Each is the only copy of its node. */
final class SimulatedShard {
    static final int BATCH_OPERATION_COUNT = 8_000;
    private static final long MAX_DELAY_NANOS = SECONDS.toNanos(60);

    private record Event(long nanos, long order, Runnable action) {}

    final Random random;
    final List<SimulatedCopy> copies;
    SimulatedCopy primary;
    long stableSeqNo = -1;

    /** Starts near an overflow, as {@link System#nanoTime} may. */
    private final long startNanos = Long.MAX_VALUE - SECONDS.toNanos(100);

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::order));
    private long elapsedNanos;
    private long eventCount;

    int messageLossPercent;
    int taskFailurePercent;

    SimulatedShard(long seed) {
        random = new Random(seed);
        copies = new ArrayList<>(IntStream.range(0, 3)
                .mapToObj(number -> new SimulatedCopy(this, "node" + number))
                .toList());
        primary = copies.getFirst();
        copies.forEach(copy -> copy.setInSync(true));
    }

    static IndexingPlanner createPlanner() {
        return new IndexingPlanner(MAX_DELAY_NANOS, MAX_DELAY_NANOS);
    }

    long getNowNanos() {
        return startNanos + elapsedNanos;
    }

    void scheduleEvent(long delayNanos, Runnable action) {
        events.add(new Event(elapsedNanos + Math.max(0, delayNanos), eventCount++, action));
    }

    void sendMessage(Runnable delivery) {
        if (random.nextInt(100) >= messageLossPercent) {
            scheduleEvent(MILLISECONDS.toNanos(1), delivery);
        }
    }

    void advanceMillis(long millis) {
        long endNanos = elapsedNanos + MILLISECONDS.toNanos(millis);
        while (!events.isEmpty() && events.peek().nanos <= endNanos) {
            Event event = events.remove();
            elapsedNanos = event.nanos;
            event.action.run();
        }
        elapsedNanos = endNanos;
    }

    boolean hasEvents() {
        return !events.isEmpty();
    }

    /** The replicas learn of the new checkpoint a little later. */
    void writeOperations(int count) {
        stableSeqNo += count;
        long seqNo = stableSeqNo;
        primary.advanceCheckpoint(seqNo);
        copies.forEach(
                copy -> scheduleEvent(MILLISECONDS.toNanos(random.nextInt(20)), () -> copy.advanceCheckpoint(seqNo)));
    }

    /** Writes ten times per second, and runs {@code eachSecond} after every tenth write. */
    void runLoad(int seconds, int operationsPerSecond, Runnable eachSecond) {
        for (int step = 1; step <= 10 * seconds; step++) {
            writeOperations(operationsPerSecond / 10);
            advanceMillis(100);
            if (step % 10 == 0) {
                eachSecond.run();
            }
        }
    }

    /** Each node learns of it at its own time. */
    void promoteCopy(SimulatedCopy copy) {
        primary = copy;
        copy.advanceCheckpoint(stableSeqNo);
        copies.forEach(other -> scheduleEvent(MILLISECONDS.toNanos(random.nextInt(200)), other::observeMetadata));
    }
}
