package io.seqstore.node.snapshot;

import io.seqstore.common.StoreException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Ends the waits of threads that hold a lock. The futures of a closed node never complete, and its process may go on. */
public final class NodeClosure {
    private final CompletableFuture<Void> closure = new CompletableFuture<>();

    /** Returns the result of {@code future}, or throws a status 503 error once the node is closed. */
    <T> T waitForResult(CompletableFuture<T> future) {
        CompletableFuture.anyOf(future, closure).join();
        if (!future.isDone()) {
            throw new StoreException(503, "node_closed_exception", "the coordinating node stopped");
        }
        return future.join();
    }

    /** Runs the blocking {@code action} on another thread, and waits as {@link #waitForResult} does. */
    public <T> T callAction(Supplier<T> action) {
        return waitForResult(CompletableFuture.supplyAsync(action, Thread::startVirtualThread));
    }

    void endWaits() {
        closure.complete(null);
    }
}
