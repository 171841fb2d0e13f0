package io.seqstore.common;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadFactory;

/**
 * Lowers the scheduling priority of the threads that can keep every core busy, such as indexing and searches, so that an
 * acknowledgment or a heartbeat does not wait for their time slices. HotSpot ignores {@link Thread#setPriority} on Linux.
 * See journal/552-fairness-between-indices.md.
 */
public final class BackgroundPriority {
    /** About a tenth of the weight of a normal thread. */
    private static final int NICE_VALUE = 10;

    private static final int PRIO_PROCESS = 0;

    /** On Linux, this id selects the calling thread. */
    private static final int CALLER_ID = 0;

    @SuppressWarnings("restricted")
    private static final MethodHandle SETPRIORITY = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"),
                    FunctionDescriptor.of(
                            ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));

    private BackgroundPriority() {}

    /** Returns a factory of daemon threads with the lower priority. */
    public static ThreadFactory createThreadFactory(String namePrefix) {
        ThreadFactory factory = Thread.ofPlatform().daemon().name(namePrefix, 0).factory();
        return task -> factory.newThread(() -> {
            applyToCurrentThread();
            task.run();
        });
    }

    /** Only for a platform thread. The threads that it starts inherit the priority. */
    public static void applyToCurrentThread() {
        applyToThread(CALLER_ID);
    }

    /** The JIT compilers of a new process would otherwise crowd out its indexing. They start further compiler threads themselves. */
    public static void applyToCompilerThreads() throws IOException {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                try {
                    if (Files.readString(thread.resolve("comm")).contains(" CompilerThre")) {
                        applyToThread(Integer.parseInt(thread.getFileName().toString()));
                    }
                } catch (IOException _) {
                    // The thread has ended.
                }
            }
        }
    }

    private static void applyToThread(int threadId) {
        try {
            // It fails only if the process has an even lower priority.
            int _ = (int) SETPRIORITY.invokeExact(PRIO_PROCESS, threadId, NICE_VALUE);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call setpriority", e);
        }
    }
}
