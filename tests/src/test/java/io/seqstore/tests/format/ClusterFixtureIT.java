package io.seqstore.tests.format;

import static io.seqstore.tests.Polling.retryUntilSuccess;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.Release;
import io.seqstore.controller.raft.RaftFixtures;
import io.seqstore.storage.io.FileFormat;
import io.seqstore.storage.io.LocalDisk;
import io.seqstore.tests.cli.CommandResult;
import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.SecuredClients;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A secured cluster of three nodes that a release wrote, and that was then killed, opens whole. The first test also
 * writes {@code target/VERSION-cluster.zip}, of which each fixture is a copy. Never replace a fixture.
 */
class ClusterFixtureIT {
    private static final String[] NODES = {"node-1", "node-2", "node-3"};
    private static final String READER = "reader:reader-password";
    private static final int DOCUMENT_COUNT = 600;

    /** Their responses must not change. */
    private static final List<String> REPORT_PATHS = List.of(
            "/_alias",
            "/_index_template/events",
            "/_component_template/base",
            "/_ilm/policy/keep",
            "/_security/user/reader",
            "/_security/role/log-reader",
            "/logs/_settings?filter_path=*.settings.index.number_of_*,*.settings.index.uuid,*.settings.index.creation_date",
            "/_data_stream?filter_path=data_streams.name,data_streams.generation,data_streams.indices.index_name",
            "/_cat/shards?format=json&h=index,shard,node&s=index,shard,node",
            "/_snapshot/backup/_all?filter_path=snapshots.snapshot,snapshots.state",
            "/logs/_search?size=1000&sort=number&seq_no_primary_term=true&version=true&filter_path=hits.hits");

    @TempDir
    Path directory;

    private Path securityDirectory;

