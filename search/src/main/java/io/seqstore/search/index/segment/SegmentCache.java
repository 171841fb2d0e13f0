package io.seqstore.search.index.segment;

import com.carrotsearch.hppc.BitMixer;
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
 * covers deleted documents too, unless it comes from sources that are gone (see {@link ViewSearcher}). It must not depend on other segments or refer to its own. Thread-safe.
 */
public final class SegmentCache {
    private static final long CAPACITY_BYTES =
            Math.min(Integer.MAX_VALUE, Runtime.getRuntime().maxMemory() / 32);

    /** Callers do not compute a value that might be larger. */
    public static final long MAX_VALUE_BYTES = CAPACITY_BYTES / 8;

    private static final int ENTRY_BYTES = 160;

    /**
     * The hashes of requested keys, in buckets of two. Most keys are never repeated, and would displace values in {@link #ENTRIES}. A
     * collision or a race only makes a value be cached sooner or later.
     */
    private static final int[] REQUESTED_HASHES = new int[Integer.highestOneBit((int) (CAPACITY_BYTES / 64))];

    /** Equal keys have equal values in one segment. */
    public interface Key<V extends Accountable> extends Accountable {
        Class<V> getValueClass();
    }

    private record EntryKey(Object segmentKey, Key<?> key) {}

    /** The entries of closed segments expire. */
    private static final Cache<EntryKey, Accountable> ENTRIES = Caffeine.newBuilder()
            .maximumWeight(CAPACITY_BYTES - (long) Integer.BYTES * REQUESTED_HASHES.length)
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

    /** Returns whether {@code key} was requested recently. */
    static boolean recordRequest(SegmentLeaf leaf, Key<?> key) {
        long mixed = BitMixer.mix64(((long) leaf.segment.cacheKey.hashCode() << Integer.SIZE) + key.hashCode());
        int slot = (int) (mixed >>> Integer.SIZE) & (REQUESTED_HASHES.length - 2);
        int hash = (int) mixed | 1;
        if (REQUESTED_HASHES[slot] == hash || REQUESTED_HASHES[slot + 1] == hash) {
            return true;
        }
        REQUESTED_HASHES[slot + 1] = REQUESTED_HASHES[slot];
        REQUESTED_HASHES[slot] = hash;
        return false;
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
