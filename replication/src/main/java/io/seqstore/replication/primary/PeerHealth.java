package io.seqstore.replication.primary;

import io.seqstore.replication.copy.SlowDiskDetector.Comparison;
import io.seqstore.replication.copy.Timeouts;
import org.jspecify.annotations.Nullable;

/** What the primary has itself observed about a copy during one session. */
final class PeerHealth {
    private final ProgressMonitor confirmationProgress = new ProgressMonitor();
    private ProgressMonitor checkpointProgress = new ProgressMonitor();
    private long firstLagMillis = -1;
    private long lastLagMillis;
    private long admissionMillis;
    private long lastMessageMillis;
    private long unresponsiveUntilMillis;
    private boolean disconnected;
    private @Nullable String failure;

    PeerHealth(long nowMillis) {
        lastLagMillis = nowMillis;
        lastMessageMillis = nowMillis;
    }

    void onMessage(long nowMillis) {
        lastMessageMillis = nowMillis;
        disconnected = false;
    }

    void markDisconnected() {
        disconnected = true;
    }

    /** Records that the session cannot continue. */
    void markFailed(String reason) {
        failure = reason;
    }

    /** The large commits of a catch-up are slow on any disk, so only the time since the admission counts. */
    void setDiskComparison(Comparison disk, long nowMillis) {
        checkpointProgress.setDiskComparison(
                new Comparison(Math.min(disk.slowMillis(), nowMillis - admissionMillis), disk.toleranceMillis()));
    }

    /** Term confirmations need no fsync, but under overload they queue behind batches. */
    void setConfirmationTolerance(long toleranceMillis) {
        confirmationProgress.setDiskComparison(new Comparison(0, toleranceMillis));
    }

    void addSample(long checkpoint, long expectedCheckpoint, long round, long expectedRound, long nowMillis) {
        checkpointProgress.addSample(checkpoint, expectedCheckpoint, nowMillis);
        confirmationProgress.addSample(round, expectedRound, nowMillis);
        if (checkpointProgress.isLagging()) {
            firstLagMillis = firstLagMillis < 0 ? nowMillis : firstLagMillis;
            lastLagMillis = nowMillis;
        }
        if (checkpointProgress.isHalfOverdue() || confirmationProgress.isHalfOverdue()) {
            unresponsiveUntilMillis = nowMillis + Timeouts.STALL_MILLIS / 2;
        }
    }

    /** Returns whether the copy may count toward the minimum when another is removed. Load stalls copies together. */
    boolean isResponsive(long nowMillis) {
        return nowMillis >= unresponsiveUntilMillis;
    }

    @Nullable
    String getFailure() {
        return failure;
    }

    /** Forgets the lag of the catch-up, which must not count against the admitted copy. */
    void resetCheckpointProgress(long nowMillis) {
        admissionMillis = nowMillis;
        checkpointProgress = new ProgressMonitor();
    }

    long getMillisWithoutLag(long nowMillis) {
        return nowMillis - lastLagMillis;
    }

    /** Returns whether a copy that is catching up has lagged so recently that requiring it would delay writes. */
    boolean shouldDelayAdmission(long nowMillis) {
        return firstLagMillis >= 0
                && getMillisWithoutLag(nowMillis) < Timeouts.ADMISSION_MILLIS
                && nowMillis - firstLagMillis < Timeouts.MAX_ADMISSION_DELAY_MILLIS;
    }

    boolean isDisconnected() {
        return disconnected;
    }

    /** Returns whether the last sample found the copy behind, so that another is needed. */
    boolean isBehind() {
        return checkpointProgress.isBehind() || confirmationProgress.isBehind();
    }

    boolean isLagging() {
        return checkpointProgress.isLagging() || confirmationProgress.isLagging();
    }

    boolean isOverdue() {
        return checkpointProgress.isOverdue() || confirmationProgress.isOverdue();
    }

    long getStallMillis() {
        return Math.max(checkpointProgress.getStallMillis(), confirmationProgress.getStallMillis());
    }

    long getSilenceMillis(long nowMillis) {
        return nowMillis - lastMessageMillis;
    }
}
