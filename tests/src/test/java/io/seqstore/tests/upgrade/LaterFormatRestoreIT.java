package io.seqstore.tests.upgrade;

import static io.seqstore.tests.harness.KnownBug.expectFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.Files.readAllBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchParity;
import io.seqstore.common.wire.WireReader;
import io.seqstore.storage.io.FileFormat;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.rest.RestChecker;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.util.Files;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A mixed cluster restores a snapshot of a later feature level than its earlier release has. */
@Tag("external")
class LaterFormatRestoreIT {
    private static final String REGISTRATION = "PUT /_snapshot/backups {'type':'fs','settings':{'location':'backups'}}";
    private static final String INCOMPLETE_TIMESTAMP = "{'@timestamp':'Jan  5 10:00:00'}";
    private static final int DOCUMENT_COUNT = 10_000;

    @ParameterizedTest
    @CsvSource({"3,0.3.0", "4,0.4.0"})
    void restoresEveryDocument(int sourceLevel, String earlierVersion, @TempDir Path repositoryRoot) throws Exception {
        try (TestCluster source = TestCluster.builder(1)
                .withClassPath(sourceLevel == 3 ? ReleaseBuild.getClassPath("0.4.0") : ReleaseBuild.CURRENT_CLASS_PATH)
                .withSetting("path.repo", repositoryRoot.toString())
                .start()) {
            RestChecker rest = new RestChecker(source.getClient());
            Polling.waitUntil(
                    "the data directory is at feature level " + sourceLevel,
                    () -> Files.contentOf(source.getNode("node-1").getLogFile().toFile(), UTF_8)
                            .contains("the data directory is at feature level " + sourceLevel));
            rest.sendRequest("PUT /logs {'settings':{'number_of_shards':2,'number_of_replicas':0}}");
            // Digests do not compress, so the batches are large enough to have parity.
            String lines = IntStream.range(0, DOCUMENT_COUNT)
                    .mapToObj(number -> "{'create':{}}\n{'message':'line "
                            + UUID.nameUUIDFromBytes(Integer.toString(number).getBytes(UTF_8)) + "'}\n")
                    .collect(Collectors.joining());
            rest.checkResponse("POST /logs/_bulk " + lines, 200, "{'errors':false}");
            rest.sendRequest("POST /logs/_forcemerge");
            rest.sendRequest(REGISTRATION);
            rest.sendRequest("PUT /_snapshot/backups/first?wait_for_completion=true");
        }
        assertThat(containsBatchWithParity(repositoryRoot)).isEqualTo(sourceLevel == 4);
        try (TestCluster cluster = TestCluster.builder(2)
                .withClassPath(ReleaseBuild.getClassPath(earlierVersion))
                .withSetting("path.repo", repositoryRoot.toString())
                .start()) {
            cluster.stopNodes("node-2");
            ReleaseBuild.selectThisBuild(cluster, "node-2");
            cluster.startNodes("node-2");
            cluster.waitForGreen();
            RestChecker upgraded = new RestChecker(cluster.getClient("node-2"));
            upgraded.sendRequest(REGISTRATION);

            upgraded.sendRequest("POST /_snapshot/backups/first/_restore?wait_for_completion=true");

            assertThat(List.of(cluster.findPrimaryNode("logs", 0), cluster.findPrimaryNode("logs", 1)))
                    .contains("node-1");
            for (String nodeName : cluster.getDataNodeNames()) {
                new RestChecker(cluster.getClient(nodeName))
                        .checkResponse("GET /logs/_count?q=message:line", 200, "{'count':" + DOCUMENT_COUNT + "}");
            }
        }
    }

