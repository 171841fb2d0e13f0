package io.seqstore.replication.port;

import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** Runs blocking file operations off the shard's thread. */
public interface BackgroundExecutor {
    /** Runs {@code task} on another thread, then one of the callbacks on the shard's thread, never inside this call. */
    <T> void execute(Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure);
}
