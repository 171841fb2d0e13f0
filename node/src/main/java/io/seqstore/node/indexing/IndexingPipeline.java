package io.seqstore.node.indexing;

import io.seqstore.common.DiskBudget;
import io.seqstore.common.FatalErrors;
import io.seqstore.common.MappingBudget;
import io.seqstore.common.ShardId;
import io.seqstore.node.indexing.plan.ThreadSlots;
import io.seqstore.node.peer.Peers;
import io.seqstore.search.index.BuildMemory;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that plans the indexing of a node's copies, and what the copies share. Other threads only post events and
 * read the backlog. The thread never blocks, and sleeps unless a copy has an event or a deadline.
 */
final class IndexingPipeline implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(IndexingPipeline.class);
    private static final long MAX_RECOVERY_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final long BACKLOG_SAMPLE_MILLIS = 200;

    /** @param degraded whether the shard lacks a copy, or this copy is not search-ready */
    record CopyLoad(long overdueNanos, boolean searched, boolean inSync, boolean degraded) {
        static final CopyLoad NONE = new CopyLoad(0, false, true, false);
    }

    final IndexingSettings settings;
    final IndexingPool pool;
    final SegmentExchange exchange;
    final ThreadSlots<CopyPipeline> slots;
    final TailBudget<CopyPipeline> tails;
    final BuildMemory buildMemory;
    final DiskBudget diskBudget;
    final IndexingMetrics metrics = new IndexingMetrics();

    /** When a task last added operations to an index. Any thread may read it. */
    volatile long lastExtensionNanos = System.nanoTime();

    /** Whether an in-sync copy has ever had to build its own segments, as a primary does. Any thread may read it. */
    volatile boolean hadPrimaryRole;

    private final Peers peers;
    private final Collection<CopyPipeline> openCopies;
    private final ScheduledThreadPoolExecutor thread = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().daemon().name("indexing-planner").factory(), new ThreadPoolExecutor.DiscardPolicy());
    private final CatchUpDetector catchUpDetector;
    private final Map<CopyPipeline, CopyLoad> overdueCopies = new HashMap<>();
    private final Set<CopyPipeline> outOfSyncCopies = new HashSet<>();
    private final Set<CopyPipeline> degradedCopies = new HashSet<>();
    private final BacklogController backlogController = new BacklogController();
    private boolean catchingUp;
    private long catchUpStartNanos;
    private boolean samplingBacklog;
    private boolean mappingsScarce;

    /** {@code copies} throws a status 503 error for a shard without an open copy. {@code openCopies} is a live, concurrent view. */
    IndexingPipeline(
            IndexingSettings settings,
            Peers peers,
            DiskBudget diskBudget,
            Function<ShardId, CopyPipeline> copies,
            Collection<CopyPipeline> openCopies) {
        this.diskBudget = diskBudget;
        this.openCopies = openCopies;
        this.settings = settings;
        this.peers = peers;
        pool = new IndexingPool(settings.threadCount());
        exchange = new SegmentExchange(peers, pool, settings.threadCount(), copies);
        slots = new ThreadSlots<>(settings.threadCount());
        tails = new TailBudget<>(settings.tailBytes(), settings.bufferBytes(), System::nanoTime);
        buildMemory = new BuildMemory(settings.threadCount() * settings.bufferBytes() + settings.tailBytes() / 2);
        catchUpDetector = new CatchUpDetector(peers.getLocalNodeName());
        thread.setRemoveOnCancelPolicy(true);
        thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    double getBacklogRatio() {
        return backlogController.getPressure();
    }

    Map<Long, Long> getBacklogWeights() {
        return backlogController.getWeights();
    }

    /** Runs {@code event} on the pipeline's thread, and then plans {@code copy}. */
    void postEvent(CopyPipeline copy, Runnable event) {
        thread.execute(() -> handleEvent(copy, event));
    }

    Future<?> scheduleEvent(CopyPipeline copy, Runnable event, long nanos) {
        return thread.schedule(() -> handleEvent(copy, event), nanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    /** The catch-up of another node on this host may have ended. */
    void observeMetadata() {
        thread.execute(this::updateRecoveryPause);
    }

    CopyRole findRole(ShardId shardId) {
        CopyRole found =
                CopyRole.find(peers.getMetadata(), shardId, peers.getLocalNodeName(), settings.shareSegments());
        if (found.role().inSync() && found.role().sourceNode() == null) {
            hadPrimaryRole = true;
        }
        return found;
    }

    void recordLoad(CopyPipeline copy, CopyLoad load) {
        setMembership(degradedCopies, copy, load.degraded);
        if (setMembership(outOfSyncCopies, copy, !load.inSync) && outOfSyncCopies.size() <= 1) {
            thread.execute(this::updateRecoveryPause);
        }
        overdueCopies.compute(copy, (_, _) -> load.overdueNanos > 0 ? load : null);
        scheduleBacklogSample();
    }

    /** The controller is sampled only while a backlog slows writes, or may soon. */
    private void scheduleBacklogSample() {
        if (!samplingBacklog && (!overdueCopies.isEmpty() || getBacklogRatio() > 0)) {
            samplingBacklog = true;
            var _ = thread.schedule(this::sampleBacklog, BACKLOG_SAMPLE_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void sampleBacklog() {
        long maxNanos = 0;
        long totalNanos = 0;
        boolean searched = false;
        Map<Long, Long> nanosByIndexId = new HashMap<>();
        for (Map.Entry<CopyPipeline, CopyLoad> entry : overdueCopies.entrySet()) {
            CopyLoad overdue = entry.getValue();
            nanosByIndexId.merge(entry.getKey().getShardId().indexId(), overdue.overdueNanos, Long::sum);
            maxNanos = Math.max(maxNanos, overdue.overdueNanos);
            totalNanos += overdue.overdueNanos;
            searched |= overdue.searched;
        }
        double drainNanos = (double) Math.max(maxNanos, totalNanos / settings.threadCount());
        backlogController.recordOverdueNanos(nanosByIndexId);
        backlogController.recordEstimate(
                drainNanos / (double) Math.max(1, settings.backlogLimit().toNanos()),
                searched && degradedCopies.isEmpty());
        samplingBacklog = false;
        scheduleBacklogSample();
    }

    void removeCopy(CopyPipeline copy) {
        slots.setBlockedPriorities(copy, Set.of());
        var _ = tails.recordTail(copy, 0);
        recordLoad(copy, CopyLoad.NONE);
    }

    /** Runs the events that are already posted, which fail the callers of closed copies. */
    @Override
    public void close() {
        thread.close();
        pool.close();
    }

    /** Copies that wait for a thread go before the copy whose task has released it. */
    private void handleEvent(CopyPipeline copy, Runnable event) {
        try {
            event.run();
            planUnblockedCopies();
            copy.runPlan();
            for (CopyPipeline evicted = tails.evictTail(); evicted != null; evicted = tails.evictTail()) {
                evicted.runPlan();
            }
            observeMappings();
        } catch (RuntimeException | Error e) {
            FatalErrors.reportIfFatal(e);
            LOGGER.error("planning the search index of a copy failed", e);
        }
    }

    /** Idle copies have no event that would start their eager merges. */
    private void observeMappings() {
        boolean wasScarce = mappingsScarce;
        mappingsScarce = MappingBudget.PROCESS.isScarce();
        if (mappingsScarce && !wasScarce) {
            LOGGER.warn(
                    "merging search segments eagerly, and slowing writes unless that suffices: {}",
                    MappingBudget.PROCESS.describeUsage());
            openCopies.forEach(CopyPipeline::requestPlan);
        }
    }

    private void planUnblockedCopies() {
        for (CopyPipeline copy = slots.pollUnblockedCopy(); copy != null; copy = slots.pollUnblockedCopy()) {
            copy.runPlan();
        }
    }

    private void updateRecoveryPause() {
        boolean wasCatchingUp = catchingUp;
        catchingUp = catchUpDetector.updateState(peers.getMetadata(), outOfSyncCopies.isEmpty());
        if (catchingUp && !wasCatchingUp) {
            catchUpStartNanos = System.nanoTime();
            var _ = thread.schedule(this::updateRecoveryPause, MAX_RECOVERY_PAUSE_NANOS, TimeUnit.NANOSECONDS);
        }
        slots.setRecoveryPaused(catchingUp && System.nanoTime() - catchUpStartNanos < MAX_RECOVERY_PAUSE_NANOS);
        planUnblockedCopies();
    }

    private static boolean setMembership(Set<CopyPipeline> copies, CopyPipeline copy, boolean member) {
        return member ? copies.add(copy) : copies.remove(copy);
    }
}
