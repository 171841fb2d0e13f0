package io.seqstore.tests.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The retention of a data stream after restores. Snapshot "first" ends with generation 1, and "third" with 3. Both have 7d. */
class RestoreRetentionIT {
    private static final String REPOSITORY = "/_snapshot/backups";
    private static final String WAIT = "?wait_for_completion=true";
    private static final String STREAM = "/_data_stream/app";
    private static final String LIFECYCLE = STREAM + "/_lifecycle";
    private static final String NO_LIFECYCLE = "none";

    private static TestCluster cluster;
    private static JsonClient client;

    @BeforeAll
    static void createSnapshots(@TempDir Path repository) throws Exception {
        cluster = TestCluster.builder(1)
                .withSetting("path.repo", repository.toString())
                .start();
        client = cluster.getClient();
        client.put(REPOSITORY, Map.of("type", "fs", "settings", Map.of("location", "backups")))
                .requireSuccess();
        client.put("/_index_template/app", Map.of("index_patterns", "app", "data_stream", Map.of()))
                .requireSuccess();
        client.put(STREAM, null).requireSuccess();
        setRetention("7d");
        createSnapshot("first");
        client.post("/app/_rollover").requireSuccess();
        client.post("/app/_rollover").requireSuccess();
        createSnapshot("third");
    }

    @AfterAll
    static void closeCluster() {
        cluster.close();
    }

    @BeforeEach
    void deleteStream() {
        client.delete(STREAM).requireSuccess();
    }

    @ParameterizedTest
    @CsvSource({"100d, 2, 100d", "100d, 3, 100d", "none, 3, none", "1d, 2, 1d", "1d, 3, 7d"})
    void laterGenerationNeverShortensTheRetention(String retention, int generation, String expectedRetention) {
        restoreGeneration("first", 1);
        setRetention(retention);

        restoreGeneration("third", generation);

        assertThat(getRetention()).isEqualTo(expectedRetention);
    }

    @Test
    void writeIndexGivesNoRetentionToAStreamWithoutLifecycle() {
        restoreGeneration("third", 1);
        assertThat(getRetention()).isEqualTo(NO_LIFECYCLE);

        restoreGeneration("third", 3);

        assertThat(getRetention()).isEqualTo(NO_LIFECYCLE);
    }

    @Test
    void formerWriteIndexRevivesNoOutdatedRetention() {
        restoreGeneration("third", 3);
        restoreGeneration("first", 1);
        setRetention("100d");
        createSnapshot("extended");
        deleteStream();

        restoreGeneration("extended", 1);

        assertThat(getRetention()).isEqualTo(NO_LIFECYCLE);
    }

    private static void setRetention(String retention) {
        (retention.equals(NO_LIFECYCLE)
                        ? client.delete(LIFECYCLE)
                        : client.put(LIFECYCLE, Map.of("data_retention", retention)))
                .requireSuccess();
    }

    private static String getRetention() {
        return client.get(LIFECYCLE)
                .requireSuccess()
                .at("/data_streams/0/lifecycle/data_retention")
                .asText(NO_LIFECYCLE);
    }

    private static void createSnapshot(String name) {
        client.put(REPOSITORY + "/" + name + WAIT, null).requireSuccess();
    }

    private static void restoreGeneration(String snapshotName, int generation) {
        client.post(
                        REPOSITORY + "/" + snapshotName + "/_restore" + WAIT,
                        Map.of("indices", ".ds-app-*-00000" + generation))
                .requireSuccess();
    }
}
