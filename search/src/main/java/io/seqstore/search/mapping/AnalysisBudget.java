package io.seqstore.search.mapping;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Detects that the patterns of analyzers take far longer than the length of their input warrants, whether in one value or in many. It
 * never changes a term. An instance belongs to one thread.
 */
public final class AnalysisBudget {
    private static final ScopedValue<AnalysisBudget> CURRENT = ScopedValue.newInstance();

    /** Over ten times the cost of a pattern such as {@code \W+}. */
    private static final long NANOS_PER_CHARACTER = 2_000;

    private static final long MAX_BALANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Runnable excessListener;
    private long balanceNanos = MAX_BALANCE_NANOS;

    AnalysisBudget(Runnable excessListener) {
        this.excessListener = excessListener;
    }

    /** Returns a scope for the calling thread. {@code excessListener} runs repeatedly while the budget is exceeded, and may throw. */
    public static ScopedValue.Carrier createScope(Runnable excessListener) {
        return ScopedValue.where(CURRENT, new AnalysisBudget(excessListener));
    }

    static @Nullable AnalysisBudget findCurrent() {
        return CURRENT.isBound() ? CURRENT.get() : null;
    }

    /** @param characterCount the characters that were read for the first time */
    void recordMatching(long elapsedNanos, long characterCount) {
        balanceNanos = Math.min(MAX_BALANCE_NANOS, balanceNanos + NANOS_PER_CHARACTER * characterCount - elapsedNanos);
        if (balanceNanos < 0) {
            balanceNanos = 0;
            excessListener.run();
        }
    }
}
