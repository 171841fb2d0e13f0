package io.seqstore.transport;

import static java.util.Objects.requireNonNull;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.seqstore.common.FatalErrors;
import io.seqstore.common.PriorityThreads;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An event loop whose tasks may make a blocking call that is usually short, without the two wake-ups of a hand-off. If the call
 * lasts, a standby thread runs the loop until it returns. One thread at a time is in the loop, and {@link #state} orders their
 * memory accesses. See journal/543-commits-on-the-shard-loop.md.
 */
public final class BlockableEventLoop extends SingleThreadIoEventLoop {
    private static final Logger LOG = LoggerFactory.getLogger(BlockableEventLoop.class);

    /** A call stops the loop for at most the sum of these two. */
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long MAX_BLOCKED_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** The standby thread stops checking this long after the last call, so that an idle node does not wake up. */
    private static final long STANDBY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long TASK_QUANTUM_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private enum State {
        /** The loop's own thread runs it. */
        RUNNING,
        /** No thread runs the loop. */
        BLOCKED,
        /** The standby thread runs the loop. */
        SUBSTITUTED,
        /** As {@link #SUBSTITUTED}, but the call has returned. */
        RECLAIMING
    }

    private final AtomicReference<State> state = new AtomicReference<>(State.RUNNING);
    private final LoopPacer pacer;
    private final Queue<Runnable> pendingOutputTasks = new ArrayDeque<>();
    private boolean hasBlocked;
    private volatile @Nullable Thread standbyThread;
    private volatile @Nullable Thread blockedThread;
    private volatile boolean standbyParked;
    private volatile long callStartNanos;

    private BlockableEventLoop(
            IoEventLoopGroup parent, Executor executor, IoHandlerFactory ioHandlerFactory, LoopPacer pacer) {
        super(parent, executor, ioHandlerFactory);
        this.pacer = pacer;
        terminationFuture().addListener(_ -> LockSupport.unpark(standbyThread));
    }

    static IoEventLoopGroup createGroup(
            String threadName, int threadCount, boolean largeShare, IoHandlerFactory ioHandlerFactory) {
        AtomicInteger connectionCount = new AtomicInteger();
        return new MultiThreadIoEventLoopGroup(
                threadCount,
                PriorityThreads.wrapFactory(new DefaultThreadFactory(threadName, true), largeShare),
                ioHandlerFactory) {
            @Override
            protected IoEventLoop newChild(Executor executor, IoHandlerFactory factory, Object... arguments) {
                return new BlockableEventLoop(
                        this, executor, factory, new LoopPacer(threadCount, connectionCount, System.nanoTime()));
            }
        };
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean inEventLoop(Thread thread) {
        return switch (requireNonNull(state.get())) {
            case RUNNING -> super.inEventLoop(thread);
            case BLOCKED -> false;
            case SUBSTITUTED, RECLAIMING -> thread == standbyThread;
        };
    }

    /** Only on this loop. */
    public LoopPacer getPacer() {
        return pacer;
    }

    /** As {@link #execute}, for a socket write or the start of a commit. A paced loop runs it at the end of its cycle. */
    public void executeOutputTask(Runnable task) {
        if (inEventLoop() && pacer.isPacing()) {
            pendingOutputTasks.add(task);
        } else {
            execute(task);
        }
    }

    /** Neither a socket nor another thread ends the sleep, so one wake-up serves all that arrives during it. */
    @Override
    protected int runIo() {
        if (hasBlocked && pacer.isPacing()) {
            runAllTasks(TASK_QUANTUM_NANOS); // They acknowledge what the call has synced.
        }
        hasBlocked = false;
        for (Runnable task; (task = pendingOutputTasks.poll()) != null; ) {
            safeExecute(task);
        }
        long delayNanos = pacer.finishIteration(System.nanoTime());
        if (delayNanos > 0 && !isShuttingDown()) {
            LockSupport.parkNanos(this, delayNanos);
        }
        return super.runIo();
    }

    /** Returns whether the calling thread may call {@link #runBlocking}. */
    public boolean canBlock() {
        return state.get() == State.RUNNING && inEventLoop();
    }

    /**
     * Runs {@code call} on the calling thread, which is outside the loop meanwhile. Only a task may call this, not an I/O handler,
     * and it must expect other tasks to have run when this returns.
     */
    public void runBlocking(Runnable call) {
        if (!canBlock()) {
            throw new IllegalStateException(Thread.currentThread().getName() + " does not own the event loop");
        }
        blockedThread = Thread.currentThread();
        callStartNanos = System.nanoTime();
        state.set(State.BLOCKED);
        try {
            wakeStandbyThread();
            call.run();
        } finally {
            if (!state.compareAndSet(State.BLOCKED, State.RUNNING)) {
                reclaimLoop();
            }
            hasBlocked = true;
        }
    }

    private void wakeStandbyThread() {
        if (standbyThread == null) {
            Thread thread = new FastThreadLocalThread(
                    this::runStandby, Thread.currentThread().getName() + "-standby");
            thread.setDaemon(true);
            standbyThread = thread;
            thread.start();
        } else if (standbyParked) {
            LockSupport.unpark(standbyThread);
        }
    }

    private void reclaimLoop() {
        state.set(State.RECLAIMING);
        execute(() -> {}); // Ends the standby thread's wait for I/O.
        while (state.get() != State.RUNNING) {
            LockSupport.park(this);
        }
    }

    private void runStandby() {
        while (!isTerminated()) {
            long elapsedNanos = System.nanoTime() - callStartNanos;
            if (elapsedNanos > MAX_BLOCKED_NANOS && state.compareAndSet(State.BLOCKED, State.SUBSTITUTED)) {
                runLoopUntilReclaimed();
            } else if (elapsedNanos < STANDBY_TIMEOUT_NANOS) {
                LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
            } else {
                standbyParked = true;
                if (System.nanoTime() - callStartNanos >= STANDBY_TIMEOUT_NANOS && state.get() == State.RUNNING) {
                    LockSupport.park(this);
                }
                standbyParked = false;
            }
        }
    }

    private void runLoopUntilReclaimed() {
        while (state.get() == State.SUBSTITUTED) {
            try {
                runIo();
                runAllTasks(TASK_QUANTUM_NANOS);
            } catch (RuntimeException | Error e) {
                FatalErrors.reportIfFatal(e);
                LOG.error("an iteration of the event loop failed", e);
            }
        }
        state.set(State.RUNNING);
        LockSupport.unpark(blockedThread);
    }
}
