package io.seqstore.tests.recovery;

import static io.seqstore.tests.Polling.waitUntil;
import static io.seqstore.tests.recovery.DataFiles.listFiles;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonResponse;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** Files that change under a running node. A truncation raises SIGBUS in a mapped read, as an unreadable page does. */
class DamagedFileIT {
    private static final int DOCUMENT_COUNT = 20_000;
    private static final String SEARCH_FILES = "copies/.*\\.search";
    private static final Map<String, Object> SUM_REQUEST =
            Map.of("size", 0, "aggs", Map.of("total", Map.of("sum", Map.of("field", "value"))));

    @Test
    void searchRebuildsATruncatedSearchIndex() throws Exception {
        try (TestCluster cluster = TestCluster.start(1)) {
            new TestIndex(cluster, "logs", Map.of()).appendDocuments(DOCUMENT_COUNT);
            // The first round reads pages for the first time. The last leaves zeros in a page, which raises no signal.
            for (LongUnaryOperator newLength :
                    List.<LongUnaryOperator>of(_ -> 0, _ -> 0, length -> length / 2, length -> length - 1)) {
                cluster.getClient().post("/logs/_flush").requireSuccess();
                List<Path> files = truncateFiles(cluster, SEARCH_FILES, newLength);

                waitUntil("the search index is rebuilt", () -> {
                    assertThat(cluster.isRunning("node-1")).as("the node runs").isTrue();
                    return searchSum(cluster) && files.stream().noneMatch(Files::exists);
                });
            }
        }
    }

    @Test
    void scrubRebuildsATruncatedSearchIndex() throws Exception {
        try (TestCluster cluster = TestCluster.builder(1)
                .withSetting("storage.scrub.interval", "1s")
                .start()) {
            new TestIndex(cluster, "logs", Map.of()).appendDocuments(DOCUMENT_COUNT);
            cluster.getClient().post("/logs/_flush").requireSuccess();

            List<Path> files = truncateFiles(cluster, SEARCH_FILES, _ -> 0);

            waitUntil("the truncated files are replaced", () -> {
                assertThat(cluster.isRunning("node-1")).as("the node runs").isTrue();
                return Collections.disjoint(files, listFiles(cluster, "node-1", SEARCH_FILES));
            });
            waitUntil("a search succeeds", () -> searchSum(cluster));
        }
    }

    @Test
    void rebuildsACopyWithATruncatedIdRunOrSegmentIndex() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            TestIndex index = new TestIndex(cluster, "logs", Map.of());
            for (String extension : List.of("ids", "idx")) {
                index.overwriteDocuments(2_000);
                cluster.getClient().post("/logs/_flush").requireSuccess();
                // A restart empties the caches, and a get then maps the files.
                cluster.stopNodes("node-1");
                cluster.startAllNodes();
                cluster.waitForGreen();
                getDocument(cluster, 0).requireSuccess();

                truncateFiles(cluster, "copies/.*\\." + extension, _ -> 0);

                assertThat(getDocument(cluster, 1_999).status()).isEqualTo(503);
                waitUntil(
                        "the copy is rebuilt", () -> getDocument(cluster, 1_999).isSuccessful());
                cluster.waitForGreen();
                index.assertAllCopiesComplete();
            }
        }
    }

    @Test
    void searchThatReadsACorruptSourceBlockGetsStatus503OrAnotherCopy() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            for (String preference : List.of("_only_nodes", "_prefer_nodes")) {
                for (int size : List.of(5, 2_000)) {
                    new TestIndex(cluster, "logs", Map.of()).appendDocuments(size);
                    cluster.getClient().post("/logs/_refresh").requireSuccess();
                    // After a flush, sealing would replace the segment in the background.
                    cluster.getClient().post("/logs/_forcemerge").requireSuccess();
                    for (Path file : listFiles(cluster, "node-1", "copies/.*\\.seg")) {
                        try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
                            output.seek(output.length() - 8);
                            output.writeLong(0x5A5A5A5A5A5A5A5AL);
                        }
                    }

                    JsonResponse response = cluster.getClient()
                            .get("/logs/_search?size=" + size + "&preference=" + preference + ":node-1");

                    if (preference.equals("_only_nodes")) {
                        assertThat(response.status()).as(response.text()).isEqualTo(503);
                    } else {
                        assertThat(response.requireSuccess().at("/hits/hits")).hasSize(size);
                    }
                    cluster.getClient().delete("/logs").requireSuccess();
                }
            }
        }
    }

    /** Returns whether the search was answered. It fails the test on a wrong sum, or a status other than 503. */
    private static boolean searchSum(TestCluster cluster) {
        JsonResponse response = cluster.getClient().post("/logs/_search", SUM_REQUEST);
        assertThat(response.status()).as(response.text()).isIn(200, 503);
        if (response.isSuccessful()) {
            assertThat(response.getJson().at("/aggregations/total/value").asLong())
                    .isEqualTo(DOCUMENT_COUNT * (DOCUMENT_COUNT - 1L) / 2);
        }
        return response.isSuccessful();
    }

    private static JsonResponse getDocument(TestCluster cluster, int keyIndex) {
        return cluster.getClient().get("/logs/_doc/key-" + keyIndex + "?preference=_only_nodes:node-1");
    }

    private static List<Path> truncateFiles(TestCluster cluster, String pattern, LongUnaryOperator newLength)
            throws IOException {
        List<Path> files = listFiles(cluster, "node-1", pattern);
        assertThat(files).isNotEmpty();
        for (Path file : files) {
            try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
                output.setLength(newLength.applyAsLong(output.length()));
            }
        }
        return files;
    }
}
