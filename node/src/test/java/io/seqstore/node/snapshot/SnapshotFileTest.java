package io.seqstore.node.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.ZstdInputStream;
import io.seqstore.common.Json;
import io.seqstore.common.wire.WireReader;
import io.seqstore.storage.io.FileFormat;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotFileTest {
    /** A listing of release 0.4.0 overwrites every description in progress whose writer lacks the repository's lock. */
    @ParameterizedTest
    @CsvSource({"nightly,IN_PROGRESS", "archive.logs.0123456789abcdef0123456789abcdef,FAILED"})
    void storesNoArchiveAsInProgress(String name, String expectedStoredState) throws IOException {
        Snapshot mark = new Snapshot(
                name,
                "uuid",
                "cluster",
                1,
                new Snapshot.Outcome(Snapshot.State.IN_PROGRESS, 0, 0, null),
                List.of(),
                Map.of(),
                Map.of(),
                /* hasMappingHistory= */ true,
                null);
        Path path = Path.of(name);

        byte[] content = SnapshotFile.encodeSnapshot(mark);

        WireReader reader = FileFormat.SNAPSHOT.decodeContent(content, path);
        assertThat(reader.readByteArray()).isEmpty();
        JsonNode stored = Json.MAPPER.readTree(new ZstdInputStream(new ByteArrayInputStream(reader.readByteArray())));
        assertThat(stored.at("/outcome/state").asText()).isEqualTo(expectedStoredState);
        assertThat(SnapshotFile.decodeSnapshot(content, path)).isEqualTo(mark);
        Snapshot failed = mark.withFailure("the store is full");
        assertThat(SnapshotFile.decodeSnapshot(SnapshotFile.encodeSnapshot(failed), path))
                .isEqualTo(failed);
    }
}
