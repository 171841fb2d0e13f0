package io.seqstore.common;

/** The errors that leave a process damaged after their cause has passed. A server's uncaught exception handler exits on them. */
public final class FatalErrors {
    private FatalErrors() {}

    /** The JVM never repeats the failed initialization of a class, and the work of a thread that did not start is lost. */
    public static boolean isFatal(Throwable failure) {
        return failure instanceof LinkageError
                || (failure instanceof OutOfMemoryError
                        && String.valueOf(failure.getMessage()).contains("native thread"));
    }

    /** Call this for a {@code failure} that a future, an event loop or a catch clause keeps from the uncaught exception handler. */
    public static void reportIfFatal(Throwable failure) {
        Thread.UncaughtExceptionHandler handler = Thread.getDefaultUncaughtExceptionHandler();
        if (handler != null && isFatal(failure)) {
            handler.uncaughtException(Thread.currentThread(), failure);
        }
    }
}
