package io.seqstore.search.index.build;

import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Reusable primitive arrays whose lengths are powers of two, or just below for long ones. Their initial contents are unspecified. */
final class ArrayPool<A> {
    private static final int MIN_LENGTH = 32;

    /**
     * The collector gives a large array whole heap regions, whose size is a power of two. From this exponent on, an array leaves room for
     * its header, which would otherwise take a further region.
     */
    private static final int MIN_SHORTENED_EXPONENT = 17;

    static final int HEADER_LENGTH = 32;

    private final IntFunction<A> allocator;
    private final int elementBytes;
    private final List<ArrayDeque<A>> freeArrays =
            Stream.generate(() -> new ArrayDeque<A>()).limit(Integer.SIZE).toList();
    private final Set<A> usedArrays = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<A> pinnedArrays = Collections.newSetFromMap(new IdentityHashMap<>());
    private long usedBytes;
    private long freeBytes;

    ArrayPool(IntFunction<A> allocator, int elementBytes) {
        this.allocator = allocator;
        this.elementBytes = elementBytes;
    }

    A acquireArray(int minimumLength) {
        int exponent = selectExponent(minimumLength);
        A array = freeArrays.get(exponent).pollLast();
        if (array == null) {
            array = allocator.apply((int) getLength(exponent));
        } else {
            freeBytes -= (long) elementBytes << exponent;
        }
        usedBytes += (long) elementBytes << exponent;
        usedArrays.add(array);
        return array;
    }

    /** Releases {@code array} and returns a longer copy. */
    @SuppressWarnings("SuspiciousSystemArraycopy") // A is always an array type.
    A growArray(A array, int minimumLength) {
        A grown = acquireArray(minimumLength);
        System.arraycopy(array, 0, grown, 0, Array.getLength(array));
        releaseArray(array);
        return grown;
    }

    void releaseArray(A array) {
        int exponent = getExponent(Array.getLength(array));
        usedBytes -= (long) elementBytes << exponent;
        if (usedArrays.remove(array)) {
            freeArrays.get(exponent).addLast(array);
            freeBytes += (long) elementBytes << exponent;
        } else {
            pinnedArrays.remove(array);
        }
    }

    /**
     * Passes on the free arrays. Other threads may be reading those in use, so one that is released later is left to the
     * garbage collector.
     */
    void pinArrays(Consumer<A> receiver) {
        pinnedArrays.addAll(usedArrays);
        usedArrays.clear();
        for (ArrayDeque<A> arrays : freeArrays) {
            arrays.forEach(receiver);
            arrays.clear();
        }
        freeBytes = 0;
    }

    /** Passes on every array that this pool still has. The pool cannot be used afterwards. */
    void drainArrays(Consumer<A> receiver) {
        pinArrays(receiver);
        pinnedArrays.forEach(receiver);
    }

    /** Releases every array, and keeps at most {@code maxFreeBytes} of them. */
    void releaseAll(long maxFreeBytes) {
        List.copyOf(usedArrays).forEach(this::releaseArray);
        trimFreeArrays(maxFreeBytes);
    }

    /** Drops the longest free arrays until at most {@code maxFreeBytes} remain, which must not be negative. */
    void trimFreeArrays(long maxFreeBytes) {
        for (int exponent = Integer.SIZE - 1; freeBytes > maxFreeBytes; exponent--) {
            while (freeBytes > maxFreeBytes && freeArrays.get(exponent).poll() != null) {
                freeBytes -= (long) elementBytes << exponent;
            }
        }
    }

    long getUsedBytes() {
        return usedBytes;
    }

    long getFreeBytes() {
        return freeBytes;
    }

    /** Returns the length of the array that {@link #acquireArray} returns. */
    static long getArrayLength(int minimumLength) {
        return getLength(selectExponent(minimumLength));
    }

    private static int selectExponent(int minimumLength) {
        int exponent = getExponent(Math.max(minimumLength, MIN_LENGTH));
        return getLength(exponent) < minimumLength ? exponent + 1 : exponent;
    }

    private static long getLength(int exponent) {
        return (1L << exponent) - (exponent < MIN_SHORTENED_EXPONENT ? 0 : HEADER_LENGTH);
    }

    private static int getExponent(int length) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(length - 1);
    }
}