    /** Release 0.4.0 keeps the setting of an index that estimates timestamps, although it cannot read an inherited write time. */
    @Test
    void restoreThroughAnEarlierNodeWritesNoLaterFormat(@TempDir Path repositoryRoot) throws Exception {
        try (TestCluster source = TestCluster.builder(1)
                .withSetting("path.repo", repositoryRoot.toString())
                .start()) {
            RestChecker rest = new RestChecker(source.getClient());
            rest.sendRequest("PUT /logs {'settings':{'number_of_shards':4,'number_of_replicas':0}}");
            IntStream.range(0, 20)
                    .forEach(id -> rest.sendRequest("PUT /logs/_doc/" + id + " {'@timestamp':'Jan  5 10:00:00'}"));
            rest.sendRequest(REGISTRATION);
            rest.sendRequest("PUT /_snapshot/backups/first?wait_for_completion=true");
        }
        try (TestCluster cluster = TestCluster.builder(2)
                .withClassPath(ReleaseBuild.getClassPath("0.4.0"))
                .withSetting("path.repo", repositoryRoot.toString())
                .start()) {
            cluster.stopNodes("node-2");
            ReleaseBuild.selectThisBuild(cluster, "node-2");
            cluster.startNodes("node-2");
            cluster.waitForGreen();
            RestChecker earlier = new RestChecker(cluster.getClient("node-1"));
            earlier.sendRequest(REGISTRATION);
            earlier.sendRequest("POST /_snapshot/backups/first/_restore?wait_for_completion=true");
            assertThat(IntStream.range(0, 4).mapToObj(number -> cluster.findPrimaryNode("logs", number)))
                    .contains("node-2");
            IntStream.range(0, 20).forEach(id -> earlier.sendRequest("POST /logs/_update/" + id + " {'doc':{'a':1}}"));

            cluster.stopNodes("node-2");
            ReleaseBuild.selectVersion("0.4.0", cluster, "node-2");
            cluster.startNodes("node-2");

            cluster.waitForGreen();
            IntStream.range(0, 20)
                    .forEach(id -> earlier.checkResponse("GET /logs/_doc/" + id, 200, "{'_source':{'a':1}}"));
        }
    }

    /** Release 0.4.0 neither estimates timestamps nor reads the inherited write times that an update leaves in an archive. */
    @Test
    void searchesRestoredAndMountedIndicesWithEstimates(@TempDir Path repositoryRoot) throws Exception {
        String archiveName = storeIndexWithEstimates(repositoryRoot);
        try (TestCluster cluster = TestCluster.builder(3)
                .withClassPath(ReleaseBuild.getClassPath("0.4.0"))
                .withSetting("path.repo", repositoryRoot.toString())
                .start()) {
            upgradeNodes(cluster, "node-3");
            RestChecker earlier = new RestChecker(cluster.getClient("node-1"));
            RestChecker upgraded = new RestChecker(cluster.getClient("node-3"));
            earlier.sendRequest(REGISTRATION);
            earlier.sendRequest(
                    "POST /_snapshot/backups/empty/_restore?wait_for_completion=true {'index_settings':{'index.number_of_replicas':2}}");
            cluster.waitForGreen();
            earlier.sendRequest("PUT /empty/_doc/before?refresh=true " + INCOMPLETE_TIMESTAMP);
            assertThat(countOnEachCopy(cluster, earlier)).containsOnly(0L);

            for (RestChecker coordinator : List.of(earlier, upgraded)) {
                String name = coordinator.equals(earlier) ? "mounted-earlier" : "mounted-upgraded";
                coordinator.sendRequest("POST /_snapshot/backups/" + archiveName
                        + "/_mount?wait_for_completion=true {'index':'logs','renamed_index':'" + name + "'}");
                Polling.retryUntilSuccess(
                        "node-3 has " + name, () -> upgraded.sendRequest("GET /" + name + "/_settings"));
                upgraded.checkResponse(
                        "GET /" + name + "/_search?size=60&allow_partial_search_results=false",
                        200,
                        "{'hits':{'total':{'value':60}}}");
            }
            int status = earlier.exchangeRequest("GET /mounted-upgraded/_search?size=60&preference=_only_nodes:node-1")
                    .status();
            assertThat(status).isIn(200, 503);
            expectFailure("sixth-3", () -> assertThat(status).isEqualTo(200));

            upgradeNodes(cluster, "node-1", "node-2");
            upgraded.sendRequest("PUT /_cluster/feature_level/4");
            upgraded.sendRequest("PUT /empty/_doc/after?refresh=true " + INCOMPLETE_TIMESTAMP);
            assertThat(countOnEachCopy(cluster, upgraded)).containsOnly(0L);
        }
    }

