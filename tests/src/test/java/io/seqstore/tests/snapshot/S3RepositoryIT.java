package io.seqstore.tests.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.injection.Fault;
import io.seqstore.tests.injection.NodeFaults;
import io.seqstore.tests.rest.RestChecker;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

@Tag("external")
@EnabledIfEnvironmentVariable(named = "SEQSTORE_TEST_TOOLS", matches = ".+")
class S3RepositoryIT {
    private static final String REPOSITORY = "/_snapshot/remote";
    private static final String WAIT = "?wait_for_completion=true";

    @TempDir
    Path directory;

    @Test
    void restoresIncrementsOfSeveralPartsIntoAnotherCluster() throws Exception {
        byte[] noise = new byte[1 << 20];
        Random random = new Random(1);
        String lastSource = "";
        try (S3Server server = new S3Server(directory)) {
            try (TestCluster cluster = server.createClusterBuilder(3).start()) {
                JsonClient client = cluster.getClient();
                assertThat(registerRepository(client, "absent").text()).contains("absent", "does not exist");
                assertThat(registerRepository(client, "arn:aws:s3:::other").status())
                        .isEqualTo(400);
                registerRepository(client, S3Server.BUCKET).requireSuccess();
                assertThat(client.put(
                                        REPOSITORY,
                                        Map.of(
                                                "type",
                                                "s3",
                                                "settings",
                                                Map.of("bucket", S3Server.BUCKET, "secret_key", S3Server.SECRET_KEY)))
                                .text())
                        .contains("secret_key")
                        .doesNotContain(S3Server.SECRET_KEY);
                client.put("/logs", "{\"settings\":{\"number_of_shards\":1},\"mappings\":{\"dynamic\":false}}")
                        .requireSuccess();
                client.put("/removed/_doc/1", "{}").requireSuccess();
                for (int number = 0; number < 13; number++) {
                    random.nextBytes(noise);
                    lastSource = "{\"noise\":\"" + Base64.getEncoder().encodeToString(noise) + "\"}";
                    client.put("/logs/_doc/" + number, lastSource).requireSuccess();
                }
                client.put(REPOSITORY + "/first" + WAIT, null).requireSuccess();
                client.put("/logs/_doc/later", "{}").requireSuccess();
                assertThat(client.put(REPOSITORY + "/second" + WAIT, Map.of("indices", "logs"))
                                .requireSuccess()
                                .at("/snapshot/incremental_size_in_bytes")
                                .asLong())
                        .isBetween(1L, 1000L);
                assertThat(client.put(REPOSITORY + "/second", null).status()).isEqualTo(400);
                assertThat(server.listObjects("cluster one/increments/")).hasSize(3);

                client.delete(REPOSITORY + "/first").requireSuccess();

                assertThat(server.listObjects("cluster one/increments/"))
                        .hasSize(2)
                        .anyMatch(object -> object.eTag().contains("-3"));
            }
            try (TestCluster cluster = server.createClusterBuilder(3).start()) {
                JsonClient client = cluster.getClient();
                registerRepository(client, S3Server.BUCKET).requireSuccess();
                assertThat(client.get(REPOSITORY)
                                .requireSuccess()
                                .at("/remote/settings/base_path")
                                .asText())
                        .isEqualTo("cluster one");
                assertThat(client.get(REPOSITORY + "/*").requireSuccess().findValuesAsText("snapshot"))
                        .containsExactly("second");

                client.post(REPOSITORY + "/second/_restore" + WAIT).requireSuccess();

                client.post("/logs/_refresh").requireSuccess();
                assertThat(client.get("/logs/_count")
                                .requireSuccess()
                                .get("count")
                                .asInt())
                        .isEqualTo(14);
                assertThat(client.get("/logs/_source/12").text()).isEqualTo(lastSource);

                server.replaceObject("cluster one/repository.id", new byte[] {'x'});
                assertThat(client.put(REPOSITORY + "/third", null).text()).contains("is not the registered repository");
                client.delete(REPOSITORY).requireSuccess();
                registerRepository(client, S3Server.BUCKET).requireSuccess();
                client.delete("/logs").requireSuccess();
                String key = server.listObjects("cluster one/increments/").stream()
                        .filter(object -> object.size() < 1000)
                        .findAny()
                        .orElseThrow()
                        .key();
                byte[] content = server.readObject(key);
                server.replaceObject(key, Arrays.copyOf(content, content.length - 1));
                assertThat(client.post(REPOSITORY + "/second/_restore" + WAIT).text())
                        .contains("truncated");
                assertThat(List.of(
                                "/_nodes",
                                "/_snapshot",
                                "/_cluster/settings?include_defaults=true",
                                "/_cluster/state",
                                "/metrics"))
                        .allSatisfy(path -> assertThat(client.get(path).text()).doesNotContain(S3Server.SECRET_KEY));
                for (String nodeName : List.of("node-1", "node-2", "node-3")) {
                    assertThat(cluster.readLog(nodeName)).isNotEmpty().doesNotContain(S3Server.SECRET_KEY);
                }
            }
        }
    }

