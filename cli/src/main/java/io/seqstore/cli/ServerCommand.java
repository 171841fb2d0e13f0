package io.seqstore.cli;

import io.seqstore.common.BackgroundPriority;
import io.seqstore.common.settings.Settings;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "server",
        description = "Run one node in the foreground. Without settings it is a single-node cluster on 127.0.0.1:9200.")
final class ServerCommand implements Callable<Integer> {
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
        BackgroundPriority.applyToCompilerThreads();
        ServerSupervisor supervisor = new ServerSupervisor(new Settings(values));
        Runtime.getRuntime().addShutdownHook(new Thread(supervisor::stopBeforeExit, "shutdown-hook"));
        // A healthy process ends through a signal, which runs the hook.
        System.err.println("the node cannot continue: " + supervisor.superviseServer());
        return 1;
    }
}
