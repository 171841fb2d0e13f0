package io.seqstore.common;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.concurrent.ThreadFactory;

/**
 * The threads that every acknowledgment and heartbeat passes. They need little processor time, but would wait for it behind parsing,
 * indexing, searches and compilation at each hop. They get a short slice, which needs Linux 6.12 (journal/802-scheduler-slices.md).
 * A larger share for all of them would starve searches, so only the shard loops get one (journal/943-share-of-the-shard-loop.md).
 */
public final class PriorityThreads {
    /** A thread that wakes up preempts one with a longer slice, and gets no larger share. The default is 0.7 to 3 ms. */
    static final long SLICE_NANOS = 500_000;

    /** About nine times the share of an ordinary thread. It needs {@code RLIMIT_NICE} or {@code CAP_SYS_NICE}. */
    static final int LARGE_SHARE_NICE = -10;

    /** Of {@code sched_setattr}, which older C libraries do not wrap. {@code sched_getattr} has the next number. */
    private static final Map<String, Long> SYSTEM_CALL_NUMBERS = Map.of("amd64", 314L, "aarch64", 274L);

    private static final long CALLING_THREAD = 0;

    // The layout of struct sched_attr.
    private static final long ATTRIBUTE_BYTES = 48;
    private static final long POLICY_OFFSET = 4;
    private static final long FLAGS_OFFSET = 8;
    private static final long NICE_OFFSET = 16;
    private static final long RUNTIME_OFFSET = 24;

    private static final int SCHED_NORMAL = 0;

    /** Keeps new threads from inheriting the slice. */
    private static final long SCHED_FLAG_RESET_ON_FORK = 1;

    private static final class Functions {
        @SuppressWarnings("restricted")
        static final MethodHandle SYSCALL = Linker.nativeLinker()
                .downcallHandle(
                        Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                        FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                        Linker.Option.firstVariadicArg(1));
    }

    private PriorityThreads() {}

    /** @param factory creates platform threads */
    public static ThreadFactory wrapFactory(ThreadFactory factory) {
        return wrapFactory(factory, /* largeShare= */ false);
    }

    /** @param largeShare whether the threads also get {@link #LARGE_SHARE_NICE}, so that their share does not fall with each further runnable thread */
    public static ThreadFactory wrapFactory(ThreadFactory factory, boolean largeShare) {
        return task -> factory.newThread(() -> {
            raiseCurrentThread(largeShare);
            task.run();
        });
    }

    /** Does nothing in a process that was started with a nice value or another policy, or if the kernel refuses. */
    private static void raiseCurrentThread(boolean largeShare) {
        Long setNumber = SYSTEM_CALL_NUMBERS.get(System.getProperty("os.arch"));
        if (setNumber == null || !System.getProperty("os.name").equals("Linux")) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
            if (tryCallKernel(setNumber + 1, attributes, ATTRIBUTE_BYTES)
                    && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_NORMAL
                    && attributes.get(JAVA_INT, NICE_OFFSET) == 0) {
                attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
                attributes.set(JAVA_LONG, RUNTIME_OFFSET, SLICE_NANOS);
                if (tryCallKernel(setNumber, attributes, 0) && largeShare) {
                    attributes.set(JAVA_INT, NICE_OFFSET, LARGE_SHARE_NICE);
                    var _ = tryCallKernel(setNumber, attributes, 0);
                }
            }
        }
    }

    private static boolean tryCallKernel(long number, MemorySegment attributes, long sizeOrFlags) {
        try {
            return (long) Functions.SYSCALL.invokeExact(number, CALLING_THREAD, attributes, sizeOrFlags, 0L) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException(
                    "cannot set the priority of thread "
                            + Thread.currentThread().getName(),
                    e);
        }
    }
}
