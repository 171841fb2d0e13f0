package io.seqstore.replication.flow;

import java.util.HashMap;
import java.util.Map;

/**
 * Decides, for the primaries of one host, how much lag is too much. A copy <em>lags</em> beyond a multiple of the time that
 * a write would take without it. It is <em>overdue</em> once its node has spent its {@link NodeHealth budget} of lag, or once it stalls.
 */
public final class HealthPolicy {
    public static final long MIN_TOLERANCE_MILLIS = 175;

    /** How long a copy may make no progress at all. It exceeds the pauses of a healthy process. */
    public static final long STALL_MILLIS = 1_800;

    /** Below the timeout of a write. */
    private static final long MAX_TOLERANCE_MILLIS = 8_000;

    /** Nodes that load saturates together stay within this ratio of each other. */
    private static final long TOLERANCE_FACTOR = 8;

    private final Map<String, NodeHealth> healthByNode = new HashMap<>();

    /**
     * Returns the lag that load explains. Overload saturates the weakest node
     * first, so that removing its copies would only add catch-up work.
     *
     * @param referenceMillis how long the copy with which this one is compared takes for a batch
     * @param loadMillis see {@link NodeHealth#getLoadMillis}
     */
    static long computeToleranceMillis(long referenceMillis, long loadMillis) {
        return Math.clamp(
                TOLERANCE_FACTOR * (referenceMillis + loadMillis), MIN_TOLERANCE_MILLIS, MAX_TOLERANCE_MILLIS);
    }

    /** A restarted node starts with a full budget. */
    NodeHealth getHealth(String nodeName, long incarnation) {
        return healthByNode.compute(
                nodeName,
                (_, health) -> health != null && health.getIncarnation() == incarnation
                        ? health
                        : new NodeHealth(incarnation));
    }
}
