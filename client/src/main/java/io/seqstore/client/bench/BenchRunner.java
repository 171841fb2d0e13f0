package io.seqstore.client.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.client.RestClient;
import io.seqstore.client.generator.DocumentFile;
import io.seqstore.client.generator.DocumentSource;
import io.seqstore.client.generator.LogGenerator;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Runs one benchmark: creates the indices, warms up, measures, waits for deferred work, and checks the stored state. */
public final class BenchRunner {
    private BenchRunner() {}

    /** Returns the report. Its {@code wrong_answers} is 0 only if every check passed. */
    public static ObjectNode runBenchmark(List<RestClient> clients, BenchOptions options)
            throws IOException, InterruptedException {
        options.validate();
        try (LoadBalancer loadBalancer = new LoadBalancer(clients, options)) {
            return runPhases(loadBalancer, options);
        }
    }

    private static ObjectNode runPhases(LoadBalancer loadBalancer, BenchOptions options)
            throws IOException, InterruptedException {
        BenchCluster cluster = new BenchCluster(loadBalancer, options);
        LogGenerator generator = new LogGenerator(options.seed, options.shape);
        DocumentSource documents = options.documentFile == null ? generator : new DocumentFile(options.documentFile);
        RunContext context =
                new RunContext(options, loadBalancer, cluster, generator, documents, new RunLedger(), new AtomicLong());
        cluster.createIndices(context.generator());
        long initialStoreBytes = cluster.waitUntilIdle().storeBytes();
        Workload workload = switch (options.workload) {
            case INGEST, PUT -> new IngestWorkload(context);
            case UPDATE -> new UpdateWorkload(context);
            case OVERWRITE -> new OverwriteWorkload(context);
            case GET -> new GetWorkload(context);
        };
        SplittableRandom random = new SplittableRandom(options.seed);
        if (options.preloadCount > 0) {
            new LoadPhase(context, workload).preloadDocuments(random);
            cluster.waitUntilIdle();
        }
        new LoadPhase(context, workload).runLoad(options.warmupSeconds, random, new PrintWriter(Writer.nullWriter()));

        BenchCluster.Usage before = cluster.waitUntilIdle();
        LoadPhase phase = new LoadPhase(context, workload);
        try (PrintWriter timeline = openCsvFile(options.timelineFile);
                PrintWriter requestLog = openCsvFile(options.requestLogFile);
                PrintWriter searchLog = openCsvFile(options.searchLogFile)) {
            phase.getSearches().setSearchLog(searchLog);
            if (options.requestLogFile != null) {
                phase.setRequestLog(requestLog);
            }
            phase.runLoad(options.durationSeconds, random, timeline);
        }
        long drainStartNanos = System.nanoTime();
        BenchCluster.Usage after = cluster.waitUntilIdle();
        double drainSeconds = (System.nanoTime() - drainStartNanos) / 1e9;
        workload.verifyFinalState();

        ObjectNode report = RestClient.MAPPER
                .createObjectNode()
                .put("seed", options.seed)
                .put("documents", phase.getDocumentCount());
        report.put("documents_per_second", Math.round(phase.getDocumentCount() / phase.getElapsedSeconds()));
        if (documents instanceof DocumentFile file) {
            report.put(
                    "repeated_documents",
                    Math.max(0, context.nextDocumentNumber().get() - file.getDocumentCount()));
        }
        addCpuTime(report, before, after, phase.getDocumentCount());
        report.put("drain_seconds", roundValue(drainSeconds));
        long storedCount = cluster.countDocuments("{\"match_all\":{}}") * (options.replicaCount + 1);
        if (after.storeBytes() > initialStoreBytes && storedCount > 0) {
            report.put("disk_bytes_per_document", (after.storeBytes() - initialStoreBytes) / storedCount);
        }
        addPercentiles(report, "latency_ms", phase.getLatency());
        phase.getSearches()
                .getLatencies()
                .forEach((kind, latency) ->
                        addPercentiles(report, "search_" + kind.name().toLowerCase(Locale.ROOT) + "_ms", latency));
        addOutcomes(report, context.ledger());
        if (!options.keepIndices) {
            cluster.deleteIndices();
        }
        return report;
    }

    private static PrintWriter openCsvFile(@Nullable Path file) throws IOException {
        return new PrintWriter(file == null ? Writer.nullWriter() : Files.newBufferedWriter(file), true);
    }

    /** Omits the figure if a node left, joined or visibly restarted, since part of its CPU time is then unknown. */
    private static void addCpuTime(
            ObjectNode report, BenchCluster.Usage before, BenchCluster.Usage after, long documentCount) {
        long[] cpuMillis = after.cpuMillisByNode().entrySet().stream()
                .mapToLong(
                        node -> node.getValue() - before.cpuMillisByNode().getOrDefault(node.getKey(), Long.MAX_VALUE))
                .toArray();
        if (documentCount > 0
                && cpuMillis.length == before.cpuMillisByNode().size()
                && Arrays.stream(cpuMillis).min().orElse(-1) >= 0) {
            report.put(
                    "cpu_micros_per_document",
                    roundValue(1e3 * Arrays.stream(cpuMillis).sum() / documentCount));
        }
    }

    private static void addPercentiles(ObjectNode report, String name, Histogram micros) {
        if (micros.getTotalCount() > 0) {
            report.putObject(name)
                    .put("p50", roundValue(micros.getValueAtPercentile(50) / 1e3))
                    .put("p99", roundValue(micros.getValueAtPercentile(99) / 1e3))
                    .put("max", roundValue(micros.getMaxValue() / 1e3))
                    .put("count", micros.getTotalCount());
        }
    }

    private static void addOutcomes(ObjectNode report, RunLedger ledger) {
        report.put("rejected_requests", ledger.rejectedRequestCount.sum())
                .put("rejected_documents", ledger.rejectedDocumentCount.sum())
                .put("failed_documents", ledger.failedDocumentCount.sum())
                .put("unreachable_documents", ledger.unreachableDocumentCount.sum());
        report.put("failed_searches", ledger.failedSearchCount.sum())
                .put("unreachable_searches", ledger.unreachableSearchCount.sum())
                .put("stale_searches", ledger.staleSearchCount.sum())
                .put("wrong_answers", ledger.wrongAnswerCount.sum());
        ledger.failureExamples.forEach(
                example -> report.withArrayProperty("failure_examples").add(example));
        ledger.wrongAnswerExamples.forEach(
                example -> report.withArrayProperty("wrong_answer_examples").add(example));
    }

    private static double roundValue(double value) {
        return Math.round(value * 100) / 100.0;
    }
}
