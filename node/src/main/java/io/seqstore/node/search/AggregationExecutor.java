package io.seqstore.node.search;

import io.seqstore.common.Cancellation;
import io.seqstore.common.StoreException;
import io.seqstore.search.task.SearchTask;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.lucene.util.IORunnable;

/**
 * Runs a coordinator's merging and rendering of aggregations. Its virtual thread is not preempted and would delay the requests
 * of all indices, so large results are processed as jobs of the search's share. Not thread-safe.
 */
final class AggregationExecutor {
    /** About a millisecond of work. */
    static final int MAX_INLINE_BYTES = 64 * 1024;

    private final Supplier<Executor> jobExecutorFactory;
    private final SearchTask task;
    private long responseBytes;

    AggregationExecutor(Supplier<Executor> jobExecutorFactory, SearchTask task) {
        this.jobExecutorFactory = jobExecutorFactory;
        this.task = task;
    }

    /** Blocks. */
    void mergeResponse(int byteCount, Runnable merge) {
        responseBytes += byteCount;
        if (byteCount <= MAX_INLINE_BYTES) {
            merge.run();
        } else {
            runJob(merge);
        }
    }

    /** Blocks. */
    void renderResult(IORunnable rendering) throws IOException {
        if (responseBytes <= MAX_INLINE_BYTES) {
            rendering.run();
            return;
        }
        runJob(() -> {
            try {
                rendering.run();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private void runJob(Runnable work) {
        try {
            CompletableFuture.runAsync(
                            () -> Cancellation.createScope(task::checkActive).run(work), jobExecutorFactory.get())
                    .join();
        } catch (CompletionException e) {
            throw StoreException.from(e);
        }
    }
}