    @Test
    void snapshotOfAPausedNodeFailsAfterADeletionHasTakenItsFiles() throws Exception {
        try (S3Server server = new S3Server(directory);
                TestCluster cluster = server.createClusterBuilder(3).start()) {
            JsonClient client = cluster.getClient();
            registerRepository(client, S3Server.BUCKET).requireSuccess();
            client.put(REPOSITORY + "/empty" + WAIT, null).requireSuccess();
            client.put("/logs/_doc/1", "{}").requireSuccess();
            client.put("/single", "{\"settings\":{\"number_of_replicas\":0,\"number_of_shards\":1}}")
                    .requireSuccess();
            cluster.waitForGreen();
            // The snapshot waits for the shard of the stopped node, and has written the other index by then.
            String stoppedNode = cluster.findPrimaryNode("single", 0);
            cluster.stopNodes(stoppedNode);
            String coordinator = stoppedNode.equals("node-1") ? "node-2" : "node-1";
            JsonClient coordinatorClient = cluster.getClient(coordinator).withTimeout(Duration.ofMinutes(5));
            var snapshot = CompletableFuture.supplyAsync(
                    () -> coordinatorClient.put(REPOSITORY + "/paused" + WAIT, null), Thread::startVirtualThread);
            Polling.waitUntil(
                    "an increment exists",
                    () -> !server.listObjects("cluster one/increments/").isEmpty());
            cluster.pauseNode(coordinator);
            cluster.startNodes(stoppedNode);
            JsonClient other = cluster.getClient(stoppedNode);

            Polling.retryUntilSuccess(
                    "the lock has expired",
                    () -> other.delete(REPOSITORY + "/empty").requireSuccess());
            assertThat(server.listObjects("cluster one/increments/")).isEmpty();
            cluster.resumeNode(coordinator);

            assertThat(snapshot.join().status()).isGreaterThanOrEqualTo(500);
            assertThat(other.get(REPOSITORY + "/paused")
                            .requireSuccess()
                            .at("/snapshots/0/state")
                            .asText())
                    .isEqualTo("FAILED");
        }
    }

    /** The restore waits for its shard, because the only node of its cluster is drained. */
    @Test
    void snapshotIsNotDeletedDuringItsRestoreInAnotherCluster() throws Exception {
        try (S3Server server = new S3Server(directory);
                TestCluster source = server.createClusterBuilder(1).start();
                TestCluster target = server.createClusterBuilder(1).start()) {
            registerRepository(source.getClient(), S3Server.BUCKET).requireSuccess();
            registerRepository(target.getClient(), S3Server.BUCKET).requireSuccess();
            source.getClient().put("/logs/_doc/1", "{}").requireSuccess();
            source.getClient().put(REPOSITORY + "/first" + WAIT, null).requireSuccess();
            target.getClient().put("/_cluster/drain/node-1", null).requireSuccess();
            target.getClient().post(REPOSITORY + "/first/_restore").requireSuccess();

            assertThat(source.getClient().delete(REPOSITORY + "/first").text()).contains("is being restored");

            target.getClient().delete("/_cluster/drain/node-1").requireSuccess();
            Polling.waitUntil(
                    "the restore is complete",
                    () -> target.getClient().get("/logs/_doc/1").isSuccessful());
            Polling.retryUntilSuccess(
                    "the restore has released its lock",
                    () -> source.getClient().delete(REPOSITORY + "/first").requireSuccess());
            assertThat(server.listObjects("cluster one/"))
                    .extracting(object -> object.key())
                    .containsExactly(
                            "cluster one/lock",
                            "cluster one/repository.id",
                            "cluster one/snapshots.names",
                            "cluster one/snapshots/first.snapshot");
            assertThat(server.listObjectsWithoutTombstones("cluster one/snapshots/"))
                    .isEmpty();
            assertThat(source.getClient().get(REPOSITORY + "/first").status()).isEqualTo(404);
            source.getClient().put(REPOSITORY + "/first" + WAIT, null).requireSuccess();
        }
    }

