package io.seqstore.controller.server;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.InSyncRequest;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.allocation.PlacementRule;
import io.seqstore.controller.state.Command;
import io.seqstore.controller.state.ControllerState;
import io.seqstore.controller.state.Planner;
import java.util.ArrayList;
import java.util.List;

/**
 * Plans the failure of a node and a request of every primary on a follower, and discards the result. A follower otherwise runs no policy, and would load and
 * compile it during its first failover, while writes wait. See journal/300-decisions-in-the-log.md. Not thread-safe.
 */
public final class PlannerWarmup {
    private final PlacementRule placementRule;
    private int plannedShardCount;

    public PlannerWarmup(PlacementRule placementRule) {
        this.placementRule = placementRule;
    }

    /** Plans whenever the number of started shards has doubled, because the JIT compiles only what runs often. */
    public void warmUpIfGrown(ControllerState state) {
        ClusterMetadata metadata = state.getMetadata();
        if (metadata.getShards().size() <= 2 * plannedShardCount) {
            return;
        }
        List<ShardMetadata> shards = metadata.getShards().stream()
                .filter(metadata::hasStartedPrimary)
                .toList();
        if (shards.size() <= 2 * plannedShardCount) {
            return;
        }
        plannedShardCount = shards.size();
        List<Command> commands = new ArrayList<>();
        for (ShardMetadata shard : shards) {
            commands.add(new Command.ChangeInSyncSet(new InSyncRequest(
                    shard.shardId(),
                    shard.primaryTerm(),
                    shard.inSyncVersion(),
                    shard.inSyncCopies(),
                    shard.eligibleCopies(),
                    null,
                    null)));
        }
        NodeMetadata node = metadata.getNode(requireNonNull(shards.getFirst().primaryNode()));
        commands.add(new Command.SetNodeState(node.name(), node.incarnation(), NodeState.ABSENT));
        new Planner(placementRule)
                .planChange(state, state.getTimeMillis(), commands)
                .change()
                .writeTo(new WireWriter());
    }
}
