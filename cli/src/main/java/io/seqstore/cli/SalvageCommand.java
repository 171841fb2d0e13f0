package io.seqstore.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.client.RestClient;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.storage.CopySalvage;
import io.seqstore.storage.HistoryOperation;
import io.seqstore.storage.io.DirectoryLock;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.LocalDisk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "salvage",
        description = "Export the intact operations of a corrupt or detached shard copy as _bulk request bodies.")
final class SalvageCommand implements Callable<Integer> {
    private static final int MAX_FILE_BYTES = 4 << 20;
    private static final int MAX_FILE_OPERATIONS = 10_000;

    @Parameters(
            paramLabel = "COPY_DIR",
            description = "The directory of the copy, in path.data/copies or path.data/detached.")
    Path copyDirectory = Path.of("");

    @Option(names = "--output-dir", required = true, paramLabel = "DIR", description = "A new directory.")
    Path outputDirectory = Path.of("");

    @Option(
            names = "--from-seq-no",
            paramLabel = "NUMBER",
            description = "Omit the earlier operations, which a stale copy holds. Default: 0.")
    long fromSeqNo;

    private final Disk disk = new LocalDisk();
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();
    private final ByteArrayOutputStream sourcesWithoutIds = new ByteArrayOutputStream();
    private int fileCount;
    private int sourceFileCount;
    private long sourceCount;
    private long operationCount;
    private long damageCount;

    @Override
    public Integer call() throws IOException {
        Path copyPath = copyDirectory.toRealPath();
        boolean readsLog = CopySalvage.readsLog(disk, copyPath);
        if (disk.exists(outputDirectory)) {
            throw new IllegalArgumentException("--output-dir=" + outputDirectory + " already exists");
        }
        try (var _ = readsLog ? DirectoryLock.acquire(CopySalvage.getDataDirectory(copyPath)) : null) {
            disk.createDirectories(outputDirectory);
            CopySalvage.readOperations(
                    disk, copyPath, fromSeqNo, this::exportOperation, this::exportSource, this::reportDamage);
            writeFile();
            writeSourceFile();
        }
        System.out.printf(
                "wrote %d operations to %d files in %s, and reported %d damaged parts%n",
                operationCount, fileCount, outputDirectory, damageCount);
        if (sourceCount > 0) {
            System.out.printf(
                    "wrote %d documents whose ids are lost to %s; they can include versions that were overwritten, deleted or rejected%n",
                    sourceCount, outputDirectory.resolve("without-ids-*.jsonl"));
        }
        return 0;
    }

    private void exportOperation(HistoryOperation stored) {
        Operation operation = stored.operation();
        boolean delete = operation.type() == OperationType.DELETE;
        ObjectNode action = RestClient.MAPPER.createObjectNode();
        ObjectNode parameters = action.putObject(delete ? "delete" : "index").put("_id", operation.getId());
        if (operation.routing() != null) {
            parameters.put("routing", operation.routing());
        }
        if (!delete) {
            // A stored source is the output of its pipelines.
            parameters.put("pipeline", IndexSettings.NO_PIPELINE);
        }
        try {
            if (operationCount % MAX_FILE_OPERATIONS == 0 || body.size() + stored.source().length > MAX_FILE_BYTES) {
                writeFile();
            }
            appendLine(body, RestClient.MAPPER.writeValueAsBytes(action));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (!delete) {
            appendLine(body, stored.source());
        }
        operationCount++;
    }

    private void exportSource(byte[] source) {
        appendLine(sourcesWithoutIds, source);
        sourceCount++;
        try {
            if (sourcesWithoutIds.size() >= MAX_FILE_BYTES) {
                writeSourceFile();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void writeSourceFile() throws IOException {
        if (sourcesWithoutIds.size() > 0) {
            disk.writeAtomically(
                    outputDirectory.resolve("without-ids-%08d.jsonl".formatted(sourceFileCount++)),
                    sourcesWithoutIds.toByteArray());
            sourcesWithoutIds.reset();
        }
    }

    /** A line feed in valid JSON is whitespace, so a space can replace it. */
    private static void appendLine(ByteArrayOutputStream output, byte[] json) {
        for (int index = 0; index < json.length; index++) {
            json[index] = json[index] == '\n' ? (byte) ' ' : json[index];
        }
        output.writeBytes(json);
        output.write('\n');
    }

    private void writeFile() throws IOException {
        if (body.size() > 0) {
            disk.writeAtomically(outputDirectory.resolve("%08d.ndjson".formatted(fileCount++)), body.toByteArray());
            body.reset();
        }
    }

    private void reportDamage(String description) {
        damageCount++;
        System.err.println(description);
    }
}
