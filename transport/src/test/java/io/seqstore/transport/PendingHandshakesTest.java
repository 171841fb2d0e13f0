package io.seqstore.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PendingHandshakesTest {
    @Test
    void closesTheOldestConnectionWithoutAHandshake() {
        var handshakes = new PendingHandshakes(2);
        List<EmbeddedChannel> channels =
                Stream.generate(EmbeddedChannel::new).limit(4).toList();
        handshakes.addChannel(channels.getFirst());
        handshakes.removeChannel(channels.getFirst());

        channels.subList(1, 4).forEach(handshakes::addChannel);

        assertThat(channels).extracting(EmbeddedChannel::isOpen).containsExactly(true, false, true, true);
    }

    @Test
    void dropsTheQueuedTaskOfAClosedConnection() {
        var release = new CompletableFuture<Void>();
        try (var pool = (ThreadPoolExecutor) Executors.newFixedThreadPool(1)) {
            pool.execute(release::join);
            var channel = new EmbeddedChannel();
            PendingHandshakes.createExecutor(channel, pool).execute(() -> {});

            channel.close();

            int queuedCount = pool.getQueue().size();
            release.complete(null);
            assertThat(queuedCount).isZero();
        }
    }
}
