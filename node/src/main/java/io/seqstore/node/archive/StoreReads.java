package io.seqstore.node.archive;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.StoreException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;

/** The waits of the current thread for the store of an archive. */
public final class StoreReads {
    private static final ScopedValue<Runnable> MISS_LISTENER = ScopedValue.newInstance();
    private static final ThreadLocal<@Nullable StoreException> LAST_FAILURE = new ThreadLocal<>();

    private StoreReads() {}

    /** Returns a scope in which {@code listener} runs before each wait. */
    public static ScopedValue.Carrier observeMisses(Runnable listener) {
        return ScopedValue.where(MISS_LISTENER, listener);
    }

    /** Status 503, because another node or a later request may succeed. */
    static StoreException createError(String location, String problem) {
        return new StoreException(
                503, "repository_exception", "cannot read an archive in [" + location + "]: " + problem);
    }

    /** Blocks, but leaves the processor of a search thread to other searches. */
    static <T> T waitForResult(CompletableFuture<T> future) {
        try {
            if (!future.isDone()) {
                MISS_LISTENER.orElse(() -> {}).run();
                if (Thread.currentThread() instanceof SuspendableThread thread) {
                    thread.waitSuspended(future);
                }
            }
            return future.join();
        } catch (RuntimeException e) {
            StoreException failure = StoreException.from(e);
            LAST_FAILURE.set(failure);
            throw failure;
        }
    }

    /** Search code catches a {@link StoreException} for a value that does not fit, and goes on. No failed read may end that way. */
    @SuppressWarnings("ReferenceEquality")
    static void runUnlessReadFails(IORunnable action) throws IOException {
        StoreException earlierFailure = LAST_FAILURE.get();
        try {
            action.run();
        } catch (StoreException e) {
            throw LAST_FAILURE.get() == earlierFailure ? e : requireNonNull(LAST_FAILURE.get());
        }
        if (LAST_FAILURE.get() != earlierFailure) {
            throw requireNonNull(LAST_FAILURE.get());
        }
    }
}
