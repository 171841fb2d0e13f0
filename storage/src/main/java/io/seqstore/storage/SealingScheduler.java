package io.seqstore.storage;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** What the sealing of a node's copies shares: their order, and threads that sleep while every copy is settled. Thread-safe. */
final class SealingScheduler {
    private static final Duration PASS_INTERVAL = Duration.ofSeconds(1);

    /** When a copy needs its next pass, in ascending urgency. */
    enum Outlook {
        /** Only after a change. */
        SETTLED,
        /** After some time. */
        WAITING,
        /** At once. */
        BEHIND
    }

    /** The size of the ranges that other copies have offered, and that are still queued. */
    final AtomicLong offeredBytes = new AtomicLong();

    final LongAdder adoptedCount = new LongAdder();

    /** When a pass last saw a change of any copy. */
    volatile long lastChangeMillis;

    private final List<Thread> threads = new CopyOnWriteArrayList<>();

    /** False only while the threads may sleep without a deadline. */
    private volatile boolean active = true;

    /** Puts the copies that take the most heap first, and then those that were written last. */
    static List<StoredCopy> sortByPriority(List<StoredCopy> copies) {
        record Entry(StoredCopy copy, long heapBytes, long newestRequestMillis) {}
        return copies.stream()
                .map(copy -> new Entry(
                        copy,
                        copy.stableHistory.getUnwrittenHeapBytes(),
                        copy.stableHistory.getFiles().getNewestRequestMillis()))
                .sorted(Comparator.comparingLong(Entry::heapBytes)
                        .thenComparingLong(Entry::newestRequestMillis)
                        .reversed())
                .map(Entry::copy)
                .toList();
    }

    void addThread(Thread thread) {
        threads.add(thread);
    }

    /** Called after each change of a copy. It costs one read while the threads make regular passes. */
    void signalActivity() {
        if (!active) {
            active = true;
            wakeThreads();
        }
    }

    void wakeThreads() {
        threads.forEach(LockSupport::unpark);
    }

    /** Runs one pass, and blocks until the next is due. */
    void runPassAndWait(Supplier<Outlook> pass) {
        boolean wasActive = active;
        Outlook outlook = pass.get();
        if (outlook != Outlook.SETTLED) {
            signalActivity();
            LockSupport.parkNanos(outlook == Outlook.BEHIND ? 0 : PASS_INTERVAL.toNanos());
        } else if (wasActive) {
            // One more pass sees each change that came too early to signal.
            active = false;
        } else if (!active) {
            LockSupport.park();
        }
    }
}
