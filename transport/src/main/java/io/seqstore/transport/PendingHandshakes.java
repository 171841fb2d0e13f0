package io.seqstore.transport;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * Bounds the inbound connections whose peer is not yet known. The oldest is closed, so that silent ones cannot exclude a node.
 * Thread-safe.
 */
final class PendingHandshakes {
    /** Each holds a file descriptor, a TLS engine and an incomplete message. */
    static final long DEFAULT_MAX_COUNT = Math.min(Runtime.getRuntime().maxMemory() / (256 << 10), 8_192);

    private final long maxCount;
    private final SequencedSet<Channel> channels = new LinkedHashSet<>();

    PendingHandshakes(long maxCount) {
        this.maxCount = maxCount;
    }

    synchronized void addChannel(Channel channel) {
        channels.add(channel);
        channel.closeFuture().addListener(_ -> removeChannel(channel));
        if (channels.size() > maxCount) {
            channels.removeFirst().close();
        }
    }

    synchronized void removeChannel(Channel channel) {
        channels.remove(channel);
    }

    /** Runs the TLS tasks of {@code channel} in {@code pool}. Closing it drops a queued task, which retains its engine. */
    static Executor createExecutor(Channel channel, ThreadPoolExecutor pool) {
        return task -> {
            pool.execute(task);
            channel.closeFuture().addListener(_ -> pool.remove(task));
        };
    }
}
