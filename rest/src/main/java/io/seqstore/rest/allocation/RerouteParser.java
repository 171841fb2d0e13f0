package io.seqstore.rest.allocation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.allocation.PromotionAdvisor;
import io.seqstore.controller.state.Command;
import io.seqstore.node.admin.AdminService;
import io.seqstore.search.json.JsonFields;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Parses the body of {@code _cluster/reroute}. It takes one command, so that a request succeeds or fails as a whole. */
final class RerouteParser {
    private RerouteParser() {}

    static CompletableFuture<Command> parseCommand(
            AdminService admin, Supplier<ClusterMetadata> metadataSupplier, ObjectNode body) {
        ClusterMetadata metadata = metadataSupplier.get();
        JsonNode commands =
                JsonFields.ofSupportedKeys("reroute", body, "commands").requireNode("commands");
        if (commands.size() != 1 || commands.path(0).properties().size() != 1) {
            throw StoreException.ofIllegalArgument("[commands] must be an array of exactly one command");
        }
        String name = commands.path(0).fieldNames().next();
        JsonNode arguments = commands.path(0).path(name);
        String description = "command [" + name + "]";
        return switch (name) {
            case "move" -> {
                var move = JsonFields.ofSupportedKeys(name, arguments, "index", "shard", "from_node", "to_node");
                yield CompletableFuture.completedFuture(new Command.MoveCopy(
                        parseShard(metadata, move).shardId(),
                        move.requireString("from_node"),
                        move.requireString("to_node")));
            }
            case "move_primary" -> {
                var move = JsonFields.ofSupportedKeys(name, arguments, "index", "shard", "to_node");
                yield CompletableFuture.completedFuture(
                        new Command.MovePrimary(parseShard(metadata, move).shardId(), move.requireString("to_node")));
            }
            case "allocate_stale_primary", "allocate_empty_primary" ->
                parsePromotion(
                        admin,
                        metadataSupplier,
                        description,
                        JsonFields.ofSupportedKeys(
                                name, arguments, "index", "shard", "node", "accept_data_loss", "lost_nodes"),
                        name.equals("allocate_stale_primary"));
            default -> throw StoreException.ofIllegalArgument(description + " is not supported");
        };
    }

    /** Returns the shard that the fields {@code index} and {@code shard} name. */
    static ShardMetadata parseShard(ClusterMetadata metadata, JsonFields fields) {
        IndexMetadata index = metadata.getIndex(fields.requireString("index"));
        int shardNumber = fields.getInt("shard", -1, 0);
        if (shardNumber < 0 || shardNumber >= index.getShardCount()) {
            throw StoreException.ofIllegalArgument(
                    "[shard] must be an integer from 0 to " + (index.getShardCount() - 1));
        }
        return metadata.getShard(new ShardId(index.indexId(), shardNumber));
    }

    private static CompletableFuture<Command> parsePromotion(
            AdminService admin,
            Supplier<ClusterMetadata> metadataSupplier,
            String description,
            JsonFields command,
            boolean expectsCopy) {
        ClusterMetadata metadata = metadataSupplier.get();
        ShardMetadata shard = parseShard(metadata, command);
        String nodeName = command.requireString("node");
        if (!command.getBoolean("accept_data_loss", false)) {
            throw StoreException.ofIllegalArgument(
                    description + " can lose acknowledged writes, and requires [accept_data_loss] to be true");
        }
        List<String> lostNodes = command.getStrings("lost_nodes");
        // A leader of a release before 0.5.0 does not repeat this check.
        new PromotionAdvisor(metadata, shard).requireLostNodes(nodeName, !expectsCopy, lostNodes);
        return new PromotionGuard(admin, metadataSupplier, shard, nodeName, !expectsCopy, lostNodes).createCommand();
    }
}
