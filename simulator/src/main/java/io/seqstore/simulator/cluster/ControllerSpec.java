package io.seqstore.simulator.cluster;

import io.seqstore.controller.allocation.PlacementRule;
import io.seqstore.controller.server.ControllerOptions;
import java.time.Duration;

/**
 * The controllers of a simulated cluster.
 *
 * @param voterCount the size of the Raft group, or 0 for one controller on an {@link IdealRaft}
 * @param rebalanceDelayMillis negative to disable balancing
 */
public record ControllerSpec(int voterCount, int snapshotInterval, long rebalanceDelayMillis) {
    public static final ControllerSpec IDEAL = new ControllerSpec(0, 0, -1);

    ControllerOptions createOptions(PlacementRule placementRule) {
        return new ControllerOptions(
                Duration.ofMillis(1_500), 85, 90, Duration.ofMillis(rebalanceDelayMillis), placementRule);
    }
}
