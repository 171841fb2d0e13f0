package io.seqstore.node.indexing.plan;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.node.indexing.plan.Observation.Demand;
import io.seqstore.node.indexing.plan.Observation.FieldTypes;
import io.seqstore.node.indexing.plan.Observation.Role;
import io.seqstore.search.index.ImportPlan;
import io.seqstore.search.index.SegmentFile;
import io.seqstore.search.index.SegmentListing;
import io.seqstore.search.index.segment.SegmentInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Runs the production planner and import plans on an index that consists only of ranges. It plans only on the events on
 * which a node does, so a missing wake-up leaves work undone.
 */
final class SimulatedCopy {
    static final int MERGE_INPUT_COUNT = 4;

    private record PendingListing(
            ListingRequest request, Set<String> knownNames, Consumer<SegmentListing> response, Runnable refusal) {}

    final String name;
    List<SegmentInfo> segments = new ArrayList<>();
    long sealedSeqNo = -1;
    long indexedSeqNo = -1;
    long committedSeqNo = -1;
    boolean searchReady;
    boolean merging;
    boolean inSync;
    long segmentWriteNanos;

    // Totals over all restarts.
    long parsedCount;
    long mergedCount;
    long planCount;
    long pullCount;
    long longestViewWaitNanos;
    final List<SegmentInfo> fetchedSegments = new ArrayList<>();

    /** The time at which each waiter arrived, by its sequence number. */
    final TreeMap<Long, Long> viewWaiters = new TreeMap<>();

    final TreeMap<Long, Long> flushWaiters = new TreeMap<>();

    private final SimulatedShard shard;
    private final Map<String, PendingListing> pendingListings = new LinkedHashMap<>();
    private final Set<Task.Slot> busySlots = EnumSet.noneOf(Task.Slot.class);
    private IndexingPlanner planner = SimulatedShard.createPlanner();
    private ThreadSlots<SimulatedCopy> slots = new ThreadSlots<>(1);
    private Role role = Role.OUT_OF_SYNC;
    private List<SegmentInfo> committedSegments = List.of();
    private SimulatedCopy listingSource;
    private SegmentListing listing;
    private long stableSeqNo = -1;
    private long version;
    private long committedVersion;
    private long wakeSeqNo;
    private Long timerNanos;
    private long lastSearchNanos;
    private boolean open;
    private boolean lost;

    // The first changes when the process restarts, and the second when the index closes.
    private int incarnation;
    private int openingCount;

    SimulatedCopy(SimulatedShard shard, String name) {
        this.shard = shard;
        this.name = name;
        lastSearchNanos = shard.getNowNanos() - SECONDS.toNanos(5);
    }

    void advanceCheckpoint(long seqNo) {
        if (inSync && seqNo > stableSeqNo) {
            stableSeqNo = seqNo;
            if (seqNo >= wakeSeqNo) {
                runPlan();
            }
        }
    }

    /** An admission follows the catch-up. */
    void setInSync(boolean admitted) {
        inSync = admitted;
        stableSeqNo = admitted ? shard.stableSeqNo : stableSeqNo;
        observeMetadata();
    }

    void observeMetadata() {
        boolean isPrimary = equals(shard.primary);
        Set<String> replicaNodes = shard.copies.stream()
                .filter(copy -> isPrimary && copy.inSync && !equals(copy))
                .map(copy -> copy.name)
                .collect(Collectors.toSet());
        role = inSync ? new Role(true, isPrimary ? null : shard.primary.name, 1, replicaNodes) : Role.OUT_OF_SYNC;
        runPlan();
    }

    void setRecoveryPaused(boolean paused) {
        slots.setRecoveryPaused(paused);
        if (slots.pollUnblockedCopy() != null) {
            runPlan();
        }
    }

    void requestView(boolean searching) {
        lastSearchNanos = searching ? shard.getNowNanos() : lastSearchNanos;
        viewWaiters.putIfAbsent(shard.stableSeqNo, shard.getNowNanos());
        runPlan();
    }

    void requestFlush() {
        flushWaiters.putIfAbsent(stableSeqNo, shard.getNowNanos());
        runPlan();
    }

