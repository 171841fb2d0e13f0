package io.seqstore.cli;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.FatalErrors;
import io.seqstore.common.settings.Settings;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.zone.ZoneRulesProvider;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "server",
        description = "Run one node in the foreground. Without settings it is a single-node cluster on 127.0.0.1:9200.")
final class ServerCommand implements Callable<Integer> {
    private static final Duration LOG_TIMEOUT = Duration.ofSeconds(2);

    @Option(names = "--config", paramLabel = "FILE", description = "YAML file of node settings.")
    @Nullable
    Path configurationFile;

    @Option(names = "--setting", paramLabel = "KEY=VALUE", description = "A node setting; it overrides the file.")
    Map<String, String> overrides = new LinkedHashMap<>();

    @Override
    public Integer call() throws Exception {
        Map<String, String> values =
                configurationFile == null ? new HashMap<>() : ConfigurationFile.readSettings(configurationFile);
        values.putAll(overrides);
        AsyncLogOutput logOutput = AsyncLogOutput.start(System.err);
        System.setErr(new PrintStream(logOutput, false, System.err.charset()));
        Thread.setDefaultUncaughtExceptionHandler(
                (thread, failure) -> handleUncaughtFailure(thread, failure, logOutput));
        AtomicReference<Runnable> stopAction = new AtomicReference<>(() -> {});
        Runtime.getRuntime()
                .addShutdownHook(new Thread(
                        () -> {
                            requireNonNull(stopAction.get()).run();
                            logOutput.waitUntilWritten(LOG_TIMEOUT);
                        },
                        "shutdown-hook"));
        // The JDK reads its time zones once, and could not during a shortage of file descriptors.
        var _ = ZoneRulesProvider.getVersions("UTC");
        CarrierWatchdog.start();
        ServerSupervisor supervisor = new ServerSupervisor(new Settings(values));
        stopAction.set(supervisor::stopBeforeExit);
        // A healthy process ends through a signal, which runs the hook.
        System.err.println("the node cannot continue: " + supervisor.superviseServer());
        return 1;
    }

    /** Halts with the status of an exhausted heap, since an orderly stop needs threads and classes that may be unavailable. */
    private static void handleUncaughtFailure(Thread thread, Throwable failure, AsyncLogOutput logOutput) {
        LoggerFactory.getLogger(ServerCommand.class).error("thread [{}] failed", thread.getName(), failure);
        if (FatalErrors.isFatal(failure)) {
            System.err.println("the node cannot continue: " + failure);
            logOutput.waitUntilWritten(LOG_TIMEOUT);
            Runtime.getRuntime().halt(3);
        }
    }
}
