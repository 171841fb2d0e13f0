package io.seqstore.search.index.build;

import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Arrays that pass from one readable builder to the next. Such a builder lives for seconds, so the collector would copy
 * new arrays several times and then find them dead. Thread-safe.
 */
final class SharedArrays<A> {
    static final SharedArrays<byte[]> BYTES = new SharedArrays<>(byte[]::new, Byte.BYTES);
    static final SharedArrays<int[]> INTS = new SharedArrays<>(int[]::new, Integer.BYTES);
    static final SharedArrays<long[]> LONGS = new SharedArrays<>(long[]::new, Long.BYTES);

    private static final long MAX_FREE_BYTES = Runtime.getRuntime().maxMemory() / 128;

    /** A shorter array is cheaper to allocate. */
    private static final int MIN_LENGTH = 1024;

    private final IntFunction<A> allocator;
    private final int elementBytes;
    private final Map<Integer, ArrayDeque<A>> freeArraysByLength = new HashMap<>();
    private long freeBytes;

    private SharedArrays(IntFunction<A> allocator, int elementBytes) {
        this.allocator = allocator;
        this.elementBytes = elementBytes;
    }

    /** The contents of the result are unspecified. */
    A acquireArray(int length) {
        synchronized (this) {
            ArrayDeque<A> arrays = freeArraysByLength.get(length);
            if (arrays != null && !arrays.isEmpty()) {
                freeBytes -= (long) length * elementBytes;
                return arrays.removeLast();
            }
        }
        return allocator.apply(length);
    }

    synchronized void releaseArray(A array) {
        int length = Array.getLength(array);
        if (length >= MIN_LENGTH && freeBytes + (long) length * elementBytes <= MAX_FREE_BYTES) {
            freeArraysByLength.computeIfAbsent(length, _ -> new ArrayDeque<>()).addLast(array);
            freeBytes += (long) length * elementBytes;
        }
    }
}
