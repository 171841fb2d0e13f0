package io.seqstore.tests.rest;

import static io.seqstore.tests.cli.CommandResult.runSeqstore;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A bulk with {@code resend_index} gets 409 for exactly the stored items, and 412 for exactly the others. */
class ResendIT extends SharedCluster {
    private static final int STORED_COUNT = 12;
    private static final String STORED = "version_conflict_engine_exception";
    private static final String ABSENT = "write_index_mismatch_exception";
    private static final String ID_CONFLICT = "id_conflict_exception";

    @TempDir
    static Path repository;

    @TempDir
    Path directory;

    @Override
    TestCluster.Builder createClusterBuilder() {
        return TestCluster.builder(3).withSetting("path.repo", repository.toString());
    }

    @BeforeAll
    void createPipelinesAndPolicy() {
        for (String field : List.of("copy", "_id", "_routing")) {
            first.sendRequest(
                    "PUT /_ingest/pipeline/set%1$s {'processors':[{'set':{'field':'%1$s','copy_from':'key'}}]}"
                            .formatted(field));
        }
        first.sendRequest("PUT /_snapshot/cold {'type':'fs','settings':{'location':'cold'}}");
        first.sendRequest(
                "PUT /_ilm/policy/cold {'policy':{'phases':{'cold':{'actions':{'searchable_snapshot':{'snapshot_repository':'cold'}}}}}}");
    }