    /** The copy is out of sync afterwards. */
    void restartNode(boolean emptyDisk) {
        incarnation++;
        closeIndex();
        busySlots.clear();
        timerNanos = null;
        slots = new ThreadSlots<>(1);
        if (emptyDisk) {
            discardFiles();
            stableSeqNo = -1;
        }
        lost &= !emptyDisk;
        planner = SimulatedShard.createPlanner();
        setInSync(false);
    }

    void corruptIndex() {
        if (open) {
            closeIndex();
            discardFiles();
            planner.recordIndexFailure(shard.getNowNanos());
            runPlan();
        }
    }

    Set<String> getFileNames() {
        return segments.stream().map(SegmentInfo::fileName).collect(Collectors.toSet());
    }

    boolean needsMerge(long limitSeqNo) {
        return !selectMerge(limitSeqNo).isEmpty();
    }

    private void discardFiles() {
        lost = true;
        committedSegments = List.of();
        committedSeqNo = -1;
    }

    private void closeIndex() {
        open = false;
        openingCount++;
        viewWaiters.clear();
        flushWaiters.clear();
        pendingListings.clear();
    }

    private void runPlan() {
        planCount++;
        answerCallers();
        Observation observed = observeState();
        IndexingPlan plan = planner.createPlan(observed);
        plan.getTasks().forEach(this::startTask);
        if (plan.getPull() != null) {
            startPull(plan.getPull());
        }
        PendingListing refused = pendingListings.remove(plan.getRefusedNode());
        if (refused != null) {
            refused.refusal.run();
        }
        slots.setBlockedPriorities(this, plan.getBlockedPriorities());
        wakeSeqNo = plan.getWakeSeqNo();
        assertThat(wakeSeqNo).isGreaterThan(stableSeqNo);
        plan.getWakeNanos().ifPresent(this::scheduleTimer);
        searchReady = planner.isSearchReady(observed);
        merging = open && planner.isMerging(observed.index());
    }

    private void scheduleTimer(long nanos) {
        assertThat(nanos - shard.getNowNanos()).isPositive();
        if (timerNanos == null || nanos - timerNanos < 0) {
            timerNanos = nanos;
            shard.scheduleEvent(nanos - shard.getNowNanos(), () -> {
                if (Objects.equals(timerNanos, nanos)) {
                    timerNanos = null;
                    runPlan();
                }
            });
        }
    }

    private void answerCallers() {
        if (!open) {
            return;
        }
        Map<Long, Long> served = viewWaiters.headMap(indexedSeqNo, true);
        served.values()
                .forEach(nanos -> longestViewWaitNanos = Math.max(longestViewWaitNanos, shard.getNowNanos() - nanos));
        served.clear();
        flushWaiters.headMap(committedSeqNo, true).clear();
        pendingListings.values().removeIf(pending -> {
            boolean answered = inSync && pending.request.isAnsweredBy(sealedSeqNo, version);
            if (answered) {
                List<SegmentListing.Entry> entries = segments.stream()
                        .filter(segment -> !pending.knownNames.contains(segment.fileName()))
                        .map(segment -> new SegmentListing.Entry(new SegmentFile(segment, 0), null))
                        .toList();
                pending.response.accept(
                        new SegmentListing(version, sealedSeqNo, -1, needsMerge(Long.MAX_VALUE), 0, entries));
            }
            return answered;
        });
    }

    private Observation observeState() {
        long sealSeqNo = Objects.requireNonNullElse(flushWaiters.higherKey(open ? sealedSeqNo : -1), Demand.NONE);
        for (PendingListing pending : pendingListings.values()) {
            if (!open || pending.request.requiredSeqNo() > sealedSeqNo) {
                sealSeqNo = Math.min(sealSeqNo, pending.request.requiredSeqNo());
            }
        }
        Demand demand = new Demand(
                viewWaiters.isEmpty() ? Demand.NONE : viewWaiters.firstKey(),
                sealSeqNo,
                false,
                shard.getNowNanos() - lastSearchNanos < SECONDS.toNanos(5));
        Observation.Index index = new Observation.Index(
                sealedSeqNo,
                indexedSeqNo,
                -1,
                SimulatedShard.BATCH_OPERATION_COUNT,
                version != committedVersion,
                this::needsMerge,
                FieldTypes.SETTLED,
                false);
        return new Observation(shard.getNowNanos(), stableSeqNo, role, open ? index : null, demand, slots::hasThread);
    }

