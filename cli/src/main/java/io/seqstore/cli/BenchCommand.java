package io.seqstore.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.cli.console.ConnectionOptions;
import io.seqstore.client.bench.BenchOptions;
import io.seqstore.client.bench.BenchRunner;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        description =
                "Generate load through the REST API, check the answers and report throughput, latency and server CPU.",
        showDefaultValues = true,
        sortOptions = false)
final class BenchCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Mixin
    BenchOptions options = new BenchOptions();

    @Option(names = "--json", description = "Print the report as one line of JSON.")
    boolean json;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ObjectNode report = BenchRunner.runBenchmark(connection.openClients(), options);
        if (json) {
            System.out.println(report);
        } else {
            report.forEachEntry((name, value) -> System.out.printf("%-26s %s%n", name, value));
        }
        return report.required("wrong_answers").asLong() == 0
                        && report.required("documents").asLong() > 0
                ? 0
                : 1;
    }
}
