package io.seqstore.tests.known;

import static io.seqstore.tests.harness.KnownBug.expectFailure;
import static io.seqstore.tests.known.SharedNode.indexDocuments;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.injection.ProxyNetwork;
import io.seqstore.tests.rest.RestChecker;
import io.seqstore.tests.snapshot.S3Server;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs that need a failed node, link or repository. */
class KnownOutageBugsIT {
    /** How long a test observes a state that lasts for minutes or for ever. */
    private static final Duration OBSERVATION_TIMEOUT = Duration.ofSeconds(6);

    private static final String REGISTRATION = "PUT /_snapshot/backups {'type':'fs','settings':{'location':'backups'}}";

    @Test
    void reportsNoStaleUsageOnACutOffNode(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.builder(3)
                        .withSetting("network.publish_host", "{node}" + ProxyNetwork.HOST_SUFFIX)
                        .withJvmOption("-Djdk.net.hosts.file=" + directory.resolve("{node}.hosts"))
                        .create();
                ProxyNetwork network = new ProxyNetwork(cluster.getNodes(), directory)) {
            cluster.startAllNodes();
            cluster.getClient()
                    .put("/lines", Map.of("settings", Map.of("number_of_replicas", 2)))
                    .requireSuccess();
            cluster.waitForGreen();
            String primary = cluster.findPrimaryNode("lines", 0);
            String replica = primary.equals("node-3") ? "node-2" : "node-3";
            RestChecker connected = new RestChecker(cluster.getClient(primary));
            RestChecker isolated = new RestChecker(cluster.getClient(replica));
            indexDocuments(connected, "lines", Collections.nCopies(10, "{}"));
            Polling.waitUntil(
                    replica + " reports 10 documents",
                    () -> readUsage(isolated.exchangeRequest("GET /lines/_stats")) == 10);
            network.refuseConnections(replica);
            Polling.retryUntilSuccess(
                    "a write without " + replica, () -> connected.sendRequest("PUT /lines/_doc/new {}"));
            JsonResponse response = isolated.exchangeRequest("GET /lines/_stats");
            assertThat(readUsage(response)).isIn(11L, -1L);
            assertThat(readUsage(connected.exchangeRequest("GET /lines/_stats")))
                    .isEqualTo(11);
        }
    }

    private static long readUsage(JsonResponse response) {
        return response.status() == 503
                ? -1
                : response.requireSuccess().requiredAt("/_all/usage/documents").asLong();
    }

    @Test
    void explainsAWaitForASnapshotThatAControllerCannotRead(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.builder(1)
                .withDedicatedControllers()
                .withSetting("indices.lifecycle.poll_interval", "200ms")
                .withSetting("path.repo", directory + "/{node}")
                .start()) {
            RestChecker rest = new RestChecker(cluster.getClient());
            rest.sendRequest(REGISTRATION);
            rest.sendRequest("PUT /old {'settings':{'number_of_replicas':0}}");
            rest.sendRequest("PUT /_slm/policy/yearly {'schedule':'365d','name':'yearly','repository':'backups'}");
            rest.sendRequest(
                    "PUT /_ilm/policy/expire {'policy':{'phases':{'delete':{'actions':{'wait_for_snapshot':{'policy':'yearly'},'delete':{}}}}}}");
            rest.sendRequest("PUT /old/_settings {'index.lifecycle.name':'expire'}");
            rest.sendRequest("POST /_slm/policy/yearly/_execute");
            Polling.waitUntil(
                    "the snapshot",
                    () -> rest.sendRequest("GET /_slm/policy/yearly")
                            .required("yearly")
                            .has("last_success"));
            expectFailure(
                    "suspects-21",
                    () -> Polling.waitUntil("a deletion or a reason", OBSERVATION_TIMEOUT, () -> {
                        JsonResponse explanation = rest.exchangeRequest("GET /old/_ilm/explain");
                        return explanation.status() == 404 || explanation.text().contains("step_info");
                    }));

            Files.createSymbolicLink(
                    Files.createDirectories(directory.resolve("controller-1")).resolve("backups"),
                    directory.resolve("node-1/backups"));
            Polling.waitUntil("the index is deleted", () -> {
                rest.exchangeRequest("POST /_slm/policy/yearly/_execute");
                return rest.exchangeRequest("GET /old").status() == 404;
            });
        }
    }

    @Test
    void searchesRecentTimeWithoutTheRepositoryOfAnOldArchive(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.builder(1)
                .withSetting("indices.lifecycle.poll_interval", "200ms")
                .withSetting("path.repo", directory.toString())
                .start()) {
            RestChecker rest = new RestChecker(cluster.getClient());
            rest.sendRequest(REGISTRATION);
            rest.sendRequest(
                    "PUT /_index_template/lines {'index_patterns':['lines-*'],'template':{'mappings':{'properties':{'@timestamp':{'type':'date'}}}}}");
            indexDocuments(rest, "lines-1", Collections.nCopies(1000, "{'@timestamp':'2020-01-01T00:00:00Z'}"));
            indexDocuments(rest, "lines-2", List.of("{'@timestamp':'" + Instant.now() + "','status':200}"));
            startArchiving(rest, "lines-1", "backups");
            Polling.waitUntil("lines-1 is archived", () -> isArchived(rest, "lines-1"));
            cluster.stopNodes("node-1");
            Files.move(directory.resolve("backups"), directory.resolve("unmounted"));
            cluster.startAllNodes();
            String request =
                    "POST /lines-*/_search?allow_partial_search_results=false {'query':{'range':{'@timestamp':{'gte':'now-1d'}}}%s}";
            Polling.retryUntilSuccess("a search omits the archive", () -> rest.sendRequest(request.formatted("")));
            expectFailure(
                    "suspects-22",
                    () -> rest.checkStatus(
                            request.formatted(",'aggs':{'statuses':{'terms':{'field':'status'}}}"), 200));
        }
    }

    /** Each rollover needs its own lifecycle check, so the later ones follow the start of the steps that hang. */
    @Test
    @Tag("external")
    void rollsOverBesideIndicesThatWaitForAHungStore(@TempDir Path directory) throws Exception {
        try (S3Server store = new S3Server(directory);
                TestCluster cluster = startWithStore(store, directory)) {
            RestChecker rest = new RestChecker(cluster.getClient());
            rest.sendRequest("PUT /_slm/policy/yearly {'schedule':'365d','name':'yearly','repository':'remote'}");
            rest.sendRequest("POST /_slm/policy/yearly/_execute");
            Polling.waitUntil(
                    "the snapshot",
                    () -> rest.sendRequest("GET /_slm/policy/yearly")
                            .required("yearly")
                            .has("last_success"));
            rest.sendRequest(
                    "PUT /_ilm/policy/expire {'policy':{'phases':{'delete':{'actions':{'wait_for_snapshot':{'policy':'yearly'},'delete':{}}}}}}");
            rest.sendRequest(
                    "PUT /_ilm/policy/roll {'policy':{'phases':{'hot':{'actions':{'rollover':{'max_docs':1}}}}}}");
            rest.sendRequest(
                    "PUT /_index_template/app {'index_patterns':['app-*'],'template':{'settings':{'index.lifecycle.name':'roll','index.lifecycle.rollover_alias':'app'}}}");
            rest.sendRequest("PUT /app-000001 {'aliases':{'app':{'is_write_index':true}}}");
            createIndices(rest, "old", 40);
            ObjIntConsumer<Duration> checkRollover = (timeout, generation) -> {
                rest.sendRequest("POST /app/_doc?refresh=true {}");
                Polling.waitUntil(
                        "generation " + generation + " exists",
                        timeout,
                        () -> rest.exchangeRequest("GET /app-%06d".formatted(generation))
                                .isSuccessful());
            };
            checkRollover.accept(Duration.ofMinutes(2), 2);
            store.sendSignal("STOP");
            rest.sendRequest("PUT /old-*/_settings {'index.lifecycle.name':'expire'}");
            expectFailure(
                    "archive-9",
                    () -> IntStream.range(3, 60)
                            .forEach(generation -> checkRollover.accept(OBSERVATION_TIMEOUT, generation)));
        }
    }

    /** Each archive needs its own lifecycle check, so the later ones follow the start of the jobs that hang. */
    @Test
    @Tag("external")
    void archivesInOneRepositoryWhileAnotherHangs(@TempDir Path directory) throws Exception {
        try (S3Server store = new S3Server(directory);
                TestCluster cluster = startWithStore(store, directory)) {
            RestChecker rest = new RestChecker(cluster.getClient());
            rest.sendRequest(REGISTRATION);
            createIndices(rest, "remote", 200);
            createIndices(rest, "urgent", 10);
            ObjIntConsumer<Duration> checkArchive = (timeout, number) -> {
                startArchiving(rest, "urgent-" + number, "backups");
                Polling.waitUntil(
                        "urgent-" + number + " is archived", timeout, () -> isArchived(rest, "urgent-" + number));
            };
            checkArchive.accept(Duration.ofMinutes(2), 0);
            store.sendSignal("STOP");
            startArchiving(rest, "remote-*", "remote");
            expectFailure(
                    "suspects-19",
                    () -> IntStream.range(1, 10)
                            .forEach(number -> checkArchive.accept(OBSERVATION_TIMEOUT.multipliedBy(2), number)));
        }
    }

    /** Also registers the store as the repository {@code remote}. */
    private static TestCluster startWithStore(S3Server store, Path directory) throws Exception {
        TestCluster cluster = store.createClusterBuilder(1)
                .withSetting("indices.lifecycle.poll_interval", "200ms")
                .withSetting("path.repo", directory.resolve("repositories").toString())
                .start();
        new RestChecker(cluster.getClient())
                .sendRequest("PUT /_snapshot/remote {'type':'s3','settings':{'bucket':'" + S3Server.BUCKET + "'}}");
        return cluster;
    }

    private static void createIndices(RestChecker rest, String prefix, int count) {
        String body = IntStream.range(0, count)
                .mapToObj(number -> "{'create':{'_index':'" + prefix + "-" + number + "'}}\n{}\n")
                .collect(Collectors.joining());
        rest.checkResponse("POST /_bulk " + body, 200, "{'errors':false}");
    }

    private static void startArchiving(RestChecker rest, String indexExpression, String repository) {
        rest.sendRequest(
                "PUT /_ilm/policy/%s {'policy':{'phases':{'frozen':{'min_age':'0s','actions':{'searchable_snapshot':{'snapshot_repository':'%1$s'}}}}}}"
                        .formatted(repository));
        rest.sendRequest("PUT /" + indexExpression + "/_settings {'index.lifecycle.name':'" + repository + "'}");
    }

    private static boolean isArchived(RestChecker rest, String index) {
        return rest.exchangeRequest("GET /" + index + "/_settings").text().contains("snapshot_name");
    }
}