    @BeforeEach
    void createCertificates() throws Exception {
        securityDirectory = directory.resolve("security");
        CommandResult.runSeqstore(
                        "security", "init", "--output-dir", securityDirectory.toString(), NODES[0], NODES[1], NODES[2])
                .requireStatus(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0"})
    @Tag("external")
    void opensAClusterOfTheRealRelease(String version) throws Exception {
        try (TestCluster cluster = createCluster()) {
            ReleaseBuild.selectVersion(version, cluster, NODES);
            cluster.startAllNodes();
            JsonNode expected = writeContent(cluster);
            cluster.killNodes(NODES);

            Path archive = CommandResult.HOME.resolve("tests/target/" + version + "-cluster.zip");
            Files.deleteIfExists(archive);
            try (var zip = FileSystems.newFileSystem(archive, Map.of("create", true))) {
                for (String name : NODES) {
                    FormatFixtureIT.copyFiles(cluster.getNode(name).getDataDirectory(), zip.getPath(name));
                }
                FormatFixtureIT.copyFiles(directory.resolve("repositories"), zip.getPath("repositories"));
                Files.writeString(zip.getPath("expected.json"), expected.toString());
            }

            ReleaseBuild.selectThisBuild(cluster, NODES);
            verifyContent(cluster, expected);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0"})
    void opensTheFixture(String version) throws Exception {
        try (TestCluster cluster = createCluster();
                var zip = FileSystems.newFileSystem(
                        Path.of("src/test/resources/format-fixtures/" + version + "-cluster.zip"))) {
            for (String name : NODES) {
                FormatFixtureIT.copyFiles(
                        zip.getPath(name), cluster.getNode(name).getDataDirectory());
                if (version.equals("0.1.0")) {
                    recordFingerprint(cluster.getNode(name).getDataDirectory().resolve("controller/marker"));
                } else {
                    RaftFixtures.recordFingerprint(
                            cluster.getNode(name).getDataDirectory().resolve("raft"));
                }
            }
            FormatFixtureIT.copyFiles(zip.getPath("repositories"), directory.resolve("repositories"));
            verifyContent(cluster, Json.MAPPER.readTree(Files.readString(zip.getPath("expected.json"))));
        }
    }

    private TestCluster createCluster() throws IOException {
        return TestCluster.builder(NODES.length)
                .withSetting("security.directory", securityDirectory + "/{node}")
                .withSetting("path.repo", directory.resolve("repositories").toString())
                .create();
    }

    /** Makes the copied directory the original one, as a restored image of the disk would be. */
    private static void recordFingerprint(Path marker) throws IOException {
        String fingerprint = new TreeMap<>(Files.readAttributes(marker, "unix:ino,ctime")).toString();
        FileFormat.CLUSTER_STATE.writeFile(
                new LocalDisk(),
                marker.resolveSibling("marker.fingerprint"),
                writer -> writer.writeString(fingerprint));
    }

    private JsonNode writeContent(TestCluster cluster) throws Exception {
        JsonClient admin = waitForGreen(cluster);
        admin.put("/_security/role/log-reader", """
                {"indices": [{"names": ["logs"], "privileges": ["read"]}]}""").requireSuccess();
        admin.put("/_security/user/reader", """
                {"password": "reader-password", "roles": ["log-reader"]}""").requireSuccess();
        admin.put("/_ilm/policy/keep", """
                {"policy": {"phases": {"hot": {"actions": {"rollover": {"max_docs": 1000000}}}}}}""").requireSuccess();
        admin.put("/_component_template/base", """
                {"template": {"settings": {"number_of_shards": 2, "lifecycle.name": "keep"}}}""").requireSuccess();
        admin.put("/_index_template/events", """
                {"index_patterns": ["events"], "data_stream": {}, "composed_of": ["base"]}""").requireSuccess();
        admin.put("/logs", """
                {"settings": {"number_of_shards": 4}, "aliases": {"current": {}},
                 "mappings": {"properties": {"number": {"type": "long"}, "labels": {"type": "flattened"}}}}""").requireSuccess();
        admin.post("/events/_doc", Map.of("@timestamp", 1)).requireSuccess();
        admin.post("/events/_rollover").requireSuccess();
        writeDocuments(admin, 0, DOCUMENT_COUNT / 2);
        admin.put("/_snapshot/backup", """
                {"type": "fs", "settings": {"location": "backup"}}""").requireSuccess();
        admin.put("/_snapshot/backup/first?wait_for_completion=true", "{\"indices\": \"logs\"}")
                .requireSuccess();

        // The controller writes a snapshot, which the others lack, and the primaries enter a new term.
        cluster.stopNodes(NODES[1]);
        admin.post("/events/_doc?refresh=true", Map.of("@timestamp", 2)).requireSuccess();
        cluster.startAllNodes();
        waitForGreen(cluster);
        writeDocuments(admin, DOCUMENT_COUNT / 4, DOCUMENT_COUNT);
        admin.delete("/logs/_doc/0?refresh=true").requireSuccess();

        ObjectNode expected = Json.MAPPER.createObjectNode();
        expected.set(
                "api_key",
                admin.post("/_security/api_key", """
                {"name": "shipper", "role_descriptors": {"writer": {"indices": [{"names": ["logs"], "privileges": ["write"]}]}}}""").requireSuccess().get("encoded"));
        REPORT_PATHS.forEach(path -> expected.set(path, admin.get(path).requireSuccess()));
        return expected;
    }

    /** Each shard of the release picks its own type for {@code status}, whose values are numbers and strings. */
    private static void writeDocuments(JsonClient client, int firstNumber, int endNumber) {
        String bulk = IntStream.range(firstNumber, endNumber)
                .mapToObj(number -> """
                        {"index": {"_id": "%d"}}
                        {"number": %d, "message": "request %d was served", "status": %s, "labels": {"key%d": "set"}}
                        """.formatted(number, number, number, number % 2 == 0 ? "500" : "\"500\"", number))
                .collect(Collectors.joining());
        assertThat(client.post("/logs/_bulk?refresh=true", bulk)
                        .requireSuccess()
                        .path("errors")
                        .asBoolean())
                .isFalse();
    }

    private void verifyContent(TestCluster cluster, JsonNode expected) throws Exception {
        cluster.startAllNodes();
        JsonClient admin = waitForGreen(cluster);
        // Release 0.3.0 adds the fields of a role that the Java client requires.
        ObjectNode role =
                (ObjectNode) expected.required("/_security/role/log-reader").required("log-reader");
        role.putArray("applications");
        role.putObject("metadata");
        for (String path : REPORT_PATHS) {
            assertThat(admin.get(path).requireSuccess()).as(path).isEqualTo(expected.required(path));
        }
        assertThat(admin.get("/_cat/recovery?format=json&bytes=b")
                        .requireSuccess()
                        .findValuesAsText("bytes_recovered"))
                .containsOnly("0");
        assertThat(admin.post("/logs/_verify")
                        .requireSuccess()
                        .path("consistent")
                        .asBoolean())
                .isTrue();
        assertThat(countDocuments(admin, "events", "*")).isEqualTo(2);
        assertThat(admin.get("/_cluster/feature_level")
                        .requireSuccess()
                        .required("feature_level")
                        .asInt())
                .isEqualTo(Release.CURRENT.minFeatureLevel());

        var clients = new SecuredClients(cluster, securityDirectory);
        JsonClient reader = clients.connectUser(NODES[2], READER);
        assertThat(countDocuments(reader, "logs", "status:500")).isEqualTo(DOCUMENT_COUNT - 1);
        assertThat(countDocuments(reader, "logs", "labels.key599:set")).isEqualTo(1);
        assertThat(reader.get("/events/_count").status()).isEqualTo(403);
        boolean isNumeric = admin.get("/logs/_field_caps?fields=status")
                .requireSuccess()
                .at("/fields/status")
                .has("long");
        var terms = Map.of("terms", Map.of("field", isNumeric ? "status" : "status.keyword"));
        assertThat(reader.post("/logs/_search?size=0", Map.of("aggs", Map.of("statuses", terms)))
                        .requireSuccess()
                        .findValuesAsText("doc_count"))
                .containsExactly(Integer.toString(DOCUMENT_COUNT - 1));
        clients.connectAnonymously(NODES[1])
                .withHeader(
                        "Authorization",
                        "ApiKey " + expected.required("api_key").asText())
                .put("/logs/_doc/new", "{}")
                .requireSuccess();

        admin.post("/_snapshot/backup/first/_restore?wait_for_completion=true", """
                {"rename_pattern": "logs", "rename_replacement": "restored", "include_aliases": false}""")
                .requireSuccess();
        admin.post("/restored/_refresh").requireSuccess();
        assertThat(countDocuments(admin, "restored", "status:500")).isEqualTo(DOCUMENT_COUNT / 2);
        admin.put("/_snapshot/backup/second?wait_for_completion=true", "{\"indices\": \"logs\"}")
                .requireSuccess();

        cluster.killNodes(NODES);
        cluster.startAllNodes();
        assertThat(countDocuments(waitForGreen(cluster), "current", "*")).isEqualTo(DOCUMENT_COUNT);
    }

    private static long countDocuments(JsonClient client, String index, String query) {
        return client.get("/" + index + "/_count?q=" + query)
                .requireSuccess()
                .required("count")
                .asLong();
    }

    private JsonClient waitForGreen(TestCluster cluster) throws IOException {
        var clients = new SecuredClients(cluster, securityDirectory);
        for (String name : NODES) {
            retryUntilSuccess(
                    name + " reports green",
                    () -> clients.connectAdmin(name)
                            .get("/_cluster/health?wait_for_status=green&wait_for_nodes=3&timeout=5s")
                            .requireSuccess());
        }
        return clients.connectAdmin(NODES[0]);
    }
}
