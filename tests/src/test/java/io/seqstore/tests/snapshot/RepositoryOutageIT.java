package io.seqstore.tests.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.rest.RestChecker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A repository that hangs or is absent delays only the work that needs it. */
class RepositoryOutageIT {
    /** Below the 30 s for which a hung store holds a thread. */
    private static final Duration OBSERVATION_TIMEOUT = Duration.ofSeconds(6);

    private static final String REGISTRATION = "PUT /_snapshot/backups {'type':'fs','settings':{'location':'backups'}}";

    @Test
    void deletesAfterASnapshotThatOnlyDataNodesCanRead(@TempDir Path directory) throws Exception {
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
            Files.move(directory.resolve("node-1/backups"), directory.resolve("unmounted"));
            waitForReason(rest, "old", "is not the registered repository");
            Files.move(directory.resolve("unmounted"), directory.resolve("node-1/backups"));
            Polling.waitUntil(
                    "the reason is removed",
                    () -> rest.exchangeRequest("GET /old/_ilm/explain").text().contains("wait-for-snapshot"));

            rest.sendRequest("POST /_slm/policy/yearly/_execute");
            Polling.waitUntil(
                    "the snapshot",
                    () -> rest.sendRequest("GET /_slm/policy/yearly")
                            .required("yearly")
                            .has("last_success"));
            Polling.waitUntil(
                    "the index is deleted",
                    OBSERVATION_TIMEOUT,
                    () -> rest.exchangeRequest("GET /old").status() == 404);
        }
    }

    @Test
    void deletesAfterASnapshotThatAControllerCanAlsoRead(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.builder(1)
                .withDedicatedControllers()
                .withSetting("indices.lifecycle.poll_interval", "200ms")
                .withSetting("path.repo", directory + "/{node}")
                .start()) {
            RestChecker rest = new RestChecker(cluster.getClient());
            rest.sendRequest(REGISTRATION);
            Files.createSymbolicLink(
                    Files.createDirectories(directory.resolve("controller-1")).resolve("backups"),
                    directory.resolve("node-1/backups"));
            createExpiredIndex(rest, "old");
            takeSnapshot(rest, "backups");
            waitForDeletion(rest, "old");
        }
    }

    /** Opening a FIFO blocks, as a read of a hung mount does. */
    @Test
    void deletesAfterASnapshotPolicyLeavesAHungRepository(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.builder(1)
                .withSetting("indices.lifecycle.poll_interval", "200ms")
                .withSetting("path.repo", directory.toString())
                .start()) {
            RestChecker rest = new RestChecker(cluster.getClient());
            rest.sendRequest(REGISTRATION);
            rest.sendRequest(REGISTRATION.replace("backups", "working"));
            Path description = directory.resolve("backups/snapshots/" + takeSnapshot(rest, "backups") + ".snapshot");
            Files.delete(description);
            assertThat(new ProcessBuilder("mkfifo", description.toString())
                            .start()
                            .waitFor())
                    .isZero();
            createExpiredIndex(rest, "old");
            waitForReason(rest, "old", "has not responded");

            takeSnapshot(rest, "working");

            waitForDeletion(rest, "old");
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
            rest.checkResponse(
                    "POST /lines-1/_bulk "
                            + "{'create':{}}\n{'@timestamp':'2020-01-01T00:00:00Z','size':1.5}\n".repeat(1000),
                    200,
                    "{'errors':false}");
            rest.sendRequest(
                    "POST /lines-2/_doc?refresh=true {'@timestamp':'" + Instant.now() + "','status':200,'size':1}");
            String request =
                    "POST /%s/_search?allow_partial_search_results=false&typed_keys=true&filter_path=hits,aggregations {'query':{'range':{'@timestamp':{'gte':'%s'}}}%s}";
            List<String> searches = List.of(
                    request.formatted("lines-*", "now-1d", ""),
                    request.formatted("lines-*", "now+1d", ""),
                    request.formatted("lines-1", "now-1d", ",'sort':['size']"),
                    request.formatted("lines-*", "now-1d", ",'sort':[{'@timestamp':'desc'},'_doc']"),
                    request.formatted("lines-*", "now-1d", ",'aggs':{'sizes':{'terms':{'field':'size'}}}"),
                    request.formatted("lines-*", "now-1d", ",'aggs':{'statuses':{'terms':{'field':'status'}}}"));
            rest.sendRequest("POST /lines-*/_refresh");
            var expectedResponses = searches.stream().map(rest::sendRequest).toList();
            startArchiving(rest, "lines-1", "backups");
            Polling.waitUntil("lines-1 is archived", () -> isArchived(rest, "lines-1"));
            cluster.stopNodes("node-1");
            Files.move(directory.resolve("backups"), directory.resolve("unmounted"));
            cluster.startAllNodes();
            Polling.retryUntilSuccess("a search omits the archive", () -> rest.sendRequest(searches.getFirst()));

            assertThat(searches.stream().map(rest::sendRequest)).containsExactlyElementsOf(expectedResponses);
            rest.checkStatus(request.formatted("lines-*", "2020-01-01", ""), 503);
        }
    }

    /** Only the segments record which keys a flattened field has. */
    @Test
    void aggregatesAFlattenedKeyOutsideTheTimeRangeOfAnArchive(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.builder(1)
                .withSetting("indices.lifecycle.poll_interval", "200ms")
                .withSetting("path.repo", directory.toString())
                .start()) {
            RestChecker rest = new RestChecker(cluster.getClient());
            rest.sendRequest(REGISTRATION);
            rest.sendRequest(
                    "PUT /old {'mappings':{'properties':{'@timestamp':{'type':'date'},'labels':{'type':'flattened'}}}}");
            rest.indexDocuments("old", List.of("{'@timestamp':'2020-01-01T00:00:00Z','labels':{'present':'x'}}"));
            List<String> stringAggregations = List.of(
                    "'terms':{'field':'#'}",
                    "'terms':{'field':'#','missing':'0','min_doc_count':1}",
                    "'cardinality':{'field':'#'}",
                    "'value_count':{'field':'#'}");
            List<String> typedAggregations = List.of(
                    "'terms':{'field':'#','missing':0}",
                    "'max':{'field':'#'}",
                    "'terms':{'field':'#','format':'0.0'}",
                    "'composite':{'sources':[{'key':{'terms':{'field':'#'}}}],'after':{'key':1}}",
                    "'terms':{'field':'#'},'aggs':{'inner':{'histogram':{'field':'#','interval':1}}}");
            List<String> expectedStrings = aggregateKeys(rest, stringAggregations);
            List<String> expectedTyped = aggregateKeys(rest, typedAggregations);

            startArchiving(rest, "old", "backups");
            Polling.waitUntil("the index is archived", () -> isArchived(rest, "old"));
            assertThat(aggregateKeys(rest, typedAggregations)).isEqualTo(expectedTyped);
            rest.sendRequest("""
                    POST /old/_search {'query':{'range':{'@timestamp':{'gte':'now-1d'}}},
                     'sort':[{'labels.present':{'unmapped_type':'long'}}],'search_after':['x']}""");

            cluster.stopNodes("node-1");
            Files.move(directory.resolve("backups"), directory.resolve("unmounted"));
            cluster.startAllNodes();
            Polling.retryUntilSuccess(
                    "a search skips the archive",
                    () -> rest.sendRequest("POST /old/_search {'query':{'range':{'@timestamp':{'gte':'now-1d'}}}}"));
            assertThat(aggregateKeys(rest, stringAggregations)).isEqualTo(expectedStrings);
        }
    }

    /** Returns the status and the result of each aggregation, on a key that the index has and on one that it lacks. */
    private static List<String> aggregateKeys(RestChecker rest, List<String> aggregations) {
        return aggregations.stream()
                .flatMap(body -> Stream.of(body.replace("#", "labels.present"), body.replace("#", "labels.absent")))
                .map(body -> rest.exchangeRequest(
                        "POST /old/_search?typed_keys=true {'query':{'range':{'@timestamp':{'gte':'now-1d'}}},'aggs':{'a':{"
                                + body + "}}}"))
                .map(response -> response.status() + " " + response.getJson().path("aggregations"))
                .toList();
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
                        "generation " + generation + " is the write index",
                        timeout,
                        () -> rest.sendRequest("GET /_alias/app")
                                .at("/app-%06d/aliases/app/is_write_index".formatted(generation))
                                .asBoolean());
            };
            checkRollover.accept(Duration.ofMinutes(2), 2);
            store.sendSignal("STOP");
            rest.sendRequest("PUT /old-*/_settings {'index.lifecycle.name':'expire'}");
            IntStream.range(3, 60).forEach(generation -> checkRollover.accept(OBSERVATION_TIMEOUT, generation));
            waitForReason(rest, "old-39", "the repository of snapshot policy [yearly]");
        }
    }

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
            waitForReason(rest, "remote-199", "repository [remote]");
            Polling.waitUntil(
                    "each index of the hung repository has its request",
                    () -> IntStream.range(0, 200)
                            .allMatch(number -> rest.exchangeRequest("DELETE /remote-" + number + "/_doc/absent")
                                            .status()
                                    == 403));
            IntStream.range(1, 10).forEach(number -> checkArchive.accept(OBSERVATION_TIMEOUT.multipliedBy(2), number));
        }
    }

    private static void createExpiredIndex(RestChecker rest, String index) {
        rest.sendRequest(
                "PUT /_ilm/policy/expire {'policy':{'phases':{'delete':{'actions':{'wait_for_snapshot':{'policy':'yearly'},'delete':{}}}}}}");
        rest.sendRequest("PUT /" + index + " {'settings':{'number_of_replicas':0}}");
        rest.sendRequest("PUT /" + index + "/_settings {'index.lifecycle.name':'expire'}");
    }

    /** Points the snapshot policy {@code yearly} at {@code repository}, and returns the name of its successful snapshot. */
    private static String takeSnapshot(RestChecker rest, String repository) {
        rest.sendRequest(
                "PUT /_slm/policy/yearly {'schedule':'365d','name':'yearly','repository':'" + repository + "'}");
        String name = rest.sendRequest("POST /_slm/policy/yearly/_execute")
                .required("snapshot_name")
                .asText();
        Polling.waitUntil(
                "snapshot " + name + " succeeds",
                () -> rest.sendRequest("GET /_slm/policy/yearly")
                        .at("/yearly/last_success/snapshot_name")
                        .asText()
                        .equals(name));
        return name;
    }

    private static void waitForDeletion(RestChecker rest, String index) {
        Polling.waitUntil(
                index + " is deleted",
                () -> rest.exchangeRequest("GET /" + index).status() == 404);
    }

    private static void waitForReason(RestChecker rest, String index, String expectedText) {
        Polling.waitUntil(
                "the explanation of " + index + " has " + expectedText,
                () -> rest.sendRequest("GET /" + index + "/_ilm/explain")
                        .at("/indices/" + index + "/step_info/reason")
                        .asText()
                        .contains(expectedText));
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
