package io.seqstore.replication.health;

import io.seqstore.replication.copy.Timeouts;
import io.seqstore.replication.health.SyncHistory.Comparison;
import org.jspecify.annotations.Nullable;

/** What the primary has itself observed about a copy during one session. */
public final class PeerHealth {
    private final ProgressMonitor confirmationProgress = new ProgressMonitor();
    private ProgressMonitor checkpointProgress = new ProgressMonitor();
    private long firstLagMillis = -1;
    private long lastLagMillis;
    private long admissionMillis;
    private long lastMessageMillis;
    private long unresponsiveUntilMillis;
    private boolean disconnected;
    private @Nullable String failure;

    public PeerHealth(long nowMillis) {
        lastLagMillis = nowMillis;
        lastMessageMillis = nowMillis;
    }

    public void onMessage(long nowMillis) {
        lastMessageMillis = nowMillis;
        disconnected = false;
    }

    public void markDisconnected() {
        disconnected = true;
    }

    /** Records that the session cannot continue. */
    public void markFailed(String reason) {
        failure = reason;
    }

    /** The large commits of a catch-up are slow on any disk, so only the time since the admission counts. */
    public void setDiskComparison(Comparison disk, long nowMillis) {
        checkpointProgress.setDiskComparison(
                new Comparison(Math.min(disk.slowMillis(), nowMillis - admissionMillis), disk.toleranceMillis()));
    }

    /** Term confirmations need no fsync, but under overload they queue behind batches. */
    public void setConfirmationTolerance(long toleranceMillis) {
        confirmationProgress.setDiskComparison(new Comparison(0, toleranceMillis));
    }

    public void addSample(long checkpoint, long expectedCheckpoint, long round, long expectedRound, long nowMillis) {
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
    public boolean isResponsive(long nowMillis) {
        return nowMillis >= unresponsiveUntilMillis;
    }

    @Nullable
    public String getFailure() {
        return failure;
    }

    /** Forgets the lag of the catch-up, which must not count against the admitted copy. */
    public void resetCheckpointProgress(long nowMillis) {
        admissionMillis = nowMillis;
        checkpointProgress = new ProgressMonitor();
    }

    public long getMillisWithoutLag(long nowMillis) {
        return nowMillis - lastLagMillis;
    }

    /** Returns whether a copy that is catching up has lagged so recently that requiring it would delay writes. */
    public boolean shouldDelayAdmission(long nowMillis) {
        return firstLagMillis >= 0
                && getMillisWithoutLag(nowMillis) < Timeouts.ADMISSION_MILLIS
                && nowMillis - firstLagMillis < Timeouts.MAX_ADMISSION_DELAY_MILLIS;
    }

    public boolean isDisconnected() {
        return disconnected;
    }

    /** Returns whether the last sample found the copy behind, so that another is needed. */
    public boolean isBehind() {
        return checkpointProgress.isBehind() || confirmationProgress.isBehind();
    }

    public boolean isLagging() {
        return checkpointProgress.isLagging() || confirmationProgress.isLagging();
    }

    public boolean isOverdue() {
        return checkpointProgress.isOverdue() || confirmationProgress.isOverdue();
    }

    /** As {@link #isOverdue}, but lag counts only if it is far above that of {@code reference}. */
    public boolean isOverdueBeside(PeerHealth reference) {
        return checkpointProgress.isOverdueBeside(reference.checkpointProgress)
                || confirmationProgress.isOverdueBeside(reference.confirmationProgress);
    }

    /** Returns whether the copy has made no progress for {@code timeoutMillis}, nor within what load explains. */
    public boolean isStalled(long timeoutMillis) {
        return checkpointProgress.isStalled(timeoutMillis) || confirmationProgress.isStalled(timeoutMillis);
    }

    public long getStallMillis() {
        return Math.max(checkpointProgress.getStallMillis(), confirmationProgress.getStallMillis());
    }

    public long getSilenceMillis(long nowMillis) {
        return nowMillis - lastMessageMillis;
    }
}
