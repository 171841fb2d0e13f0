package io.seqstore.transport;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each distinct refusal about once a minute, because a refused node reconnects many times a second. Thread-safe. */
final class RefusalLog {
    private static final Logger LOG = LoggerFactory.getLogger(RefusalLog.class);
    private static final long INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final int MAX_REASON_COUNT = 1000;

    private final Set<String> loggedReasons = new HashSet<>();
    private long intervalStartNanos = System.nanoTime();

    synchronized void logRefusal(String reason) {
        if (System.nanoTime() - intervalStartNanos > INTERVAL_NANOS) {
            intervalStartNanos = System.nanoTime();
            loggedReasons.clear();
        }
        if (loggedReasons.size() < MAX_REASON_COUNT && loggedReasons.add(reason)) {
            LOG.warn(reason);
        }
    }
}
