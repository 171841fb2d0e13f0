package io.seqstore.tests.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Release 0.1.0 wrote the fixture: a data directory, and a snapshot, of an index whose shards chose different types. Its
 * documents, in the order in which they were written:
 *
 * <pre>
 * shard 2  {"status":"500","code":7,"late":"9"}
 * shard 1  {"status":"500","code":"none"}
 * shard 0  {"status":200}                          deleted, then dropped by compaction
 * shard 0  {"status":"404"}
 * shard 0  {"labels":{"k0":"v", ... "k1199":"v"}}  flattened
 * shard 0  {"message":"disk full"}                 past the field limit of that release
 * shard 1  {"late":3}                              not in the commit of the search index
 * </pre>
 */
class FieldTypeUpgradeIT {
    private static final Path FIXTURE = Path.of("src/test/resources/format-fixtures/0.1.0-dynamic-fields.zip");

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void takesTheTypeOfTheLowestShard(boolean hasSearchIndex, @TempDir Path repository) throws Exception {
        try (TestCluster cluster = TestCluster.builder(1)
                        .withSetting("path.repo", repository.toString())
                        .create();
                var zip = FileSystems.newFileSystem(FIXTURE)) {
            Path dataDirectory = cluster.getNode("node-1").getDataDirectory();
            FormatFixtureIT.copyFiles(zip.getPath("/data"), dataDirectory);
            FormatFixtureIT.copyFiles(zip.getPath("/repository"), repository);
            for (int shard = 0; shard < 3 && !hasSearchIndex; shard++) {
                PathUtils.deleteDirectory(dataDirectory.resolve("copies/2-" + shard + "/search"));
            }
            cluster.startAllNodes();
            cluster.waitForGreen();
            JsonClient client = cluster.getClient();

            assertResults(client, "mixed");

            client.put("/_snapshot/old", Map.of("type", "fs", "settings", Map.of("location", "backup")))
                    .requireSuccess();
            client.post(
                            "/_snapshot/old/mixed/_restore?wait_for_completion=true",
                            Map.of("rename_pattern", "mixed", "rename_replacement", "restored"))
                    .requireSuccess();
            assertResults(client, "restored");

            cluster.killNodes("node-1");
            cluster.startAllNodes();
            cluster.waitForGreen();
            assertResults(client, "mixed");
            assertResults(client, "restored");
        }
    }

    /** A search waits 30 s for a view that is being built, and would delay the other indices of a pattern as long. */
    @Test
    void reportsAnIndexThatLacksAShardWithoutWaitingForIt() throws Exception {
        try (TestCluster cluster = TestCluster.builder(1).create();
                var zip = FileSystems.newFileSystem(FIXTURE)) {
            Path dataDirectory = cluster.getNode("node-1").getDataDirectory();
            FormatFixtureIT.copyFiles(zip.getPath("/data"), dataDirectory);
            PathUtils.deleteDirectory(dataDirectory.resolve("copies/2-2"));
            cluster.startAllNodes();
            cluster.findPrimaryNode("mixed", 0);
            JsonClient client = cluster.getClient().withTimeout(Duration.ofSeconds(25));
            client.put("/other/_doc/1?refresh=true", "{}").requireSuccess();

            JsonNode response = client.get("/mixed,other/_search?allow_partial_search_results=true")
                    .requireSuccess();

            assertThat(response.at("/hits/total/value").asInt()).isOne();
            assertThat(response.at("/_shards/failed").asInt()).isEqualTo(3);
            assertThat(response.at("/_shards/failures").toString()).contains("shard 2 has no started primary");
        }
    }

