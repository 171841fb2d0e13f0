package io.seqstore.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.cli.console.ConnectionOptions;
import io.seqstore.cli.console.Terminal;
import io.seqstore.client.RestClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "safe-to-stop",
        description = "Exit 0 if every shard keeps accepting writes without these nodes or this rack.")
final class SafeToStopCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @ArgGroup(multiplicity = "1")
    Target target = new Target();

    static final class Target {
        @Option(names = "--rack", paramLabel = "RACK", description = "All nodes of a rack.")
        @Nullable
        String rack;

        @Option(names = "--nodes", paramLabel = "NODE[,NODE]", description = "Node names.")
        String nodeNames = "";
    }

    @Override
    public Integer call() throws IOException {
        String query = target.rack != null
                ? "rack=" + RestClient.encodeComponent(target.rack)
                : "nodes=" + RestClient.encodeComponent(target.nodeNames);
        try (RestClient client = connection.openClient()) {
            JsonNode answer = client.getJson("/_cluster/safe_to_stop?" + query);
            boolean safe = answer.required("safe").asBoolean();
            System.out.println((safe ? "safe" : "NOT safe") + " to stop " + answer.path("nodes"));
            answer.path("reasons").forEach(reason -> System.out.println("  " + Terminal.escapeText(reason.asText())));
            return safe ? 0 : 1;
        }
    }
}
