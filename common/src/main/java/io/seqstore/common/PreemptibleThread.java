package io.seqstore.common;

/** A thread that runs one search at a time, and that its scheduler can pause at checks. */
public interface PreemptibleThread {
    void pauseIfPreempted(long nowNanos);

    /** Pauses if the thread was preempted, and throws if its search was cancelled or has expired. */
    void checkSearch();

    /** For long loops that have no reference to their search. It has no effect on other threads. */
    static void checkCurrentSearch() {
        if (Thread.currentThread() instanceof PreemptibleThread thread) {
            thread.checkSearch();
        }
    }
}
