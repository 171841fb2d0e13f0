package io.seqstore.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.cli.console.ConnectionOptions;
import io.seqstore.cli.console.PollingClient;
import io.seqstore.client.RestClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "drain", description = "Move all copies off a node, and wait until it holds none.")
final class DrainCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Parameters(paramLabel = "NODE", description = "Name of the node.")
    String nodeName = "";

    @Option(names = "--cancel", description = "Let the node hold copies again.")
    boolean cancel;

    @Override
    public Integer call() throws IOException, InterruptedException {
        String path = "/_cluster/drain/" + RestClient.encodeComponent(nodeName);
        try (PollingClient poller = new PollingClient(connection)) {
            RestClient client = poller.getClient();
            if (cancel) {
                client.requestJson("DELETE", path, "");
                System.out.println(nodeName + " accepts copies again");
                return 0;
            }
            long printedCount = -1;
            for (JsonNode state = client.requestJson("PUT", path, "");
                    ;
                    state = poller.retryPoll(current -> current.getJson(path))) {
                long remainingCount = state.required("remaining_copies").asLong();
                if (remainingCount != printedCount) {
                    System.out.println(nodeName + " holds " + remainingCount + " copies");
                    printedCount = remainingCount;
                }
                if (remainingCount == 0) {
                    return 0;
                }
                if (!state.required("draining").asBoolean()) {
                    throw new IOException("the drain was cancelled");
                }
                if (state.required("copies_without_target").asLong() == remainingCount) {
                    throw new IOException("no other node can take the remaining copies; add a node, or pass --cancel");
                }
                Thread.sleep(1000);
            }
        }
    }
}