    private void startPull(IndexingPlan.Pull pull) {
        pullCount++;
        SimulatedCopy source = shard.copies.stream()
                .filter(copy -> copy.name.equals(pull.nodeName()))
                .findAny()
                .orElseThrow();
        IndexingPlanner requester = planner;
        boolean[] finished = {false};
        Consumer<Runnable> finish = event -> {
            if (!finished[0] && requester.equals(planner)) {
                finished[0] = true;
                event.run();
                runPlan();
            }
        };
        Runnable fail = () -> finish.accept(() -> planner.recordListingFailure(pull.id(), shard.getNowNanos()));
        shard.scheduleEvent(pull.timeoutNanos(), fail);
        PendingListing pending = new PendingListing(
                pull.request(),
                getFileNames(),
                response -> shard.sendMessage(() -> finish.accept(() -> {
                    if (planner.recordListing(
                            pull.id(), response.maxSeqNo(), response.version(), response.mergePending())) {
                        listing = response;
                        listingSource = source;
                    }
                })),
                () -> shard.sendMessage(fail));
        shard.sendMessage(() -> {
            source.pendingListings.put(name, pending);
            source.runPlan();
        });
    }

    private void startTask(Task task) {
        assertThat(busySlots.add(task.getSlot()))
                .as("the slot of %s is free", task)
                .isTrue();
        assertThat(open).isNotEqualTo(task instanceof Task.Open);
        slots.acquireThread(task.getPriority());
        long toSeqNo = switch (task) {
            case Task.Append append -> append.selectLastSeqNo(stableSeqNo);
            case Task.Seal seal ->
                Math.min(
                        Math.min(stableSeqNo, seal.limitSeqNo()),
                        indexedSeqNo + SimulatedShard.BATCH_OPERATION_COUNT * 14 / 10);
            case Task.SealTail _ -> stableSeqNo;
            default -> sealedSeqNo;
        };
        assertThat(busySlots.contains(Task.Slot.SEAL_TAIL) && task instanceof Task.Seal)
                .as("a second seal would occupy a thread while it waits for the first")
                .isFalse();
        Runnable effect = prepareEffect(task, toSeqNo);
        int startIncarnation = incarnation;
        int startOpeningCount = openingCount;
        long durationNanos = MICROSECONDS.toNanos(10 * Math.max(0, toSeqNo - indexedSeqNo))
                + (task instanceof Task.Seal || task instanceof Task.SealTail ? segmentWriteNanos : 0)
                + MILLISECONDS.toNanos(1 + shard.random.nextInt(task.getSlot() == Task.Slot.REPLACE ? 100 : 10));
        shard.scheduleEvent(durationNanos, () -> {
            if (incarnation == startIncarnation) {
                busySlots.remove(task.getSlot());
                slots.releaseThread(task.getPriority());
                boolean unavailable =
                        !(task instanceof Task.Import) && shard.random.nextInt(100) < shard.taskFailurePercent;
                if (openingCount != startOpeningCount || unavailable) {
                    planner.recordFailure(task, shard.getNowNanos());
                } else {
                    effect.run();
                    planner.recordCompletion(task);
                    assertSegmentsCoverTheSealedOperations();
                }
                runPlan();
            }
        });
    }

    private Runnable prepareEffect(Task task, long toSeqNo) {
        List<SegmentInfo> startSegments = List.copyOf(segments);
        long startVersion = version;
        return switch (task) {
            case Task.Open _ -> this::openIndex;
            case Task.Append _ -> () -> parseOperations(toSeqNo);
            case Task.Seal _, Task.SealTail _ -> {
                assertThat(toSeqNo).isGreaterThan(sealedSeqNo);
                yield () -> sealOperations(toSeqNo);
            }
            case Task.Merge merge -> {
                List<SegmentInfo> inputs = selectMerge(merge.limitSeqNo());
                yield () -> {
                    SegmentInfo merged = createSegment(
                            inputs.getFirst().firstSeqNo(), inputs.getLast().lastSeqNo());
                    mergedCount += merged.documentCount();
                    addSegment(merged);
                };
            }
            case Task.Import _ -> {
                SegmentListing imported = listing;
                assertThat(imported.maxSeqNo()).isLessThanOrEqualTo(stableSeqNo);
                yield () -> importSegments(imported);
            }
            case Task.Commit _ ->
                () -> {
                    committedSegments = startSegments;
                    committedSeqNo = toSeqNo;
                    committedVersion = startVersion;
                };
            case Task.ForceMerge _, Task.Reindex _ -> throw new AssertionError("nothing requested " + task);
        };
    }

