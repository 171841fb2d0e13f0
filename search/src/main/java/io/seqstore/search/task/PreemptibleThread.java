package io.seqstore.search.task;

/** A thread that runs one search at a time, and that its scheduler can pause in {@link SearchTask#checkActive}. */
public interface PreemptibleThread {
    void pauseIfPreempted(long nowNanos);
}
