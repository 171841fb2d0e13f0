package io.seqstore.search.aggregation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One object per bucket, created on first use. */
final class BucketStates<T> {
    private final AggregationContext context;
    private final long stateBytes;
    private final Supplier<T> factory;
    private final List<@Nullable T> states = new ArrayList<>();

    BucketStates(AggregationContext context, long stateBytes, Supplier<T> factory) {
        this.context = context;
        this.stateBytes = stateBytes;
        this.factory = factory;
    }

    /** Returns a number above every bucket that has an object. */
    int getBucketLimit() {
        return states.size();
    }

    T getOrCreate(int bucket) {
        while (states.size() <= bucket) {
            states.add(null);
        }
        T state = states.get(bucket);
        if (state == null) {
            context.reserveBytes(stateBytes);
            state = factory.get();
            states.set(bucket, state);
        }
        return state;
    }

    /** Returns the bucket's object, or a new one that is not retained. */
    T getOrEmpty(int bucket) {
        T state = bucket < states.size() ? states.get(bucket) : null;
        return state == null ? factory.get() : state;
    }
}
