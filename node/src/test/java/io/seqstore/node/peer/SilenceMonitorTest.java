package io.seqstore.node.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.seqstore.common.Endpoint;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.settings.Settings;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import io.seqstore.transport.Transport;
import io.seqstore.transport.TransportException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A node is cut off from the primary by metadata that gives it the address of a socket that never answers. */
@Timeout(60)
class SilenceMonitorTest {
    private static final List<String> NODE_NAMES = List.of("coordinator", "first", "second", "primary");
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Map<String, Transport> transports = new HashMap<>();
    private final Map<String, Peers> peersByNode = new HashMap<>();
    private final List<SilenceMonitor> monitors = new ArrayList<>();
    private final Set<String> cutOffNodes = ConcurrentHashMap.newKeySet();
    private final BlockingQueue<String> deliveries = new LinkedBlockingQueue<>();
    private volatile CompletableFuture<?> responsePermit = CompletableFuture.allOf();
    private ServerSocket silentSocket;
    private Peers coordinator;

    @BeforeEach
    void startNodes() throws IOException {
        silentSocket = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
        Settings settings = Settings.EMPTY.withValue("transport.port", 0).withValue("node.processors", 1);
        for (String name : NODE_NAMES) {
            transports.put(name, Transport.start(settings.withValue("node.name", name), null));
        }
        transports.forEach((name, transport) -> {
            Peers peers = new Peers(name, transport, () -> createMetadata(cutOffNodes.contains(name)));
            peersByNode.put(name, peers);
            monitors.add(new SilenceMonitor(peers));
            transport.registerHandler(MessageTypes.PING, message -> message.respond(new WireWriter(0)));
        });
        transports.get("primary").registerHandler(MessageTypes.WRITE, message -> {
            String text = message.getPayload().readString();
            deliveries.add(text + " from " + message.getSender());
            message.respondWhenComplete(responsePermit.thenApply(_ -> new WireWriter().writeString(text)));
        });
        transports.get("primary").registerHandler(MessageTypes.RELAYED_REPLICATION, message -> {
            String origin = message.getPayload().readString();
            deliveries.add(message.getPayload().readString() + " of " + origin + " from " + message.getSender());
        });
        coordinator = peersByNode.get("coordinator");
    }

    @AfterEach
    void stopNodes() throws IOException {
        monitors.forEach(SilenceMonitor::close);
        transports.values().forEach(Transport::close);
        silentSocket.close();
    }

    @Test
    void requestsGoThroughANodeThatReachesThePeerUntilItAnswersAgain() throws InterruptedException {
        cutOffNodes.addAll(List.of("coordinator", "first"));
        TransportException failure = awaitFailure(sendWrite("lost"));
        assertThat(failure).hasMessageContaining("link to that node is broken");
        assertThat(failure.isPossiblyDelivered()).isTrue();
        assertThat(List.of("primary", "second", "first"))
                .filteredOn(coordinator::isSilent)
                .containsExactly("primary");

        assertThat(sendWrite("write").join().readString()).isEqualTo("write");
        assertThat(deliveries.take()).isEqualTo("write from second");
        assertThat(coordinator
                        .sendRequest("primary", Lane.SEARCH, MessageTypes.WRITE, encodeText("search"), TIMEOUT)
                        .join()
                        .readString())
                .isEqualTo("search");
        assertThat(deliveries.take()).isEqualTo("search from second");
        coordinator.sendReplicationFrame("primary", Lane.DATA, encodeText("replication"));
        assertThat(deliveries.take()).isEqualTo("replication of coordinator from second");
        coordinator.sendMessage("primary", Lane.SEARCH, MessageTypes.WRITE, encodeText("release"));
        assertThat(deliveries.take()).isEqualTo("release from second");

        cutOffNodes.clear();
        waitUntil(() -> !coordinator.isSilent("primary"));
        sendWrite("direct").join();
        assertThat(deliveries).containsExactly("direct from coordinator");
    }

    @Test
    void unansweredOneWayMessageFindsARelay() {
        cutOffNodes.add("coordinator");
        coordinator.sendReplicationFrame("primary", Lane.DATA, encodeText("lost"));

        waitUntil(() -> coordinator.getRoutes().findRelay("primary") != null);
    }

    @Test
    void requestsGoThroughARelayWhileTheLinkDropsLargePackets() throws InterruptedException {
        cutOffNodes.add("coordinator");
        Thread.startVirtualThread(this::forwardConnections);
        sendWrite("small").join();
        assertThat(deliveries.take()).isEqualTo("small from coordinator");
        String text = "x".repeat(5_000);

        assertThat(awaitFailure(sendWrite(text))).hasMessageContaining("link to that node is broken");
        assertThat(sendWrite(text).join().readString()).isEqualTo(text);

        cutOffNodes.clear();
        waitUntil(() -> !coordinator.isSilent("primary"));
    }

    @Test
    void idempotentRequestThatFindsTheLinkBrokenIsRepeatedThroughTheRelay() {
        cutOffNodes.addAll(List.of("coordinator", "first"));

        coordinator
                .sendIdempotentRequest("primary", Lane.SEARCH, MessageTypes.WRITE, () -> encodeText("query"), TIMEOUT)
                .join();

        assertThat(deliveries).containsExactly("query from second");
    }

