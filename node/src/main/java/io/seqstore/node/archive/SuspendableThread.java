package io.seqstore.node.archive;

import java.util.concurrent.CompletableFuture;

/** A thread whose scheduler gives its processor to other work while it waits for a store. */
public interface SuspendableThread {
    /** Returns once {@code future} is done, with any outcome. Throws if the thread's work is cancelled before that. */
    void waitSuspended(CompletableFuture<?> future);
}
