package io.seqstore.node.snapshot;

import io.seqstore.common.StoreException;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Moves the file I/O of virtual threads to platform threads of its repository. File I/O occupies the carrier of a virtual
 * thread, so a hung mount would otherwise stop every blocking request of the node.
 */
final class RepositoryThreads {
    private static final int THREAD_COUNT = 8;
    private static final Map<String, ThreadPoolExecutor> EXECUTORS = new ConcurrentHashMap<>();

    private RepositoryThreads() {}

    /** A platform thread runs {@code action} itself, without {@code timeout}. An interrupt does not abandon it, because it may take a lock. */
    static <T> T callAction(String location, Duration timeout, Callable<T> action) throws IOException {
        FutureTask<T> task = new FutureTask<>(action);
        Executor executor = Thread.currentThread().isVirtual()
                ? EXECUTORS.computeIfAbsent(location, _ -> createExecutor("repository-", THREAD_COUNT))
                : Runnable::run;
        CompletableFuture.runAsync(task, executor)
                .completeOnTimeout(null, timeout.toSeconds(), TimeUnit.SECONDS)
                .join();
        if (!task.isDone()) {
            throw new StoreException(
                    503,
                    "repository_exception",
                    "location [" + location + "] did not respond within " + timeout.toSeconds() + " s");
        }
        if (task.state() == Future.State.SUCCESS) {
            return task.resultNow();
        }
        if (task.exceptionNow() instanceof IOException failure) {
            throw failure;
        }
        throw StoreException.from(task.exceptionNow());
    }

    /** Its threads end when they are idle. */
    static ThreadPoolExecutor createExecutor(String namePrefix, int threadCount) {
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                10,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }
}
