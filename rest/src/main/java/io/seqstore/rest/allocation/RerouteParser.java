package io.seqstore.rest.allocation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.state.Command;
import java.util.Set;

/** Parses the body of {@code _cluster/reroute}. It takes one command, so that a request succeeds or fails as a whole. */
final class RerouteParser {
    private RerouteParser() {}

    static Command parseCommand(ClusterMetadata metadata, ObjectNode body) {
        JsonNode commands = new CommandObject("the request body", body, Set.of("commands"))
                .json()
                .path("commands");
        if (commands.size() != 1 || commands.path(0).properties().size() != 1) {
            throw StoreException.ofIllegalArgument("[commands] must be an array of exactly one command");
        }
        String name = commands.path(0).fieldNames().next();
        JsonNode arguments = commands.path(0).path(name);
        String description = "command [" + name + "]";
        return switch (name) {
            case "move" -> {
                var move = new CommandObject(description, arguments, Set.of("index", "shard", "from_node", "to_node"));
                yield new Command.MoveCopy(
                        move.getShard(metadata).shardId(), move.getString("from_node"), move.getString("to_node"));
            }
            case "move_primary" -> {
                var move = new CommandObject(description, arguments, Set.of("index", "shard", "to_node"));
                yield new Command.MovePrimary(move.getShard(metadata).shardId(), move.getString("to_node"));
            }
            case "allocate_stale_primary", "allocate_empty_primary" ->
                parsePromotion(
                        metadata,
                        new CommandObject(description, arguments, Set.of("index", "shard", "node", "accept_data_loss")),
                        name.equals("allocate_stale_primary"));
            default -> throw StoreException.ofIllegalArgument(description + " is not supported");
        };
    }

    private static Command parsePromotion(ClusterMetadata metadata, CommandObject command, boolean expectsCopy) {
        ShardMetadata shard = command.getShard(metadata);
        String nodeName = command.getString("node");
        if (!command.json().path("accept_data_loss").booleanValue()) {
            throw StoreException.ofIllegalArgument(command.description()
                    + " can lose acknowledged writes, and requires [accept_data_loss] to be true");
        } else if ((shard.findAssignedCopy(nodeName) != null) != expectsCopy) {
            throw StoreException.ofIllegalArgument(command.description() + " does not apply: node [" + nodeName
                    + "] has " + (expectsCopy ? "no" : "a") + " copy of " + metadata.describeShard(shard.shardId()));
        }
        return new Command.PromoteStaleCopy(shard.shardId(), shard.historyId(), nodeName);
    }
}
