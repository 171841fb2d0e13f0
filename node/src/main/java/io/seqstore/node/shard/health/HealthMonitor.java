package io.seqstore.node.shard.health;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.seqstore.common.PeriodicTasks;
import io.seqstore.controller.ControllerClient;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.shard.LocalCopies;
import io.seqstore.node.shard.ShardLoop;
import io.seqstore.node.shard.ShardLoops;
import io.seqstore.node.shard.health.RunQueueProbe.ThreadTimes;
import io.seqstore.replication.ShardHost;
import io.seqstore.replication.health.HealthPolicy;
import io.seqstore.replication.health.HealthPolicy.Decision;
import io.seqstore.replication.health.HealthVerdict;
import io.seqstore.replication.health.KeepAlive;
import io.seqstore.replication.health.NodeSample;
import io.seqstore.storage.NodeStorage;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures this node for the {@link HealthPolicy}, which its lock guards, and carries out the decisions. Thread-safe. */
public final class HealthMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HealthMonitor.class);
    private static final List<GarbageCollectorMXBean> COLLECTORS = ManagementFactory.getGarbageCollectorMXBeans();
    private static final long MIN_LOGGED_PAUSE_MILLIS = 1_000;

    private final Peers peers;
    private final PressureMonitor pressure;
    private final ShardLoops loops;
    private final LocalCopies copies;
    private final NodeStorage storage;
    private final HealthPolicy policy;
    private final List<LoopProbe> probes = new CopyOnWriteArrayList<>();

    /** It never touches the disk, so it keeps sampling while the other threads are blocked or busy. */
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("health", true));

    private final RunQueueProbe runQueue = new RunQueueProbe();
    private final AtomicLong maxSyncMillis = new AtomicLong();
    private @Nullable NodeSample previousSample;
    private volatile Decision decision = Decision.INITIAL;

    public HealthMonitor(
            Peers peers, PressureMonitor pressure, ShardLoops loops, LocalCopies copies, NodeStorage storage) {
        this.peers = peers;
        this.pressure = pressure;
        this.loops = loops;
        this.copies = copies;
        this.storage = storage;
        policy = new HealthPolicy(peers.getLocalNodeName());
        peers.getTransport().registerHandler(MessageTypes.KEEP_ALIVE, message -> {
            KeepAlive keepAlive = KeepAlive.readFrom(message.getPayload());
            synchronized (policy) {
                policy.recordKeepAlive(message.getSender(), keepAlive, ShardLoop.getMonotonicMillis());
            }
        });
    }

    /** Reports the duration of one commit of the WAL to the hosts. */
    public void recordSync(long durationNanos) {
        long durationMillis = TimeUnit.NANOSECONDS.toMillis(durationNanos);
        long totalPauseMillis = readCollectionPauseMillis();
        maxSyncMillis.accumulateAndGet(durationMillis, Math::max);
        loops.notifyHosts(host -> host.onLogSynced(durationMillis, totalPauseMillis));
    }

    private static long readCollectionPauseMillis() {
        long pauseMillis = 0;
        for (GarbageCollectorMXBean collector : COLLECTORS) {
            pauseMillis += collector.getCollectionTime();
        }
        return pauseMillis;
    }

    /** Exchanges lagging nodes and verdicts with {@code host} on every tick. Call it for each loop before {@link #start}. */
    public void attachHost(ShardLoop loop, ShardHost host) {
        LoopProbe probe = new LoopProbe(loop);
        probes.add(probe);
        loop.execute(probe::locateThread);
        loop.addPoller(() -> {
            Set<String> laggingNodes = host.drainLaggingNodes();
            if (!laggingNodes.isEmpty()) {
                synchronized (policy) {
                    policy.watchNodes(laggingNodes, ShardLoop.getMonotonicMillis());
                }
            }
            host.setHealthVerdict(decision.verdict());
            host.setUnreachableNodes(decision.unroutedPeers());
        });
    }

    public void start(ControllerClient controller) {
        controller.setDiskFailed(() -> storage.hasLogFailure() || decision.logStalled());
        controller.setImpairedPeers(
                () -> decision.verdict().impairedPeers(),
                () -> decision.verdict().findOutlierPeers());
        controller.setUnreachablePeers(peers.getRoutes()::getUnreachablePeers);
        controller.setShardThreadStalled(() -> probes.stream()
                .anyMatch(probe ->
                        decision.isLoopStalled(ShardLoop.getMonotonicMillis() - probe.loop.getLastPassMillis())));
        PeriodicTasks.scheduleTask(
                thread,
                Duration.ZERO,
                Duration.ofMillis(HealthPolicy.SAMPLE_INTERVAL_MILLIS),
                () -> evaluateSample(controller));
    }

    /** See {@link Decision#pausedAlone}. */
    public boolean isPausedAlone() {
        return decision.pausedAlone();
    }

    /** See {@link Decision#shortOfCapacity}. */
    public boolean isShortOfCapacity() {
        return decision.shortOfCapacity();
    }

    @Override
    public void close() {
        thread.shutdown();
    }

    private void evaluateSample(ControllerClient controller) {
        NodeSample sample = takeSample();
        HealthVerdict previousVerdict = decision.verdict();
        synchronized (policy) {
            policy.setUnreachablePeers(peers.getRoutes().getUnreachablePeers().nodeNames());
            decision = policy.evaluateSample(sample);
        }
        pressure.setLocalLoad(decision.load(), sample.waitingThreadsPerProcessor());
        if (decision.shortOfCapacity()) {
            controller.recordLoad();
        }
        decision.pingTargets().forEach(this::sendPing);
        for (String nodeName : decision.keepAliveTargets()) {
            peers.sendMessage(
                    nodeName,
                    Lane.CONTROL,
                    MessageTypes.KEEP_ALIVE,
                    decision.createKeepAlive().encode());
        }
        for (String nodeName : decision.silentReplicaNodes()) {
            loops.notifyHosts(host -> host.onPeerSilent(nodeName));
        }
        logChanges(previousVerdict, decision.verdict());
        logPause(Objects.requireNonNullElse(previousSample, sample), sample);
        previousSample = sample;
        // The simulator's load traces are made from this line.
        LOG.debug(
                "nowMillis={} loops={} backlogPercent={} maxSyncMillis={} collectionPauseMillis={} waitingThreadsPerProcessor={}",
                sample.nowMillis(),
                sample.loops(),
                sample.backlogPercent(),
                maxSyncMillis.getAndSet(0),
                sample.collectionPauseMillis(),
                sample.waitingThreadsPerProcessor());
    }

    private NodeSample takeSample() {
        List<NodeSample.Loop> loopSamples =
                probes.stream().map(LoopProbe::takeSample).toList();
        return new NodeSample(
                ShardLoop.getMonotonicMillis(),
                loopSamples,
                readCollectionPauseMillis(),
                runQueue.sampleWaitingThreadsPerProcessor(System.nanoTime()),
                pressure.getLocalPressure().backlogPercent(),
                peers.getTransport().countCongestedLinks(Lane.DATA),
                storage.getDurablePosition(),
                storage.getAppendedPosition(),
                pressure.getPeerLoads(),
                peers.getMetadata(),
                copies.getShardIds());
    }

    private void sendPing(String nodeName) {
        var _ = pressure.pollPeer(nodeName)
                .exceptionally(_ -> HealthPolicy.PING_TIMEOUT_MILLIS)
                .thenAccept(roundTripMillis -> {
                    synchronized (policy) {
                        policy.recordPing(nodeName, roundTripMillis);
                    }
                });
    }

    private static void logChanges(HealthVerdict previous, HealthVerdict current) {
        if (current.overloaded() != previous.overloaded()) {
            LOG.info("overload of this node or its peers {}", current.overloaded() ? "began" : "ended");
        }
        if (!current.impairedPeers().equals(previous.impairedPeers())) {
            LOG.warn("the nodes behind slow or broken links are now {}", current.impairedPeers());
        }
    }

    private static void logPause(NodeSample previous, NodeSample current) {
        long delayMillis = current.nowMillis() - previous.nowMillis() - HealthPolicy.SAMPLE_INTERVAL_MILLIS;
        if (delayMillis >= MIN_LOGGED_PAUSE_MILLIS) {
            LOG.warn(
                    "this process did not run for delayMillis={}, with collectionMillis={} and waitingThreadsPerProcessor={}",
                    delayMillis,
                    current.collectionPauseMillis() - previous.collectionPauseMillis(),
                    (float) current.waitingThreadsPerProcessor());
        }
    }

    /** Lets other threads measure one shard thread. Its times are 0 if the kernel does not record them. */
    private static final class LoopProbe {
        final ShardLoop loop;
        private volatile @Nullable Path threadDirectory;
        private ThreadTimes times = new ThreadTimes(0, 0);

        LoopProbe(ShardLoop loop) {
            this.loop = loop;
        }

        /** Only on the shard thread. */
        void locateThread() {
            try {
                threadDirectory =
                        Path.of("/proc/thread-self/schedstat").toRealPath().getParent();
            } catch (IOException e) {
                LOG.warn("cannot tell a busy shard thread from a blocked one: {}", e.toString());
            }
        }

        NodeSample.Loop takeSample() {
            Path directory = threadDirectory;
            if (directory != null) {
                times = Objects.requireNonNullElse(RunQueueProbe.readThreadTimes(directory), times);
            }
            return new NodeSample.Loop(
                    TimeUnit.NANOSECONDS.toMillis(times.runNanos()),
                    TimeUnit.NANOSECONDS.toMillis(times.runQueueNanos()),
                    loop.getLastPassMillis());
        }
    }
}
