package io.seqstore.node.indexing.plan;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.seqstore.node.indexing.plan.Observation.Demand;
import io.seqstore.node.indexing.plan.Observation.FieldTypes;
import io.seqstore.node.indexing.plan.Observation.Index;
import io.seqstore.node.indexing.plan.Observation.Role;
import io.seqstore.node.indexing.plan.Task.Slot;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;

/**
 * Decides the work on one copy's search index. Searches extend the open tail. A copy without a source seals its
 * operations into segments when they fill a batch, when a caller needs that, or after the maximum delay. A replica keeps
 * a request for those segments pending while it has unsealed operations, also for those that it missed, and builds its own
 * only to reach a boundary of the primary's segments, and for a while after a pull has failed. Every change of the segments is committed.
 *
 * <p>After a handoff, the old primary seals its tail, and the new one follows it until it has that segment: the <em>takeover</em>.
 */
public final class IndexingPlanner {
    /** How long a replica waits for segments that a search needs, and for any others that are due. */
    static final long SEARCH_PULL_TIMEOUT_NANOS = SECONDS.toNanos(2);

    static final long PULL_TIMEOUT_NANOS = SECONDS.toNanos(10);

    /** For a refresh, a replica indexes fewer operations sooner than it can pull them. */
    public static final int MIN_PULLED_OPERATIONS = 1000;

    /** A caller waits for a takeover for about as long as indexing would take, since the old primary may have been too slow. */
    private static final long TAKEOVER_NANOS_PER_OPERATION = MICROSECONDS.toNanos(5);

    private static final long MIN_TAKEOVER_WAIT_NANOS = MILLISECONDS.toNanos(50);

    /** This fraction of a batch is worth a segment. It is also the step in which a backlog is watched. */
    static final int SMALL_BATCH_DIVISOR = 8;

    /** A searched tail takes this fraction of a batch without a caller, which is about what the renewal of a view has time for. */
    private static final int APPEND_STEP_DIVISOR = 16;

    /**
     * Generated ids reach a shard in bursts. Half a batch, or a tail that is worth a segment, is sealed once it has not
     * grown for this long, because a segment is searched faster and takes no heap.
     */
    private static final long FINISHED_TAIL_NANOS = SECONDS.toNanos(3);

    private static final long UNDECIDED_RETRY_NANOS = MILLISECONDS.toNanos(500);
    private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(10);
    private static final int MAX_UNAVAILABLE_EXPONENT = 6;
    private static final int MIN_FAILURE_EXPONENT = 3;
    private static final int MAX_FAILURE_EXPONENT = 10;

    /** Nothing that waits for the copy to be search-ready should wait for ever. */
    private static final int MAX_UNREADY_FAILURE_COUNT = 5;

    private final long maxDelayNanos;
    private final Map<Slot, Task> runningTasks = new EnumMap<>(Slot.class);

    /** During a takeover, still that of a replica. */
    private Role role = Role.OUT_OF_SYNC;

    /** When this copy, as the new primary, stops waiting for the old one. */
    private OptionalLong takeoverDeadlineNanos = OptionalLong.empty();

    /** Until this time, the new primary may be waiting for this copy. */
    private OptionalLong successorDeadlineNanos = OptionalLong.empty();

    /** The end of the tail that this copy seals for the new primary. */
    private long successorSeqNo = -1;

    private PullState pull = new PullState();
    private long lastRequestId;

    /** The stable checkpoint when the copy was last admitted or lost its index, or the end of the primary's segments then. */
    private long admissionSeqNo = -1;

    /** Whether the backlog has been that of any other copy since {@link #admissionSeqNo} was indexed. */
    private boolean caughtUp;

    /** No unsealed operation was stable before this time. */
    private OptionalLong unsealedSinceNanos = OptionalLong.empty();

    private long delayNanos;
    private long lastSealedSeqNo = -1;
    private long lastStableSeqNo = -1;
    private long lastGrowthNanos;
    private VoidRange voids = VoidRange.NONE;
    private OptionalLong retryNanos = OptionalLong.empty();
    private int unavailableCount;
    private int failureCount;

    /**
     * @param firstDelayNanos replaces the maximum delay for the first segment, so that copies which open together need not
     *     seal together
     */
    public IndexingPlanner(long maxDelayNanos, long firstDelayNanos) {
        delayNanos = firstDelayNanos;
        this.maxDelayNanos = maxDelayNanos;
    }

