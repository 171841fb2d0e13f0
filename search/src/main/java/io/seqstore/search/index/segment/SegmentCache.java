package io.seqstore.search.index.segment;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps values that depend only on a key and the immutable bytes of one segment, so no entry can become stale. A value
 * covers deleted documents too, and must not depend on other segments or refer to its own. Thread-safe.
 */
public final class SegmentCache {
    private static final long CAPACITY_BYTES =
            Math.min(Integer.MAX_VALUE, Runtime.getRuntime().maxMemory() / 32);

    /** Callers do not compute a value that might be larger. */
    public static final long MAX_VALUE_BYTES = CAPACITY_BYTES / 8;

    private static final int ENTRY_BYTES = 160;

    /** Records that a key was requested once. */
    private static final Accountable FIRST_REQUEST = () -> 0;

    /** Equal keys have equal values in one segment. */
    public interface Key<V extends Accountable> extends Accountable {
        Class<V> getValueClass();
    }

    private record EntryKey(Object segmentKey, Key<?> key) {}

    /** The entries of closed segments expire. */
    private static final Cache<EntryKey, Accountable> ENTRIES = Caffeine.newBuilder()
            .maximumWeight(CAPACITY_BYTES)
            .<EntryKey, Accountable>weigher(
                    (entry, value) -> Math.toIntExact(ENTRY_BYTES + entry.key.ramBytesUsed() + value.ramBytesUsed()))
            .expireAfterAccess(Duration.ofMinutes(10))
            .executor(Runnable::run)
            .build();

    private SegmentCache() {}

    /** Returns the cached value, or null. */
    public static <V extends Accountable> @Nullable V findValue(SegmentLeaf leaf, Key<V> key) {
        Accountable value = ENTRIES.getIfPresent(new EntryKey(leaf.segment.cacheKey, key));
        return key.getValueClass().isInstance(value) ? key.getValueClass().cast(value) : null;
    }

    /**
     * Call after {@link #findValue} returned null. Returns null for the first request of {@code key}, because a search
     * that is not repeated is cheaper without reading the whole segment. Otherwise computes and caches the value.
     */
    public static <V extends Accountable> @Nullable V loadIfRepeated(SegmentLeaf leaf, Key<V> key, IOSupplier<V> loader)
            throws IOException {
        return recordRequest(leaf, key) ? loadValue(leaf, key, loader) : null;
    }

    /** Returns whether {@code key} was requested before. */
    static boolean recordRequest(SegmentLeaf leaf, Key<?> key) {
        return ENTRIES.asMap().putIfAbsent(new EntryKey(leaf.segment.cacheKey, key), FIRST_REQUEST) != null;
    }

    /** The caller has made sure that {@code value} does not come from an unreadable page. */
    static <V extends Accountable> void putValue(SegmentLeaf leaf, Key<V> key, V value) {
        ENTRIES.put(new EntryKey(leaf.segment.cacheKey, key), value);
    }

    /** Computes and caches the value of a key that is known to be repeated. */
    static <V extends Accountable> V loadValue(SegmentLeaf leaf, Key<V> key, IOSupplier<V> loader) throws IOException {
        // Other searches must not see a value that was computed from an unreadable page.
        AtomicReference<V> value = new AtomicReference<>();
        MappedReads.runGuarded(List.of(leaf), () -> value.set(loader.get()));
        putValue(leaf, key, Objects.requireNonNull(value.get()));
        return value.get();
    }
}
