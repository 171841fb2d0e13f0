package io.seqstore.tests.cli;

import static io.seqstore.tests.cli.CommandResult.runSeqstore;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchIT {
    /** A quarter of the documents lack the fields of these aggregations. */
    @Test
    void acceptsTheBucketsOfMixedDocuments() throws Exception {
        try (TestCluster cluster = TestCluster.start(1)) {
            String output = runSeqstore(
                            "bench",
                            "--url=" + cluster.getNode("node-1").getHttpUrl(),
                            "--json",
                            "--shape=mixed",
                            "--shards=1",
                            "--replicas=0",
                            "--rate=500",
                            "--preload=1000",
                            "--warmup=0",
                            "--duration=2",
                            "--search-kinds=many_terms,nested_metrics",
                            "--searches-per-second=6")
                    .requireStatus(0);

            assertThat(output).contains("\"wrong_answers\":0", "\"failed_searches\":0");
        }
    }

    @Test
    void spreadsTheDocumentsOfOneBulkFromAFileOverIndices(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(
                directory.resolve("documents.ndjson"), "{\"message\":\"Request FAILED\"}\r\n{\"message\":\"ok\"}\r\n");
        try (TestCluster cluster = TestCluster.start(1)) {
            String output = runSeqstore(
                            "bench",
                            "--url=" + cluster.getNode("node-1").getHttpUrl(),
                            "--json",
                            "--documents=" + file,
                            "--mapping=dynamic",
                            "--index=spread",
                            "--indices=4",
                            "--index-per-document",
                            "--shards=1",
                            "--replicas=0",
                            "--bulk-size=1000",
                            "--rate=500",
                            // Unlike a timed phase, it sends its bulk however late the writers start.
                            "--preload=1000",
                            "--warmup=0",
                            "--duration=3",
                            "--search-kinds=rare_term,common_term",
                            "--searches-per-second=6",
                            "--keep-indices")
                    .requireStatus(0);

            assertThat(output)
                    .contains(
                            "\"wrong_answers\":0",
                            "\"failed_documents\":0",
                            "\"failed_searches\":0",
                            "\"repeated_documents\"");
            for (String index : List.of("spread-0", "spread-1", "spread-2", "spread-3")) {
                assertThat(cluster.getClient()
                                .get("/" + index + "/_count?q=message:failed")
                                .requireSuccess()
                                .required("count")
                                .asInt())
                        .as(index)
                        .isPositive();
            }
        }
    }
}
