package io.seqstore.replication.flow;

/** What a host has observed of all copies on one node. Their lag spends a budget, and timely acknowledgments restore it. */
final class NodeHealth {
    static final long BUDGET_MILLIS = 1_000;

    /** One pause is an outlier however long it takes. */
    private static final long MAX_CHARGE_MILLIS = BUDGET_MILLIS / 2;

    private static final long MAX_SPENT_MILLIS = 2 * BUDGET_MILLIS;
    private static final long RESTORATION_FACTOR = 2;

    /** Without writes, a node cannot show that it has recovered. */
    private static final long EXPIRY_MILLIS = 5_000;

    private static final long CREDIT_WAIT_AVERAGE_MILLIS = 5_000;

    /** Bounds the time in which the tolerance of an overload decays. */
    private static final long MAX_CREDIT_WAIT_MILLIS = 2_000;

    private final long incarnation;
    private final TimeAverage creditWait = new TimeAverage(CREDIT_WAIT_AVERAGE_MILLIS);
    private final TimeAverage averageLag = new TimeAverage(BUDGET_MILLIS);
    private long lastLagMillis;
    private long sampleMillis;
    private long spentMillis;
    private long schedulingDelayMillis;

    NodeHealth(long incarnation) {
        this.incarnation = incarnation;
    }

    long getIncarnation() {
        return incarnation;
    }

    /**
     * Records an acknowledgment. The time since the previous one counts once, however many copies the node has. A lag near
     * the tolerance restores little, so that a lag which fluctuates around the tolerance spends the budget.
     */
    void addSample(long lagMillis, long toleranceMillis, long nowMillis) {
        long changeMillis = computeChargeMillis(lagMillis, nowMillis);
        if (lagMillis <= toleranceMillis / 2) {
            changeMillis = -RESTORATION_FACTOR * (nowMillis - sampleMillis);
        } else if (lagMillis <= toleranceMillis) {
            changeMillis = -Math.ceilDiv(changeMillis, RESTORATION_FACTOR);
        }
        spentMillis = Math.clamp(spentMillis + changeMillis, 0, MAX_SPENT_MILLIS);
        averageLag.addSample(lagMillis, nowMillis);
        lastLagMillis = lagMillis;
        sampleMillis = nowMillis;
    }

    /** Returns whether a batch that is still unacknowledged after {@code lagMillis} exceeds the budget. */
    boolean isExceededBy(long lagMillis, long nowMillis) {
        return spentMillis + computeChargeMillis(lagMillis, nowMillis) >= BUDGET_MILLIS;
    }

    /** Returns whether the node has lagged without a break for about twice the budget. */
    boolean isOverdrawn() {
        return spentMillis == MAX_SPENT_MILLIS;
    }

    /** Returns whether the node has recently lagged for longer than one pause explains. */
    boolean isLow(long nowMillis) {
        return spentMillis > MAX_CHARGE_MILLIS && nowMillis - sampleMillis < EXPIRY_MILLIS;
    }

    void recordCreditWait(long waitMillis, long nowMillis) {
        creditWait.addSample(Math.min(waitMillis, MAX_CREDIT_WAIT_MILLIS), nowMillis);
    }

    void setSchedulingDelayMillis(long delayMillis) {
        schedulingDelayMillis = delayMillis;
    }

    /** Returns the delay that load causes, and a faulty disk or link does not. */
    long getLoadMillis(boolean required) {
        // A node that lacks processor time keeps its copies, but is given no more.
        return creditWait.getValue() + (required ? schedulingDelayMillis : 0);
    }

    long getAverageLagMillis() {
        return averageLag.getValue();
    }

    long getLastLagMillis() {
        return lastLagMillis;
    }

    private long computeChargeMillis(long lagMillis, long nowMillis) {
        return Math.min(Math.min(lagMillis, MAX_CHARGE_MILLIS), nowMillis - sampleMillis);
    }
}
