package io.seqstore.node.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.seqstore.common.Json;
import io.seqstore.common.wire.WireReader;
import io.seqstore.node.archive.ArchiveKeys;
import io.seqstore.node.catalog.lifecycle.PolicyUpgrade;
import io.seqstore.storage.io.FileFormat;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.UUID;

/**
 * The encoding of a {@link Snapshot}. Its JSON repeats the mapping of every index, so it exists only in compressed form;
 * version 1 had it in the first field. Later additions are trailing fields, because an earlier release skips those but
 * refuses unknown JSON keys.
 */
final class SnapshotFile {
    private static final String TOMBSTONE_PREFIX = "deleted snapshot ";

    /** Less than the size of any description, so that a listing identifies tombstones. */
    static final int TOMBSTONE_BYTES = createTombstone().length;

    private static final Snapshot.Outcome IN_PROGRESS = new Snapshot.Outcome(Snapshot.State.IN_PROGRESS, 0, 0, null);

    /** How an archive in progress is stored. Its writer lacks the repository's lock, so a listing of 0.4.0 would overwrite any other form. */
    private static final Snapshot.Outcome INCOMPLETE_ARCHIVE =
            new Snapshot.Outcome(Snapshot.State.FAILED, 0, 0, "the archive is not complete yet");

    private SnapshotFile() {}

    /** Returns a unique replacement for the description of a deleted snapshot. Writing it needs feature level 4. */
    static byte[] createTombstone() {
        return (TOMBSTONE_PREFIX + UUID.randomUUID()).getBytes(UTF_8);
    }

    static boolean isTombstone(byte[] content) {
        return content.length == TOMBSTONE_BYTES && new String(content, UTF_8).startsWith(TOMBSTONE_PREFIX);
    }

    static byte[] encodeSnapshot(Snapshot snapshot) throws IOException {
        Snapshot stored = Repository.isInProgress(snapshot) && ArchiveKeys.isArchiveName(snapshot.name())
                ? snapshot.withOutcome(INCOMPLETE_ARCHIVE, snapshot.indices())
                : snapshot;
        byte[] description = compressJson(stored.withEarlierMappings());
        byte[] earlierMappings = compressJson(snapshot.listEarlierMappings());
        Snapshot.PolicyRun run = snapshot.policyRun();
        return FileFormat.SNAPSHOT.encodeContent(writer -> {
            writer.writeByteArray(new byte[0])
                    .writeByteArray(description)
                    .writeByteArray(earlierMappings)
                    .writeBoolean(run != null);
            if (run != null) {
                writer.writeString(run.policyName())
                        .writeVarLong(run.sequenceNumber())
                        .writeLong(run.latestClockMillis());
            }
        });
    }

    /** @param path names the file in errors */
    static Snapshot decodeSnapshot(byte[] content, Path path) throws IOException {
        WireReader reader = FileFormat.SNAPSHOT.decodeContent(content, path);
        byte[] uncompressedJson = reader.readByteArray();
        Snapshot snapshot = reader.hasRemaining()
                ? decompressJson(reader.readByteArray(), Snapshot.class)
                : Json.OUTPUT_MAPPER.readValue(uncompressedJson, Snapshot.class);
        if (reader.hasRemaining()) {
            snapshot = snapshot.withEarlierMappings(
                    decompressJson(reader.readByteArray(), Snapshot.EarlierMappings[].class));
        }
        if (snapshot.outcome().equals(INCOMPLETE_ARCHIVE)) {
            snapshot = snapshot.withOutcome(IN_PROGRESS, snapshot.indices());
        }
        if (!reader.hasRemaining()) {
            // Only the releases before 0.4.0 omit the next field.
            return snapshot.withGlobalEntries(PolicyUpgrade.upgradeEntries(snapshot.globalEntries()));
        }
        return reader.readBoolean()
                ? snapshot.withPolicyRun(
                        new Snapshot.PolicyRun(reader.readString(), reader.readVarLong(), reader.readLong()))
                : snapshot;
    }

    private static <T> T decompressJson(byte[] compressed, Class<T> type) throws IOException {
        try (InputStream json = new ZstdInputStreamNoFinalizer(new ByteArrayInputStream(compressed))) {
            return Json.OUTPUT_MAPPER.readValue(json, type);
        }
    }

    private static byte[] compressJson(Object value) throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream json = new ZstdOutputStreamNoFinalizer(compressed)) {
            Json.MAPPER.writeValue(json, value);
        }
        return compressed.toByteArray();
    }
}
