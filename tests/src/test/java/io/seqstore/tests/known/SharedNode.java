package io.seqstore.tests.known;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.rest.RestChecker;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
        indexDocuments(rest, index, List.of(sources));
    }

    /** Stores searchable documents whose ids are their indices in {@code sources}. */
    static void indexDocuments(RestChecker rest, String index, List<String> sources) {
        String body = IntStream.range(0, sources.size())
                .mapToObj(id -> "{'index':{'_id':'" + id + "'}}\n" + sources.get(id) + "\n")
                .collect(Collectors.joining());
        assertThat(rest.sendRequest("POST /" + index + "/_bulk?refresh=true " + body)
                        .required("errors")
                        .asBoolean())
                .isFalse();
    }
}
