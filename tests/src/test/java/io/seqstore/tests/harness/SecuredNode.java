package io.seqstore.tests.harness;

import static io.seqstore.tests.cli.CommandResult.runSeqstore;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.rest.RestChecker;
import java.io.IOException;
import java.nio.file.Path;

/** A cluster of the single node {@code node-1}, with TLS and authentication. */
public record SecuredNode(TestCluster cluster, SecuredClients clients, RestChecker admin) implements AutoCloseable {
    public static SecuredNode start(TestCluster.Builder builder, Path directory)
            throws IOException, InterruptedException {
        Path securityDirectory = directory.resolve("security");
        runSeqstore("security", "init", "--output-dir", securityDirectory.toString(), "node-1")
                .requireStatus(0);
        TestCluster cluster = builder.withSetting("security.directory", securityDirectory + "/{node}")
                .create();
        SecuredClients clients = new SecuredClients(cluster, securityDirectory);
        SecuredNode node = new SecuredNode(cluster, clients, new RestChecker(clients.connectAdmin("node-1")));
        node.startProcess();
        return node;
    }

    public void startProcess() throws IOException, InterruptedException {
        cluster.startNodes("node-1");
        Polling.retryUntilSuccess(
                "node-1 has joined", () -> admin.sendRequest("GET /_cluster/health?wait_for_nodes=1"));
    }

    /** Creates a user who manages its own API keys, and has the JSON list elements {@code privileges} on {@code indexPattern}. */
    public RestChecker createTenant(String name, String indexPattern, String privileges) {
        return createUser(
                name,
                "{'cluster':['manage_own_api_key'],'indices':[{'names':['%s'],'privileges':[%s]}]}"
                        .formatted(indexPattern, privileges));
    }

    public RestChecker createUser(String name, String role) {
        admin.sendRequest("PUT /_security/role/" + name + " " + role);
        admin.sendRequest("PUT /_security/user/" + name + " {'password':'password','roles':['" + name + "']}");
        return new RestChecker(clients.connectUser("node-1", name + ":password"));
    }

    /** {@code key} is the response to its creation. */
    public RestChecker connectApiKey(JsonNode key) {
        return new RestChecker(clients.connectAnonymously("node-1")
                .withHeader("Authorization", "ApiKey " + key.required("encoded").asText()));
    }

    @Override
    public void close() {
        cluster.close();
    }
}