    /** A pause of over 20 s has the same effect on the lock. */
    @Test
    void restoreThatLosesItsLockAtItsStartCompletesOrCreatesNoIndex(@TempDir Path faultDirectory) throws Exception {
        NodeFaults faults = new NodeFaults(faultDirectory);
        try (S3Server server = new S3Server(directory);
                TestCluster source = server.createClusterBuilder(1).start();
                TestCluster target = server.createClusterBuilder(1)
                        .withJvmOption(faults.installAgent())
                        .start()) {
            JsonClient client = target.getClient();
            registerRepository(source.getClient(), S3Server.BUCKET).requireSuccess();
            registerRepository(client, S3Server.BUCKET).requireSuccess();
            source.getClient().put("/logs/_doc/1", "{}").requireSuccess();
            source.getClient().put(REPOSITORY + "/first" + WAIT, null).requireSuccess();
            source.getClient().put(REPOSITORY + "/second" + WAIT, null).requireSuccess();
            CompletableFuture<JsonResponse> restore;

            try (var _ = faults.stallAtStage("restore.before_pin", "node-1")) {
                restore = startRestoreWithoutLock(client, server, "first");
                source.getClient().delete(REPOSITORY + "/first").requireSuccess();
            }
            assertThat(restore.join().status()).isEqualTo(404);
            assertThat(client.get("/logs").status()).isEqualTo(404);
            assertThat(server.listObjects("cluster one/restores/")).isEmpty();

            try (var _ = faults.stallAtStage("restore.before_indices", "node-1")) {
                restore = startRestoreWithoutLock(client, server, "second");
                waitForKey(server, "restores/");
                assertThat(List.of(source.getClient(), client))
                        .allSatisfy(deleter -> assertThat(
                                        deleter.delete(REPOSITORY + "/second").text())
                                .contains("is being restored"));
            }
            restore.join().requireSuccess();
            client.get("/logs/_doc/1").requireSuccess();
        }
    }

    private static CompletableFuture<JsonResponse> startRestoreWithoutLock(
            JsonClient client, S3Server server, String name) {
        var restore = CompletableFuture.supplyAsync(
                () -> client.withTimeout(Duration.ofMinutes(5)).post(REPOSITORY + "/" + name + "/_restore" + WAIT),
                Thread::startVirtualThread);
        server.replaceObject(waitForKey(server, "snapshots/" + name + ".lock/"), new byte[] {'x'});
        return restore;
    }

    @Test
    void deletesTheLateBlobOfAnAbandonedUploadWhoseNodeDies(@TempDir Path faultDirectory) throws Exception {
        NodeFaults faults = new NodeFaults(faultDirectory);
        try (S3Server server = new S3Server(directory);
                TestCluster cluster = server.createClusterBuilder(1)
                        .withSetting("indices.lifecycle.poll_interval", "200ms")
                        .withJvmOption(faults.installAgent())
                        .start()) {
            RestChecker rest = new RestChecker(cluster.getClient());
            registerRepository(cluster.getClient(), S3Server.BUCKET).requireSuccess();
            rest.sendRequest("PUT /logs/_doc/1 {}");
            rest.sendRequest(
                    "PUT /_ilm/policy/cold {'policy':{'phases':{'cold':{'actions':{'searchable_snapshot':{'snapshot_repository':'remote'}}}}}}");
            faults.injectFault(new Fault.StallAtStage("archive.after_upload"), "node-1");
            rest.sendRequest("PUT /logs/_settings {'index.lifecycle.name':'cold'}");
            Polling.waitUntil(
                    "the upload has written both blobs",
                    () -> server.listObjects("cluster one/archives/").size() == 2);
            String blobKey = waitForKey(server, "archives/");
            rest.sendRequest("POST /logs/_ilm/remove");
            Polling.waitUntil(
                    "the blobs are deleted",
                    () -> server.listObjects("cluster one/archives/").isEmpty());

            // The last write of the upload arrives.
            server.replaceObject(blobKey, new byte[] {'x'});
            cluster.killNodes("node-1");
            cluster.startNodes("node-1");

            Polling.waitUntil(
                    "the late blob is deleted",
                    () -> server.listObjects("cluster one/archives/").isEmpty());
        }
    }

    private static String waitForKey(S3Server server, String prefix) {
        Polling.waitUntil(
                "a key starts with " + prefix,
                () -> !server.listObjects("cluster one/" + prefix).isEmpty());
        return server.listObjects("cluster one/" + prefix).getFirst().key();
    }

    @Test
    void refusesABucketBeforeTheFinalization() throws Exception {
        try (S3Server server = new S3Server(directory);
                TestCluster cluster = server.createBuilderForAnyRelease(1)
                        .withClassPath(ReleaseBuild.getClassPath(ReleaseBuild.PREVIOUS_VERSION))
                        .start()) {
            cluster.stopNodes("node-1");
            ReleaseBuild.selectThisBuild(cluster, "node-1");
            cluster.startNodes("node-1");
            cluster.waitForGreen();

            assertThat(registerRepository(cluster.getClient(), S3Server.BUCKET).text())
                    .contains("needs feature level 3");
            assertThat(server.listObjects("")).isEmpty();
        }
    }

    private static JsonResponse registerRepository(JsonClient client, String bucket) {
        return client.put(
                REPOSITORY, Map.of("type", "s3", "settings", Map.of("bucket", bucket, "base_path", "/cluster one/")));
    }
}
