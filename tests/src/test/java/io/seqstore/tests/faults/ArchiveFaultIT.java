package io.seqstore.tests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.injection.Fault;
import io.seqstore.tests.snapshot.S3Server;
import io.seqstore.tests.workload.WorkloadOptions;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A policy takes a data stream from hot to archived to deleted under ingest, while nodes, the controller leader and the object store fail. */
@Tag("external")
@EnabledIfEnvironmentVariable(named = "SEQSTORE_TEST_TOOLS", matches = ".+")
class ArchiveFaultIT {
    private static final String STREAM = "/logs-archived-default";
    private static final int BULK_SIZE = 20;
    private static final String POLICY = """
            {"policy":{"phases":{"hot":{"actions":{"rollover":{"max_age":"3s"}}},
              "cold":{"actions":{"searchable_snapshot":{"snapshot_repository":"remote"}}},
              "delete":{"min_age":"%s","actions":{%s"delete":{}}}}}}""";

    private final AtomicLong nextBulk = new AtomicLong();
    private final Set<Long> acknowledgedBulks = ConcurrentHashMap.newKeySet();
    private final Queue<String> violations = new ConcurrentLinkedQueue<>();
    private final AtomicLong checkedSearchCount = new AtomicLong();
    private volatile boolean running = true;

    @TempDir
    Path directory;

