package io.seqstore.node.archive;

import java.time.Duration;

/**
 * The timeout of the reads from one store. It is a tenth while the store answers nothing, since every queued search would otherwise wait the
 * whole time in turn. Thread-safe.
 */
final class ReadTimeout {
    private static final int SILENT_STORE_DIVISOR = 10;

    private final Duration configuredTimeout;
    private long responseCount;
    private boolean isStoreSilent;

    /** @param responseCount how many reads had ended when this one began */
    record Attempt(Duration timeout, long responseCount) {}

    ReadTimeout(Duration configuredTimeout) {
        this.configuredTimeout = configuredTimeout;
    }

    synchronized Attempt startAttempt() {
        return new Attempt(
                isStoreSilent ? configuredTimeout.dividedBy(SILENT_STORE_DIVISOR) : configuredTimeout, responseCount);
    }

    /** Call it also for a response that follows its timeout, so that a slow store gets the whole time again. */
    synchronized void recordResponse() {
        responseCount++;
        isStoreSilent = false;
    }

    synchronized void recordTimeout(Attempt attempt) {
        isStoreSilent |= responseCount == attempt.responseCount;
    }
}
