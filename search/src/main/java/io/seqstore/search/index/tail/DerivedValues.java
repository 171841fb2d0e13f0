package io.seqstore.search.index.tail;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What searches compute for each field of one version of a tail. It can be as large as the field, and each open scroll can
 * have another version. So a superseded version keeps a value only while a search uses it, and then computes an equal one
 * again. Thread-safe.
 */
final class DerivedValues<V> {
    private final Cache<String, V> valuesByField =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

    /** Null once the version is superseded. */
    private @Nullable List<V> retainedValues = new ArrayList<>();

    V getValue(String fieldName, Function<String, V> loader) {
        return valuesByField.get(fieldName, name -> retainValue(loader.apply(name)));
    }

    synchronized void releaseValues() {
        retainedValues = null;
    }

    private synchronized V retainValue(V value) {
        if (retainedValues != null) {
            retainedValues.add(value);
        }
        return value;
    }
}
