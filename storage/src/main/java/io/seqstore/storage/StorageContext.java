package io.seqstore.storage;

import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.common.batch.Batch;
import io.seqstore.replication.port.DetachedCopy;
import io.seqstore.storage.history.MetadataCache;
import io.seqstore.storage.history.OperationCache;
import io.seqstore.storage.history.RewriteBudget;
import io.seqstore.storage.wal.RecordRange;
import io.seqstore.storage.wal.WriteAheadLog;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** What the copies of one node share. */
final class StorageContext {
    final StorageConfig config;
    final WriteAheadLog wal;
    final DetachedCopies detachedCopies;
    final OperationCache operationCache;
    final MetadataCache metadataCache;
    final SharedRangeCache sharedRanges = new SharedRangeCache();
    final AtomicLong heapBytes = new AtomicLong();
    final DiskReservations diskReservations = new DiskReservations();
    final RewriteBudget rewriteBudget = new RewriteBudget(Runtime.getRuntime().maxMemory() / 5 * 2);
    final LongAdder flushCount = new LongAdder();
    final LongAdder compactionCount = new LongAdder();
    final LongAdder encodedOperationCount = new LongAdder();
    final LongAdder adoptedOperationCount = new LongAdder();
    final LongAdder scrubbedBytes = new LongAdder();
    final AtomicBoolean threadFailed = new AtomicBoolean();

    /** The log records of the copies that recovery did not open, which are kept for the next start or {@link CopySalvage}. */
    final Map<ShardId, RecordRange> unrecoveredRanges = new ConcurrentSkipListMap<>();

    /** The copies that an I/O error kept recovery from opening. */
    final Set<ShardId> unreadableShards = new ConcurrentSkipListSet<>();

    volatile BiConsumer<ShardId, Exception> failureListener = (shardId, cause) -> {};

    volatile SealedBatchSource sealedBatchSource = (_, _, _) -> SealedBatchSource.Offer.NONE;

    /** The earliest wall clock of the cluster. It can block. */
    volatile LongSupplier earliestClock = () -> Long.MAX_VALUE;

    /** The position of the oldest unflushed record of any usable copy, as of the last flush check. */
    volatile long oldestUnflushedPosition = LoggedState.NO_POSITION;

    /** The feature level that the data directory durably records. It never decreases. */
    volatile IntSupplier featureLevel = () -> 0;

    /** The free space that a completed file copy must leave. */
    volatile long floodStageFreeBytes;

    /** Selects the detached copies that the node deletes at the flood stage. */
    volatile Predicate<DetachedCopy> releasableCopyFilter = _ -> true;

    /** Set at shutdown, to cancel merges, compactions and sealing. */
    volatile boolean stopping;

    StorageContext(StorageConfig config, WriteAheadLog wal, DetachedCopies detachedCopies) {
        this.config = config;
        this.wal = wal;
        this.detachedCopies = detachedCopies;
        operationCache = new OperationCache(config.cacheBytes());
        metadataCache = new MetadataCache(config.cacheBytes());
    }

    boolean canWriteColumnFormat() {
        return hasFeatureLevel(Batch.COLUMN_FORMAT_FEATURE_LEVEL);
    }

    /** Returns whether sealed batches may be sent as deltas. */
    boolean canShareInputs() {
        return hasFeatureLevel(Release.FEATURE_LEVEL_0_5_0);
    }

    boolean hasFeatureLevel(int level) {
        return featureLevel.getAsInt() >= level;
    }
}