    @Test
    @Tag("external")
    void matchesLargeIntegersInASnapshotOfTheRelease(@TempDir Path repository) throws Exception {
        try (TestCluster cluster = TestCluster.builder(1)
                .withSetting("path.repo", repository.toString())
                .create()) {
            ReleaseBuild.selectVersion("0.1.0", cluster, "node-1");
            cluster.startAllNodes();
            cluster.waitForGreen();
            JsonClient client = cluster.getClient();
            client.put("/logs/_doc/1?refresh=true", "{\"id\":10000000000000000000}")
                    .requireSuccess();
            client.put("/_snapshot/old", Map.of("type", "fs", "settings", Map.of("location", "backup")))
                    .requireSuccess();
            client.put("/_snapshot/old/logs?wait_for_completion=true", Map.of()).requireSuccess();
            client.delete("/logs").requireSuccess();
            cluster.stopNodes("node-1");
            ReleaseBuild.selectThisBuild(cluster, "node-1");
            cluster.startAllNodes();
            cluster.waitForGreen();
            client.post("/_snapshot/old/logs/_restore?wait_for_completion=true", Map.of())
                    .requireSuccess();

            assertThat(countMatches(client, "id:10000000000000000000")).isOne();
            assertThat(countMatches(client, "id:10000000000000000001")).isZero();
        }
    }

    @Test
    @Tag("external")
    void upgradesAnIndexWhoseShardsRecordedMoreFieldsThanTheHeapHolds(@TempDir Path directory) throws Exception {
        // The larger heap stands for the several nodes whose fields one node collects.
        Path optionsFile = Files.writeString(directory.resolve("jvm.options"), "-Xmx1g");
        try (TestCluster cluster = TestCluster.builder(1)
                .withJvmOption("-XX:VMOptionsFile=" + optionsFile)
                .create()) {
            ReleaseBuild.selectVersion("0.1.0", cluster, "node-1");
            cluster.startAllNodes();
            cluster.waitForGreen();
            JsonClient client = cluster.getClient().withTimeout(Duration.ofMinutes(2));
            int shardCount = 200;
            client.put("/logs", Map.of("settings", Map.of("number_of_shards", shardCount)))
                    .requireSuccess();
            cluster.waitForGreen();
            Map<Integer, Integer> members =
                    IntStream.range(0, 1000).boxed().collect(Collectors.toMap(number -> number, _ -> 1));
            for (int id = 0; id < 2 * shardCount; id++) {
                client.put("/logs/_doc/" + id, Map.of(id + "x".repeat(900), members))
                        .requireSuccess();
            }
            cluster.killNodes("node-1");
            Files.writeString(optionsFile, "-Xmx256m");
            ReleaseBuild.selectThisBuild(cluster, "node-1");
            cluster.startAllNodes();

            assertThat(Polling.retryUntilSuccess(
                            "the index is searchable", Duration.ofMinutes(4), () -> countMatches(client, "*:*")))
                    .isEqualTo(2 * shardCount);
        }
    }

    private static int countMatches(JsonClient client, String query) {
        return client.get("/logs/_count?q=" + query)
                .requireSuccess()
                .required("count")
                .asInt();
    }

    private static void assertResults(JsonClient client, String index) {
        JsonNode aggregations =
                client.post("/" + index + "/_search", """
                {"size":0,"aggs":{"status":{"sum":{"field":"status"}},"late":{"sum":{"field":"late"}},
                  "code":{"terms":{"field":"code.keyword"}},"message":{"filter":{"match":{"message":"disk"}}},
                  "key":{"filter":{"term":{"labels.k1199":"v"}}}}}""").requireSuccess().get("aggregations");
        assertThat(aggregations.at("/status/value").asInt()).isEqualTo(1_404);
        assertThat(aggregations.at("/late/value").asInt()).isEqualTo(12);
        assertThat(aggregations.get("code").findValuesAsText("key")).containsExactly("7", "none");
        assertThat(aggregations.at("/message/doc_count").asInt()).isOne();
        assertThat(aggregations.at("/key/doc_count").asInt()).isOne();
        assertThat(client.get("/" + index + "/_field_caps?fields=status*,code*,l*,message")
                        .requireSuccess()
                        .get("fields")
                        .fieldNames())
                .toIterable()
                .containsExactly("code", "code.keyword", "labels", "late", "message", "status");
    }
}
