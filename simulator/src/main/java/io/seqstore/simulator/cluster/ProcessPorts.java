package io.seqstore.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.CopyReport;
import io.seqstore.common.metadata.InSyncRequest;
import io.seqstore.replication.copy.Timeouts;
import io.seqstore.replication.health.NodeLoad;
import io.seqstore.replication.idle.IdleShardLog;
import io.seqstore.replication.message.ShardMessage;
import io.seqstore.replication.port.BackgroundExecutor;
import io.seqstore.replication.port.CatchUpShares;
import io.seqstore.replication.port.Clock;
import io.seqstore.replication.port.ControllerPort;
import io.seqstore.replication.port.CopyListener;
import io.seqstore.replication.port.CopyState;
import io.seqstore.replication.port.CopyStorage;
import io.seqstore.replication.port.CopyStore;
import io.seqstore.replication.port.DetachedCopy;
import io.seqstore.replication.port.HostPorts;
import io.seqstore.replication.port.Outbox;
import io.seqstore.simulator.check.CheckedStore;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.simulator.check.InvariantViolation;
import io.seqstore.simulator.check.WriteSemantics;
import io.seqstore.storage.NodeStorage;
import io.seqstore.storage.StoredCopy;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The ports of one process's shard host, on simulated time and the simulated network. */
final class ProcessPorts implements CopyStorage, BackgroundExecutor, Outbox, ControllerPort, Clock, CopyListener {
    private static final AtomicLong LAST_LOG_ID = new AtomicLong();

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SimulatedNode node;
    private final NodeProcess process;
    private final NodeStorage storage;
    private final Map<ShardId, StoredCopy> storedCopies = new HashMap<>();
    private final Map<ShardId, CheckedStore> openStores = new HashMap<>();
    private final Map<String, List<ShardMessage>> lazyMessagesByNode = new HashMap<>();
    private @Nullable List<NodeProcess.Step> nextStepHolder;

    /** It keeps no revocation, or one, so that coordinators often need a snapshot. */
    final IdleShardLog idleShardLog;

