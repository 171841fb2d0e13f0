package io.seqstore.simulator;

import io.seqstore.simulator.check.Coverage;
import java.util.Arrays;
import java.util.Collections;
import java.util.Locale;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The command behind {@code scripts/simulate}. */
public final class SimulatorMain {
    private static final int MAX_FAILURE_COUNT = 20;
    private static final String USAGE = """
            usage: scripts/simulate SEED                         replay one seed and print its events
                   scripts/simulate FIRST_SEED COUNT [THREADS]   run many seeds and print the states reached""";

    private SimulatorMain() {}

    public static void main(String[] arguments) {
        if (arguments.length < 1
                || arguments.length > 3
                || !Arrays.stream(arguments).allMatch(argument -> argument.matches("\\d{1,18}"))) {
            System.err.println(USAGE);
            System.exit(2);
        }
        long firstSeed = Long.parseLong(arguments[0]);
        if (arguments.length == 1) {
            System.out.print(Simulation.runSeed(firstSeed, System.out::println).formatTable());
        } else {
            int processorCount = Runtime.getRuntime().availableProcessors();
            int threadCount = arguments.length == 3
                    ? Math.clamp(Long.parseLong(arguments[2]), 1, processorCount)
                    : processorCount;
            System.exit(runSeeds(firstSeed, Long.parseLong(arguments[1]), threadCount) == 0 ? 0 : 1);
        }
    }

    /** Returns the number of failing seeds. */
    private static int runSeeds(long firstSeed, long seedCount, int threadCount) {
        long startNanos = System.nanoTime();
        AtomicLong nextSeed = new AtomicLong(firstSeed);
        AtomicLong passedCount = new AtomicLong();
        AtomicInteger failureCount = new AtomicInteger();
        Coverage coverage = new Coverage();
        Runnable worker = () -> {
            for (long seed = nextSeed.getAndIncrement();
                    seed < firstSeed + seedCount && failureCount.get() < MAX_FAILURE_COUNT;
                    seed = nextSeed.getAndIncrement()) {
                try {
                    coverage.addRuns(Simulation.runSeed(seed, null));
                    passedCount.incrementAndGet();
                } catch (RuntimeException | Error failure) {
                    failureCount.incrementAndGet();
                    System.out.println("FAILED scripts/simulate " + seed + ": " + failure);
                }
            }
        };
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            Collections.nCopies(threadCount, worker).forEach(executor::execute);
        }
        System.out.print(coverage.formatTable());
        System.out.printf(
                Locale.ROOT,
                "%,d seeds from %d passed and %d failed in %.0f s on %d threads%n",
                passedCount.get(),
                firstSeed,
                failureCount.get(),
                (System.nanoTime() - startNanos) / 1e9,
                threadCount);
        return failureCount.get();
    }
}
