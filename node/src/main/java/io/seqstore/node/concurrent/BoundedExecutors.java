package io.seqstore.node.concurrent;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.seqstore.common.StoreException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Thread pools for requests that block on the disk. */
public final class BoundedExecutors {
    private static final int MAX_QUEUED_TASKS = 16_384;

    private BoundedExecutors() {}

    /** Returns a pool whose threads exist only while it is in use, and which refuses excess tasks with status 429. */
    public static ThreadPoolExecutor createExecutor(String name, int threadCount) {
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                30,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(MAX_QUEUED_TASKS),
                new DefaultThreadFactory(name, true),
                (task, pool) -> {
                    if (pool.isShutdown()) {
                        throw StoreException.ofUnavailableShard("the node is stopping");
                    }
                    throw StoreException.ofOverload(
                            "the [" + name + "] queue already holds " + MAX_QUEUED_TASKS + " tasks; retry later");
                });
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }
}
