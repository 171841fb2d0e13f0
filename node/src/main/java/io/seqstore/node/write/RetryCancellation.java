package io.seqstore.node.write;

/** Ends the retries of a shard request before its timeout, but not before {@link WriteService#MIN_TIMEOUT_MILLIS}. Any thread may call it. */
@FunctionalInterface
public interface RetryCancellation {
    RetryCancellation NEVER = _ -> false;

    /** @param mayHaveExecuted whether an attempt is in flight or has ended with an unknown outcome */
    boolean isCancelled(boolean mayHaveExecuted);
}
