package io.seqstore.tests.recovery;

import static io.seqstore.tests.Polling.retryUntilSuccess;
import static io.seqstore.tests.Polling.waitUntil;
import static io.seqstore.tests.recovery.DataFiles.listFiles;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.SourceBlocks;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.common.wire.WireReader;
import io.seqstore.storage.io.FileFormat;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Follows the procedure "Erase a document" of docs/operations.md. */
class ErasureIT {
    private static final String SECRET = "zq7xv3kw9jm5tp1r";

    @Test
    void noFileHoldsTheSourceOfADeletedDocument() throws Exception {
        try (TestCluster cluster =
                TestCluster.builder(3).withSetting("storage.wal.size", "1mb").start()) {
            JsonClient client = cluster.getClient();
            TestIndex otherIndex = new TestIndex(cluster, "other", Map.of());
            new TestIndex(cluster, "logs", Map.of()).appendDocuments(100);
            client.put("/logs/_doc/1", Map.of("message", SECRET)).requireSuccess();
            waitUntil("a sealed batch holds the source", () -> {
                client.post("/logs/_forcemerge").requireSuccess();
                return findFilesWithSecret(cluster).stream().anyMatch(ErasureIT::isSegment);
            });
            // Each write is in another log file, so that some of these files are recycled.
            for (int round = 0; round < 20; round++) {
                client.put("/logs/_doc/1", Map.of("message", SECRET)).requireSuccess();
                otherIndex.appendDocuments(10_000);
            }
            client.post("/logs/_flush").requireSuccess();
            long seqNo = client.delete("/logs/_doc/1")
                    .requireSuccess()
                    .get("_seq_no")
                    .asLong();
            assertThat(findFilesWithSecret(cluster))
                    .anyMatch(file -> file.toString().endsWith(".wal"));

            for (String nodeName : cluster.getDataNodeNames()) {
                waitUntil("the history of " + nodeName + " ends after seqNo=" + seqNo, () -> {
                    assertThat(client.post("/logs/_forcemerge")
                                    .requireSuccess()
                                    .at("/_shards/failed")
                                    .asInt())
                            .isZero();
                    return client.get("/logs/_operations?shard=0&from_seq_no=" + seqNo + "&preference=_only_nodes:"
                                            + nodeName)
                                    .status()
                            == 410;
                });
            }

            assertThat(findFilesWithSecret(cluster)).isEmpty();
            cluster.killNodes("node-1", "node-2", "node-3");
            cluster.startAllNodes();
            cluster.waitForGreen();
            assertThat(client.get("/other/_count").requireSuccess().get("count").asInt())
                    .isEqualTo(200_000);
        }
    }

    @Test
    void noColumnBlockHoldsADeletedOrRejectedSourceOfABulk() throws Exception {
        try (TestCluster cluster = TestCluster.start(1)) {
            JsonClient client = cluster.getClient();
            StringBuilder body = new StringBuilder();
            for (int number = 0; number < 2000; number++) {
                // Document 7 is deleted, and the second creation of document 8 is rejected.
                boolean isSecret = number == 7 || number == 1999;
                body.append("{\"create\":{\"_id\":\"document-%d\"}}\n{\"user\":\"%s\"}\n"
                        .formatted(number == 1999 ? 8 : number, isSecret ? SECRET : "user-" + number % 100));
            }
            client.post("/logs/_bulk", body.toString()).requireSuccess();
            client.post("/logs/_flush").requireSuccess();
            assertThat(findFilesWithSecret(cluster)).anyMatch(ErasureIT::isSegment);
            assertThat(isBulkInLog(cluster)).isTrue();
            client.delete("/logs/_doc/document-7").requireSuccess();

            waitUntil("no file holds the source", () -> {
                client.post("/logs/_forcemerge").requireSuccess();
                return findFilesWithSecret(cluster).isEmpty() && !isBulkInLog(cluster);
            });
            assertThat(client.get("/logs/_doc/document-8").text()).contains("user-8");
        }
    }

