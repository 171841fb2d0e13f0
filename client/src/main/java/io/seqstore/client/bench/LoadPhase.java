package io.seqstore.client.bench;

import io.seqstore.client.RestClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** One period of load: the warm-up or the measurement. Latencies are in microseconds. */
final class LoadPhase {
    private final RunContext context;
    private final Workload workload;
    private final SearchLoad searches;
    private final Recorder recorder = new Recorder(3);
    private final Histogram latency = new Histogram(3);
    private final LongAdder documentCount = new LongAdder();
    private @Nullable PrintWriter requestLog;
    private long sampledDocumentCount;
    private double elapsedSeconds;

    LoadPhase(RunContext context, Workload workload) {
        this.context = context;
        this.workload = workload;
        searches = new SearchLoad(context, workload);
    }

    long getDocumentCount() {
        return documentCount.sum();
    }

    double getElapsedSeconds() {
        return elapsedSeconds;
    }

    Histogram getLatency() {
        return latency;
    }

    SearchLoad getSearches() {
        return searches;
    }

    /** Call it before {@link #runLoad}, which then writes one CSV row for each request. */
    void setRequestLog(PrintWriter writer) {
        writer.println("epoch_millis,latency_micros,documents,outcome,node,trace");
        requestLog = writer;
    }

    /** Sends the requests for {@code --preload} documents as fast as the cluster accepts them. */
    void preloadDocuments(SplittableRandom random) throws IOException, InterruptedException {
        AtomicLong nextRequestNumber = new AtomicLong();
        long requestCount = context.options().preloadCount / workload.getDocumentsPerRequest();
        runTasks(
                createWriters(random, (sender, writerRandom) -> {
                    while (nextRequestNumber.getAndIncrement() < requestCount) {
                        workload.executeRequest(sender, writerRandom, workload.getDocumentsPerRequest());
                    }
                }),
                new PrintWriter(Writer.nullWriter()));
    }

    /** Runs the load and writes one CSV row to {@code timeline} each second. */
    void runLoad(double seconds, SplittableRandom random, PrintWriter timeline)
            throws IOException, InterruptedException {
        timeline.println("epoch_millis,documents,p50_ms,p99_ms,max_ms");
        long startNanos = System.nanoTime();
        long endNanos = startNanos + (long) (seconds * 1e9);
        RequestSchedule schedule =
                new RequestSchedule(context.options(), workload.getDocumentsPerRequest(), random.split());
        List<Callable<?>> actions = createWriters(
                random, (sender, writerRandom) -> runWriter(sender, writerRandom, schedule, startNanos, endNanos));
        actions.add(Executors.callable(() -> searches.runSearches(startNanos, endNanos)));
        runTasks(actions, timeline);
        elapsedSeconds = Math.max(seconds, (System.nanoTime() - startNanos) / 1e9);
        recordSample(timeline);
    }

    private interface WriterLoop {
        void run(RequestSender sender, RandomGenerator random) throws IOException;
    }

    private List<Callable<?>> createWriters(SplittableRandom random, WriterLoop loop) {
        List<Callable<?>> writers = new ArrayList<>();
        for (int index = 0; index < context.options().writerCount; index++) {
            SplittableRandom writerRandom = random.split();
            RequestSender sender = new RequestSender(context, index);
            writers.add(() -> {
                loop.run(sender, writerRandom);
                return true;
            });
        }
        return writers;
    }

    private void runTasks(List<Callable<?>> actions, PrintWriter timeline) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<?>> tasks = new ArrayList<>();
            actions.forEach(action -> tasks.add(executor.submit(action)));
            long nextSampleNanos = startNanos + 1_000_000_000;
            while (!tasks.isEmpty()) {
                try {
                    tasks.getLast().get(nextSampleNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                    tasks.removeLast();
                } catch (TimeoutException e) {
                    recordSample(timeline);
                    nextSampleNanos += 1_000_000_000;
                }
            }
        } catch (ExecutionException e) {
            throw new IOException("a writer failed: " + e.getCause(), e);
        }
    }

    private void runWriter(
            RequestSender sender, RandomGenerator random, RequestSchedule schedule, long startNanos, long endNanos)
            throws IOException {
        boolean fixedRate = context.options().documentsPerSecond > 0;
        if (!fixedRate && workload instanceof AsyncWorkload asyncWorkload) {
            CompletableFuture<Boolean> finished = new CompletableFuture<>();
            chainRequests(asyncWorkload, sender, random, endNanos, finished);
            RestClient.awaitResult(finished);
            return;
        }
        while (true) {
            RequestSchedule.ScheduledRequest request = schedule.takeRequest();
            long intendedNanos = startNanos + request.offsetNanos();
            if (Math.max(intendedNanos, System.nanoTime()) >= endNanos) {
                return;
            }
            sender.waitForBuildTime(intendedNanos, request.documentCount());
            documentCount.add(workload.executeRequest(sender, random, request.documentCount()));
            recordLatency(sender, fixedRate ? intendedNanos : sender.getSendNanos(), request.documentCount());
        }
    }

    private void chainRequests(
            AsyncWorkload asyncWorkload,
            RequestSender sender,
            RandomGenerator random,
            long endNanos,
            CompletableFuture<Boolean> finished) {
        if (System.nanoTime() >= endNanos) {
            finished.complete(true);
            return;
        }
        asyncWorkload
                .startRequest(sender, random)
                .thenAccept(answeredCount -> {
                    documentCount.add(answeredCount);
                    recordLatency(sender, sender.getSendNanos(), workload.getDocumentsPerRequest());
                    chainRequests(asyncWorkload, sender, random, endNanos, finished);
                })
                .whenComplete((ignored, failure) -> {
                    if (failure != null) {
                        finished.completeExceptionally(failure);
                    }
                });
    }

    private void recordLatency(RequestSender sender, long startNanos, int sentDocumentCount) {
        long latencyMicros = (sender.getResponseNanos() - startNanos) / 1000;
        if (sender.getOutcome() != RequestOutcome.UNREACHABLE) {
            recorder.recordValue(latencyMicros);
        }
        if (requestLog != null) {
            requestLog.println(System.currentTimeMillis() + "," + latencyMicros + "," + sentDocumentCount + ","
                    + sender.formatLogColumns(latencyMicros));
        }
    }

    private void recordSample(PrintWriter timeline) {
        Histogram interval = recorder.getIntervalHistogram();
        latency.add(interval);
        long currentCount = documentCount.sum();
        timeline.printf(
                Locale.ROOT,
                "%d,%d,%.2f,%.2f,%.2f%n",
                System.currentTimeMillis(),
                currentCount - sampledDocumentCount,
                interval.getValueAtPercentile(50) / 1e3,
                interval.getValueAtPercentile(99) / 1e3,
                interval.getMaxValue() / 1e3);
        timeline.flush();
        sampledDocumentCount = currentCount;
    }
}
