package io.seqstore.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.cli.console.ConnectionOptions;
import io.seqstore.client.RestClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "promote-stale",
        description =
                "Make an out-of-sync copy the primary of a shard that has lost all complete copies. Stop the old primary first.")
final class PromoteStaleCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--index", required = true, paramLabel = "NAME", description = "Index name.")
    String index = "";

    @Option(names = "--shard", required = true, paramLabel = "NUMBER", description = "Shard number.")
    int shardNumber;

    @Option(names = "--node", required = true, paramLabel = "NODE", description = "The node that holds the copy.")
    String nodeName = "";

    @Option(
            names = "--accept-data-loss",
            description = "Discard the acknowledged writes that the copy lacks. Without it, only explain the shard.")
    boolean acceptDataLoss;

    @Option(names = "--empty", description = "Start the shard without documents, on a node that has no readable copy.")
    boolean empty;

    @Option(
            names = "--lost-node",
            paramLabel = "NODE",
            description = "A node whose complete copy is gone for good. Repeat it for several.")
    List<String> lostNodes = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        ObjectNode shard =
                RestClient.MAPPER.createObjectNode().put("index", index).put("shard", shardNumber);
        try (RestClient client = connection.openClient()) {
            if (!acceptDataLoss) {
                System.out.println(client.requestJson("POST", "/_cluster/allocation/explain", shard)
                        .toPrettyString());
                throw new IllegalArgumentException("nothing was changed; pass --accept-data-loss to promote the copy");
            }
            lostNodes.forEach(shard.putArray("lost_nodes")::add);
            ObjectNode body = RestClient.MAPPER.createObjectNode();
            body.putArray("commands")
                    .addObject()
                    .set(
                            empty ? "allocate_empty_primary" : "allocate_stale_primary",
                            shard.put("node", nodeName).put("accept_data_loss", true));
            client.requestJson("POST", "/_cluster/reroute", body);
            System.out.println(
                    nodeName + " is the primary of shard " + shardNumber + " of " + index + ", in a new history");
            return 0;
        }
    }
}
