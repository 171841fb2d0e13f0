package io.seqstore.common.column;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.seqstore.common.wire.WireReader;
import java.util.Arrays;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Keeps what is slow to decode for one get. The key is the stored bytes themselves, so an entry is never stale, and a reader
 * does the same I/O and checksum verification on a hit as on a miss. Thread-safe.
 */
final class DecodedPageCache<T> {
    private static final int HEAP_SHARE_DIVISOR = 64;

    private final Function<WireReader, T> decoder;
    private final Cache<Key, T> entries;

    private static final class Key {
        final byte[] bytes;
        final int start;
        final int end;
        final int checksum;

        Key(byte[] bytes, int start, int end, int checksum) {
            this.bytes = bytes;
            this.start = start;
            this.end = end;
            this.checksum = checksum;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Key key
                    && checksum == key.checksum
                    && Arrays.equals(bytes, start, end, key.bytes, key.start, key.end);
        }

        @Override
        public int hashCode() {
            return checksum;
        }
    }

    DecodedPageCache(Function<WireReader, T> decoder, ToLongFunction<T> heapBytes) {
        this.decoder = decoder;
        entries = Caffeine.newBuilder()
                .maximumWeight(Runtime.getRuntime().maxMemory() / HEAP_SHARE_DIVISOR)
                .executor(Runnable::run)
                .<Key, T>weigher((key, value) ->
                        Math.clamp(key.bytes.length + heapBytes.applyAsLong(value), 0, Integer.MAX_VALUE))
                .build();
    }

    /** Decodes the remaining bytes of {@code page}, which have {@code checksum}. Without {@code isCached} the cache is not used. */
    T decodePage(WireReader page, int checksum, boolean isCached) {
        if (!isCached) {
            return decoder.apply(page);
        }
        int start = page.getPosition();
        int end = start + page.getRemainingBytes();
        T cached = entries.getIfPresent(new Key(page.getBuffer(), start, end, checksum));
        return cached != null
                ? cached
                : entries.get(
                        new Key(Arrays.copyOfRange(page.getBuffer(), start, end), 0, end - start, checksum),
                        _ -> decoder.apply(page));
    }
}