    @Test
    void slowPeerIsNotSilentAndGetsItsRequestOnce() throws InterruptedException {
        responsePermit = new CompletableFuture<>();
        CompletableFuture<WireReader> response = sendWrite("slow");
        Thread.sleep(3_500);
        assertThat(coordinator.isSilent("primary")).isFalse();

        responsePermit.complete(null);
        assertThat(response.join().readString()).isEqualTo("slow");
        assertThat(deliveries).containsExactly("slow from coordinator");
    }

    @Test
    void requestToAPeerThatAnswersNoNodeStaysPending() {
        cutOffNodes.addAll(NODE_NAMES);
        CompletableFuture<WireReader> response = sendWrite("paused");
        waitUntil(() -> coordinator.isSilent("primary"));

        assertThat(awaitFailure(response)).hasMessageContaining("the peer was silent for 8 s");
    }

    @Test
    void relayReportsWhetherAFailedRequestMayHaveBeenDelivered() throws InterruptedException {
        coordinator.getRoutes().markSilent("primary");
        coordinator.getRoutes().setRelay("primary", "first");
        responsePermit = new CompletableFuture<>();
        CompletableFuture<WireReader> response = sendWrite("delivered");
        assertThat(deliveries.take()).isEqualTo("delivered from first");

        transports.get("primary").close();

        assertThat(StoreException.from(catchThrowable(response::join))).isNotInstanceOf(TransportException.class);
        assertThat(awaitFailure(sendWrite("refused")).isPossiblyDelivered()).isFalse();
    }

    @Test
    void relayRefusesRequestsAboveItsMemoryLimit() throws Exception {
        transports.get("first").close();
        Transport transport = Transport.start(
                Settings.EMPTY
                        .withValue("transport.port", 0)
                        .withValue("node.processors", 1)
                        .withValue("node.name", "first"),
                null);
        transports.put("first", transport);
        new RequestRelay(new Peers("first", transport, () -> createMetadata(false)), 1).registerHandler();
        coordinator.getRoutes().markSilent("primary");
        coordinator.getRoutes().setRelay("primary", "first");
        responsePermit = new CompletableFuture<>();
        CompletableFuture<WireReader> accepted = sendWrite("accepted");

        TransportException refusal = awaitFailure(sendWrite("refused"));
        assertThat(refusal.getStatus()).isEqualTo(429);
        assertThat(refusal.isPossiblyDelivered()).isFalse();
        // The pending write can depend on replication, and the route on pings.
        assertThat(deliveries.take()).isEqualTo("accepted from first");
        coordinator
                .sendRequest("primary", Lane.DATA, MessageTypes.PING, new WireWriter(0), Duration.ofMinutes(1))
                .join();
        coordinator.sendReplicationFrame("primary", Lane.DATA, encodeText("acknowledgment"));
        assertThat(deliveries.take()).isEqualTo("acknowledgment of coordinator from first");
        responsePermit.complete(null);
        accepted.join();
        sendWrite("later").join();
        assertThat(deliveries).containsExactly("later from first");
    }

    /** Makes the silent socket a proxy of the primary. A connection stalls for good at its first large chunk, as TCP does at a lost segment. */
    private void forwardConnections() {
        try {
            while (true) {
                Socket client = silentSocket.accept();
                Socket server = new Socket(
                        InetAddress.getLoopbackAddress(),
                        transports.get("primary").getLocalEndpoint().port());
                Thread.startVirtualThread(() -> forwardSmallChunks(client, server));
                Thread.startVirtualThread(() -> forwardSmallChunks(server, client));
            }
        } catch (IOException _) {
            // The test has closed the socket.
        }
    }

    private static void forwardSmallChunks(Socket input, Socket output) {
        try (output) {
            byte[] buffer = new byte[1 << 16];
            boolean stalled = false;
            for (int length; (length = input.getInputStream().read(buffer)) >= 0; ) {
                stalled |= length > 1_500;
                output.getOutputStream().write(buffer, 0, stalled ? 0 : length);
            }
        } catch (IOException _) {
            // A reset ends the connection like a close.
        }
    }

    private CompletableFuture<WireReader> sendWrite(String text) {
        return coordinator.sendRequestWithLowPriority(
                "primary", Lane.DATA, MessageTypes.WRITE, () -> encodeText(text), TIMEOUT, TIMEOUT);
    }

    private static WireWriter encodeText(String text) {
        return new WireWriter().writeString(text);
    }

    private static TransportException awaitFailure(CompletableFuture<?> response) {
        return (TransportException) StoreException.from(catchThrowable(response::join));
    }

    private static void waitUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(catchThrowable(() -> Thread.sleep(20))).isNull();
        }
    }

    private ClusterMetadata createMetadata(boolean isCutOff) {
        List<NodeMetadata> nodes = NODE_NAMES.stream()
                .map(name -> {
                    Endpoint endpoint = isCutOff && name.equals("primary")
                            ? new Endpoint("127.0.0.1", silentSocket.getLocalPort())
                            : transports.get(name).getLocalEndpoint();
                    var descriptor = new NodeDescriptor(name, "rack", "host", endpoint, endpoint, false, true);
                    return new NodeMetadata(descriptor, 1, 1, 1, NodeState.LIVE, 0, false, DiskState.NORMAL, false);
                })
                .toList();
        return ClusterMetadata.EMPTY.applyDelta(new MetadataDelta(
                0, 1, "uuid", nodes, List.of(), List.of(), List.of(), List.of(), List.of(), List.of()));
    }
}
