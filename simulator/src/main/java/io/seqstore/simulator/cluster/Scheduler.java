package io.seqstore.simulator.cluster;

import io.seqstore.simulator.check.InvariantViolation;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Simulated time and the only source of randomness. Events at the same time run in the order of their scheduling. */
public final class Scheduler {
    /** In the year 2096: a forced compaction reads the real clock, which must not expire simulated request ids. */
    private static final long EPOCH_MILLIS = 4_000_000_000_000L;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final SplittableRandom random;
    private final @Nullable Consumer<String> traceSink;
    private long nowMillis;
    private long scheduledCount;

    private record Event(long timeMillis, long order, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeMillis != other.timeMillis
                    ? Long.compare(timeMillis, other.timeMillis)
                    : Long.compare(order, other.order);
        }
    }

    public Scheduler(long seed, @Nullable Consumer<String> traceSink) {
        this.random = new SplittableRandom(seed);
        this.traceSink = traceSink;
    }

    public RandomGenerator getRandom() {
        return random;
    }

    public long getNowMillis() {
        return nowMillis;
    }

    public long getWallClockMillis() {
        return EPOCH_MILLIS + nowMillis;
    }

    /** Returns true with the given probability. */
    public boolean drawBoolean(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    public <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Returns a duration from 0 to {@code maxMillis} whose every order of magnitude is equally likely. */
    public long drawMillis(long maxMillis) {
        return random.nextLong(1 + (maxMillis >> random.nextInt(Long.SIZE - Long.numberOfLeadingZeros(maxMillis | 1))));
    }

    public void scheduleEvent(long delayMillis, Runnable action) {
        events.add(new Event(nowMillis + delayMillis, scheduledCount++, action));
    }

    /** Runs {@code action} every {@code intervalMillis} until it returns false. */
    public void scheduleRepeatedly(long intervalMillis, BooleanSupplier action) {
        scheduleEvent(intervalMillis, () -> {
            if (action.getAsBoolean()) {
                scheduleRepeatedly(intervalMillis, action);
            }
        });
    }

    /** Runs events until {@code condition} holds, and returns false if {@code timeoutMillis} pass first. */
    public boolean runUntil(BooleanSupplier condition, long timeoutMillis) {
        long deadlineMillis = nowMillis + timeoutMillis;
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.element().timeMillis() > deadlineMillis) {
                nowMillis = Math.max(nowMillis, deadlineMillis); // The condition may itself run events.

                return false;
            }
            Event event = events.remove();
            nowMillis = event.timeMillis();
            event.action().run();
        }
        return true;
    }

    public void runFor(long durationMillis) {
        runUntil(() -> false, durationMillis);
    }

    /** Ends the run from code in which a future or Raft would swallow the error. */
    public void failRun(String rule, Throwable cause) {
        scheduleEvent(0, () -> {
            throw (InvariantViolation) new InvariantViolation(rule + ": [" + cause + "]").initCause(cause);
        });
    }

    /** Runs {@code check}, and rethrows its failure from an event of its own. */
    public void runCheck(Runnable check) {
        try {
            check.run();
        } catch (InvariantViolation violation) {
            scheduleEvent(0, () -> {
                throw violation;
            });
        } catch (RuntimeException failure) {
            failRun("a check threw", failure);
        }
    }

    public void traceEvent(Object... parts) {
        if (traceSink != null) {
            // Arrays print their identity hash, which differs between runs.
            traceSink.accept(nowMillis + " "
                    + Arrays.stream(parts)
                            .map(String::valueOf)
                            .collect(Collectors.joining(" "))
                            .replaceAll("\\[B@\\p{XDigit}+", "..."));
        }
    }
}
