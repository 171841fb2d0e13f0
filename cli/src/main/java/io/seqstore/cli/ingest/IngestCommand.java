package io.seqstore.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.cli.console.ConnectionOptions;
import io.seqstore.common.FileLookups;
import io.seqstore.common.PeriodicTasks;
import io.seqstore.common.settings.Quantities;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.apache.commons.io.input.BoundedInputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "ingest",
        description = "Load NDJSON or plain log lines, gzipped or not. Exits 1 if any line was not stored.",
        showDefaultValues = true,
        sortOptions = false)
public final class IngestCommand implements Callable<Integer> {
    private static final Path STANDARD_INPUT = Path.of("-");

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--index", required = true, paramLabel = "NAME", description = "Index, alias or data stream.")
    String index = "";

    @Option(names = "--format", description = "auto (JSON objects as they are, other lines as text), ndjson or text.")
    LogFileReader.LineFormat format = LogFileReader.LineFormat.AUTO;

    @Option(names = "--encoding", description = "Encoding of files without a byte order mark.")
    Charset encoding = UTF_8;

    @Option(names = "--retry-timeout", paramLabel = "DURATION", description = "How long to resend one bulk.")
    String retryTimeout = "2m";

    @Parameters(paramLabel = "FILE", defaultValue = "-", description = "Files to load; - is standard input.")
    List<Path> files = new ArrayList<>();

    private final IngestProgress progress = new IngestProgress();

    @Override
    public Integer call() throws IOException {
        long totalBytes = sumFileSizes();
        BulkUploader uploader =
                new BulkUploader(connection.openClients(), index, Quantities.parseDuration(retryTimeout), progress);
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            // The timer also sends the lines of a slow pipe, such as tail -f.
            PeriodicTasks.scheduleTask(timer, Duration.ofMillis(500), () -> {
                uploader.startBulk();
                progress.drawProgress(totalBytes);
            });
            try {
                for (Path file : files) {
                    loadFile(file, uploader);
                }
            } finally {
                uploader.awaitCompletion();
            }
        } finally {
            progress.printSummary();
        }
        return progress.rejectedCount.sum() == 0 ? 0 : 1;
    }

    /** Also fails on a missing file before anything is stored. */
    private long sumFileSizes() throws IOException {
        long totalBytes = 0;
        for (Path file : files) {
            if (FileLookups.isDirectory(file)) {
                throw new IOException(file + " is a directory; name the files in it");
            }
            totalBytes += file.equals(STANDARD_INPUT) ? 0 : Files.size(file);
        }
        return totalBytes;
    }

    private void loadFile(Path file, BulkUploader uploader) throws IOException {
        try (InputStream input = BoundedInputStream.builder()
                .setInputStream(file.equals(STANDARD_INPUT) ? System.in : new FileInputStream(file.toFile()))
                .setAfterRead(byteCount -> progress.readByteCount.add(Math.max(0, byteCount)))
                .get()) {
            LogFileReader reader = new LogFileReader(input, file.toString(), encoding, format, progress);
            for (var line = reader.readDocument(); line != null; line = reader.readDocument()) {
                uploader.addDocument(line);
            }
        } catch (IOException e) {
            uploader.throwIfFailed();
            throw new IOException(
                    "cannot read " + file + ": "
                            + (e instanceof EOFException ? "the gzip stream is truncated" : e.getMessage()),
                    e);
        }
    }
}
