package io.seqstore.node.shard;

import io.seqstore.common.FatalErrors;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.replication.ShardHost;
import io.seqstore.replication.port.Callback;
import io.seqstore.replication.port.Outbox;
import io.seqstore.transport.BlockableEventLoop;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread's share of the node's shards. Tasks run in passes, and each pass ends with one flush, which coalesces the
 * acknowledgments, barriers and frames of all its tasks. The queue is bounded by what is admitted upstream.
 */
public final class ShardLoop implements Executor {
    private static final Logger LOG = LoggerFactory.getLogger(ShardLoop.class);
    private static final int MAX_TASKS_PER_PASS = 1024;

    private final BlockableEventLoop thread;
    private final CoalescingOutbox outbox;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean passScheduled = new AtomicBoolean();
    private final List<Runnable> pollers = new CopyOnWriteArrayList<>();

    private final List<BooleanSupplier> pollConditions = new CopyOnWriteArrayList<>();
    private final Runnable passTask = this::runPass;
    private final LoopTimer timer;
    private @Nullable ShardHost host;
    private long lastTickMillis = getMonotonicMillis();
    private volatile long lastPassMillis = lastTickMillis;

    /** Since when a poller has had work without a tick, or {@code Long.MAX_VALUE}. */
    private long pollWaitStartMillis = Long.MAX_VALUE;

    private ClusterMetadata latestMetadata = ClusterMetadata.EMPTY;

    ShardLoop(BlockableEventLoop thread, CoalescingOutbox outbox) {
        this.thread = thread;
        this.outbox = outbox;
        timer = new LoopTimer(thread, () -> execute(this::runTick));
        thread.execute(this::planNextTick);
    }

    /** The clock of every timeout on a loop. */
    public static long getMonotonicMillis() {
        return System.nanoTime() / 1_000_000;
    }

    /** Runs {@code task} on this loop, never inside this call. After shutdown it is discarded. */
    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        schedulePass();
    }

    /** As {@link #execute}, but the task may wait for {@link #startQueuedTasks}, so that many share one pass. */
    public void queueTask(Runnable task) {
        tasks.add(task);
    }

    public void startQueuedTasks() {
        if (!tasks.isEmpty()) {
            schedulePass();
        }
    }

    public void scheduleTask(Runnable task, long delayMillis) {
        thread.schedule(() -> execute(task), delayMillis, TimeUnit.MILLISECONDS);
    }

    /** Runs {@code poller} on this loop after every metadata change and every tick, of which there is one at least every 250 ms. */
    public void addPoller(Runnable poller) {
        pollers.add(poller);
    }

    /** As {@link #addPoller(Runnable)}, and makes the loop tick every 25 ms while {@code hasWork} holds at the end of each pass. */
    public void addPoller(Runnable poller, BooleanSupplier hasWork) {
        pollers.add(poller);
        pollConditions.add(hasWork);
    }

    /** Starts an operation of the host on this loop, where the future also completes. */
    public <T> CompletableFuture<T> callHost(BiConsumer<ShardHost, Callback<T>> operation) {
        FutureCallback<T> result = new FutureCallback<>();
        execute(() -> {
            try {
                operation.accept(getHost(), result);
            } catch (RuntimeException | Error e) {
                FatalErrors.reportIfFatal(e);
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    /** Shows that a long pass is not blocked. Only on this loop. */
    void recordProgress() {
        lastPassMillis = getMonotonicMillis();
    }

    /** Returns when the last pass ended or recorded progress. Unlike a tick, that does not wait for the queued tasks. */
    public long getLastPassMillis() {
        return lastPassMillis;
    }

    /** Only on this loop. Gets shorten the sleep of a paced loop. */
    public void recordGet() {
        thread.getPacer().recordGet();
    }

    /** Only on this loop. */
    public ClusterMetadata getMetadata() {
        return latestMetadata;
    }

    /** Only on this loop. Throws a status 503 error unless the node is a member of the cluster. */
    public ShardHost getHost() {
        if (host == null) {
            throw StoreException.ofUnavailableShard("the node is starting or stopping");
        }
        return host;
    }

    /** Delivers an event, which is discarded if there is no host. */
    void notifyHost(Consumer<ShardHost> event) {
        execute(() -> {
            if (host != null) {
                event.accept(host);
            }
        });
    }

    Outbox getOutbox() {
        return outbox;
    }

    /** Only on this loop. */
    void setHost(@Nullable ShardHost newHost) {
        host = newHost;
    }

    /** Only on this loop. */
    void applyMetadata(ClusterMetadata metadata, MetadataDelta delta) {
        latestMetadata = metadata;
        if (host != null) {
            host.applyMetadata(metadata, delta);
        }
        pollers.forEach(ShardLoop::runLogged);
    }

    private void runTick() {
        lastTickMillis = getMonotonicMillis();
        pollWaitStartMillis = Long.MAX_VALUE;
        if (host != null) {
            host.tick();
        }
        outbox.releaseDueMessages();
        pollers.forEach(ShardLoop::runLogged);
    }

    private void schedulePass() {
        if (!passScheduled.get() && passScheduled.compareAndSet(false, true)) {
            try {
                thread.execute(passTask);
            } catch (RejectedExecutionException e) {
                LOG.debug("discarding tasks: the event loop has stopped");
            }
        }
    }

    private void runPass() {
        try {
            if (host != null) {
                host.advanceTime();
            }
            Runnable task;
            for (int taskCount = 0; taskCount < MAX_TASKS_PER_PASS && (task = tasks.poll()) != null; taskCount++) {
                runLogged(task);
            }
            if (host != null) {
                host.flush();
            }
            outbox.flushFrames();
        } catch (RuntimeException | Error e) {
            FatalErrors.reportIfFatal(e);
            LOG.error("the flush of a shard loop failed", e);
        } finally {
            passScheduled.set(false);
            startQueuedTasks();
            planNextTick();
        }
    }

    /** A write that completes within one interval cancels its tick, which costs far less than a wake-up. */
    private void planNextTick() {
        long nowMillis = getMonotonicMillis();
        lastPassMillis = nowMillis;
        long deadlineMillis = Math.min(lastTickMillis + ShardHost.MAX_TICK_INTERVAL_MILLIS, outbox.getDeadlineMillis());
        if (host != null) {
            deadlineMillis = Math.min(deadlineMillis, host.getNextTickMillis());
        }
        if (hasPollerWork()) {
            pollWaitStartMillis = Math.min(pollWaitStartMillis, nowMillis);
            deadlineMillis = Math.min(deadlineMillis, pollWaitStartMillis + ShardHost.TICK_MILLIS);
        } else {
            pollWaitStartMillis = Long.MAX_VALUE;
        }
        if (!thread.isShuttingDown()) {
            timer.setDeadline(deadlineMillis, nowMillis);
        }
    }

    private boolean hasPollerWork() {
        for (BooleanSupplier condition : pollConditions) {
            if (condition.getAsBoolean()) {
                return true;
            }
        }
        return false;
    }

    /** A failure must not cancel the other tasks and pollers of a pass, or its flush. */
    private static void runLogged(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            FatalErrors.reportIfFatal(e);
            LOG.error("a shard task failed", e);
        }
    }

    private static final class FutureCallback<T> extends CompletableFuture<T> implements Callback<T> {
        @Override
        public void onSuccess(T result) {
            complete(result);
        }

        @Override
        public void onFailure(StoreException failure) {
            completeExceptionally(failure);
        }
    }
}
