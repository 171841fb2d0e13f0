package io.seqstore.node.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LinkMonitorTest {
    private final List<CompletableFuture<Long>> pings = new ArrayList<>();
    private long nowMillis;
    private final LinkMonitor monitor = new LinkMonitor(
            _ -> {
                pings.add(new CompletableFuture<>());
                return pings.getLast();
            },
            () -> nowMillis);

    @BeforeEach
    void sendFirstPing() {
        monitor.watchNode("peer");
        monitor.pingNodes(_ -> true);
    }

    @Test
    void slowLinkIsImpairedUntilTwoAnswersAreFast() {
        answerPings(14, 200);
        assertThat(monitor.getRoundTripsMillis()).isEqualTo(Map.of("peer", 200L));
        assertThat(monitor.getImpairedPeers()).isEmpty();
        answerPings(1, 200);
        assertThat(monitor.getImpairedPeers()).containsExactly("peer");

        answerPings(2, 100);
        assertThat(monitor.getRoundTripsMillis()).isEmpty();
        assertThat(monitor.getImpairedPeers()).isEmpty();
        assertThat(pings).allMatch(CompletableFuture::isDone);
    }

    @Test
    void isolatedFastAnswersDoNotHideASlowLink() {
        for (int round = 1; round <= 12; round++) {
            answerPings(2, 250);
            answerPings(1, 100);
            assertThat(pings.getLast()).isNotDone();
            if (round >= 3) {
                assertThat(monitor.getRoundTripsMillis().get("peer")).isBetween(190L, 200L);
            }
            assertThat(monitor.getImpairedPeers()).hasSize(round < 6 ? 0 : 1);
        }
    }

    @Test
    void mostlyFastLinkIsNeverImpaired() {
        for (int round = 0; round < 20; round++) {
            answerPings(1, 1_000);
            assertThat(monitor.getImpairedPeers()).isEmpty();
            answerPings(2, 100);
            sendFirstPing();
        }
    }

    @Test
    void jitterAroundTheThresholdImpairsNoLink() {
        for (int round = 0; round < 20; round++) {
            answerPings(1, 190);
            answerPings(1, 150);
            sendFirstPing();
        }
        assertThat(monitor.getImpairedPeers()).isEmpty();
    }

    @Test
    void fastLinkIsMeasuredWhileAnotherIsSlow() {
        Map<String, Long> roundTripsMillis = new HashMap<>(Map.of("slow", 400L, "fast", 20L));
        var comparingMonitor = new LinkMonitor(
                nodeName -> CompletableFuture.completedFuture(roundTripsMillis.get(nodeName)), () -> nowMillis);
        roundTripsMillis.keySet().forEach(comparingMonitor::watchNode);
        for (long roundTripMillis : List.of(20L, 160L)) {
            roundTripsMillis.put("fast", roundTripMillis);
            for (int pingNumber = 0; pingNumber < 17; pingNumber++) {
                nowMillis += 400;
                comparingMonitor.pingNodes(_ -> true);
            }
            assertThat(comparingMonitor.getRoundTripsMillis()).isEqualTo(roundTripsMillis);
            assertThat(comparingMonitor.getImpairedPeers()).containsExactly("slow");
        }
    }

    @Test
    void oneLongPauseImpairsNoLink() {
        answerPings(1, 10_000);
        assertThat(monitor.getImpairedPeers()).isEmpty();
    }

    @Test
    void refusedConnectionsImpairTheLinkUntilTheNodeIsAbsent() {
        for (int pingCount = 0; pingCount < 12; pingCount++) {
            pings.getLast().completeExceptionally(new IOException("connection refused"));
            nowMillis += 250;
            monitor.pingNodes(_ -> true);
        }
        assertThat(monitor.getImpairedPeers()).containsExactly("peer");

        monitor.pingNodes(_ -> false);
        assertThat(monitor.getImpairedPeers()).isEmpty();
    }

    private void answerPings(int pingCount, long roundTripMillis) {
        for (int pingNumber = 0; pingNumber < pingCount; pingNumber++) {
            nowMillis += roundTripMillis;
            pings.getLast().complete(roundTripMillis);
            monitor.pingNodes(_ -> true);
        }
    }
}