    /** The caller starts the tasks and the pull of the result, and reports the end of each. */
    public IndexingPlan createPlan(Observation observed) {
        IndexingPlan plan = new IndexingPlan();
        observeRole(observed, plan);
        Index index = observed.index();
        if (isPending(retryNanos, observed, plan)) {
            return plan;
        }
        retryNanos = OptionalLong.empty();
        if (index == null) {
            planOpening(observed, plan);
            return plan;
        }
        observeIndex(observed, index);
        if (!isPending(pull.retryNanos, observed, plan)) {
            pull.retryNanos = OptionalLong.empty();
            pull.sourceFailed = false;
        }
        planReplacement(observed, index, plan);
        planExtension(observed, index, plan);
        if (index.uncommitted()) {
            addTask(new Task.Commit(), observed, plan);
        }
        watchCheckpoint(observed, index, plan);
        return plan;
    }

    public void recordCompletion(Task task) {
        runningTasks.remove(task.getSlot());
        unavailableCount = 0;
        // The primary may have merged what this copy has just built.
        boolean sealed = task instanceof Task.Seal || task instanceof Task.SealTail;
        pull.knownVersion = sealed ? OptionalLong.empty() : pull.knownVersion;
        delayNanos = sealed && !task.getPriority().isRecovery() ? maxDelayNanos : delayNanos;
        failureCount = task instanceof Task.Commit ? 0 : failureCount;
    }

    /** The index that was opened is empty although the copy had one. */
    public void recordLostIndex(long stableSeqNo) {
        admissionSeqNo = stableSeqNo;
        caughtUp = false;
    }

    /** If the task did not just lack metadata or an open history, {@link #recordIndexFailure} follows. */
    public void recordFailure(Task task, long nowNanos) {
        runningTasks.remove(task.getSlot());
        delayTasks(nowNanos, Math.min(unavailableCount++, MAX_UNAVAILABLE_EXPONENT));
    }

    /** The index has been closed because of a failure. Each running task must still be reported. */
    public void recordIndexFailure(long nowNanos) {
        pull = new PullState();
        delayTasks(nowNanos, Math.min(MIN_FAILURE_EXPONENT + failureCount++, MAX_FAILURE_EXPONENT));
    }

    /** Returns false if the request has been replaced. Otherwise this is the listing of the next {@link Task.Import}. */
    public boolean recordListing(long requestId, long maxSeqNo, long version, boolean mergePending) {
        if (requestId != pull.requestId) {
            return false;
        }
        pull.requestId = 0;
        pull.listedSeqNo = maxSeqNo;
        pull.knownVersion = OptionalLong.of(version);
        pull.sourceMerging = mergePending;
        return true;
    }

    public void recordListingFailure(long requestId, long nowNanos) {
        if (requestId == pull.requestId) {
            // A primary that is too late for a search may just be busy, and will still deliver its segments and merges.
            pull.recordFailure(
                    nowNanos + (pull.forSearch ? SEARCH_PULL_TIMEOUT_NANOS : PULL_TIMEOUT_NANOS), !pull.forSearch);
        }
    }

    /** Precedes the completion of an import; see {@code ImportPlan}. It is ignored if the source has changed since. */
    public void recordImport(long resumeSeqNo, long privateSeqNo) {
        if (pull.hasListing()) {
            admissionSeqNo = Math.min(admissionSeqNo, pull.listedSeqNo);
            // The copy has built past the listing, and so has not imported its merges.
            pull.knownVersion = pull.listedSeqNo < lastSealedSeqNo ? OptionalLong.empty() : pull.knownVersion;
            pull.listedSeqNo = PullState.NO_LISTING;
            pull.failureCount = 0;
            pull.resumeSeqNo = resumeSeqNo;
            pull.privateSeqNo = Math.max(pull.privateSeqNo, privateSeqNo);
        }
    }

    /** Precedes the completion of an import that lacked a file, because the source has since merged it or has failed. */
    public void recordImportFailure(boolean sourceFailed, long nowNanos) {
        if (pull.hasListing() && sourceFailed) {
            pull.recordFailure(nowNanos + PULL_TIMEOUT_NANOS, true);
        } else if (pull.hasListing()) {
            pull.listedSeqNo = PullState.NO_LISTING;
            pull.knownVersion = OptionalLong.empty();
            pull.sourceMerging = true;
        }
    }

