package io.seqstore.controller.server;

import io.seqstore.controller.allocation.PlacementRule;
import java.time.Duration;

/** The policy of one controller. Controllers may differ in it, because only the leader applies it. */
public record ControllerOptions(
        Duration nodeTimeout,
        int lowWatermarkPercent,
        int highWatermarkPercent,
        Duration rebalanceDelay,
        PlacementRule placementRule) {}
