package io.seqstore.transport;

import io.seqstore.common.wire.WireReader;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A request that is encoded only when its connection has nothing else to write. It is never sent once {@code response} is
 * complete.
 *
 * @param deadlineNanos the {@link System#nanoTime} after which a busy connection refuses it
 */
record DeferredRequest(Supplier<Frame> encoder, long deadlineNanos, CompletableFuture<WireReader> response) {
    /** Returns null if the request has ended. */
    @Nullable
    Frame encodeFrame() {
        try {
            return response.isDone() ? null : encoder.get();
        } catch (RuntimeException e) {
            response.completeExceptionally(e);
            return null;
        }
    }

    void refuseIfExpired(long nowNanos) {
        if (nowNanos - deadlineNanos > 0) {
            response.completeExceptionally(TransportException.ofSaturatedLink());
        }
    }
}
