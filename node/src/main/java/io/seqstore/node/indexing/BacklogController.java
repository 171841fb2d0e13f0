package io.seqstore.node.indexing;

import java.util.HashMap;
import java.util.Map;

/**
 * Turns a node's estimated backlog, as a fraction of its limit, into the pressure that slows writes. The backlog itself
 * enforces the limit. A proportional-integral controller paces sustained writes so that searches wait for far less than the limit.
 * Updated by one thread, once per tick.
 */
final class BacklogController {
    /** A brief overestimate then does not delay writes. */
    private static final double MAX_INCREASE = 0.2;

    private static final double TARGET_RATIO = 0.28;

    /** The rate of writes halves with every 0.033 of pressure, so higher gains oscillate. See journal/926-pacing-by-rate.md. */
    private static final double INTEGRAL_GAIN = 0.04;

    private static final double PROPORTIONAL_GAIN = 0.25;

    /** Below this pressure the permitted rate exceeds what one shard loop writes. Pacing stays below 1, at which they stop. */
    private static final double MIN_PACING_PRESSURE = 0.65;

    private static final double MAX_PACING_PRESSURE = 0.98;

    /** Pacing drains the backlog for moments, so the weights last about as long as the integral term does. */
    private static final double WEIGHT_DECAY_FACTOR = 0.9;

    private volatile Map<Long, Long> weightsByIndexId = Map.of();
    private double ratio;
    private double integral;
    private volatile double pressure;

    /** @param paced false without searches, and during a failure or recovery, when write latency matters more */
    void recordEstimate(double estimatedRatio, boolean paced) {
        ratio = Math.min(estimatedRatio, ratio + MAX_INCREASE);
        double error = (paced ? Math.min(1, ratio) : 0) - TARGET_RATIO;
        integral = Math.clamp(integral + INTEGRAL_GAIN * error, 0, MAX_PACING_PRESSURE - MIN_PACING_PRESSURE);
        double pacing = Math.min(MAX_PACING_PRESSURE, MIN_PACING_PRESSURE + integral + PROPORTIONAL_GAIN * error);
        pressure = integral > 0 ? Math.max(ratio, pacing) : ratio;
    }

    void recordOverdueNanos(Map<Long, Long> nanosByIndexId) {
        Map<Long, Long> weights = new HashMap<>(nanosByIndexId);
        if (pressure > 0) {
            weightsByIndexId.forEach(
                    (indexId, weight) -> weights.merge(indexId, (long) (WEIGHT_DECAY_FACTOR * weight), Long::sum));
        }
        weights.values().removeIf(weight -> weight == 0);
        weightsByIndexId = weights;
    }

    /** Returns a decaying sum of the overdue nanoseconds of each index. The caller must not change it. */
    Map<Long, Long> getWeights() {
        return weightsByIndexId;
    }

    double getPressure() {
        return pressure;
    }
}
