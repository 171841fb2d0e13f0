package io.seqstore.cli;

import io.seqstore.controller.protocol.MetadataLossReport;
import io.seqstore.node.catalog.lifecycle.DeletionHold;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "recover-metadata",
        description =
                "Continue from the surviving cluster metadata after most controller disks were lost or restored. Run it on the controller whose log asks for it, while all nodes run.")
final class RecoverMetadataCommand implements Callable<Integer> {
    private static final Duration CONTROLLER_TIMEOUT = Duration.ofSeconds(30);
    private static final String HOLD_NOTICE = "policies and retentions delete nothing for "
            + DeletionHold.DURATION.toHours() + " hours after the recovery; in that time, " + DeletionHold.INSTRUCTIONS;

    @Parameters(paramLabel = "DATA_DIR", description = "The path.data of the controller.")
    Path dataDirectory = Path.of("");

    @Option(
            names = "--accept-data-loss",
            description =
                    "Discard the lost metadata changes and the acknowledged writes that depend on them. Without it, only explain the state.")
    boolean acceptDataLoss;

    @Override
    public Integer call() throws IOException, InterruptedException {
        MetadataLossReport report = new MetadataLossReport(dataDirectory.toRealPath());
        String text = report.readReport();
        if (text == null) {
            throw new IllegalArgumentException("no controller in DATA_DIR=" + dataDirectory
                    + " reports lost metadata; start all controllers, and look for \"recover-metadata\" in their logs");
        }
        if (!acceptDataLoss) {
            System.out.println(text);
            System.out.println(HOLD_NOTICE);
            throw new IllegalArgumentException(
                    "nothing was changed; pass --accept-data-loss to continue from the surviving metadata");
        }
        report.acceptLoss();
        long deadlineNanos = System.nanoTime() + CONTROLLER_TIMEOUT.toNanos();
        while (report.isAccepted()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                report.deleteFiles();
                throw new IOException("the controller did not react within " + CONTROLLER_TIMEOUT.toSeconds()
                        + " s; start it and repeat the command");
            }
            Thread.sleep(50);
        }
        System.out.println(
                "the controller has received the decision; follow the recovery with \"seqstore status --watch\"");
        System.out.println(HOLD_NOTICE);
        return 0;
    }
}