    /** Takes the snapshot {@code empty} of an index of that name, and returns the name of the archive of {@code logs}. */
    private static String storeIndexWithEstimates(Path repositoryRoot) throws Exception {
        try (TestCluster source = TestCluster.builder(1)
                .withSetting("path.repo", repositoryRoot.toString())
                .withSetting("indices.lifecycle.poll_interval", "200ms")
                .start()) {
            RestChecker rest = new RestChecker(source.getClient());
            rest.sendRequest(REGISTRATION);
            rest.sendRequest(
                    "PUT /empty {'settings':{'number_of_shards':1},'mappings':{'properties':{'@timestamp':{'type':'date'}}}}");
            rest.sendRequest("PUT /_snapshot/backups/empty?wait_for_completion=true");
            rest.sendRequest("PUT /logs {'settings':{'number_of_shards':8,'number_of_replicas':0}}");
            for (String action : List.of("index", "update")) {
                String body = action.equals("index") ? INCOMPLETE_TIMESTAMP : "{'doc':{'seen':true}}";
                String lines = IntStream.range(0, 60)
                        .mapToObj(id -> "{'" + action + "':{'_id':'" + id + "'}}\n" + body + "\n")
                        .collect(Collectors.joining());
                rest.checkResponse("POST /logs/_bulk " + lines, 200, "{'errors':false}");
            }
            rest.sendRequest(
                    "PUT /_ilm/policy/archive {'policy':{'phases':{'frozen':{'actions':{'searchable_snapshot':{'snapshot_repository':'backups'}}}}}}");
            rest.sendRequest("PUT /logs/_settings {'index.lifecycle.name':'archive'}");
            Supplier<String> archiveName = () -> rest.sendRequest("GET /logs/_settings?flat_settings=true")
                    .findPath("index.store.snapshot.snapshot_name")
                    .asText();
            Polling.waitUntil("the index is archived", () -> !archiveName.get().isEmpty());
            return archiveName.get();
        }
    }

    private static void upgradeNodes(TestCluster cluster, String... nodeNames) throws Exception {
        cluster.stopNodes(nodeNames);
        ReleaseBuild.selectThisBuild(cluster, nodeNames);
        cluster.startNodes(nodeNames);
        cluster.waitForGreen();
    }

    private static List<Long> countOnEachCopy(TestCluster cluster, RestChecker rest) {
        return cluster.getDataNodeNames().stream()
                .map(name -> Polling.retryUntilSuccess(
                                "the copy on " + name + " is searchable",
                                () -> rest.sendRequest("POST /empty/_count?preference=_only_nodes:" + name
                                        + " {'query':{'range':{'@timestamp':{'gte':'2020'}}}}"))
                        .required("count")
                        .asLong())
                .toList();
    }

    private static boolean containsBatchWithParity(Path repositoryRoot) throws IOException {
        for (File file : repositoryRoot
                .resolve("backups/increments")
                .toFile()
                .listFiles((_, name) -> name.endsWith(".batches"))) {
            byte[] bytes = readAllBytes(file.toPath());
            WireReader reader = new WireReader(Arrays.copyOfRange(bytes, FileFormat.HEADER_BYTES, bytes.length));
            while (reader.getRemainingBytes() > 0) {
                Batch batch = Batch.readFrom(reader);
                if (batch.getEncodedLength()
                        == batch.getMetadataLength() + batch.getSources().getStoredBytes() + BatchParity.SECTOR_BYTES) {
                    return true;
                }
            }
        }
        return false;
    }
}
