package io.seqstore.tests.security;

import static io.seqstore.tests.cli.CommandResult.runSeqstore;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.SecuredClients;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EsqlPrivilegesIT {
    @Test
    void showsNeitherRowsNorColumnsOfOtherIndices(@TempDir Path directory) throws Exception {
        runSeqstore(
                        "security",
                        "init",
                        "--output-dir",
                        directory.resolve("security").toString(),
                        "node-1")
                .requireStatus(0);
        try (TestCluster cluster = TestCluster.builder(1)
                .withSetting("security.directory", directory + "/security/{node}")
                .create()) {
            cluster.startNodes("node-1");
            SecuredClients clients = new SecuredClients(cluster, directory.resolve("security"));
            JsonClient admin = clients.connectAdmin("node-1");
            for (String name : List.of("public", "private")) {
                admin.put("/" + name, "{\"settings\":{\"number_of_replicas\":0},\"aliases\":{\"both\":{}}}")
                        .requireSuccess();
                admin.post("/" + name + "/_doc?refresh=true", "{\"" + name + "_number\":1}")
                        .requireSuccess();
            }
            admin.put("/_security/role/reader", "{\"indices\":[{\"names\":[\"public\"],\"privileges\":[\"read\"]}]}")
                    .requireSuccess();
            admin.put("/_security/user/reader", "{\"password\":\"password-1\",\"roles\":[\"reader\"]}")
                    .requireSuccess();
            JsonClient reader = clients.connectUser("node-1", "reader:password-1");

            assertThat(sendQuery(admin, "FROM *").text()).contains("private_number");
            assertThat(sendQuery(reader, "FROM *").text()).isEqualTo("public_number\n1\n");
            assertThat(sendQuery(reader, "FROM both").text()).doesNotContain("private_number");
            assertThat(sendQuery(reader, "FROM * | STATS MAX(private_number)").text())
                    .contains("Unknown column");
            assertThat(sendQuery(reader, "FROM public, private").status()).isEqualTo(403);
            assertThat(sendQuery(clients.connectAnonymously("node-1"), "ROW a = 1")
                            .status())
                    .isEqualTo(401);
        }
    }

    private static JsonResponse sendQuery(JsonClient client, String query) {
        return client.post("/_query?format=tsv", "{\"query\":\"" + query + "\"}");
    }
}
