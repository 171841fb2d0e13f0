package io.seqstore.tests.command;

import io.seqstore.tests.checker.HistoryChecker;
import io.seqstore.tests.checker.Violations;
import io.seqstore.tests.history.RecordedHistory;
import io.seqstore.tests.workload.ClientWorkload;
import io.seqstore.tests.workload.FinalReader;
import io.seqstore.tests.workload.WorkloadOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Records and checks a history on any cluster, while something else injects the faults. */
@Command(
        name = "check-promises",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        scope = CommandLine.ScopeType.INHERIT)
public final class PromiseCheckCommand {
    static final class Target {
        @Option(names = "--url", required = true, split = ",", description = "HTTP addresses of data nodes.")
        List<String> urls = new ArrayList<>();

        @Option(names = "--history", description = "The history file.")
        Path historyFile = Path.of("history.ndjson");
    }

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new PromiseCheckCommand()).execute(arguments));
    }

    @Command(name = "record", description = "Run clients and record their requests and responses.")
    void recordHistory(
            @Mixin Target target,
            @Mixin WorkloadOptions options,
            @Option(names = "--seconds", defaultValue = "60", paramLabel = "N", description = "Duration.") int seconds)
            throws IOException, InterruptedException {
        try (ClientWorkload workload = new ClientWorkload(target.urls, options, target.historyFile)) {
            workload.recordNote("recording for " + seconds + " s on " + target.urls);
            Thread.sleep(Duration.ofSeconds(seconds));
        }
    }

    @Command(name = "check", description = "Read every copy and check the history. Exits 1 on a violation.")
    int checkHistory(
            @Mixin Target target,
            @Option(names = "--allow-file-copy", description = "A disk was lost, or the retention period expired.")
                    boolean fileCopyAllowed)
            throws IOException {
        RecordedHistory history = FinalReader.appendFinalReads(RecordedHistory.read(target.historyFile), target.urls);
        HistoryChecker.countEvents(history)
                .forEach((category, count) -> System.out.printf("%,12d %s%n", count, category));
        Violations violations = HistoryChecker.checkHistory(history, fileCopyAllowed);
        System.out.println(violations);
        return violations.getViolatedRules().isEmpty() ? 0 : 1;
    }
}
