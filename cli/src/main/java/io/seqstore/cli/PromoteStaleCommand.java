package io.seqstore.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.cli.console.ConnectionOptions;
import io.seqstore.client.RestClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "promote-stale",
        description =
                "Make an out-of-sync or unproven copy the primary of a shard that has lost all other complete copies."
                        + " Stop the old primary first.")
final class PromoteStaleCommand implements Callable<Integer> {
    private static final String DRY_RUN_MESSAGE = "nothing was changed; pass --accept-data-loss to promote";

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--index", paramLabel = "NAME", description = "Index name.")
    @Nullable
    String index;

    @Option(names = "--shard", paramLabel = "NUMBER", description = "Shard number.")
    @Nullable
    Integer shardNumber;

    @Option(names = "--node", paramLabel = "NODE", description = "The node that holds the copy.")
    @Nullable
    String nodeName;

    @Option(
            names = "--all-shards",
            description =
                    "Every shard without a primary, of --index or of the cluster. Promotes the unproven copy of each,"
                            + " or with --node the copy on that node.")
    boolean allShards;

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

    private record Shard(String index, int number) {
        ObjectNode toJson() {
            return RestClient.MAPPER.createObjectNode().put("index", index).put("shard", number);
        }

        @Override
        public String toString() {
            return "shard [" + index + "][" + number + "]";
        }
    }

    @Override
    public Integer call() throws IOException {
        if (allShards && shardNumber == null && !empty) {
            promoteAllShards();
        } else if (!allShards && index != null && shardNumber != null && nodeName != null) {
            promoteOneShard(new Shard(index, shardNumber), nodeName);
        } else {
            throw new IllegalArgumentException(
                    "pass --index, --shard and --node, or --all-shards without --shard and --empty");
        }
        return 0;
    }

    private void promoteOneShard(Shard shard, String targetNode) throws IOException {
        try (RestClient client = connection.openClient()) {
            JsonNode explanation = explainShard(client, shard);
            if (!acceptDataLoss) {
                System.out.println(explanation.toPrettyString());
                throw new IllegalArgumentException(DRY_RUN_MESSAGE);
            }
            promoteCopy(client, shard, targetNode);
            printUnstableRanges(explanation, targetNode);
        }
    }

    /** A shard that cannot be promoted does not stop the others. */
    private void promoteAllShards() throws IOException {
        try (RestClient client = connection.openClient()) {
            List<Shard> shards = listShardsWithoutPrimary(client);
            int failureCount = 0;
            for (Shard shard : shards) {
                try {
                    promoteSelectedCopy(client, shard);
                } catch (IOException | IllegalArgumentException e) {
                    System.err.println(shard + " is not promoted: " + e.getMessage());
                    failureCount++;
                }
            }
            if (shards.isEmpty()) {
                System.out.println("every shard has a primary");
            } else if (!acceptDataLoss) {
                throw new IllegalArgumentException(DRY_RUN_MESSAGE);
            } else if (failureCount > 0) {
                throw new IOException(failureCount + " of " + shards.size() + " shards were not promoted");
            }
        }
    }

    private void promoteSelectedCopy(RestClient client, Shard shard) throws IOException {
        JsonNode explanation = explainShard(client, shard);
        JsonNode copy = explanation
                .path("copies")
                .valueStream()
                .filter(candidate -> nodeName == null
                        ? candidate.path("unproven").asBoolean()
                        : candidate.path("node").asText().equals(nodeName))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        nodeName == null
                                ? explanation.path("explanation").asText()
                                : "it has no copy on node [" + nodeName + "]"));
        String targetNode = copy.path("node").asText();
        if (acceptDataLoss) {
            promoteCopy(client, shard, targetNode);
        } else {
            System.out.println(shard + " would continue from the copy on " + targetNode + ": "
                    + copy.path("explanation").asText());
        }
        printUnstableRanges(explanation, targetNode);
    }

    private static void printUnstableRanges(JsonNode explanation, String targetNode) {
        List<String> ranges = explanation
                .path("copies")
                .valueStream()
                .filter(copy -> copy.path("node").asText().equals(targetNode))
                .flatMap(copy -> copy.path("unstable_ranges").valueStream())
                .map(range -> range.path("from_seq_no") + ".." + range.path("to_seq_no"))
                .toList();
        if (!ranges.isEmpty()) {
            System.out.println("  the promotion keeps the unstable operations with _seq_no " + String.join(", ", ranges)
                    + ", which may be unacknowledged or rolled back in the lost history");
        }
    }

    private List<Shard> listShardsWithoutPrimary(RestClient client) throws IOException {
        String path = "/_cluster/health" + (index == null ? "" : "/" + RestClient.encodeComponent(index));
        List<Shard> shards = new ArrayList<>();
        for (Map.Entry<String, JsonNode> indexHealth :
                client.getJson(path + "?level=shards").path("indices").properties()) {
            indexHealth.getValue().path("shards").forEachEntry((number, health) -> {
                if (!health.path("primary_active").asBoolean()) {
                    shards.add(new Shard(indexHealth.getKey(), Integer.parseInt(number)));
                }
            });
        }
        return shards;
    }

    private static JsonNode explainShard(RestClient client, Shard shard) throws IOException {
        return client.requestJson("POST", "/_cluster/allocation/explain", shard.toJson());
    }

    private void promoteCopy(RestClient client, Shard shard, String targetNode) throws IOException {
        ObjectNode arguments = shard.toJson().put("node", targetNode).put("accept_data_loss", true);
        lostNodes.forEach(arguments.putArray("lost_nodes")::add);
        ObjectNode body = RestClient.MAPPER.createObjectNode();
        body.putArray("commands")
                .addObject()
                .set(empty ? "allocate_empty_primary" : "allocate_stale_primary", arguments);
        client.requestJson("POST", "/_cluster/reroute", body);
        System.out.println(targetNode + " is the primary of shard " + shard.number() + " of " + shard.index()
                + ", in a new history");
    }
}
