package io.seqstore.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.cli.console.ConnectionOptions;
import io.seqstore.client.RestClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "verify",
        description =
                "Compare all copies up to the global checkpoint. Exits 1 on a difference, or if a copy is not in sync.")
final class VerifyCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Parameters(paramLabel = "INDEX", arity = "0..1", description = "Index name or pattern (default: all).")
    String index = "_all";

    @Option(
            names = "--local",
            description = "Without a controller quorum, compare the copies that the node last knew (local=true).")
    boolean isLocal;

    @Override
    public Integer call() throws IOException {
        try (RestClient client = connection.openClient()) {
            JsonNode result = client.requestJson(
                    "POST", "/" + RestClient.encodeComponent(index) + "/_verify" + (isLocal ? "?local=true" : ""), "");
            boolean consistent = result.required("consistent").asBoolean();
            for (JsonNode shard : result.path("shards")) {
                if (!shard.path("consistent").asBoolean(consistent)) {
                    System.out.println(shard.toPrettyString());
                }
            }
            long omittedCount = client.getJson("/_cat/shards/" + RestClient.encodeComponent(index)
                            + "?format=json&h=state&local=" + isLocal)
                    .valueStream()
                    .filter(copy -> !copy.path("state").asText().equals("STARTED"))
                    .count();
            String verdict = omittedCount == 0
                    ? "all copies are identical"
                    : omittedCount + " copies are not in sync, and were NOT COMPARED";
            System.out.println(
                    result.path("shards").size() + " shards compared: " + (consistent ? verdict : "NOT CONSISTENT"));
            return consistent && omittedCount == 0 ? 0 : 1;
        }
    }
}
