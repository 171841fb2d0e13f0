package io.seqstore.search.mapping;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.lang.ref.WeakReference;

/**
 * Refers to the compiled form of a date format or regular expression, which can take a hundred times the heap of its text. No
 * limit on mappings counts that, so only one bounded cache retains it, and it is compiled again after an eviction. Thread-safe.
 */
final class CompiledPattern<T> {
    /** A value class. */
    interface Source<T> {
        String pattern();

        T compile();
    }

    private static final long MAX_CACHED_CHARACTERS = Runtime.getRuntime().maxMemory() / 4_096;
    private static final int ENTRY_OVERHEAD_CHARACTERS = 16;

    /** The weight is capped because the cache would not admit an entry above its capacity. */
    private static final LoadingCache<Source<?>, Object> CACHE = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_CHARACTERS)
            .weigher((Source<?> source, Object _) ->
                    (int) Math.min(source.pattern().length() + ENTRY_OVERHEAD_CHARACTERS, MAX_CACHED_CHARACTERS / 2))
            .softValues()
            .executor(Runnable::run)
            .build(Source::compile);

    private final Source<T> source;
    private volatile WeakReference<T> reference;

    /** Throws what {@link Source#compile} throws. */
    CompiledPattern(Source<T> source) {
        this.source = source;
        reference = new WeakReference<>(loadValue(source));
    }

    T getValue() {
        T value = reference.get();
        if (value == null) {
            value = loadValue(source);
            reference = new WeakReference<>(value);
        }
        return value;
    }

    @SuppressWarnings("unchecked") // Equal sources compile to the same type.
    private static <T> T loadValue(Source<T> source) {
        return (T) CACHE.get(source);
    }
}