    @Test
    void everySearchSeesEachWriteOnceUntilItsIndexIsDeleted() throws Exception {
        try (S3Server store = new S3Server(directory);
                FaultScenario scenario = FaultScenario.start(
                        store.createClusterBuilder(3)
                                .withSetting("indices.lifecycle.poll_interval", "300ms")
                                .withSetting("archive.read_timeout", "2s")
                                .withSetting("archive.cache.size", "256kb"),
                        new WorkloadOptions())) {
            JsonClient client = scenario.cluster.getClient();
            client.put("/_snapshot/remote", Map.of("type", "s3", "settings", Map.of("bucket", S3Server.BUCKET)))
                    .requireSuccess();
            client.put("/_ilm/policy/logs", POLICY.formatted("1d", "")).requireSuccess();
            client.put("/_data_stream" + STREAM, null).requireSuccess();
            try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
                for (String name : scenario.cluster.getDataNodeNames()) {
                    JsonClient nodeClient = scenario.cluster.getClient(name).withTimeout(Duration.ofSeconds(20));
                    threads.execute(() -> repeatRequest(() -> writeBulk(nodeClient)));
                    threads.execute(() -> repeatRequest(() -> checkSearch(nodeClient)));
                }
                try {
                    injectFaults(scenario, store);
                } finally {
                    running = false;
                }
            }
            scenario.checkPromises();
            Polling.waitUntil(
                    "all but the write index are archived",
                    () -> countArchives(client) == listIndices(client).size() - 1);
            assertThat(checkSearch(client)).isTrue();
            assertThat(violations).isEmpty();
            assertThat(checkedSearchCount.get()).isGreaterThan(10);
            assertThat(client.post(STREAM + "/_verify")
                            .requireSuccess()
                            .path("consistent")
                            .asBoolean())
                    .isTrue();

            checkDeletion(client, store);
        }
    }

    /** The upload of the isolated node ends after another coordinator has deleted its snapshot. */
    @Test
    void deletionRemovesTheBlobsOfAnAbandonedUpload() throws Exception {
        try (S3Server store = new S3Server(directory);
                FaultScenario scenario = FaultScenario.start(
                        store.createClusterBuilder(3).withSetting("indices.lifecycle.poll_interval", "300ms"),
                        new WorkloadOptions())) {
            scenario.stopWorkload();
            JsonClient client = scenario.cluster.getClient("node-2");
            String policy = """
                    {"policy":{"phases":{"cold":{"actions":{"searchable_snapshot":{"snapshot_repository":"remote"}}},
                      "delete":{"min_age":"%s","actions":{"delete":{}}}}}}""";
            client.put("/_snapshot/remote", Map.of("type", "s3", "settings", Map.of("bucket", S3Server.BUCKET)))
                    .requireSuccess();
            client.put("/_ilm/policy/expiring", policy.formatted("1d")).requireSuccess();
            client.put("/expiring", "{\"settings\":{\"number_of_shards\":6}}").requireSuccess();
            scenario.cluster.waitForGreen();
            client.post("/expiring/_doc", "{}").requireSuccess();

            scenario.injectFault(new Fault.StallAtStage("archive.before_upload"), "node-1");
            client.put("/expiring/_settings", Map.of("index.lifecycle.name", "expiring"))
                    .requireSuccess();
            Polling.waitUntil(
                    "other nodes have uploaded",
                    () -> store.listObjects("archives/").size() >= 6);
            List<String> abandonedKeys = listKeys(store);
            scenario.isolateNode("node-1");
            Polling.waitUntil(
                    "another coordinator has archived the index and deleted the first attempt",
                    () -> client.get("/expiring/_settings").text().contains("snapshot_name")
                            && Collections.disjoint(listKeys(store), abandonedKeys));
            scenario.injectFault(new Fault.None(), "node-1");
            Polling.sleepMillis(2000);
            scenario.healNetwork();

            List<String> snapshots =
                    client.get("/expiring/_settings").requireSuccess().findValuesAsText("snapshot_name");
            client.put("/_ilm/policy/expiring", policy.formatted("0s")).requireSuccess();
            Polling.waitUntil(
                    "the archive is deleted",
                    () -> store.listObjects("archives/" + snapshots.getFirst()).isEmpty());
            Polling.waitUntil(
                    "the blobs of the abandoned upload are deleted",
                    () -> listKeys(store).isEmpty());
        }
    }

    private static List<String> listKeys(S3Server store) {
        return store.listObjects("archives/").stream().map(S3Object::key).toList();
    }

    private void injectFaults(FaultScenario scenario, S3Server store) throws Exception {
        waitForAnotherArchive(scenario);
        // A slow machine gets up to three more rounds to check enough searches beside the faults.
        for (int round = 0; round < FaultScenario.ROUND_COUNT + (checkedSearchCount.get() > 10 ? 0 : 3); round++) {
            // Indices roll over during the outage, so that the next faults meet attempts in progress.
            store.killProcess();
            waitForDelayedAttempt(scenario);
            scenario.killNodes("node-1");
            store.startProcess();
            waitForAnotherArchive(scenario);
            scenario.recoverCluster();

            store.sendSignal("STOP");
            scenario.waitForWrites();
            assertThat(scenario.cluster
                            .getClient()
                            .get("/" + FaultScenario.LOGS + "/_count")
                            .isSuccessful())
                    .isTrue();
            scenario.cutPower(scenario.findControllerLeader("node-1"));
            store.sendSignal("CONT");
            scenario.recoverCluster();
            waitForAnotherArchive(scenario);
        }
    }

    /** The deletion waits for a backup, and then removes every object of the archives. */
    private static void checkDeletion(JsonClient client, S3Server store) {
        int indexCount = listIndices(client).size();
        client.put(
                        "/_slm/policy/backup",
                        Map.of(
                                "schedule",
                                "1h",
                                "name",
                                "backup",
                                "repository",
                                "remote",
                                "config",
                                Map.of("indices", List.of(STREAM.substring(1)))))
                .requireSuccess();
        client.put("/_ilm/policy/logs", POLICY.formatted("0s", "\"wait_for_snapshot\":{\"policy\":\"backup\"},"))
                .requireSuccess();
        Polling.waitUntil(
                "the indices wait for a snapshot",
                () -> client.get(STREAM + "/_ilm/explain").text().contains("wait-for-snapshot"));
        Polling.sleepMillis(1000);
        assertThat(listIndices(client)).hasSizeGreaterThanOrEqualTo(indexCount);

        client.post("/_slm/policy/backup/_execute").requireSuccess();
        Polling.waitUntil(
                "the archives are deleted",
                () -> listIndices(client).size() == 1
                        && store.listObjectsWithoutTombstones("archives/").isEmpty());
        assertThat(store.listObjects("increments/")).hasSizeGreaterThanOrEqualTo(indexCount - 1);
    }

    private static void waitForAnotherArchive(FaultScenario scenario) {
        int previousCount = Polling.retryUntilSuccess(
                "the settings are readable", () -> countArchives(scenario.cluster.getClient()));
        Polling.waitUntil(
                "another index is archived", () -> countArchives(scenario.cluster.getClient()) > previousCount);
    }

    private static void waitForDelayedAttempt(FaultScenario scenario) {
        Polling.waitUntil(
                "an attempt reports the failed store",
                () -> scenario.cluster
                        .getClient()
                        .get(STREAM + "/_ilm/explain?only_errors=true")
                        .text()
                        .contains("searchable_snapshot"));
    }

    private static int countArchives(JsonClient client) {
        return client.get(STREAM + "/_settings")
                .requireSuccess()
                .findValues("snapshot_name")
                .size();
    }

    private static List<String> listIndices(JsonClient client) {
        return client.get("/_data_stream" + STREAM).requireSuccess().findValuesAsText("index_name");
    }

    private void writeBulk(JsonClient client) {
        long bulk = nextBulk.getAndIncrement();
        JsonResponse response = client.post(
                STREAM + "/_bulk?refresh=true", ("{\"create\":{}}\n{\"bulk\":" + bulk + "}\n").repeat(BULK_SIZE));
        if (response.isSuccessful() && !response.getJson().path("errors").asBoolean()) {
            acknowledgedBulks.add(bulk);
        } else if (response.text().contains("FORBIDDEN")) {
            violations.add("a write to the stream met a block: " + response.text());
        }
    }

    /** Returns whether the search was answered. */
    private boolean checkSearch(JsonClient client) {
        Set<Long> missingBulks = new TreeSet<>(acknowledgedBulks);
        JsonResponse response = client.post(
                STREAM + "/_search",
                "{\"size\":50,\"sort\":[{\"bulk\":{\"unmapped_type\":\"long\"}}],\"aggs\":{\"bulks\":{\"terms\":{\"field\":\"bulk\",\"size\":60000}}}}");
        if (!response.isSuccessful()) {
            if (response.status() != 429 && response.status() != 503) {
                violations.add(response.request() + " returned " + response.text());
            }
            return false;
        }
        for (JsonNode bucket : response.getJson().at("/aggregations/bulks/buckets")) {
            int count = bucket.path("doc_count").asInt();
            if (missingBulks.remove(bucket.path("key").asLong()) ? count != BULK_SIZE : count > BULK_SIZE) {
                violations.add(Instant.now() + " " + response.request() + " returned " + bucket);
            }
        }
        if (!missingBulks.isEmpty()) {
            violations.add(Instant.now() + " " + response.request() + " lacks the bulks " + missingBulks);
        }
        checkedSearchCount.incrementAndGet();
        return true;
    }

    private void repeatRequest(Runnable request) {
        while (running) {
            try {
                request.run();
            } catch (UncheckedIOException exception) {
                // The node is down, so the outcome is unknown.
            }
            Polling.sleepMillis(150);
        }
    }
}
