package io.seqstore.node.shard;

import io.seqstore.replication.port.PeerConditions;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maintains the {@link PeerConditions} for all loops of this node. Thread-safe. */
final class PeerConditionMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(PeerConditionMonitor.class);
    private static final long SAMPLE_INTERVAL_MILLIS = 250;

    private final Peers peers;
    private final PressureMonitor pressure;
    private final OverloadDetector overloadDetector = new OverloadDetector();
    private final LinkMonitor linkMonitor;
    private volatile PeerConditions conditions = PeerConditions.NORMAL;
    private long nextSampleMillis = Long.MIN_VALUE;

    PeerConditionMonitor(Peers peers, PressureMonitor pressure) {
        this.peers = peers;
        this.pressure = pressure;
        linkMonitor = new LinkMonitor(pressure::pollPeer, ShardLoop::getMonotonicMillis);
    }

    synchronized PeerConditions updateConditions(Set<String> laggingNodes) {
        laggingNodes.forEach(linkMonitor::watchNode);
        long nowMillis = ShardLoop.getMonotonicMillis();
        if (nowMillis >= nextSampleMillis) {
            nextSampleMillis = nowMillis + SAMPLE_INTERVAL_MILLIS;
            overloadDetector.addSample(pressure.getMaxPressure(), nowMillis);
            linkMonitor.pingNodes(peers::isReachable);
            PeerConditions previous = conditions;
            conditions = new PeerConditions(
                    overloadDetector.isOverloaded(), linkMonitor.getRoundTripsMillis(), linkMonitor.getImpairedPeers());
            logChanges(previous);
        }
        return conditions;
    }

    boolean isOverloaded() {
        return conditions.overloaded();
    }

    Set<String> getImpairedPeers() {
        return conditions.impairedPeers();
    }

    private void logChanges(PeerConditions previous) {
        if (conditions.overloaded() != previous.overloaded()) {
            LOG.info("overload of this node or a peer {}", conditions.overloaded() ? "began" : "ended");
        }
        if (!conditions.impairedPeers().equals(previous.impairedPeers())) {
            LOG.warn("the nodes behind slow or broken links are now {}", conditions.impairedPeers());
        }
    }
}