    static Stream<Arguments> listCases() {
        return Stream.of(
                        "stream-block",
                        "stream-archive",
                        "stream-removal",
                        "alias-rollover",
                        "alias-block",
                        "alias-archive")
                .flatMap(change -> Stream.of("copy", "_id", "_routing").map(field -> Arguments.of(change, field)));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void separatesStoredItemsFromAbsentOnes(String change, String pipelineField) {
        String target = change + pipelineField;
        String index = createTarget(target, pipelineField);
        assertThat(sendBulk(target, "write_index=" + index, formatItems("create", STORED_COUNT, "line")))
                .isEmpty();
        first.sendRequest("POST /" + target + "/_rollover");
        switch (change.substring(change.indexOf('-') + 1)) {
            case "block" -> first.sendRequest("PUT /" + index + "/_block/write");
            case "archive" -> archiveIndex(index);
            case "removal" ->
                first.sendRequest(
                        "POST /_data_stream/_modify {'actions':[{'remove_backing_index':{'data_stream':'%s','index':'%s'}}]}"
                                .formatted(target, index));
            default -> {}
        }

        List<String> errorTypes =
                sendBulk(target, "resend_index=" + index, formatItems("create", 2 * STORED_COUNT, "line"));

        assertThat(errorTypes)
                .isEqualTo(Stream.of(STORED, ABSENT)
                        .flatMap(type -> Collections.nCopies(STORED_COUNT, type).stream())
                        .toList());
        assertThat(first.countDocuments(index)).isEqualTo(STORED_COUNT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"stream-write_index", "stream-resend_index", "alias-write_index", "alias-resend_index"})
    void defersTheItemsOfABlockedWriteIndexUntilItsRollover(String target) {
        String index = createTarget(target, "copy");
        String pinParameter = target.substring(target.indexOf('-') + 1) + "=" + index;
        String items = formatItems("create", 1, "line");
        first.sendRequest("PUT /" + index + "/_block/write");

        first.checkError("POST /" + target + "/_bulk?" + pinParameter + " " + items, 429, "blocked");

        first.sendRequest("POST /" + target + "/_rollover");
        assertThat(sendBulk(target, pinParameter, items)).containsExactly(ABSENT);
    }

    @Test
    void comparesTheSourceOfAnOverwrite() {
        String index = createTarget("alias-overwrite", "copy");
        sendBulk("alias-overwrite", "write_index=" + index, formatItems("index", 1, "line"));
        first.sendRequest("POST /alias-overwrite/_rollover");

        assertThat(sendBulk("alias-overwrite", "resend_index=" + index, formatItems("index", 2, "line")))
                .containsExactly(STORED, ABSENT);
        assertThat(sendBulk("alias-overwrite", "resend_index=" + index, formatItems("index", 1, "changed")))
                .containsExactly(ID_CONFLICT);

        first.sendRequest("DELETE /" + index);
        assertThat(sendBulk("alias-overwrite", "resend_index=" + index, formatItems("index", 1, "line")))
                .containsExactly(ABSENT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tellsAnotherLineWithTheSameDerivedIdFromAResend(boolean isMoved) {
        String target = "alias-shared-" + isMoved;
        String index = createTarget(target, "_id");
        String line = formatItems("create", 1, "line");
        String otherLine = formatItems("create", 1, "other");
        assertThat(sendBulk(target, "write_index=" + index, line + otherLine)).containsExactly(ID_CONFLICT);
        if (isMoved) {
            first.sendRequest("POST /" + target + "/_rollover");
        }

        assertThat(sendBulk(target, "resend_index=" + index, line + otherLine)).containsExactly(STORED, ID_CONFLICT);
    }

    @Test
    void ingestRejectsALineWhoseDerivedIdIsTaken() throws Exception {
        createTarget("alias-ingest", "_id");
        Path file = Files.writeString(directory.resolve("app.log"), "{\"key\":\"a\"}\n{\"key\":\"a\",\"more\":1}\n");

        assertThat(runSeqstore(
                                "ingest",
                                "--url=" + first.client().getBaseUrl(),
                                "--index=alias-ingest",
                                file.toString())
                        .requireStatus(1))
                .contains("1 documents stored, 1 lines rejected", "app.log:2: rejected: " + ID_CONFLICT);
    }

    @Test
    void namesNoWriteIndexWhileTheArchiveCannotBeRead() throws Exception {
        String index = createTarget("stream-unreadable", "copy");
        sendBulk("stream-unreadable", "write_index=" + index, formatItems("create", 1, "line"));
        first.sendRequest("POST /stream-unreadable/_rollover");
        archiveIndex(index);
        String snapshotName = first.sendRequest("GET /" + index + "/_settings")
                .findValue("snapshot_name")
                .asText();
        try (Stream<Path> paths = Files.walk(repository)) {
            Path blobs =
                    paths.filter(path -> path.endsWith(snapshotName)).findAny().orElseThrow();
            Files.move(blobs, blobs.resolveSibling("moved"));
        }

        first.checkError(
                "POST /stream-unreadable/_bulk?resend_index=" + index + " " + formatItems("create", 1, "line"),
                503,
                "may be stored");
    }

    /** Returns the write index. An alias has no {@code is_write_index}, so a rollover takes it from that index. */
    private String createTarget(String name, String pipelineField) {
        boolean isStream = name.startsWith("stream");
        first.sendRequest(
                "PUT /_index_template/%1$s {'index_patterns':['%1$s*'],%2$s'template':{'settings':{'number_of_shards':3,'default_pipeline':'set%3$s'}}}"
                        .formatted(name, isStream ? "'data_stream':{}," : "", pipelineField));
        first.sendRequest(
                isStream ? "PUT /_data_stream/" + name : "PUT /%1$s-000001 {'aliases':{'%1$s':{}}}".formatted(name));
        cluster.waitForGreen();
        return first.sendRequest("GET /" + name).fieldNames().next();
    }

    private void archiveIndex(String index) {
        first.sendRequest("PUT /" + index + "/_settings {'lifecycle.name':'cold'}");
        Polling.waitUntil(
                index + " is archived",
                () -> first.sendRequest("GET /" + index + "/_settings").findValue("snapshot_name") != null);
    }

    private static String formatItems(String action, int itemCount, String message) {
        return IntStream.range(0, itemCount)
                .mapToObj(number -> "{'%1$s':{'_id':'id-%2$d'}}\n{'@timestamp':1,'key':'key-%2$d','message':'%3$s'}\n"
                        .formatted(action, number, message))
                .collect(Collectors.joining());
    }

    /** Returns the error types of the failed items. */
    private List<String> sendBulk(String target, String pinParameter, String items) {
        JsonNode response = first.sendRequest("POST /" + target + "/_bulk?" + pinParameter + " " + items);
        return response.findValuesAsText("type");
    }
}