    ProcessPorts(SimulatedCluster cluster, SimulatedNode node, NodeProcess process, NodeStorage storage) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.node = node;
        this.process = process;
        this.storage = storage;
        idleShardLog = new IdleShardLog(LAST_LOG_ID.incrementAndGet(), (int) (scheduler.getNowMillis() % 2));
    }

    HostPorts toHostPorts() {
        return new HostPorts(
                this,
                this,
                this,
                this,
                this,
                (_, source, body) -> {
                    node.spendUpdateTime();
                    return WriteSemantics.applyUpdate(source, body);
                },
                this,
                new CatchUpShares(1).createShare());
    }

    @Nullable
    CheckedStore findOpenStore(ShardId shardId) {
        return openStores.get(shardId);
    }

    Runnable holdNextTask() {
        List<NodeProcess.Step> heldSteps = new ArrayList<>();
        nextStepHolder = heldSteps;
        return () -> heldSteps.forEach(this::scheduleStep);
    }

    void compactCopy(ShardId shardId) throws IOException {
        CheckedStore store = openStores.get(shardId);
        if (store == null) {
            return;
        }
        long previousSeqNo = store.getUnreplayableSeqNo();
        try {
            requireNonNull(storedCopies.get(shardId)).compact();
        } catch (StoreException failure) {
            InvariantViolation.checkRule(
                    process.areFailuresExpected(), "a compaction failed without an injected fault", failure);
        }
        if (store.getUnreplayableSeqNo() > previousSeqNo) {
            scheduler.traceEvent(node.getName(), "compacted", shardId, "through", store.getUnreplayableSeqNo());
            cluster.getCoverage().countState(Coverage.State.COMPACTION);
        }
    }

    @Override
    public Map<ShardId, CopyStore> getRecoveredCopies() {
        Map<ShardId, CopyStore> stores = new TreeMap<>();
        storage.getRecoveredCopies().forEach((shardId, copy) -> stores.put(shardId, wrapCopy(shardId, copy)));
        return stores;
    }

    @Override
    public CopyStore createCopy(ShardId shardId, CopyState state) throws IOException {
        cluster.getChecker().recordFilesDeleted(shardId, node.getName());
        return wrapCopy(shardId, storage.createCopy(shardId, state));
    }

    @Override
    public void deleteCopy(ShardId shardId) throws IOException {
        cluster.getChecker().recordFilesDeleted(shardId, node.getName());
        storage.deleteCopy(shardId);
    }

    @Override
    public List<ShardId> getUnrecoveredShards() {
        return storage.getUnrecoveredShards();
    }

    @Override
    public boolean isUnreadable(ShardId shardId) {
        return storage.isUnreadable(shardId);
    }

    @Override
    public void detachCopy(ShardId shardId) throws IOException {
        cluster.getChecker().recordFilesDeleted(shardId, node.getName());
        storage.detachCopy(shardId);
    }

    @Override
    public List<DetachedCopy> listDetachedCopies() {
        return storage.listDetachedCopies();
    }

    @Override
    public void deleteDetachedCopy(DetachedCopy copy) throws IOException {
        storage.deleteDetachedCopy(copy);
    }

    @Override
    public <T> void execute(Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
        scheduleStep(() -> {
            try {
                T result = task.call();
                scheduleStep(() -> onSuccess.accept(result));
            } catch (Exception failure) {
                InvariantViolation.checkRule(
                        process.areFailuresExpected() || isDamagedFileCopy(failure),
                        "a file operation failed without an injected fault",
                        node.getName(),
                        failure);
                scheduleStep(() -> onFailure.accept(failure));
            }
        });
    }

    @Override
    public void sendMessage(String nodeName, ShardMessage message) {
        releaseLazyMessages(nodeName);
        transmitMessage(nodeName, message);
    }

    @Override
    public void sendMessageLazily(String nodeName, ShardMessage message) {
        if (!cluster.getNetwork().isDelayingLazyMessages()) {
            sendMessage(nodeName, message);
            return;
        }
        lazyMessagesByNode.computeIfAbsent(nodeName, _ -> new ArrayList<>()).add(message);
        scheduler.scheduleEvent(Timeouts.LAZY_SEND_MILLIS, () -> process.runOnHost(_ -> releaseLazyMessages(nodeName)));
    }

    private void releaseLazyMessages(String nodeName) {
        List<ShardMessage> messages = lazyMessagesByNode.remove(nodeName);
        if (messages != null) {
            messages.forEach(message -> transmitMessage(nodeName, message));
        }
    }

    private void transmitMessage(String nodeName, ShardMessage message) {
        SimulatedNode receiver = cluster.getNode(nodeName);
        var envelope = new SimulatedNetwork.Envelope(node.getName(), nodeName, message);
        cluster.getStageListener().onStage(envelope.getKind(), message.shardId(), node.getName(), nodeName);
        SimulatedHealthMonitor monitor = process.findHealthMonitor();
        NodeLoad load = monitor == null ? NodeLoad.NONE : monitor.getLoad();
        String relayNode = monitor == null ? null : monitor.getRoutes().selectRelay(nodeName, envelope.isLarge());
        cluster.getNetwork()
                .sendShardMessage(
                        envelope,
                        relayNode == null ? null : cluster.getNode(relayNode),
                        decoded -> receiver.runOnHost(host -> {
                            SimulatedHealthMonitor peerMonitor =
                                    receiver.getProcess().findHealthMonitor();
                            if (peerMonitor != null) {
                                peerMonitor.recordPeerLoad(node.getName(), load);
                            }
                            host.onMessage(node.getName(), decoded);
                        }));
    }

    @Override
    public void submitInSyncRequest(InSyncRequest request) {
        cluster.getChecker().recordInSyncRequest(request);
        reportStage("IN_SYNC_REQUEST", request.shardId());
        process.getControlClient().getClient().submitInSyncRequest(request);
    }

    @Override
    public void submitCopyReport(CopyReport report) {
        reportStage("COPY_REPORT", report.shardId());
        process.getControlClient().getClient().submitCopyReport(report);
    }

    @Override
    public void fetchLatestMetadata(Consumer<ClusterMetadata> callback) {
        process.getControlClient().fetchLatestMetadata(metadata -> process.runStep(() -> callback.accept(metadata)));
    }

    @Override
    public long getMonotonicMillis() {
        return scheduler.getNowMillis() + node.getBlockedMillis();
    }

    @Override
    public long getWallClockMillis() {
        return node.getWallClockMillis();
    }

    @Override
    public void onCopyOpened(ShardId shardId, CopyStore store, long globalCheckpoint) {
        CheckedStore checkedStore = (CheckedStore) store;
        openStores.put(shardId, checkedStore);
        checkedStore.checkLoadedContent();
        reportStage("OPENED", shardId);
    }

    @Override
    public void onBatchArrived(ShardId shardId) {
        idleShardLog.revokeShard(shardId);
    }

    @Override
    public void onCopyClosed(ShardId shardId, CloseReason reason) {
        idleShardLog.revokeShard(shardId);
        CheckedStore store = openStores.remove(shardId);
        reportStage(reason.name(), shardId);
        if (reason == CloseReason.REPLACED) {
            cluster.getChecker()
                    .checkFileCopy(
                            shardId,
                            node.getName(),
                            requireNonNull(store).getState().globalCheckpoint());
        }
    }

    private CopyStore wrapCopy(ShardId shardId, StoredCopy copy) {
        storedCopies.put(shardId, copy);
        return new CheckedStore(
                copy,
                historyId -> cluster.getModel(shardId, historyId),
                cluster.getCoverage(),
                cluster.getSpec().limits().window());
    }

    /** A file copy may fail its checksums if it resumes from chunks that were not fsynced, or a byte flips during it. */
    private boolean isDamagedFileCopy(Exception failure) {
        return (node.hasLostWrites() || cluster.getCoverage().getEventCount(Coverage.State.FLIPPED_BYTE) > 0)
                && String.valueOf(failure.getMessage()).startsWith("discarded the files received");
    }

    private void scheduleStep(NodeProcess.Step step) {
        List<NodeProcess.Step> holder = nextStepHolder;
        if (holder != null) {
            nextStepHolder = null;
            holder.add(step);
            return;
        }
        scheduler.scheduleEvent(
                scheduler.drawMillis(4L * node.getSyncMillis() + node.getTaskDelayMillis()),
                () -> process.runStep(step));
    }

    private void reportStage(String stage, ShardId shardId) {
        cluster.getStageListener().onStage(stage, shardId, node.getName(), node.getName());
    }
}
