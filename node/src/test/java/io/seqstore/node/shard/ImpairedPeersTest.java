package io.seqstore.node.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ImpairedPeersTest {
    private final List<CompletableFuture<Boolean>> pings = new ArrayList<>();
    private long nowMillis;
    private boolean reachable = true;
    private final ImpairedPeers peers = new ImpairedPeers(this::sendPing, _ -> reachable, () -> nowMillis);

    @Test
    void reportsANodeUntilOneAnswerIsFast() {
        peers.watchNode("a");
        peers.watchNode("a");
        assertThat(peers.createReport()).isEmpty();

        answerPing(250);
        assertThat(peers.createReport()).containsExactly("a");
        assertThat(peers.isImpaired("a")).isFalse();
        pings.getLast().completeExceptionally(new IllegalStateException("timeout"));
        assertThat(peers.createReport()).containsExactly("a");
        assertThat(peers.isImpaired("a")).isTrue();

        answerPing(10);
        assertThat(peers.isImpaired("a")).isFalse();
        assertThat(peers.createReport()).isEmpty();
        assertThat(pings).hasSize(3);
    }

    @Test
    void forgetsANodeThatTheControllerHasDeclaredAbsent() {
        peers.watchNode("a");
        answerPing(250);
        reachable = false;
        assertThat(peers.createReport()).isEmpty();
        assertThat(pings).hasSize(1);
    }

    private CompletableFuture<?> sendPing(String nodeName) {
        pings.add(new CompletableFuture<>());
        return pings.getLast();
    }

    private void answerPing(long delayMillis) {
        nowMillis += delayMillis;
        pings.getLast().complete(true);
    }
}
