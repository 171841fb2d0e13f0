package io.seqstore.storage.view;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.seqstore.columnar.EncodedRange;
import io.seqstore.columnar.SourceCursor;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.SourceReader;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;

/** The buffers with which one thread at a time reads sources. Closing returns it to its pool. */
public final class Decoder implements AutoCloseable {
    private final Pool pool;
    private final SourceReader rowReader = new SourceReader();
    private final SourceCursor columnCursor = new SourceCursor();

    /** The decoders of a node, and its cache of the dictionaries of sealed ranges. Thread-safe. */
    public static final class Pool {
        private final Deque<Decoder> idleDecoders = new ConcurrentLinkedDeque<>();
        private final Cache<Object, EncodedRange> openRanges;

        public Pool(long cacheBytes) {
            openRanges = Caffeine.newBuilder()
                    .maximumWeight(cacheBytes)
                    .executor(Runnable::run)
                    .<Object, EncodedRange>weigher((key, range) -> range.getHeapBytes())
                    .build();
        }

        /** Returns the decoder that was used last, which may still hold the block that a scan continues with. */
        public Decoder acquireDecoder() {
            Decoder decoder = idleDecoders.pollFirst();
            return decoder != null ? decoder : new Decoder(this);
        }
    }

    private Decoder(Pool pool) {
        this.pool = pool;
    }

    public BatchView openBatch(Batch batch) {
        return new BatchView(batch, rowReader);
    }

    public SourceCursor getColumnCursor() {
        return columnCursor;
    }

    /** Returns the cached range of {@code key}, or else that of {@code loader}, which runs without a lock. */
    public EncodedRange openRange(Object key, Supplier<EncodedRange> loader) {
        EncodedRange range = pool.openRanges.getIfPresent(key);
        if (range == null) {
            range = loader.get();
            pool.openRanges.put(key, range);
        }
        return range;
    }

    @Override
    public void close() {
        pool.idleDecoders.addFirst(this);
    }
}
