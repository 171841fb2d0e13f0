package io.seqstore.tests.known;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.rest.RestChecker;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;

/** One node for all tests of a class, each of which uses its own index names. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SharedNode {
    TestCluster cluster;
    RestChecker rest;

    @BeforeAll
    void startNode() throws Exception {
        cluster = createClusterBuilder().start();
        rest = new RestChecker(cluster.getClient());
    }

    TestCluster.Builder createClusterBuilder() {
        return TestCluster.builder(1);
    }

    @AfterAll
    void stopNode() {
        cluster.close();
    }

    void createIndex(String index, String mappings, String... sources) {
        rest.sendRequest("PUT /" + index + " {'mappings':" + mappings + "}");
        rest.indexDocuments(index, List.of(sources));
    }
}