    /** Returns whether the copy is in sync and has caught up with its shard since its admission, or keeps failing to. */
    public boolean isSearchReady(Observation observed) {
        boolean indexed = observed.index() == null ? observed.stableSeqNo() < 0 : caughtUp;
        return role.inSync() && (indexed || failureCount >= MAX_UNREADY_FAILURE_COUNT);
    }

    public VoidRange getVoids() {
        return voids;
    }

    private boolean isRecovering(long indexedSeqNo) {
        return indexedSeqNo < admissionSeqNo;
    }

    /** Returns whether segments are being replaced, or will be without further operations. */
    public boolean isMerging(Index index) {
        return runningTasks.containsKey(Slot.REPLACE)
                || pull.sourceMerging
                || pull.hasListing()
                || (role.inSync() && index.needsMerge().test(getMergeLimit()));
    }

    /** Returns the end of the copy's own backlog: later operations await the primary's segments, or the end of recovery. */
    long getLastRequiredSeqNo(long indexedSeqNo, long stableSeqNo) {
        if (!role.inSync() || isRecovering(indexedSeqNo)) {
            return indexedSeqNo;
        }
        return isSelfSufficient() ? stableSeqNo : Math.max(indexedSeqNo, pull.listedSeqNo);
    }

    private void observeRole(Observation observed, IndexingPlan plan) {
        if (!role.inSync()) {
            admissionSeqNo = observed.stableSeqNo();
            caughtUp = false;
        }
        if (continueTakeover(observed, plan)) {
            return;
        }
        takeoverDeadlineNanos = OptionalLong.empty();
        if (role.equals(observed.role())) {
            return;
        }
        Index index = observed.index();
        boolean demoted =
                role.inSync() && role.sourceNode() == null && observed.role().sourceNode() != null;
        successorDeadlineNanos =
                demoted ? OptionalLong.of(observed.nowNanos() + PULL_TIMEOUT_NANOS) : OptionalLong.empty();
        successorSeqNo = demoted
                        && index != null
                        && voids.countOperations(index.sealedSeqNo(), index.indexedSeqNo()) > MIN_PULLED_OPERATIONS
                ? index.indexedSeqNo()
                : -1;
        role = observed.role();
        pull = new PullState();
    }

    /** Returns whether the copy has become the primary, and still expects segments from its predecessor that are worth waiting for. */
    private boolean continueTakeover(Observation observed, IndexingPlan plan) {
        Index index = observed.index();
        String predecessor = role.sourceNode();
        if (index == null
                || predecessor == null
                || !observed.role().replicaNodes().contains(predecessor)
                || observed.role().historyId() != role.historyId()
                || !isFollowing()
                || index.sealedSeqNo() < pull.resumeSeqNo) {
            return false;
        }
        observeVoids(observed, index);
        long unindexedCount = countUnindexed(observed, index);
        long deadlineNanos = takeoverDeadlineNanos.orElse(observed.nowNanos() + PULL_TIMEOUT_NANOS);
        if (observed.demand().viewSeqNo() != Demand.NONE || isSealRequested(observed, index)) {
            long waitNanos = MIN_TAKEOVER_WAIT_NANOS + TAKEOVER_NANOS_PER_OPERATION * unindexedCount;
            deadlineNanos = observed.nowNanos() + Math.min(deadlineNanos - observed.nowNanos(), waitNanos);
        }
        takeoverDeadlineNanos = OptionalLong.of(deadlineNanos);
        return unindexedCount > MIN_PULLED_OPERATIONS && isPending(takeoverDeadlineNanos, observed, plan);
    }

    private void observeVoids(Observation observed, Index index) {
        if (role.inSync() && !isRecovering(index.indexedSeqNo())) {
            voids = voids.observeStep(Math.max(lastStableSeqNo, index.indexedSeqNo()), observed.stableSeqNo());
        }
    }

    private void observeIndex(Observation observed, Index index) {
        observeVoids(observed, index);
        // One batch is being indexed while the next one fills, as on every other copy.
        caughtUp |= role.inSync()
                && !isRecovering(index.indexedSeqNo())
                && voids.countOperations(index.indexedSeqNo(), observed.stableSeqNo())
                        <= 2L * index.batchOperationCount();
        if (index.sealedSeqNo() >= observed.stableSeqNo()) {
            unsealedSinceNanos = OptionalLong.empty();
        } else if (unsealedSinceNanos.isEmpty() || isRemainderOfASeal(observed, index)) {
            unsealedSinceNanos = OptionalLong.of(observed.nowNanos());
        }
        lastSealedSeqNo = index.sealedSeqNo();
        lastGrowthNanos = observed.stableSeqNo() > lastStableSeqNo ? observed.nowNanos() : lastGrowthNanos;
        lastStableSeqNo = observed.stableSeqNo();
    }

