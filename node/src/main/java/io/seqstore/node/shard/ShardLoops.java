package io.seqstore.node.shard;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.shard.health.NodePressure;
import io.seqstore.node.shard.health.PressureMonitor;
import io.seqstore.replication.ShardHost;
import io.seqstore.replication.message.ShardMessage;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.transport.BlockableEventLoop;
import io.seqstore.transport.Disconnection;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import io.seqstore.transport.Transport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Assigns shards to loops, which run on the I/O threads of the DATA lane, and delivers replication messages. Thread-safe. */
public final class ShardLoops {
    private final Peers peers;
    private final PressureMonitor pressure;
    private final ReceiveBudget budget;
    private final List<ShardLoop> loops = new ArrayList<>();

    ShardLoops(Peers peers, PressureMonitor pressure, ReceiveBudget budget) {
        this.budget = budget;
        this.peers = peers;
        this.pressure = pressure;
        Transport transport = peers.getTransport();
        for (BlockableEventLoop thread : transport.getDataLoops()) {
            CoalescingOutbox outbox = new CoalescingOutbox(
                    peers::sendReplicationFrame, pressure::getLocalPressure, ShardLoop::getMonotonicMillis);
            loops.add(new ShardLoop(thread, outbox));
        }
        transport.registerHandler(
                MessageTypes.REPLICATION, frame -> dispatchFrame(frame.getSender(), frame.getPayload()));
        transport.registerHandler(
                MessageTypes.RELAYED_REPLICATION,
                frame -> dispatchFrame(frame.getPayload().readString(), frame.getPayload()));
        transport.addDisconnectListener(this::dispatchDisconnection);
    }

    public List<ShardLoop> getLoops() {
        return Collections.unmodifiableList(loops);
    }

    public ShardLoop getLoop(ShardId shardId) {
        return loops.get(getLoopIndex(shardId));
    }

    /** Consecutive shards of an index go to consecutive loops, so one busy index uses all of them. */
    public int getLoopIndex(ShardId shardId) {
        return Math.floorMod(shardId.indexId() + shardId.shardNumber(), loops.size());
    }

    public void notifyHosts(Consumer<ShardHost> event) {
        for (ShardLoop loop : loops) {
            loop.notifyHost(event);
        }
    }

    private void dispatchFrame(String sender, WireReader reader) {
        pressure.recordPeerPressure(sender, NodePressure.readFrom(reader));
        while (reader.hasRemaining()) {
            ShardMessage message = ShardMessage.readFrom(reader);
            ShardLoop loop = getLoop(message.shardId());
            if (message.payload() instanceof ToReplica.Replicate replicate) {
                long byteCount = ReceiveBudget.estimateBytes(replicate);
                if (!budget.tryReserveBytes(replicate.delivery(), byteCount)) {
                    continue;
                }
                loop.queueTask(() -> budget.releaseBytes(byteCount));
            }
            loop.notifyHost(host -> host.onMessage(sender, message));
        }
    }

    /**
     * An inbound connection that the peer gave up during a partition closes here up to a minute after it has healed. The RECOVERY lane
     * says nothing about an in-sync copy, and falls silent with the threads that it shares with searches. A catch-up resends what it lost.
     */
    private void dispatchDisconnection(Disconnection disconnection) {
        if (disconnection.inbound() || disconnection.lane() != Lane.DATA) {
            return;
        }
        for (NodeMetadata node : peers.getMetadata().getNodes()) {
            // The direct connection closes seconds after a relay has replaced it.
            if (node.getAddress().equals(disconnection.peer())
                    && peers.getRoutes().findRelay(node.name()) == null) {
                notifyHosts(host -> host.onPeerDisconnected(node.name()));
            }
        }
    }
}