    @Test
    void forceMergeErasesTheLogOfANodeThatNoLongerHoldsACopy() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            JsonClient client = cluster.getClient();
            client.put("/other", Map.of("settings", Map.of("number_of_replicas", 0)))
                    .requireSuccess();
            client.put("/logs/_doc/1", Map.of("message", SECRET)).requireSuccess();
            client.delete("/logs").requireSuccess();
            assertThat(findFilesWithSecret(cluster)).isNotEmpty();

            waitUntil("no file holds the source", () -> {
                client.post("/other/_forcemerge").requireSuccess();
                return findFilesWithSecret(cluster).isEmpty();
            });
        }
    }

    @Test
    void forceMergeFailsUntilAnAbsentNodeIsRemoved() throws Exception {
        try (TestCluster cluster =
                TestCluster.builder(2).withDedicatedControllers().start()) {
            cluster.getClient()
                    .put("/logs", Map.of("settings", Map.of("number_of_replicas", 0)))
                    .requireSuccess();
            String holder = cluster.findPrimaryNode("logs", 0);
            String other = cluster.getDataNodeNames().stream()
                    .filter(name -> !name.equals(holder))
                    .findAny()
                    .orElseThrow();
            JsonClient client = cluster.getClient(holder);
            cluster.stopNodes(other);

            assertThat(client.post("/logs/_forcemerge")
                            .requireSuccess()
                            .at("/_shards/failed")
                            .asInt())
                    .isOne();
            waitUntil(
                    "the node is removed",
                    () -> client.delete("/_cluster/nodes/" + other).isSuccessful());
            assertThat(client.post("/logs/_forcemerge")
                            .requireSuccess()
                            .at("/_shards/failed")
                            .asInt())
                    .isZero();
        }
    }

    @Test
    void forceMergeFailsOnACopyThatMayLackADelete() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            JsonClient client = cluster.getClient("node-1");
            client.put("/logs", Map.of("settings", Map.of("number_of_shards", 1, "number_of_replicas", 2)))
                    .requireSuccess();
            cluster.waitForGreen();
            cluster.killNodes("node-2", "node-3");

            assertThat(client.post("/logs/_forcemerge")
                            .requireSuccess()
                            .at("/_shards/successful")
                            .asInt(-1))
                    .isZero();
        }
    }

    private static List<Path> findFilesWithSecret(TestCluster cluster) {
        return retryUntilSuccess(
                "all files are read",
                () -> cluster.getDataNodeNames().stream()
                        .flatMap(nodeName -> listFiles(cluster, nodeName, ".*").stream())
                        .filter(ErasureIT::containsSecret)
                        .toList());
    }

    /** The log holds the sources of a bulk as compressed columns, and its ids as plain text. */
    private static boolean isBulkInLog(TestCluster cluster) {
        return retryUntilSuccess(
                "all log files are read",
                () -> listFiles(cluster, "node-1", ".*").stream()
                        .anyMatch(file -> file.toString().endsWith(".wal")
                                && readText(file).contains("document-1")));
    }

    private static String readText(Path file) {
        try {
            return Files.readString(file, ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isSegment(Path file) {
        return file.toString().endsWith(".seg") && file.getParent().getParent().endsWith("copies");
    }

    /** Decodes every source, also those of no operation: columns and compression hide them from a text search. */
    private static boolean decodesToSecret(Path segmentFile) throws IOException {
        byte[] content = Files.readAllBytes(segmentFile);
        WireReader batches = new WireReader(content);
        batches.skipBytes(Math.min(content.length, FileFormat.HEADER_BYTES));
        SourceReader reader = new SourceReader();
        while (batches.hasRemaining()) {
            SourceBlocks sources = Batch.readFrom(batches).getSources();
            for (int index = 0; index < sources.getSourceCount(); index++) {
                if (new String(reader.seek(sources, index).toByteArray(), ISO_8859_1).contains(SECRET)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean containsSecret(Path file) {
        try {
            return readText(file).contains(SECRET) || (isSegment(file) && decodesToSecret(file));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
