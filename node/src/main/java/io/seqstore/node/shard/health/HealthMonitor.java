package io.seqstore.node.shard.health;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.seqstore.common.PeriodicTasks;
import io.seqstore.controller.ControllerClient;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.shard.LocalCopies;
import io.seqstore.node.shard.ShardLoop;
import io.seqstore.node.shard.ShardLoops;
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
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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

    private final AtomicLong maxSyncMillis = new AtomicLong();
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
        LoopProbe probe = new LoopProbe();
        probes.add(probe);
        loop.execute(probe::locateThread);
        loop.addPoller(() -> {
            probe.lastTickMillis = ShardLoop.getMonotonicMillis();
            Set<String> laggingNodes = host.drainLaggingNodes();
            if (!laggingNodes.isEmpty()) {
                synchronized (policy) {
                    policy.watchNodes(laggingNodes, probe.lastTickMillis);
                }
            }
            host.setHealthVerdict(decision.verdict());
        });
    }

    public void start(ControllerClient controller) {
        controller.setDiskFailed(() -> storage.hasLogFailure() || decision.logStalled());
        controller.setImpairedPeers(
                () -> decision.verdict().impairedPeers(),
                () -> decision.verdict().findOutlierPeers());
        controller.setShardThreadStalled(() -> probes.stream()
                .anyMatch(probe ->
                        decision.verdict().isLoopStalled(ShardLoop.getMonotonicMillis() - probe.lastTickMillis)));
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

    @Override
    public void close() {
        thread.shutdown();
    }

    private void evaluateSample(ControllerClient controller) {
        NodeSample sample = takeSample();
        HealthVerdict previousVerdict = decision.verdict();
        synchronized (policy) {
            decision = policy.evaluateSample(sample);
        }
        pressure.setLocalLoad(decision.load());
        if (decision.verdict().loaded()) {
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
        // The simulator's load traces are made from this line.
        LOG.debug(
                "nowMillis={} loops={} backlogPercent={} maxSyncMillis={} collectionPauseMillis={}",
                sample.nowMillis(),
                sample.loops(),
                sample.backlogPercent(),
                maxSyncMillis.getAndSet(0),
                sample.collectionPauseMillis());
    }

    private NodeSample takeSample() {
        List<NodeSample.Loop> loopSamples =
                probes.stream().map(LoopProbe::takeSample).toList();
        return new NodeSample(
                ShardLoop.getMonotonicMillis(),
                loopSamples,
                readCollectionPauseMillis(),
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

    /** Lets other threads measure one shard thread. Its times are 0 if the kernel does not record them. */
    private static final class LoopProbe {
        volatile long lastTickMillis = ShardLoop.getMonotonicMillis();
        private volatile @Nullable Path statisticsFile;
        private long runMillis;
        private long runQueueMillis;

        /** Only on the shard thread. */
        void locateThread() {
            try {
                statisticsFile = Path.of("/proc/thread-self/schedstat").toRealPath();
            } catch (IOException e) {
                LOG.warn("cannot tell a busy shard thread from a blocked one: {}", e.toString());
            }
        }

        NodeSample.Loop takeSample() {
            Path file = statisticsFile;
            if (file != null) {
                try {
                    String[] fields = Files.readString(file).split(" ", -1);
                    runMillis = TimeUnit.NANOSECONDS.toMillis(Long.parseLong(fields[0]));
                    runQueueMillis = TimeUnit.NANOSECONDS.toMillis(Long.parseLong(fields[1]));
                } catch (IOException e) {
                    LOG.debug("keeping the previous times of a shard thread: {}", e.toString());
                }
            }
            return new NodeSample.Loop(runMillis, runQueueMillis, lastTickMillis);
        }
    }
}
