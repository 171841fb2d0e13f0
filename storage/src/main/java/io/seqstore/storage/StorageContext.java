package io.seqstore.storage;

import io.seqstore.common.ShardId;
import io.seqstore.storage.history.OperationCache;
import io.seqstore.storage.sealed.RangeSealer;
import io.seqstore.storage.sealed.SealingPolicy;
import io.seqstore.storage.view.Decoder;
import io.seqstore.storage.wal.RecordRange;
import io.seqstore.storage.wal.WriteAheadLog;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;

/** What the copies of one node share. */
final class StorageContext {
    final StorageConfig config;
    final WriteAheadLog wal;
    final DetachedCopies detachedCopies;
    final OperationCache operationCache;
    final Decoder.Pool decoders;
    final RangeSealer.Pool sealers;
    final SealingPolicy sealingPolicy;
    final SealingScheduler sealing = new SealingScheduler();
    final AtomicLong heapBytes = new AtomicLong();
    final LongAdder flushCount = new LongAdder();
    final LongAdder compactionCount = new LongAdder();
    final LongAdder scrubbedBytes = new LongAdder();
    final AtomicBoolean threadFailed = new AtomicBoolean();

    /** The log records of the copies that recovery found corrupt, which are kept for {@link CopySalvage}. */
    final Map<ShardId, RecordRange> unrecoveredRanges = new ConcurrentSkipListMap<>();

    volatile BiConsumer<ShardId, Exception> failureListener = (shardId, cause) -> {};

    /** The position of the oldest unflushed record of any usable copy, as of the last flush check. */
    volatile long oldestUnflushedPosition = LoggedState.NO_POSITION;

    /** Set at shutdown, to cancel merges and compactions. */
    volatile boolean stopping;

    StorageContext(StorageConfig config, WriteAheadLog wal, DetachedCopies detachedCopies) {
        this.config = config;
        this.wal = wal;
        this.detachedCopies = detachedCopies;
        operationCache = new OperationCache(config.cacheBytes());
        decoders = new Decoder.Pool(config.cacheBytes());
        sealers = new RangeSealer.Pool(config.rangeBytes());
        sealingPolicy = new SealingPolicy(config.rangeBytes());
    }

    /** Returns whether rows will soon have to be written unless they are sealed. */
    boolean isHeapShort() {
        return heapBytes.get() > config.heapBytes() / 4 * 3;
    }
}