    private void openIndex() {
        open = true;
        segments = new ArrayList<>(committedSegments);
        sealedSeqNo = committedSeqNo;
        indexedSeqNo = committedSeqNo;
        version = shard.random.nextLong();
        committedVersion = version;
        if (lost && committedSeqNo < 0) {
            planner.recordLostIndex(stableSeqNo);
        }
        lost = false;
    }

    private void parseOperations(long toSeqNo) {
        assertThat(toSeqNo).isLessThanOrEqualTo(stableSeqNo);
        parsedCount += Math.max(0, toSeqNo - indexedSeqNo);
        indexedSeqNo = Math.max(indexedSeqNo, toSeqNo);
    }

    private void sealOperations(long toSeqNo) {
        if (toSeqNo > sealedSeqNo) {
            parseOperations(toSeqNo);
            addSegment(createSegment(sealedSeqNo + 1, toSeqNo));
            sealedSeqNo = toSeqNo;
        }
    }

    private void importSegments(SegmentListing imported) {
        if (imported.maxSeqNo() < sealedSeqNo) {
            planner.recordImport(-1, -1);
            return;
        }
        ImportPlan plan = ImportPlan.create(
                segments, sealedSeqNo, imported, segment -> !getFileNames().contains(segment.fileName()));
        boolean sourceFailed = !listingSource.open || shard.random.nextInt(100) < shard.messageLossPercent;
        if (!plan.steps().stream()
                .allMatch(step -> !sourceFailed
                        && listingSource.getFileNames().contains(step.narrowed().fileName()))) {
            planner.recordImportFailure(sourceFailed, shard.getNowNanos());
            return;
        }
        for (ImportPlan.Step step : plan.steps()) {
            fetchedSegments.add(step.entry().file().info());
            addSegment(step.narrowed());
        }
        if (plan.resumeSeqNo() < 0) {
            sealedSeqNo = imported.maxSeqNo();
            indexedSeqNo = Math.max(indexedSeqNo, sealedSeqNo);
        }
        planner.recordImport(plan.resumeSeqNo(), plan.privateSeqNo());
    }

    private SegmentInfo createSegment(long firstSeqNo, long lastSeqNo) {
        return new SegmentInfo(
                name + "-" + shard.random.nextLong(), (int) (lastSeqNo - firstSeqNo + 1), firstSeqNo, lastSeqNo);
    }

    private void addSegment(SegmentInfo added) {
        segments.removeIf(
                segment -> segment.firstSeqNo() >= added.firstSeqNo() && segment.lastSeqNo() <= added.lastSeqNo());
        segments.add(added);
        segments.sort(Comparator.comparingLong(SegmentInfo::firstSeqNo));
        version++;
    }

    /** Returns the first run of segments that is at least twice as large as its largest. */
    private List<SegmentInfo> selectMerge(long limitSeqNo) {
        for (int end = MERGE_INPUT_COUNT;
                end <= segments.size() && segments.get(end - 1).lastSeqNo() <= limitSeqNo;
                end++) {
            List<SegmentInfo> inputs = List.copyOf(segments.subList(end - MERGE_INPUT_COUNT, end));
            var counts = inputs.stream().mapToInt(SegmentInfo::documentCount).summaryStatistics();
            if (counts.getSum() >= 2L * counts.getMax()) {
                return inputs;
            }
        }
        return List.of();
    }

    private void assertSegmentsCoverTheSealedOperations() {
        long nextSeqNo = 0;
        for (SegmentInfo segment : segments) {
            assertThat(segment.firstSeqNo()).isEqualTo(nextSeqNo);
            nextSeqNo = segment.lastSeqNo() + 1;
        }
        assertThat(nextSeqNo).isEqualTo(sealedSeqNo + 1);
    }
}
