package io.seqstore.replication.copy;

import static java.util.Objects.requireNonNull;

import io.seqstore.replication.port.BackgroundExecutor;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A blocking resource that is opened, used by one task at a time, and closed, all off the shard's thread. */
public final class BackgroundResource<R extends Closeable> {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundResource.class);

    private final BackgroundExecutor executor;
    private final Consumer<Exception> failureHandler;
    private @Nullable R resource;
    private boolean busy;
    private boolean closed;

    /** A blocking use of the resource. */
    public interface Task<R, T> {
        T run(R resource) throws IOException;
    }

    /** No callback, {@code failureHandler} included, runs after {@link #close}. */
    public BackgroundResource(BackgroundExecutor executor, Consumer<Exception> failureHandler) {
        this.executor = executor;
        this.failureHandler = failureHandler;
    }

    public void open(Callable<R> opener, Consumer<R> onOpened) {
        busy = true;
        executor.execute(
                opener,
                opened -> {
                    resource = opened;
                    finishTask(() -> onOpened.accept(opened));
                },
                this::failTask);
    }

    public boolean isReady() {
        return resource != null && !busy;
    }

    /** Requires {@link #isReady}. */
    public <T> void runTask(Task<R, T> task, Consumer<T> onSuccess) {
        R opened = requireNonNull(resource);
        busy = true;
        executor.execute(() -> task.run(opened), result -> finishTask(() -> onSuccess.accept(result)), this::failTask);
    }

    /** Closes the resource once the running task, if any, has ended. */
    public void close() {
        closed = true;
        R opened = resource;
        if (opened != null && !busy) {
            resource = null;
            executor.execute(
                    () -> {
                        opened.close();
                        return opened;
                    },
                    _ -> {},
                    failure -> LOG.warn("cannot close {}", opened, failure));
        }
    }

    private void failTask(Exception failure) {
        finishTask(() -> failureHandler.accept(failure));
    }

    private void finishTask(Runnable callback) {
        busy = false;
        if (closed) {
            close();
        } else {
            callback.run();
        }
    }
}