    /** Voids count here, because a seal that stopped within them has not reached the older operations after them. */
    private boolean isRemainderOfASeal(Observation observed, Index index) {
        return index.sealedSeqNo() > lastSealedSeqNo
                && observed.stableSeqNo() - index.sealedSeqNo() < index.batchOperationCount();
    }

    private void planOpening(Observation observed, IndexingPlan plan) {
        Demand demand = observed.demand();
        if (observed.stableSeqNo() < 0
                && Math.min(demand.viewSeqNo(), demand.sealSeqNo()) >= 0
                && !demand.forceMerge()) {
            plan.wakeAtSeqNo(0);
        } else if (runningTasks.isEmpty()) {
            addTask(new Task.Open(), observed, plan);
        }
    }

    private void planReplacement(Observation observed, Index index, IndexingPlan plan) {
        if (index.fieldTypes() == FieldTypes.UNDECIDED) {
            plan.wakeAtTime(observed.nowNanos() + UNDECIDED_RETRY_NANOS);
        }
        if (pull.hasListing() && pull.listedSeqNo <= observed.stableSeqNo()) {
            addTask(new Task.Import(selectPullPriority(observed, index)), observed, plan);
        } else if (index.fieldTypes() == FieldTypes.DECIDABLE) {
            addTask(new Task.Reindex(), observed, plan);
        } else if (observed.demand().forceMerge()) {
            addTask(new Task.ForceMerge(), observed, plan);
        } else if (role.inSync() && index.needsMerge().test(getMergeLimit())) {
            addTask(new Task.Merge(getMergeLimit()), observed, plan);
        }
    }

    private void planExtension(Observation observed, Index index, IndexingPlan plan) {
        long viewSeqNo = Math.max(observed.demand().viewSeqNo(), index.minimumVisibleSeqNo());
        boolean viewDue = viewSeqNo > index.indexedSeqNo() && viewSeqNo <= observed.stableSeqNo();
        boolean keepsTail = keepsTail(observed, index);
        // The next view would otherwise wait for all operations of a refresh interval.
        boolean appendDue = viewDue || (keepsTail && countUnindexed(observed, index) >= getAppendStep(index));
        boolean takingOver = takeoverDeadlineNanos.isPresent();
        if (appendDue && !takingOver && (keepsTail || canAppend(observed, index))) {
            long limitSeqNo = observed.stableSeqNo() + index.batchOperationCount() / SMALL_BATCH_DIVISOR;
            addTask(new Task.Append(limitSeqNo), observed, plan);
            viewDue = false;
        }
        if (planSegmentForSuccessor(observed, index, plan)) {
            return;
        }
        long buildLimitSeqNo = isFollowing() ? pull.resumeSeqNo : Long.MAX_VALUE;
        // An import would wait for the end of a local merge.
        boolean importDelayed = runningTasks.containsKey(Slot.REPLACE) && !isImporting();
        if (index.sealedSeqNo() < buildLimitSeqNo) {
            planSealing(observed, index, viewDue, buildLimitSeqNo, plan);
        } else if (viewDue && importDelayed) {
            planSealing(observed, index, true, Long.MAX_VALUE, plan);
        } else if (!pull.hasListing() && !isImporting()) {
            planPull(observed, index, viewDue, plan);
        }
    }

    /** Returns whether this copy, as the old primary, is still writing a segment that the new one expects. */
    private boolean planSegmentForSuccessor(Observation observed, Index index, IndexingPlan plan) {
        if (!isPending(successorDeadlineNanos, observed, plan)) {
            successorDeadlineNanos = OptionalLong.empty();
            return false;
        }
        if (isSealing()) {
            return true;
        }
        if (index.sealedSeqNo() < Math.min(successorSeqNo, index.indexedSeqNo())) {
            addTask(new Task.SealTail(Priority.REQUESTED), observed, plan);
            return true;
        }
        plan.refusedNode = role.sourceNode();
        return false;
    }

    private boolean isSealing() {
        return runningTasks.containsKey(Slot.SEAL_TAIL) || runningTasks.get(Slot.EXTEND) instanceof Task.Seal;
    }

