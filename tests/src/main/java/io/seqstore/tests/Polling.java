package io.seqstore.tests;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waits for a cluster to reach a state. Network failures and error responses count as "not yet". */
public final class Polling {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(2);
    private static final long POLL_INTERVAL_MILLIS = 100;

    private Polling() {}

    public static void waitUntil(String description, BooleanSupplier condition) {
        waitUntil(description, DEFAULT_TIMEOUT, condition);
    }

    public static void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
        retryUntilSuccess(description, timeout, () -> {
            if (!condition.getAsBoolean()) {
                throw new IllegalStateException("the condition is false");
            }
            return true;
        });
    }

    public static <T> T retryUntilSuccess(String description, Supplier<T> action) {
        return retryUntilSuccess(description, DEFAULT_TIMEOUT, action);
    }

    /** Repeats {@code action} while it throws {@link UncheckedIOException} or {@link IllegalStateException}. */
    public static <T> T retryUntilSuccess(String description, Duration timeout, Supplier<T> action) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            try {
                return action.get();
            } catch (UncheckedIOException | IllegalStateException exception) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new AssertionError(
                            "timed out after " + timeout.toSeconds() + " s waiting until " + description + ": "
                                    + exception.getMessage(),
                            exception);
                }
            }
            sleepMillis(POLL_INTERVAL_MILLIS);
        }
    }

    public static void sleepMillis(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new AssertionError("interrupted while sleeping", exception);
        }
    }
}
