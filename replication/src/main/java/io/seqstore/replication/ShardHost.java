package io.seqstore.replication;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.replication.copy.CopyContext;
import io.seqstore.replication.copy.HostContext;
import io.seqstore.replication.copy.ReadQueue;
import io.seqstore.replication.copy.Timeouts;
import io.seqstore.replication.health.HealthVerdict;
import io.seqstore.replication.log.CopyLog;
import io.seqstore.replication.message.ShardMessage;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.replication.port.Callback;
import io.seqstore.replication.port.CopyStatus;
import io.seqstore.replication.port.CopyStore;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.replication.port.HostConfig;
import io.seqstore.replication.port.HostPorts;
import io.seqstore.replication.port.StoredOperation;
import io.seqstore.replication.primary.PrimaryRole;
import io.seqstore.replication.retry.AttemptResult;
import io.seqstore.replication.retry.WriteAttempt;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entry point of the replication protocol: the copies that one event loop of a node owns.
 *
 * <p>A host is deterministic and single-threaded. Its driver calls {@link #advanceTime}, reports any number of events, then calls
 * {@link #flush}, which does their combined work: one acknowledgment, checkpoint and barrier per copy. Create it after the node has
 * registered its incarnation; it opens nothing until it has metadata that includes the registration.
 */
public final class ShardHost {
    /** The interval of ticks while a timeout is running. */
    public static final long TICK_MILLIS = 25;

    /** The interval of ticks without one. The host takes a longer gap for a pause of the process. */
    public static final long MAX_TICK_INTERVAL_MILLIS = 250;

    /** Unsettled copies are visited this often, without any message, to end retention windows and retry file operations. */
    private static final long SWEEP_MILLIS = 1_000;

    /** All copies are visited this often, and whenever the verdict on the links changes. */
    private static final long FULL_SWEEP_MILLIS = 30_000;

    private final HostContext context;
    private final HostConfig config;
    private final Map<ShardId, LocalShard> shards = new LinkedHashMap<>();
    private final ShardQueue shardsToFlush = new ShardQueue(ShardQueue.Kind.FLUSH);

    // Every event adds its shard to these three. It leaves one when a visit finds nothing to wait for.
    private final ShardQueue syncingShards = new ShardQueue(ShardQueue.Kind.SYNC);
    private final ShardQueue activeShards = new ShardQueue(ShardQueue.Kind.PROBE);
    private final ShardQueue unsettledShards = new ShardQueue(ShardQueue.Kind.SWEEP);

    /** It also holds shards that have ceased to be busy since the last tick. */
    private final ShardQueue busyShards = new ShardQueue(ShardQueue.Kind.TICK);

    private final DetachedCopyCleaner detachedCopyCleaner;
    private final LazyStateWriter stateWriter = new LazyStateWriter();
    private boolean started;
    private int busyShardCount;
    private long busyTickMillis = Long.MAX_VALUE;
    private long lastTickMillis;
    private long nextSweepMillis;
    private long nextFullSweepMillis;

    /** The monotonic clock less the host's time, which omits pauses. */
    private long clockOffsetMillis;

    private @Nullable Exception logFailure;
    private @Nullable Runnable shutdownCallback;

    public ShardHost(HostConfig config, HostPorts ports) {
        this.config = config;
        context = new HostContext(config, ports);
        detachedCopyCleaner = new DetachedCopyCleaner(context, this::confirmLocalCopy);
        advanceTime();
    }

    /** Opens, creates and deletes copies, and changes their roles. Metadata older than the last is ignored. */
    public void applyMetadata(ClusterMetadata metadata) {
        NodeMetadata ownNode = metadata.findNode(config.nodeName());
        if (metadata.getVersion() <= context.getMetadata().getVersion()
                || ownNode == null
                || ownNode.incarnation() < config.incarnation()) {
            return;
        }
        if (!started) {
            started = true;
            new TreeMap<ShardId, CopyStore>(context.getPorts().storage().getRecoveredCopies()).forEach(this::addShard);
            context.getPorts().storage().getUnrecoveredShards().forEach(shardId -> addShard(shardId, null));
        }
        metadata.getShardsOfNode(config.nodeName()).forEach(this::addAssignedShard);
        // A new LocalShard has read the previous metadata.
        context.setMetadata(metadata);
        shards.values().forEach(LocalShard::applyMetadata);
        updateCatchUpWeight();
        completeShutdownIfReady();
    }

    /** As {@link #applyMetadata(ClusterMetadata)}, but visits only the shards that {@code delta}, which leads to {@code metadata}, affects. */
    public void applyMetadata(ClusterMetadata metadata, MetadataDelta delta) {
        ClusterMetadata previous = context.getMetadata();
        if (!started
                || delta.baseVersion() != previous.getVersion()
                || !delta.changedNodes().isEmpty()
                || !delta.deletedNodes().isEmpty()) {
            applyMetadata(metadata);
            return;
        }
        Set<ShardId> shardIds = new LinkedHashSet<>();
        for (ShardMetadata shard : delta.changedShards()) {
            addAssignedShard(shard);
            shardIds.add(shard.shardId());
        }
        delta.changedIndices().forEach(index -> shardIds.addAll(index.getShardIds()));
        delta.deletedIndexIds().stream()
                .map(previous::findIndex)
                .filter(Objects::nonNull)
                .forEach(index -> shardIds.addAll(index.getShardIds()));
        context.setMetadata(metadata);
        List<LocalShard> affected =
                shardIds.stream().map(shards::get).filter(Objects::nonNull).toList();
        if (!affected.isEmpty()) {
            affected.forEach(LocalShard::applyMetadata);
            // Only such a copy raises the weight. The next sweep lowers it.
            if (delta.changedShards().stream().anyMatch(this::needsCatchUp)) {
                updateCatchUpWeight();
            }
            completeShutdownIfReady();
        }
    }

    /** Handles a message from the host of the same shard on {@code senderNode}. */
    public void onMessage(String senderNode, ShardMessage message) {
        if (message.payload() instanceof ToReplica.BarrierDenied denied
                && message.replicaIncarnation() == config.incarnation()
                && detachedCopyCleaner.onBarrierDenied(denied.barrierId())) {
            return;
        }
        LocalShard shard = shards.get(message.shardId());
        if (shard != null) {
            shard.onMessage(senderNode, message);
        }
    }

    /** Reports that a connection to {@code nodeName} was refused or broke. Closing an idle connection is no such event. */
    public void onPeerDisconnected(String nodeName) {
        forEachPrimary(primary -> primary.onPeerDisconnected(nodeName));
    }

    /** Reports that {@code nodeName} may be unreachable, which an idle primary would not notice. */
    public void onPeerSilent(String nodeName) {
        forEachPrimary(primary -> primary.onPeerSilent(nodeName));
    }

    /** Reports that the node's WAL is fsynced through {@code position}. */
    public void onLogDurable(long position) {
        syncingShards.removeIf(shard -> {
            OpenCopy copy = shard.findOpenCopy();
            CopyLog log = copy == null ? null : copy.getContext().getLog();
            if (log != null && log.onLogDurable(position)) {
                scheduleFlush(shard);
            }
            return !shardsToFlush.contains(shard) && (log == null || !log.hasPendingSync());
        });
    }

    /** Reports how long one group commit of the node's WAL took, and the total garbage collection pauses of the process. */
    public void onLogSynced(long durationMillis, long totalPauseMillis) {
        context.getSyncHistory().recordLocalSync(durationMillis, totalPauseMillis, context.getNowMillis());
    }

    public void setHealthVerdict(HealthVerdict verdict) {
        if (verdict.changesLinksOf(context.getHealthVerdict())) {
            nextFullSweepMillis = 0;
        }
        context.setHealthVerdict(verdict);
    }

    /** Sets the nodes with which this one lacks a route in either direction. No copy catches up across such a link. */
    public void setUnreachableNodes(Set<String> nodeNames) {
        context.setUnreachableNodes(nodeNames);
    }

    /**
     * Returns the nodes with a copy that lagged or did not answer since the last call, and those of the replicas with which such a
     * copy is compared. The driver measures their links.
     */
    public Set<String> drainLaggingNodes() {
        return context.drainLaggingNodes();
    }

    /** Fails every copy, until the process restarts, after a failed write or fsync of the WAL. */
    public void onLogFailure(Exception cause) {
        logFailure = cause;
        shards.values().forEach(shard -> shard.failCopy(cause));
    }

    /** Fails one copy. If a {@link CorruptDataException} is among the causes, the copy is rebuilt from a primary. */
    public void failCopy(ShardId shardId, Exception cause) {
        LocalShard shard = shards.get(shardId);
        if (shard != null) {
            shard.failCopy(cause);
        }
    }

    /** Reads the clock. It precedes each series of events. */
    public void advanceTime() {
        context.advanceTime();
        clockOffsetMillis = context.getPorts().clock().getMonotonicMillis() - context.getNowMillis();
    }

    /** Returns the time of the monotonic clock at which {@link #tick} is due. Each flush can change it. */
    public long getNextTickMillis() {
        long millis = Math.min(lastTickMillis + MAX_TICK_INTERVAL_MILLIS, stateWriter.getDeadlineMillis());
        if (!activeShards.isEmpty()) {
            millis = Math.min(
                    millis, (lastTickMillis / Timeouts.PROBE_INTERVAL_MILLIS + 1) * Timeouts.PROBE_INTERVAL_MILLIS);
        }
        return Math.min(millis, busyTickMillis) + clockOffsetMillis;
    }

    /** Checks the timeouts of the copies that have any. An early call is harmless. */
    public void tick() {
        long nowMillis = context.getNowMillis();
        boolean probesDue =
                nowMillis / Timeouts.PROBE_INTERVAL_MILLIS > lastTickMillis / Timeouts.PROBE_INTERVAL_MILLIS;
        lastTickMillis = nowMillis;
        busyTickMillis = Long.MAX_VALUE;
        if (probesDue) {
            activeShards.removeIf(shard -> !shardsToFlush.contains(shard) && shard.isIdle());
        }
        busyShards.removeIf(shard -> !shard.isBusy());
        (probesDue ? activeShards : busyShards).forEach(shard -> shard.runOnOpenCopy(OpenCopy::tick));
        if (nowMillis >= nextSweepMillis) {
            sweepShards(nowMillis);
            updateCatchUpWeight();
        } else if (context.getReplayTracker().isAnyReplayActive(nowMillis)) {
            updateCatchUpWeight();
        }
    }

    /** Acts on all events since the last flush. */
    public void flush() {
        flushScheduledShards();
        stateWriter.writeStatesIfDue(context.getNowMillis());
        flushScheduledShards();
        long nowMillis = context.getNowMillis();
        boolean busy = busyShardCount > 0 || context.getReplayTracker().isAnyReplayActive(nowMillis);
        busyTickMillis = busy ? Math.min(busyTickMillis, nowMillis + TICK_MILLIS) : Long.MAX_VALUE;
    }

    /** Executes one attempt of a write if this node has the primary of the attempt's term. The callback runs once. */
    public void write(ShardId shardId, WriteRequest request, WriteAttempt attempt, Consumer<AttemptResult> callback) {
        OpenCopy copy = activateCopy(shardId);
        PrimaryRole primary =
                copy == null || copy.getContext().getLog().getTerm() != attempt.term() ? null : copy.findPrimaryRole();
        if (primary == null) {
            callback.accept(new AttemptResult.Rejected(StoreException.ofUnavailableShard("node " + config.nodeName()
                    + " is not the primary of shard " + shardId + " in term " + attempt.term())));
        } else {
            primary.enqueueWrite(request, attempt, callback);
        }
    }

    /** Reads a document from the local copy, linearizably. The result is empty if it does not exist. */
    public void get(ShardId shardId, String id, Callback<Optional<StoredOperation>> callback) {
        enqueueRead(shardId, callback, reads -> reads.addGet(id, callback));
    }

    /** As {@link #get}, but leaves it to the caller to read the operation, which is in stable history by then. */
    public void getVersion(ShardId shardId, String id, Callback<Optional<DocumentVersion>> callback) {
        enqueueRead(shardId, callback, reads -> reads.addLookup(id, version -> version, callback));
    }

    /**
     * Returns a sequence number that covers every write acknowledged before this call, once the local copy's global
     * checkpoint has reached it.
     */
    public void passReadBarrier(ShardId shardId, Callback<Long> callback) {
        enqueueRead(shardId, callback, reads -> reads.addBarrier(callback));
    }

    /**
     * Runs {@code callback} once stopping this node stalls no shard that could carry on without it. Handoffs and removals
     * begin when the metadata marks the node as stopping.
     */
    public void beginShutdown(Runnable callback) {
        shutdownCallback = callback;
        completeShutdownIfReady();
    }

    /** Returns the status of an open or failed copy. */
    public @Nullable CopyStatus getStatus(ShardId shardId) {
        LocalShard shard = shards.get(shardId);
        return shard == null ? null : shard.getStatus();
    }

    public List<CopyStatus> getStatuses() {
        return shards.values().stream()
                .map(LocalShard::getStatus)
                .filter(Objects::nonNull)
                .toList();
    }

    private void forEachPrimary(Consumer<PrimaryRole> action) {
        for (LocalShard shard : shards.values()) {
            shard.runOnOpenCopy(copy -> {
                PrimaryRole primary = copy.findPrimaryRole();
                if (primary != null) {
                    action.accept(primary);
                }
            });
        }
    }

    private void flushScheduledShards() {
        for (LocalShard shard = shardsToFlush.poll(); shard != null; shard = shardsToFlush.poll()) {
            if (logFailure != null) {
                shard.failCopy(logFailure);
            }
            shard.flush();
            stateWriter.inspectShard(shard, context.getNowMillis());
            busyShardCount += shard.updateBusyState();
            if (shard.isBusy()) {
                busyShards.add(shard);
            }
            if (shard.isDeleted()) {
                shards.remove(shard.getShardId(), shard);
            }
        }
    }

    private boolean needsCatchUp(ShardMetadata shard) {
        return shard.primaryTerm() > 0
                && shards.containsKey(shard.shardId())
                && !shard.isInSync(config.nodeName(), config.incarnation());
    }

    private void addAssignedShard(ShardMetadata shard) {
        if (shard.findAssignedCopy(config.nodeName()) != null) {
            addShard(shard.shardId(), null);
        }
    }

    private void addShard(ShardId shardId, @Nullable CopyStore recoveredStore) {
        if (config.ownsShard().test(shardId)) {
            shards.computeIfAbsent(shardId, _ -> new LocalShard(context, shardId, recoveredStore, this::scheduleFlush));
        }
    }

    private void scheduleFlush(LocalShard shard) {
        if (shardsToFlush.add(shard)) {
            syncingShards.add(shard);
            activeShards.add(shard);
            unsettledShards.add(shard);
        }
    }

    private void sweepShards(long nowMillis) {
        nextSweepMillis = nowMillis + SWEEP_MILLIS;
        unsettledShards.removeIf(LocalShard::isSettled);
        if (nowMillis >= nextFullSweepMillis) {
            nextFullSweepMillis = nowMillis + FULL_SWEEP_MILLIS;
            shards.values().forEach(unsettledShards::add);
        }
        unsettledShards.forEach(this::scheduleFlush);
        if (started) {
            detachedCopyCleaner.deleteExpiredCopies();
        }
    }

    /** Returns the copy if it can take a request, which the next flush will then act on. */
    private @Nullable OpenCopy activateCopy(ShardId shardId) {
        LocalShard shard = shards.get(shardId);
        OpenCopy copy = shard == null ? null : shard.findOpenCopy();
        if (shard == null || copy == null || copy.isInstalling()) {
            return null;
        }
        scheduleFlush(shard);
        return copy;
    }

    private void confirmLocalCopy(ShardId shardId, Runnable onConfirmed) {
        OpenCopy copy = activateCopy(shardId);
        if (copy != null) {
            copy.getContext().getReads().addConfirmation(onConfirmed);
        }
    }

    private void enqueueRead(ShardId shardId, Callback<?> callback, Consumer<ReadQueue> enqueuer) {
        OpenCopy copy = activateCopy(shardId);
        if (copy == null) {
            callback.onFailure(StoreException.ofUnavailableShard(
                    "node " + config.nodeName() + " has no usable copy of shard " + shardId));
        } else {
            enqueuer.accept(copy.getContext().getReads());
        }
    }

    private Stream<CopyContext> streamOpenCopies() {
        return shards.values().stream()
                .map(LocalShard::findOpenCopy)
                .filter(Objects::nonNull)
                .map(OpenCopy::getContext);
    }

    private void updateCatchUpWeight() {
        int totalWeight = 0;
        int outOfSyncCount = 0;
        for (LocalShard shard : unsettledShards) {
            OpenCopy copy = shard.findOpenCopy();
            if (copy == null) {
                // A copy whose files are still being created will catch up too.
                totalWeight += shard.isDeleted() ? 0 : 1;
            } else {
                totalWeight += copy.getContext().getCatchUpWeight();
                outOfSyncCount += copy.getContext().isInSync() ? 0 : 1;
            }
        }
        context.setCatchUpDemand(totalWeight, outOfSyncCount);
    }

    private void completeShutdownIfReady() {
        Runnable callback = shutdownCallback;
        if (callback != null && streamOpenCopies().noneMatch(this::canStillLeave)) {
            shutdownCallback = null;
            callback.run();
        }
    }

    private boolean canStillLeave(CopyContext copy) {
        long otherLiveCount = copy.getShard().inSyncCopies().stream()
                .filter(member -> !member.nodeName().equals(config.nodeName())
                        && context.isLive(member.nodeName(), member.incarnation()))
                .count();
        boolean primary = config.nodeName().equals(copy.getShard().primaryNode());
        return copy.isInSync() && otherLiveCount >= (primary ? 1 : copy.getMinInSyncCopies());
    }
}