    /** Returns whether the copy is searched and builds its own segments, and its backlog is small enough to pass through the tail. */
    private boolean keepsTail(Observation observed, Index index) {
        return observed.demand().searched()
                && role.inSync()
                && role.sourceNode() == null
                && !isRecovering(index.sealedSeqNo())
                && countUnindexed(observed, index) <= index.batchOperationCount() / 2;
    }

    /**
     * A larger backlog is built faster in parallel. A replica's tail is discarded work, but a first search on it must not
     * depend on the primary's indexing.
     */
    private boolean canAppend(Observation observed, Index index) {
        int batchCount = index.batchOperationCount();
        int limit = Math.min(
                batchCount / 2, isFollowing() && !observed.demand().searched() ? MIN_PULLED_OPERATIONS : batchCount);
        return countUnindexed(observed, index) <= limit
                && countUnsealed(observed, index) <= batchCount
                && !index.tailTooLarge();
    }

    private void planSealing(Observation observed, Index index, boolean viewDue, long limitSeqNo, IndexingPlan plan) {
        if (index.sealedSeqNo() >= observed.stableSeqNo() || isSealing()) {
            return;
        }
        boolean requested = viewDue || isSealRequested(observed, index);
        Priority priority;
        if (isRecovering(index.sealedSeqNo()) && role.inSync()) {
            priority = requested ? Priority.REQUESTED_RECOVERY : Priority.RECOVERY;
        } else if (requested) {
            priority = role.inSync() ? Priority.REQUESTED : Priority.REQUESTED_RECOVERY;
        } else if (role.inSync() && (isFollowing() || (isSelfSufficient() && isSealDue(observed, index, plan)))) {
            priority = Priority.BACKGROUND;
        } else {
            return;
        }
        boolean parallel =
                !priority.isRecovery() && (requested || observed.demand().searched());
        boolean sealsTail = keepsTail(observed, index) && index.indexedSeqNo() > index.sealedSeqNo();
        addTask(
                sealsTail ? new Task.SealTail(priority) : new Task.Seal(limitSeqNo, priority, parallel),
                observed,
                plan);
    }

    private boolean isSealDue(Observation observed, Index index, IndexingPlan plan) {
        long tailCount = voids.countOperations(index.sealedSeqNo(), index.indexedSeqNo());
        return countUnsealed(observed, index) >= index.batchOperationCount()
                || index.tailTooLarge()
                || (Math.max(SMALL_BATCH_DIVISOR * tailCount, 2 * countUnsealed(observed, index))
                                >= index.batchOperationCount()
                        && !isPending(OptionalLong.of(lastGrowthNanos + FINISHED_TAIL_NANOS), observed, plan))
                || !isPending(OptionalLong.of(unsealedSinceNanos.orElseThrow() + delayNanos), observed, plan);
    }

    private static boolean isSealRequested(Observation observed, Index index) {
        long sealSeqNo = observed.demand().sealSeqNo();
        return sealSeqNo > index.sealedSeqNo() && sealSeqNo <= observed.stableSeqNo();
    }

    /** The copies of a returning node pull a few at a time, and after the node has replayed its operations. */
    private Priority selectPullPriority(Observation observed, Index index) {
        boolean requested = observed.demand().viewSeqNo() != Demand.NONE || isSealRequested(observed, index);
        return isRecovering(index.indexedSeqNo()) && !requested ? Priority.RECOVERY : Priority.REQUESTED;
    }

