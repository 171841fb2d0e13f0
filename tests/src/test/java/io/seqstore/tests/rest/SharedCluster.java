package io.seqstore.tests.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonResponse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;

/** One three-process cluster for all tests of a class, each of which uses its own index names. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SharedCluster {
    TestCluster cluster;
    RestChecker first;
    RestChecker second;

    @BeforeAll
    void startCluster() throws Exception {
        cluster = createClusterBuilder()
                .withHeap("256m")
                .withSetting("indices.lifecycle.poll_interval", "200ms")
                .start();
        first = new RestChecker(cluster.getClient("node-1"));
        second = new RestChecker(cluster.getClient("node-2"));
    }

    TestCluster.Builder createClusterBuilder() {
        return TestCluster.builder(3);
    }

    @AfterAll
    void stopCluster() {
        cluster.close();
    }

    /** Posts a gzipped bulk body, in which a single quote stands for a double quote. */
    JsonResponse postCompressedBulk(String path, String body) throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(compressed)) {
            output.write(body.replace('\'', '"').getBytes(UTF_8));
        }
        return first.client()
                .withHeader("Content-Encoding", "gzip")
                .withHeader("Content-Type", "application/json")
                .post(path, compressed.toByteArray());
    }
}
