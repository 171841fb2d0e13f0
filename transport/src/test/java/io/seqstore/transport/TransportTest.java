package io.seqstore.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.seqstore.common.Endpoint;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.settings.Settings;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SNIMatcher;
import javax.net.ssl.SNIServerName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.StandardConstants;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class TransportTest {
    private static final int ECHO = 1;
    private static final int OTHER = 2;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final List<Transport> transports = new ArrayList<>();

    @AfterEach
    void closeTransports() {
        transports.forEach(Transport::close);
    }

    private Transport startTransport(String nodeName) throws IOException {
        return startTransport(nodeName, Release.CURRENT);
    }

    private Transport startTransport(String nodeName, Release release) throws IOException {
        Transport transport = new Transport(
                Settings.EMPTY
                        .withValue("node.name", nodeName)
                        .withValue("transport.port", 0)
                        .withValue("node.processors", 2),
                null,
                release);
        transport.registerHandler(
                ECHO,
                message -> message.respond(
                        new WireWriter().writeByteArray(message.getPayload().readByteArray())));
        transports.add(transport);
        return transport;
    }

    private static StoreException getFailure(CompletableFuture<WireReader> response) {
        return response.handle((result, failure) -> StoreException.from(failure))
                .join();
    }

    @Test
    @Timeout(60)
    void scatteredWritesPaceTheReceiverAndAreAllAnswered() throws Exception {
        Transport receiver = startTransport("receiver");
        LoopPacer pacer = receiver.getDataLoops().getFirst().getPacer();
        receiver.registerHandler(
                MessageTypes.WRITE, message -> message.respond(new WireWriter().writeBoolean(pacer.isPacing())));
        List<Transport> senders = new ArrayList<>();
        while (senders.size() < 2 * LoopPacer.FREE_CONNECTION_COUNT) {
            senders.add(startTransport("sender-" + senders.size()));
        }

        for (int pacedCount = 0; pacedCount < 100; ) {
            List<CompletableFuture<WireReader>> responses = new ArrayList<>();
            for (Transport sender : senders) {
                // The requests of one task share a socket write.
                responses.addAll(sender.getDataLoops()
                        .getFirst()
                        .submit(() -> Stream.generate(() -> sender.request(
                                        receiver.getLocalAddress(),
                                        Lane.DATA,
                                        MessageTypes.WRITE,
                                        new WireWriter(),
                                        TIMEOUT))
                                .limit(LoopPacer.MIN_SCATTERED_REQUEST_COUNT)
                                .toList())
                        .get());
            }
            for (CompletableFuture<WireReader> response : responses) {
                pacedCount += response.get().readBoolean() ? 1 : 0;
            }
        }
    }

    @Test
    void firstMessagesOfAConnectionRunInOrderOnTheThreadOfTheirLane() throws Exception {
        Transport sender = startTransport("sender");
        Transport receiver = startTransport("receiver");
        BlockingQueue<String> deliveries = new LinkedBlockingQueue<>();
        receiver.registerHandler(
                OTHER,
                message -> deliveries.add(message.getPayload().readVarInt() + " "
                        + Thread.currentThread().getName()));
        for (int number = 0; number < 1_000; number++) {
            sender.send(receiver.getLocalAddress(), Lane.SEARCH, OTHER, new WireWriter().writeVarInt(number));
        }
        for (int number = 0; number < 1_000; number++) {
            assertThat(deliveries.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).startsWith(number + " io-");
        }
    }

    @Test
    void echoesPayloadsOfAllSizesOnEveryLaneAndLocally() throws IOException {
        Transport sender = startTransport("sender");
        Random random = new Random(1);
        for (NodeAddress destination :
                List.of(startTransport("receiver").getLocalAddress(), sender.getLocalAddress())) {
            for (Lane lane : Lane.values()) {
                List<CompletableFuture<Boolean>> comparisons = new ArrayList<>();
                for (int index = 0; index < 60; index++) {
                    byte[] payload = new byte[random.nextInt(1 << random.nextInt(23))];
                    random.nextBytes(payload);
                    comparisons.add(
                            sender.request(destination, lane, ECHO, new WireWriter().writeByteArray(payload), TIMEOUT)
                                    .thenApply(response -> Arrays.equals(response.readByteArray(), payload)));
                }
                assertThat(comparisons).allMatch(CompletableFuture::join);
            }
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void probesBothEndsOfAnIdleConnectionWithinThirtySeconds() throws Exception {
        NodeAddress receiver = startTransport("receiver").getLocalAddress();
        startTransport("sender")
                .request(receiver, Lane.DATA, ECHO, new WireWriter().writeByteArray(new byte[1]), TIMEOUT)
                .join();

        List<String> timers;
        do { // Timer 01 runs until the last segment is acknowledged.
            Thread.sleep(10);
            timers = readSocketTimers(receiver.endpoint().port());
        } while (timers.stream().anyMatch(timer -> timer.startsWith("01:")));

        assertThat(timers).hasSize(2).allSatisfy(timer -> {
            assertThat(timer).as("keepalive timer").startsWith("02:");
            assertThat(Long.parseLong(timer.substring(3), 16))
                    .as("centiseconds")
                    .isLessThanOrEqualTo(3_000);
        });
    }

    /** Returns {@code KIND:REMAINING_TIME} for each established socket with {@code port} at either end. */
    private static List<String> readSocketTimers(int port) throws IOException {
        String suffix = ":%04X".formatted(port);
        Map<String, String> timersByAddresses = new HashMap<>();
        for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
            for (String line : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
                String[] columns = line.strip().split(" +", -1);
                if (columns[3].equals("01") && (columns[1].endsWith(suffix) || columns[2].endsWith(suffix))) {
                    timersByAddresses.put(columns[1] + columns[2], columns[5]);
                }
            }
        }
        return List.copyOf(timersByAddresses.values());
    }

    @Test
    void servesAnotherConnectionDuringASlowTlsHandshake() throws Exception {
        CountDownLatch handshakeStarted = new CountDownLatch(1);
        CompletableFuture<Void> handshakeReleased = new CompletableFuture<>();
        SSLContext jdkContext = SSLContext.getDefault();
        // The server name is matched in the task that also signs the handshake.
        SslContext serverContext =
                new DelegatingSslContext(new JdkSslContext(
                        jdkContext,
                        false,
                        null,
                        IdentityCipherSuiteFilter.INSTANCE,
                        null,
                        ClientAuth.NONE,
                        null,
                        false)) {
                    @Override
                    protected void initEngine(SSLEngine engine) {
                        SSLParameters parameters = engine.getSSLParameters();
                        parameters.setSNIMatchers(List.of(new SNIMatcher(StandardConstants.SNI_HOST_NAME) {
                            @Override
                            public boolean matches(SNIServerName serverName) {
                                handshakeStarted.countDown();
                                handshakeReleased.join();
                                return false;
                            }
                        }));
                        engine.setSSLParameters(parameters);
                    }
                };
        Transport receiver = Transport.start(
                Settings.EMPTY.withValue("node.name", "receiver").withValue("transport.port", 0),
                new TransportTls(() -> serverContext, () -> serverContext));
        transports.add(receiver);
        Endpoint endpoint = receiver.getLocalAddress().endpoint();
        SSLEngine client = jdkContext.createSSLEngine("receiver.example.org", endpoint.port());
        client.setUseClientMode(true);
        ByteBuffer clientHello = ByteBuffer.allocate(client.getSession().getPacketBufferSize());
        client.wrap(ByteBuffer.allocate(0), clientHello);

        try (Socket slowSocket = new Socket(endpoint.host(), endpoint.port());
                Socket otherSocket = new Socket(endpoint.host(), endpoint.port())) {
            slowSocket.getOutputStream().write(clientHello.array(), 0, clientHello.position());
            assertThat(handshakeStarted.await(60, TimeUnit.SECONDS)).isTrue();
            otherSocket.setSoTimeout(60_000);
            otherSocket.getOutputStream().write(new byte[16]);

            assertThatCode(() -> otherSocket.getInputStream().readAllBytes())
                    .as("the control thread closes a connection without TLS")
                    .doesNotThrowAnyException();
        } finally {
            handshakeReleased.complete(null);
        }
    }

    @Test
    void deliversMessagesInOrderWithTheSenderName() throws Exception {
        Transport sender = startTransport("sender");
        Transport receiver = startTransport("receiver");
        BlockingQueue<String> received = new LinkedBlockingQueue<>();
        receiver.registerHandler(
                OTHER,
                message ->
                        received.add(message.getSender() + message.getPayload().readVarInt()));
        for (int index = 0; index < 50_000; index++) {
            sender.send(receiver.getLocalAddress(), Lane.DATA, OTHER, new WireWriter().writeVarInt(index));
        }
        for (int index = 0; index < 50_000; index++) {
            assertThat(received.poll(60, TimeUnit.SECONDS)).isEqualTo("sender" + index);
        }
    }

    @Test
    void sendsLowPriorityRequestsLastUnlessTheyExpireOrAreCancelled() throws Exception {
        Transport sender = startTransport("sender");
        Transport receiver = startTransport("receiver");
        BlockingQueue<String> received = new LinkedBlockingQueue<>();
        receiver.registerHandler(OTHER, message -> {
            received.add(message.getPayload().readString());
            message.respond(new WireWriter());
        });
        assertThat(sendEcho(sender, receiver, Lane.DATA)).succeedsWithin(TIMEOUT);
        List<CompletableFuture<WireReader>> responses = new ArrayList<>();
        // The queue cannot drain during a task of its only I/O thread.
        sender.getDataLoops()
                .getFirst()
                .submit(() -> {
                    for (String name : List.of("first", "cancelled", "expired", "last")) {
                        responses.add(sender.requestWithLowPriority(
                                receiver.getLocalAddress(),
                                Lane.DATA,
                                OTHER,
                                () -> new WireWriter().writeString(name).writeByteArray(new byte[2 << 20]),
                                name.equals("expired") ? Duration.ZERO : TIMEOUT,
                                TIMEOUT));
                    }
                    responses.get(1).cancel(false);
                    sender.send(
                            receiver.getLocalAddress(),
                            Lane.DATA,
                            OTHER,
                            new WireWriter().writeString("acknowledgment"));
                })
                .get();
        assertThat(responses.getLast()).succeedsWithin(TIMEOUT);
        assertThat(received).containsExactly("acknowledgment", "first", "last");
        assertThat(getFailure(responses.get(2))).isInstanceOfSatisfying(TransportException.class, failure -> {
            assertThat(failure.getStatus()).isEqualTo(429);
            assertThat(failure.isPossiblyDelivered()).isFalse();
        });
    }

    @Test
    void reportsALinkAsCongestedOnlyWhileItMakesProgress() throws Exception {
        Transport sender = startTransport("sender");
        Transport receiver = startTransport("receiver");
        NodeAddress address = receiver.getLocalAddress();
        Semaphore readPermits = new Semaphore(0);
        receiver.registerHandler(OTHER, _ -> readPermits.acquireUninterruptibly());
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        try {
            for (boolean isReading : List.of(true, false)) {
                while (sender.isSaturated(address, Lane.DATA) != isReading
                        || (sender.countCongestedLinks(Lane.DATA) == 1) != isReading) {
                    assertThat(deadlineNanos - System.nanoTime())
                            .as("isReading=%s", isReading)
                            .isPositive();
                    while (sender.getQueuedBytes(address, Lane.DATA) < 8 << 20) {
                        sender.send(address, Lane.DATA, OTHER, new WireWriter().writeByteArray(new byte[512 << 10]));
                    }
                    readPermits.release(isReading ? 1 : 0);
                    Thread.sleep(10);
                }
            }
            assertThat(sender.getQueuedBytes(address, Lane.DATA)).isGreaterThan(2 << 20);
        } finally {
            readPermits.release(1 << 20);
        }
    }

    @Test
    void blockedNameLookupDelaysNoOtherConnection() throws Exception {
        Transport sender = startTransport("sender");
        NodeAddress receiver = startTransport("receiver").getLocalAddress();
        CompletableFuture<WireReader> unresolved = sender.request(
                new NodeAddress(
                        "receiver",
                        new Endpoint(
                                BlockingResolverProvider.HOST,
                                receiver.endpoint().port())),
                Lane.CONTROL,
                ECHO,
                new WireWriter(),
                TIMEOUT);
        try {
            BlockingResolverProvider.LOOKUP_STARTED.get(30, TimeUnit.SECONDS);
            assertThat(sender.request(
                            receiver, Lane.CONTROL, ECHO, new WireWriter().writeByteArray(new byte[1]), TIMEOUT))
                    .succeedsWithin(Duration.ofSeconds(30));
        } finally {
            BlockingResolverProvider.RELEASE.complete(true);
        }
        assertThat(getFailure(unresolved))
                .isInstanceOfSatisfying(
                        TransportException.class,
                        failure -> assertThat(failure.isPossiblyDelivered()).isFalse());
    }

    @Test
    void reportsHandlerFailuresAndTimeouts() throws IOException {
        Transport sender = startTransport("sender");
        Transport receiver = startTransport("receiver");
        receiver.registerHandler(OTHER, message -> {
            if (message.getPayload().readBoolean()) {
                throw StoreException.ofIndexNotFound("logs");
            }
        });
        NodeAddress address = receiver.getLocalAddress();
        assertThat(getFailure(sender.request(address, Lane.DATA, OTHER, new WireWriter().writeBoolean(true), TIMEOUT))
                        .getStatus())
                .isEqualTo(404);
        assertThat(getFailure(sender.request(
                        address, Lane.DATA, OTHER, new WireWriter().writeBoolean(false), Duration.ofMillis(50))))
                .hasMessageContaining("within 50 ms");
    }

    @Test
    void tellsALostRequestFromOneThatWasNeverSent() throws Exception {
        Transport sender = startTransport("sender");
        Transport receiver = startTransport("receiver");
        NodeAddress address = receiver.getLocalAddress();
        CountDownLatch received = new CountDownLatch(1);
        receiver.registerHandler(OTHER, message -> received.countDown());
        BlockingQueue<Disconnection> disconnections = new LinkedBlockingQueue<>();
        sender.addDisconnectListener(disconnections::add);

        CompletableFuture<WireReader> unanswered = sender.request(address, Lane.DATA, OTHER, new WireWriter(), TIMEOUT);
        assertThat(received.await(60, TimeUnit.SECONDS)).isTrue();
        receiver.close();

        assertThat(((TransportException) getFailure(unanswered)).isPossiblyDelivered())
                .isTrue();
        assertThat(disconnections.poll(60, TimeUnit.SECONDS)).isEqualTo(new Disconnection(address, Lane.DATA, false));
        assertThat(((TransportException)
                                getFailure(sender.request(address, Lane.DATA, OTHER, new WireWriter(), TIMEOUT)))
                        .isPossiblyDelivered())
                .isFalse();
    }

    @Test
    void refusesANodeOfAnotherCluster() throws IOException {
        Transport sender = startTransport("sender");
        Transport receiver = startTransport("receiver");
        sender.setClusterUuid("first");
        receiver.setClusterUuid("second");
        assertThat(getFailure(sender.request(
                        receiver.getLocalAddress(), Lane.CONTROL, ECHO, new WireWriter().writeString("x"), TIMEOUT)))
                .hasMessageContaining("refuses node [sender]");
    }

    @Test
    void closesAForeignConnectionThatPrecededTheClusterUuid() throws IOException {
        Transport sender = startTransport("sender");
        Transport receiver = startTransport("receiver");
        sender.setClusterUuid("first");
        sender.request(receiver.getLocalAddress(), Lane.CONTROL, ECHO, new WireWriter().writeString("x"), TIMEOUT)
                .join();

        receiver.setClusterUuid("second");

        assertThat(getFailure(sender.request(
                        receiver.getLocalAddress(), Lane.CONTROL, ECHO, new WireWriter().writeString("x"), TIMEOUT)))
                .isInstanceOf(TransportException.class);
    }

    @Test
    void refusesAConnectionThatWasMeantForAnotherNode() throws IOException {
        Transport sender = startTransport("sender");
        for (Transport listener : List.of(startTransport("receiver"), sender)) {
            NodeAddress previousOwner = new NodeAddress("previous", listener.getLocalEndpoint());
            assertThat(getFailure(sender.request(
                            previousOwner, Lane.CONTROL, ECHO, new WireWriter().writeString("x"), TIMEOUT)))
                    .hasMessageContaining("node [" + listener.getLocalAddress().name() + "]")
                    .hasMessageContaining("expected node [previous]");
        }
    }

    @Test
    void connectsReleasesOnlyIfBothSupportTheFeatureLevel() throws IOException {
        Transport first = startTransport("first", new Release("1.0.0", 1, 1));
        Transport second = startTransport("second", new Release("2.0.0", 1, 2));
        Transport third = startTransport("third", new Release("3.0.0", 2, 3));
        assertThat(sendEcho(first, second, Lane.DATA)).succeedsWithin(TIMEOUT);
        assertThat(sendEcho(second, first, Lane.DATA)).succeedsWithin(TIMEOUT);
        assertThat(sendEcho(third, second, Lane.DATA)).succeedsWithin(TIMEOUT);
        assertThat(getFailure(sendEcho(first, third, Lane.DATA))).hasMessageContainingAll("1.0.0", "3.0.0");

        second.setFeatureLevel(2);

        for (var response : List.of(sendEcho(first, second, Lane.SEARCH), sendEcho(second, first, Lane.SEARCH))) {
            assertThat(getFailure(response))
                    .hasMessageContainingAll("1.0.0", "2.0.0", "at feature level 2")
                    .matches(failure -> !((TransportException) failure).isPossiblyDelivered());
        }
    }

    @Test
    void refusesAMemberOfAClusterBelowTheMinimumLevel() throws IOException {
        Transport previous = startTransport("previous", new Release("2.0.0", 1, 2));
        Transport current = startTransport("current", new Release("3.0.0", 2, 3));
        previous.setClusterUuid("uuid");

        assertThat(getFailure(sendEcho(previous, current, Lane.DATA)))
                .hasMessageContainingAll("2.0.0", "3.0.0", "at feature level 1", "finalize");

        previous.setFeatureLevel(2);
        assertThat(sendEcho(previous, current, Lane.SEARCH)).succeedsWithin(TIMEOUT);
    }

    @Test
    void failsAnUnknownRequestAndIgnoresAnUnknownMessage() throws IOException {
        Transport sender = startTransport("sender");
        Transport receiver = startTransport("receiver");
        BlockingQueue<Disconnection> disconnections = new LinkedBlockingQueue<>();
        sender.addDisconnectListener(disconnections::add);
        sender.send(receiver.getLocalAddress(), Lane.DATA, 255, new WireWriter().writeLong(1));
        assertThat(getFailure(sender.request(receiver.getLocalAddress(), Lane.DATA, 255, new WireWriter(), TIMEOUT)))
                .hasMessageContaining("does not serve messageType=255");
        assertThat(sendEcho(sender, receiver, Lane.DATA)).succeedsWithin(TIMEOUT);
        assertThat(disconnections).isEmpty();
    }

    @Test
    void refusesLargeResponsesAndDeliversSmallOnesWhileTheQueueIsFull() throws IOException {
        Transport sender = startTransport("sender");
        Transport receiver = startTransport("receiver");
        WireWriter largeResponse = new WireWriter();
        largeResponse.reserveBytes(Math.toIntExact(Connection.MAX_QUEUED_BYTES / 4));
        // The last request answers all of them in one task of the I/O thread, during which the queue cannot drain.
        List<InboundMessage> requests = new ArrayList<>();
        receiver.registerHandler(OTHER, message -> {
            requests.add(message);
            if (requests.size() == 7) {
                requests.subList(0, 6).forEach(request -> request.respond(largeResponse));
                message.respond(new WireWriter().writeString("small"));
            }
        });
        List<CompletableFuture<Integer>> statuses = new ArrayList<>();
        for (int index = 0; index < 7; index++) {
            statuses.add(sender.request(receiver.getLocalAddress(), Lane.CONTROL, OTHER, new WireWriter(), TIMEOUT)
                    .handle((_, failure) ->
                            failure == null ? 200 : StoreException.from(failure).getStatus()));
        }
        assertThat(statuses.stream().map(CompletableFuture::join)).containsExactly(200, 200, 200, 200, 429, 429, 200);
    }

    @Test
    void closesAnInboundConnectionWithoutAHandshake() throws IOException {
        Transport sender = startTransport("sender");
        Transport receiver = startTransport("receiver");
        BlockingQueue<Disconnection> disconnections = new LinkedBlockingQueue<>();
        sender.addDisconnectListener(disconnections::add);
        assertThat(sendEcho(sender, receiver, Lane.DATA)).succeedsWithin(TIMEOUT);
        Endpoint endpoint = receiver.getLocalEndpoint();
        try (Socket silent = new Socket(endpoint.host(), endpoint.port())) {
            silent.setSoTimeout((int) TIMEOUT.toMillis());
            assertThat(silent.getInputStream().read()).isEqualTo(-1);
        }
        assertThat(disconnections).as("closed connections that had a handshake").isEmpty();
    }

    private static CompletableFuture<WireReader> sendEcho(Transport sender, Transport receiver, Lane lane) {
        return sender.request(receiver.getLocalAddress(), lane, ECHO, new WireWriter().writeString("x"), TIMEOUT);
    }

    @Test
    void probeClosesAnIdleConnectionToARestartedHost() throws Exception {
        Transport sender = startTransport("sender");
        BlockingQueue<Disconnection> disconnections = new LinkedBlockingQueue<>();
        sender.addDisconnectListener(disconnections::add);
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            NodeAddress address = new NodeAddress(
                    "receiver", new Endpoint(listener.getInetAddress().getHostAddress(), listener.getLocalPort()));
            sender.send(address, Lane.DATA, OTHER, new WireWriter());
            try (Socket peer = listener.accept()) {
                answerUntilIdle(peer);
                assertThat(disconnections).isEmpty();

                sender.probeConnections(address);

                // A restarted host resets the connection once it receives a byte on it.
                peer.setSoTimeout((int) TIMEOUT.toMillis());
                assertThat(peer.getInputStream().read()).isNotNegative();
                peer.setSoLinger(true, 0);
            }
            assertThat(disconnections.poll(60, TimeUnit.SECONDS))
                    .isEqualTo(new Disconnection(address, Lane.DATA, false));
        }
    }

    /** Answers every read with a pong, until the connection is silent for longer than the interval between its pings. */
    private static void answerUntilIdle(Socket peer) throws IOException {
        ByteBuf pong = Unpooled.buffer();
        Frame.PONG.writeHeader(pong);
        peer.setSoTimeout(2_500);
        assertThatThrownBy(() -> {
                    while (peer.getInputStream().read(new byte[Handshake.MAX_BYTES]) > 0) {
                        peer.getOutputStream().write(ByteBufUtil.getBytes(pong));
                    }
                })
                .isInstanceOf(SocketTimeoutException.class);
    }
}
