package io.seqstore.tests.recovery;

import static io.seqstore.tests.Polling.retryUntilSuccess;
import static io.seqstore.tests.Polling.waitUntil;
import static io.seqstore.tests.recovery.DataFiles.listFiles;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.storage.io.LocalDisk;
import io.seqstore.storage.sealed.RangeView;
import io.seqstore.storage.segment.SegmentScanner;
import io.seqstore.storage.view.Decoder;
import io.seqstore.storage.view.OperationView;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

/** Follows the procedure "Erase a document" of docs/operations.md. */
class ErasureIT {
    private static final String SECRET = "zq7xv3kw9jm5tp1r";
    private static final String SEGMENT_PATTERN = ".*\\.seg";

    @Test
    void noFileHoldsTheSourceOfADeletedDocument() throws Exception {
        try (TestCluster cluster =
                TestCluster.builder(3).withSetting("storage.wal.size", "1mb").start()) {
            JsonClient client = cluster.getClient();
            TestIndex otherIndex = new TestIndex(cluster, "other", Map.of());
            new TestIndex(cluster, "logs", Map.of()).appendDocuments(100);
            client.put("/logs/_doc/sealed", Map.of("message", SECRET)).requireSuccess();
            for (String nodeName : cluster.getDataNodeNames()) {
                waitUntil("a sealed range of " + nodeName + " holds the secret", () -> {
                    client.post("/logs/_forcemerge").requireSuccess();
                    return retryUntilSuccess(
                            "all segments are read",
                            () -> listFiles(cluster, nodeName, SEGMENT_PATTERN).stream()
                                    .flatMap(file -> findEntriesWithSecret(file).stream())
                                    .anyMatch(RangeView.class::isInstance));
                });
            }
            // Each write is in another log file, so that some of these files are recycled.
            for (int round = 0; round < 20; round++) {
                client.put("/logs/_doc/1", Map.of("message", SECRET)).requireSuccess();
                otherIndex.appendDocuments(10_000);
            }
            client.post("/logs/_flush").requireSuccess();
            client.delete("/logs/_doc/sealed").requireSuccess();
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

    private static List<Path> findFilesWithSecret(TestCluster cluster) {
        return retryUntilSuccess(
                "all files are read",
                () -> cluster.getDataNodeNames().stream()
                        .flatMap(nodeName -> listFiles(cluster, nodeName, ".*").stream())
                        .filter(ErasureIT::containsSecret)
                        .toList());
    }

    private static boolean containsSecret(Path file) {
        try {
            return Files.readString(file, ISO_8859_1).contains(SECRET)
                    || (file.toString().matches(SEGMENT_PATTERN)
                            && !findEntriesWithSecret(file).isEmpty());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Decodes every source of a segment, which compression hides from a text search. Fails on bytes that it cannot decode. */
    private static List<OperationView> findEntriesWithSecret(Path segmentFile) {
        List<OperationView> entries = new ArrayList<>();
        try (Decoder decoder = new Decoder.Pool(0).acquireDecoder()) {
            new SegmentScanner(new LocalDisk(), segmentFile, Math.toIntExact(Files.size(segmentFile)))
                    .scanEntries(
                            decoder,
                            entry -> {
                                if (IntStream.range(0, entry.getOperationCount())
                                        .mapToObj(
                                                index -> entry.readSource(index).toByteArray())
                                        .anyMatch(source -> new String(source, ISO_8859_1).contains(SECRET))) {
                                    entries.add(entry);
                                }
                            },
                            Assertions::fail);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return entries;
    }
}
