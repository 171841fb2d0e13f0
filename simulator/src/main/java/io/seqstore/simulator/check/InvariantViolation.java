package io.seqstore.simulator.check;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A broken promise. It is an {@link Error}, so the protocol's handling of failed copies cannot swallow it. */
public final class InvariantViolation extends AssertionError {
    private static final long serialVersionUID = 1L;

    public InvariantViolation(String message) {
        super(message);
    }

    /** Throws unless {@code condition} holds, naming the rule and the values that break it. */
    public static void checkRule(boolean condition, String rule, @Nullable Object... values) {
        if (!condition) {
            throw new InvariantViolation(rule + ": " + Arrays.toString(values));
        }
    }
}
