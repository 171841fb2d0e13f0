package io.seqstore.benchmarks.experiments;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** Nanoseconds per operation of each gap tracker, with 20,000 operations in flight. Every checkpoint is verified. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 400, timeUnit = TimeUnit.MILLISECONDS)
@Measurement(iterations = 5, time = 300, timeUnit = TimeUnit.MILLISECONDS)
@Fork(1)
public class GapTrackerBenchmark {
    private static final int IN_FLIGHT_COUNT = 20_000;
    private static final int OPERATION_COUNT = 10 * IN_FLIGHT_COUNT;

    /** The order in which the batches of each group of 20,000 operations arrive. */
    public enum Arrival {
        /** In order, except that the first batch is lost and resent last. */
        ONE_GAP,
        SHUFFLED
    }

    @Param
    public Arrival arrival = Arrival.SHUFFLED;

    @Param({"1", "20", "1000"})
    public int batchSize;

    @Param
    public GapTrackers tracker = GapTrackers.RANGE_ARRAY;

    private int[] firstSeqNos = new int[0];
    private long expectedCheckpointSum;

    @Setup
    public void generateArrivals() {
        List<Integer> starts = new ArrayList<>();
        Random random = new Random(1);
        for (int base = 0; base < OPERATION_COUNT; base += IN_FLIGHT_COUNT) {
            List<Integer> group = new ArrayList<>(Stream.iterate(base, start -> start + batchSize)
                    .limit(IN_FLIGHT_COUNT / batchSize)
                    .toList());
            switch (arrival) {
                case ONE_GAP -> Collections.rotate(group, -1);
                case SHUFFLED -> Collections.shuffle(group, random);
            }
            starts.addAll(group);
        }
        firstSeqNos = starts.stream().mapToInt(Integer::intValue).toArray();
        BitSet filled = new BitSet();
        for (int firstSeqNo : firstSeqNos) {
            filled.set(firstSeqNo, firstSeqNo + batchSize);
            expectedCheckpointSum += filled.nextClearBit(0) - 1;
        }
    }

    @Benchmark
    @OperationsPerInvocation(OPERATION_COUNT)
    public long fillSlots() {
        GapTrackers.Tracker slots = tracker.createTracker();
        long checkpointSum = 0;
        for (long firstSeqNo : firstSeqNos) {
            checkpointSum += slots.fillRange(firstSeqNo, firstSeqNo + batchSize - 1);
        }
        if (checkpointSum != expectedCheckpointSum) {
            throw new IllegalStateException(
                    tracker + " has checkpointSum=" + checkpointSum + ", expected " + expectedCheckpointSum);
        }
        return checkpointSum;
    }
}