    /** A request replaces a pending one only if it is more urgent. */
    private void planPull(Observation observed, Index index, boolean viewDue, IndexingPlan plan) {
        Priority priority = selectPullPriority(observed, index);
        if (!observed.hasThread().test(priority)) {
            plan.blockedPriorities.add(priority);
            return;
        }
        long requiredSeqNo = index.minimumVisibleSeqNo();
        long timeoutNanos = viewDue ? SEARCH_PULL_TIMEOUT_NANOS : PULL_TIMEOUT_NANOS;
        if (takeoverDeadlineNanos.isPresent()) {
            // The pending request suffices, and the old primary builds nothing beyond its tail.
            timeoutNanos = PULL_TIMEOUT_NANOS + maxDelayNanos;
        } else if (viewDue || isSealRequested(observed, index) || index.tailTooLarge()) {
            requiredSeqNo = observed.stableSeqNo();
        } else if (isRecovering(index.sealedSeqNo())) {
            // The primary's present segments suffice, as they do for every other replica.
            requiredSeqNo = Math.max(requiredSeqNo, index.sealedSeqNo());
        } else if (countUnsealed(observed, index) >= 2L * index.batchOperationCount()) {
            requiredSeqNo = Math.max(requiredSeqNo, index.sealedSeqNo() + 1);
        } else if (observed.stableSeqNo() > index.sealedSeqNo()
                || pull.sourceMerging
                || (pull.knownVersion.isEmpty() && index.needsMerge().test(Long.MAX_VALUE))) {
            timeoutNanos += maxDelayNanos;
        } else {
            return;
        }
        long deadlineNanos = observed.nowNanos() + timeoutNanos;
        if (pull.requestId == 0 || deadlineNanos - pull.requestDeadlineNanos < 0) {
            pull.requestId = ++lastRequestId;
            pull.requestDeadlineNanos = deadlineNanos;
            pull.forSearch = viewDue;
            plan.pull = new IndexingPlan.Pull(
                    pull.requestId,
                    Objects.requireNonNull(role.sourceNode()),
                    new ListingRequest(index.sealedSeqNo(), requiredSeqNo, pull.knownVersion),
                    timeoutNanos);
        }
    }

    /** The first unsealed operation starts the delay. After it, only large steps and awaited numbers matter. */
    private void watchCheckpoint(Observation observed, Index index, IndexingPlan plan) {
        long stableSeqNo = observed.stableSeqNo();
        int step = stableSeqNo > index.sealedSeqNo() ? index.batchOperationCount() / SMALL_BATCH_DIVISOR : 1;
        plan.wakeAtSeqNo(stableSeqNo + Math.max(1, step));
        long appendSeqNo = stableSeqNo + getAppendStep(index) - countUnindexed(observed, index);
        if (appendSeqNo > stableSeqNo && keepsTail(observed, index)) {
            plan.wakeAtSeqNo(appendSeqNo);
        }
        Demand demand = observed.demand();
        for (long seqNo : new long[] {
            demand.viewSeqNo(), demand.sealSeqNo(), pull.listedSeqNo, index.minimumVisibleSeqNo(), index.indexedSeqNo()
        }) {
            if (seqNo > stableSeqNo) {
                plan.wakeAtSeqNo(seqNo);
            }
        }
    }

    private static int getAppendStep(Index index) {
        return Math.max(1, index.batchOperationCount() / APPEND_STEP_DIVISOR);
    }

    private long countUnindexed(Observation observed, Index index) {
        return voids.countOperations(index.indexedSeqNo(), observed.stableSeqNo());
    }

    private long countUnsealed(Observation observed, Index index) {
        return voids.countOperations(index.sealedSeqNo(), observed.stableSeqNo());
    }

    private boolean isFollowing() {
        return role.sourceNode() != null && pull.retryNanos.isEmpty();
    }

    /** Returns whether the copy seals even without a caller. */
    private boolean isSelfSufficient() {
        return role.sourceNode() == null || pull.sourceFailed;
    }

    private boolean isImporting() {
        return runningTasks.get(Slot.REPLACE) instanceof Task.Import;
    }

    private long getMergeLimit() {
        return role.sourceNode() == null || pull.keepsFailing() ? Long.MAX_VALUE : pull.privateSeqNo;
    }

    private void addTask(Task task, Observation observed, IndexingPlan plan) {
        if (runningTasks.containsKey(task.getSlot())) {
            return;
        }
        if (observed.hasThread().test(task.getPriority())) {
            runningTasks.put(task.getSlot(), task);
            plan.tasks.add(task);
        } else {
            plan.blockedPriorities.add(task.getPriority());
        }
    }

    private void delayTasks(long nowNanos, int exponent) {
        long nanos = nowNanos + (MIN_BACKOFF_NANOS << exponent);
        if (retryNanos.isEmpty() || nanos - retryNanos.getAsLong() > 0) {
            retryNanos = OptionalLong.of(nanos);
        }
    }

    /** Returns whether {@code nanos} is a future time, and if so, has the copy planned again then. */
    private static boolean isPending(OptionalLong nanos, Observation observed, IndexingPlan plan) {
        boolean pending = nanos.isPresent() && nanos.getAsLong() - observed.nowNanos() > 0;
        if (pending) {
            plan.wakeAtTime(nanos.getAsLong());
        }
        return pending;
    }
}
