package io.seqstore.node.indexing;

/**
 * Turns a node's estimated backlog, as a fraction of its limit, into the pressure that slows writes. A proportional term
 * enforces the limit. An integral term paces sustained writes so that searches wait for far less than the limit.
 * Updated by one thread, once per tick.
 */
final class BacklogController {
    /** A brief overestimate then does not delay writes. */
    private static final double MAX_INCREASE = 0.2;

    private static final double TARGET_RATIO = 0.28;
    private static final double INTEGRAL_GAIN = 0.1;

    /** The pressure above which writes are delayed. Pacing stays below 1, at which they stop. */
    private static final double MIN_PACING_PRESSURE = 0.5;

    private static final double MAX_PACING_PRESSURE = 0.98;

    private double ratio;
    private double integral;
    private volatile double pressure;

    /** @param paced false without searches, and during a failure or recovery, when write latency matters more */
    void recordEstimate(double estimatedRatio, boolean paced) {
        ratio = Math.min(estimatedRatio, ratio + MAX_INCREASE);
        double error = (paced ? Math.min(1, ratio) : 0) - TARGET_RATIO;
        integral = Math.clamp(integral + INTEGRAL_GAIN * error, 0, MAX_PACING_PRESSURE - MIN_PACING_PRESSURE);
        pressure = integral > 0 ? Math.max(ratio, MIN_PACING_PRESSURE + integral) : ratio;
    }

    double getPressure() {
        return pressure;
    }
}
