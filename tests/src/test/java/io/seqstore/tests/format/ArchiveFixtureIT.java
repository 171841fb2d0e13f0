package io.seqstore.tests.format;

import static io.seqstore.tests.harness.ReleaseBuild.CURRENT_CLASS_PATH;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every release must open the archives, snapshots and metadata entries of feature level 3 that earlier ones wrote. To add a fixture,
 * copy {@code target/archive-fixture.zip} to {@code src/test/resources/format-fixtures/VERSION-archive.zip}. Never replace the fixture
 * of a published release, and never change {@link #formatSource}.
 */
class ArchiveFixtureIT {
    private static final Path MODULE_DIRECTORY = Path.of(System.getProperty("seqstore.home"), "tests");
    private static final String NODE = "node-1";
    private static final String REPOSITORY = "/_snapshot/backup";
    private static final String WAIT = "?wait_for_completion=true";
    private static final int PAGE_SIZE = 10_000;

    /** Enough for a segment that keeps rare tokens as hashes. */
    private static final int ARCHIVED_COUNT = 70_000;

    /** Enough for a segment that keeps a unique keyword as hashes. */
    private static final int TRACED_COUNT = 9_000;

    private static final int SNAPSHOT_COUNT = 2_000;

    /** Their responses must not change. */
    private static final List<String> REPORT_PATHS = List.of(
            "/_ingest/pipeline/tag",
            "/_slm/policy/yearly?filter_path=*.policy",
            "/_ilm/policy/archive?filter_path=*.policy",
            "/_index_template/events",
            "/_data_stream/events/_lifecycle",
            "/_data_stream/events/_stats?filter_path=data_streams.usage.received_*",
            "/live/_settings?filter_path=*.settings.index.blocks,*.settings.index.write,*.settings.index.analysis",
            "/live,archived/_mapping");

    @TempDir
    Path directory;

    @Test
    void opensFixtureOfThisBuild() throws Exception {
        Path fixture = MODULE_DIRECTORY.resolve("target/archive-fixture.zip");
        writeFixture(fixture, CURRENT_CLASS_PATH);
        verifyFixture(fixture, CURRENT_CLASS_PATH);
    }

    @Test
    @Tag("external")
    void release040OpensWhatThisBuildWritesBeforeTheFinalization() throws Exception {
        Path fixture = directory.resolve("rollback.zip");
        writeFixture(fixture, ReleaseBuild.getClassPath("0.4.0"));
        verifyFixture(fixture, ReleaseBuild.getClassPath("0.4.0"));
    }

    /** This build writes the content, in a cluster that {@code firstBuild} has created. */
    private void writeFixture(Path fixture, String firstBuild) throws Exception {
        Path repositories = directory.resolve("written");
        try (TestCluster cluster = createCluster(repositories, firstBuild)) {
            cluster.startAllNodes();
            cluster.waitForGreen();
            cluster.stopNodes(NODE);
            ReleaseBuild.selectThisBuild(cluster, NODE);
            cluster.startAllNodes();
            JsonNode expected = writeContent(cluster.getClient());
            cluster.stopNodes(NODE);
            Files.deleteIfExists(fixture);
            try (var zip = FileSystems.newFileSystem(fixture, Map.of("create", true))) {
                FormatFixtureIT.copyFiles(cluster.getNode(NODE).getDataDirectory(), zip.getPath(NODE));
                FormatFixtureIT.copyFiles(repositories, zip.getPath("repositories"));
                Files.writeString(zip.getPath("expected.json"), expected.toString());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = "0.4.0")
    void opensFixtureOfRelease(String version) throws Exception {
        verifyFixture(
                MODULE_DIRECTORY.resolve("src/test/resources/format-fixtures/" + version + "-archive.zip"),
                CURRENT_CLASS_PATH);
    }

    private static TestCluster createCluster(Path repositories, String build) throws IOException {
        return TestCluster.builder(1)
                .withClassPath(build)
                .withHeap("1g")
                .withSetting("path.repo", repositories.toString())
                .withSetting("indices.lifecycle.poll_interval", "200ms")
                .create();
    }

    private static JsonNode writeContent(JsonClient client) {
        client.put(REPOSITORY, """
                {"type": "fs", "settings": {"location": "backup"}}""").requireSuccess();
        client.put("/_ingest/pipeline/tag", """
                {"processors": [{"set": {"field": "tag", "value": "piped"}}]}""").requireSuccess();
        client.put("/_slm/policy/yearly", """
                {"schedule": "0 0 0 1 1 ? 2099", "name": "yearly", "repository": "backup", "retention": {"max_count": 5}}""").requireSuccess();
        client.put("/_ilm/policy/archive", """
                {"policy": {"phases": {"frozen": {"actions": {"searchable_snapshot": {"snapshot_repository": "backup"}}}}}}""").requireSuccess();
        client.put("/_index_template/events", """
                {"index_patterns": ["events"], "data_stream": {},
                 "template": {"settings": {"default_pipeline": "tag"}, "lifecycle": {"data_retention": "36500d"}}}""").requireSuccess();
        client.post("/events/_doc?refresh=true", Map.of("@timestamp", 1)).requireSuccess();

        // The second snapshot has an increment with a sealed batch, and one with the columns of a request.
        client.put("/live", """
                {"settings": {"write.rate_limit": "1gb", "analysis.normalizer.folded.filter": ["lowercase"]},
                 "mappings": {"properties": {"level": {"type": "keyword", "normalizer": "folded"}, "trace": {"type": "keyword"}}}}""").requireSuccess();
        writeDocuments(client, "live", 0, SNAPSHOT_COUNT / 2);
        client.post("/live/_forcemerge").requireSuccess();
        client.put(REPOSITORY + "/first" + WAIT, Map.of("indices", "live")).requireSuccess();
        writeDocuments(client, "live", SNAPSHOT_COUNT / 2, SNAPSHOT_COUNT);
        client.put("/live/_block/write", "").requireSuccess();
        client.put(REPOSITORY + "/second" + WAIT, Map.of("indices", "live")).requireSuccess();

        client.put("/archived", """
                {"mappings": {"properties": {"level": {"type": "keyword"}, "trace": {"type": "keyword"}, "message": {"type": "text"}}}}""").requireSuccess();
        writeDocuments(client, "archived", 0, ARCHIVED_COUNT);
        client.put("/archived/_settings", Map.of("index.lifecycle.name", "archive"))
                .requireSuccess();
        Polling.waitUntil(
                "the index is archived", () -> !readSnapshotName(client).isEmpty());

        ObjectNode expected = Json.MAPPER.createObjectNode();
        REPORT_PATHS.forEach(path -> expected.set(path, client.get(path).requireSuccess()));
        assertThat(expected.valueStream()).noneMatch(JsonNode::isEmpty);
        return expected;
    }

    private static void writeDocuments(JsonClient client, String index, int firstNumber, int endNumber) {
        String bulk = IntStream.range(firstNumber, endNumber)
                .mapToObj(number -> "{\"create\":{}}\n" + formatSource(number) + "\n")
                .collect(Collectors.joining());
        assertThat(client.post("/" + index + "/_bulk?filter_path=errors", bulk)
                        .requireSuccess()
                        .required("errors")
                        .asBoolean())
                .isFalse();
    }

    private static String formatSource(int number) {
        return "{'number':%d,'@timestamp':%d,'level':'level-%d','bytes':%d,'message':'request req_%d was served'%s}"
                .formatted(
                        number,
                        1_800_000_000_000L + 10L * number,
                        number / 100 % 7,
                        getByteCount(number),
                        number,
                        number < TRACED_COUNT ? ",'trace':'" + formatTrace(number) + "'" : "")
                .replace('\'', '"');
    }

    private static int getByteCount(int number) {
        return number < TRACED_COUNT ? number * 7919 % 1009 : 0;
    }

    private static String formatTrace(int number) {
        return "%032x".formatted(number);
    }

    private void verifyFixture(Path fixture, String build) throws Exception {
        Path repositories = directory.resolve("opened");
        try (TestCluster cluster = createCluster(repositories, build);
                var zip = FileSystems.newFileSystem(fixture)) {
            FormatFixtureIT.copyFiles(zip.getPath(NODE), cluster.getNode(NODE).getDataDirectory());
            FormatFixtureIT.copyFiles(zip.getPath("repositories"), repositories);
            JsonNode expected = Json.MAPPER.readTree(Files.readString(zip.getPath("expected.json")));
            cluster.startAllNodes();
            cluster.waitForGreen();
            JsonClient client = cluster.getClient();

            for (String path : REPORT_PATHS) {
                assertThat(client.get(path).requireSuccess()).as(path).isEqualTo(expected.required(path));
            }
            client.post("/events/_doc?refresh=true", Map.of("@timestamp", 2)).requireSuccess();
            assertThat(countDocuments(client, "events", "tag:piped")).isEqualTo(2);
            assertThat(client.post("/live/_doc", "{}").status()).isEqualTo(403);
            assertThat(countDocuments(client, "live", "level:LEVEL-0")).isEqualTo(300);
            verifyDocuments(client, "live", SNAPSHOT_COUNT);

            verifyRestore(client, "first", SNAPSHOT_COUNT / 2);
            verifyRestore(client, "second", SNAPSHOT_COUNT);

            verifyDocuments(client, "archived", ARCHIVED_COUNT);
            client.post(
                            REPOSITORY + "/" + readSnapshotName(client) + "/_mount" + WAIT,
                            Map.of("index", "archived", "renamed_index", "mounted"))
                    .requireSuccess();
            verifyDocuments(client, "mounted", ARCHIVED_COUNT);
        }
    }

    private static void verifyRestore(JsonClient client, String snapshot, int documentCount) {
        client.post(
                        REPOSITORY + "/" + snapshot + "/_restore" + WAIT,
                        Map.of("rename_pattern", "live", "rename_replacement", snapshot))
                .requireSuccess();
        verifyDocuments(client, snapshot, documentCount);
    }

    /** Compares the bytes of every source, and searches each encoding of the search index. */
    private static void verifyDocuments(JsonClient client, String index, int documentCount) {
        client.post("/" + index + "/_refresh").requireSuccess();
        assertThat(countDocuments(client, index, "message:served")).isEqualTo(documentCount);
        for (int start = 0; start < documentCount; start += PAGE_SIZE) {
            String expectedPage = IntStream.range(start, Math.min(start + PAGE_SIZE, documentCount))
                    .mapToObj(number -> "{\"_source\":" + formatSource(number) + "}")
                    .collect(Collectors.joining(",", "{\"hits\":{\"hits\":[", "]}}"));
            Map<String, Object> search =
                    Map.of("sort", "number", "size", PAGE_SIZE, "search_after", List.of(start - 1));
            assertThat(client.post("/" + index + "/_search?filter_path=hits.hits._source", search)
                            .text())
                    .isEqualTo(expectedPage);
        }
        for (int number = 0; number < Math.min(documentCount, TRACED_COUNT); number += 499) {
            String query = "number:%d+AND+message:req_%d+AND+trace:%s+AND+bytes:%d+AND+level:level-%d"
                    .formatted(number, number, formatTrace(number), getByteCount(number), number / 100 % 7);
            assertThat(countDocuments(client, index, query)).as(query).isOne();
        }
    }

    private static long countDocuments(JsonClient client, String index, String query) {
        return client.get("/" + index + "/_count?q=" + query)
                .requireSuccess()
                .required("count")
                .asLong();
    }

    private static String readSnapshotName(JsonClient client) {
        return client.get("/archived/_settings")
                .requireSuccess()
                .at("/archived/settings/index/store/snapshot/snapshot_name")
                .asText();
    }
}
