package io.seqstore.cli;

import io.seqstore.cli.cluster.ClusterCommand;
import io.seqstore.cli.cluster.CreateAotCacheCommand;
import io.seqstore.cli.demo.DemoCommand;
import io.seqstore.cli.ingest.IngestCommand;
import io.seqstore.cli.security.SecurityCommand;
import io.seqstore.common.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code seqstore} command. */
@Command(
        name = "seqstore",
        description = "A sharded, replicated document store for log search.",
        mixinStandardHelpOptions = true,
        versionProvider = Main.VersionProvider.class,
        scope = CommandLine.ScopeType.INHERIT,
        subcommands = {
            ServerCommand.class,
            CreateAotCacheCommand.class,
            DemoCommand.class,
            ClusterCommand.class,
            IngestCommand.class,
            SearchCommand.class,
            BenchCommand.class,
            VerifyCommand.class,
            SecurityCommand.class,
            StatusCommand.class,
            SafeToStopCommand.class,
            DrainCommand.class,
            FinalizeUpgradeCommand.class,
            PromoteStaleCommand.class,
            RecoverMetadataCommand.class,
            SalvageCommand.class
        })
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Main())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setOverwrittenOptionsAllowed(true)
                .setUsageHelpWidth(110)
                .setExecutionExceptionHandler(Main::reportFailure)
                .execute(arguments));
    }

    /** Prints expected failures as one line. Anything else is a defect, and keeps its stack trace. */
    private static int reportFailure(Exception failure, CommandLine command, CommandLine.ParseResult unused)
            throws Exception {
        if (!(failure instanceof IOException
                || failure instanceof UncheckedIOException
                || failure instanceof StoreException
                || failure instanceof IllegalArgumentException)) {
            throw failure;
        }
        String kind =
                failure instanceof FileSystemException ? failure.getClass().getSimpleName() + ": " : "";
        command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + kind + failure.getMessage());
        return 1;
    }

    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"seqstore " + Main.class.getPackage().getImplementationVersion()};
        }
    }
}
