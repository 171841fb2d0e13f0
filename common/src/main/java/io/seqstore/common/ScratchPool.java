package io.seqstore.common;

import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Reusable working memory, which is likely to be in the processor's cache. It holds as many objects as were in use at once. Unlike a
 * thread-local, it also serves virtual threads. Thread-safe.
 */
public final class ScratchPool<T> {
    private static final long MAX_RETAINED_BYTES = 1 << 20;

    private final Deque<T> idleObjects = new ConcurrentLinkedDeque<>();
    private final Supplier<T> factory;
    private final ToLongFunction<T> heapBytes;

    /** @param heapBytes the current size of an object, which is discarded once that exceeds 1 MiB */
    public ScratchPool(Supplier<T> factory, ToLongFunction<T> heapBytes) {
        this.factory = factory;
        this.heapBytes = heapBytes;
    }

    /** The result has the contents of its last use. A caller that fails need not release it. */
    public T acquireObject() {
        T idle = idleObjects.pollFirst();
        return idle != null ? idle : factory.get();
    }

    public void releaseObject(T object) {
        if (heapBytes.applyAsLong(object) <= MAX_RETAINED_BYTES) {
            idleObjects.addFirst(object);
        }
    }
}
