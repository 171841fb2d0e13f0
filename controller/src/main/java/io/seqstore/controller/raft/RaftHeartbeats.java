package io.seqstore.controller.raft;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.port.EventLoop;
import io.seqstore.controller.port.Messenger;
import io.seqstore.controller.protocol.Heartbeat;
import io.seqstore.controller.protocol.MessageTypes;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a follower that its leader is silent or stalled, and a leader that its majority is silent. It runs on the I/O thread,
 * beside the node's heartbeats, so it wakes the Raft thread only for a timeout. Safety does not depend on it. Thread-safe.
 */
final class RaftHeartbeats {
    /** One heartbeat may be lost. */
    static final long TIMEOUT_MILLIS = 2 * Heartbeat.INTERVAL_MILLIS + 50;

    /** After a pause of this process, the I/O thread first reads the heartbeats that have arrived meanwhile. */
    private static final long MIN_CHECK_DELAY_MILLIS = 25;

    /** A leader that writes a snapshot counts as stalled only after this time. */
    private static final long SNAPSHOT_TIMEOUT_MILLIS = 10_000;

    /** {@code voters} need not contain this member, or {@code leader}. */
    record Role(long term, @Nullable NodeAddress leader, List<NodeAddress> voters, int timeoutMultiplier) {}

    private final String nodeName;
    private final RaftPorts ports;
    private final EventLoop raftLoop;
    private final Runnable timeoutListener;
    private final Map<String, Long> followerTimesMillis = new HashMap<>();
    private @Nullable Role role;

    /** No earlier silence counts. On a follower, it is when the leader was last known to run. */
    private long baseMillis;

    private long taskStartMillis;
    private long taskEndMillis;
    private long allowedTaskMillis;

    /** {@code timeoutListener} runs on {@code raftLoop}. */
    RaftHeartbeats(String nodeName, RaftPorts ports, EventLoop raftLoop, Runnable timeoutListener) {
        this.nodeName = nodeName;
        this.ports = ports;
        this.raftLoop = raftLoop;
        this.timeoutListener = timeoutListener;
    }

    void start() {
        ports.messenger().registerHandler(MessageTypes.RAFT_HEARTBEAT, (sender, payload) -> {
            recordHeartbeat(sender.name(), payload);
            return Messenger.acknowledge();
        });
        Heartbeat.scheduleHeartbeats(ports.messenger(), nodeName, ports.monotonicMillis(), this::sendHeartbeats);
    }

    /** Precedes each task of the Raft thread. */
    synchronized void beginTask() {
        taskStartMillis = getNowMillis();
        taskEndMillis = Long.MAX_VALUE;
        allowedTaskMillis = 0;
    }

    synchronized void beginSnapshot() {
        allowedTaskMillis = SNAPSHOT_TIMEOUT_MILLIS;
    }

    /** The task's own duration does not count as silence. {@code newRole} is null while the member takes no part. */
    synchronized void endTask(@Nullable Role newRole) {
        taskEndMillis = getNowMillis();
        boolean unchanged =
                role != null && newRole != null && role.term == newRole.term && role.voters.equals(newRole.voters);
        boolean wasLeader = isLeader();
        baseMillis = Math.min(taskEndMillis, getHeardMillis() + taskEndMillis - taskStartMillis);
        role = newRole;
        if (!unchanged || wasLeader != isLeader()) {
            baseMillis = taskEndMillis;
        }
    }

    private synchronized void recordHeartbeat(String senderName, WireReader payload) {
        long term = payload.readVarLong();
        boolean leading = payload.readBoolean();
        long stalledMillis = payload.readVarLong();
        if (role != null && !leading && term <= role.term) {
            followerTimesMillis.put(senderName, getNowMillis());
        } else if (role != null && leading && term >= role.term && !isLeader()) {
            baseMillis = Math.max(baseMillis, getNowMillis() - stalledMillis);
        }
    }

    private synchronized void sendHeartbeats() {
        Role current = role;
        if (current == null) {
            return;
        }
        long nowMillis = getNowMillis();
        long stalledMillis =
                nowMillis < taskEndMillis ? Math.max(0, nowMillis - taskStartMillis - allowedTaskMillis) : 0;
        Stream.concat(current.voters.stream(), Stream.ofNullable(current.leader))
                .filter(peer -> !peer.name().equals(nodeName))
                .distinct()
                .forEach(peer -> ports.messenger()
                        .send(
                                peer,
                                MessageTypes.RAFT_HEARTBEAT,
                                new WireWriter(16)
                                        .writeVarLong(current.term)
                                        .writeBoolean(isLeader())
                                        .writeVarLong(stalledMillis)));
        scheduleCheck();
    }

    /** A deadline after the next heartbeat needs no timer yet. */
    private void scheduleCheck() {
        long remainingMillis = computeRemainingMillis();
        if (remainingMillis <= Heartbeat.INTERVAL_MILLIS) {
            raftLoop.schedule(Math.max(remainingMillis, MIN_CHECK_DELAY_MILLIS), () -> {
                if (consumeTimeout()) {
                    timeoutListener.run();
                }
            });
        }
    }

    private synchronized boolean consumeTimeout() {
        boolean expired = computeRemainingMillis() <= 0;
        baseMillis = expired ? getNowMillis() : baseMillis;
        scheduleCheck();
        return expired;
    }

    /** A member that is no voter in its own log times out too, since a candidate may already need its vote. */
    private long computeRemainingMillis() {
        return role == null
                ? Long.MAX_VALUE
                : getHeardMillis() + TIMEOUT_MILLIS * role.timeoutMultiplier - getNowMillis();
    }

    /** Returns when this member last heard from its leader or, if it leads, from a majority. */
    private long getHeardMillis() {
        if (role == null || !isLeader()) {
            return baseMillis;
        }
        List<Long> timesMillis = role.voters.stream()
                .map(voter -> voter.name().equals(nodeName)
                        ? getNowMillis()
                        : followerTimesMillis.getOrDefault(voter.name(), baseMillis))
                .sorted(Comparator.reverseOrder())
                .toList();
        return Math.max(baseMillis, timesMillis.get(timesMillis.size() / 2));
    }

    private boolean isLeader() {
        return role != null && role.leader != null && role.leader.name().equals(nodeName);
    }

    private long getNowMillis() {
        return ports.monotonicMillis().getAsLong();
    }
}
