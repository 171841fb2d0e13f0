package io.seqstore.transport;

import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.seqstore.common.Endpoint;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.PriorityThreads;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.common.settings.Settings;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends messages and requests to other nodes, over connections opened on demand. Delivery is at most once, and in order
 * per connection and priority. Handlers, listeners and futures run on I/O threads and must not block. Thread-safe.
 */
public final class Transport implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Transport.class);

    /**
     * The least time between two connection attempts to one endpoint on one lane. It does not apply to CONTROL, where a
     * failover waits for the refusal of a ping and every sender has its own retry delay.
     */
    private static final long RECONNECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private record Route(NodeAddress destination, Lane lane) {
        /** The generated hash makes four megamorphic calls, for every frame. */
        @Override
        public int hashCode() {
            return 31 * destination.name().hashCode() + lane.ordinal();
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Route route && lane == route.lane && destination.equals(route.destination);
        }
    }

    private final String clusterName;
    private final String nodeName;
    private final Release release;
    private final RefusalLog refusalLog = new RefusalLog();
    private final EventLoopGroup controlGroup;
    private final EventLoopGroup sharedGroup;
    private final EventLoopGroup dataGroup;
    private final BusyPolling busyPolling;
    private final NodeAddress localAddress;
    private final AtomicReferenceArray<MessageHandler> handlers = new AtomicReferenceArray<>(MessageTypes.TYPE_COUNT);
    private final List<Consumer<Disconnection>> disconnectListeners = new CopyOnWriteArrayList<>();
    private final List<BiConsumer<NodeAddress, Lane>> silenceListeners = new CopyOnWriteArrayList<>();
    private final Map<Route, OutboundConnection> connections = new ConcurrentHashMap<>();
    private final Map<Route, Long> connectTimesNanos = new ConcurrentHashMap<>();
    private final PendingRequests localRequests = new PendingRequests();
    private final EventLoop localDeliveryLoop;
    private final AtomicLong nextCorrelationId = new AtomicLong();

    private final SocketChannels channels;

    private volatile String clusterUuid = "";
    private volatile int featureLevel;
    private volatile Supplier<ClusterMetadata> metadataSupplier = () -> ClusterMetadata.EMPTY;
    private volatile boolean closed;

    Transport(Settings settings, @Nullable TransportTls tls, Release release) throws IOException {
        this.release = release;
        featureLevel = release.minFeatureLevel();
        String publishHost = NodeSettings.getPublishHost(settings);
        clusterName = settings.get(NodeSettings.CLUSTER_NAME);
        nodeName = settings.get(NodeSettings.NODE_NAME);
        controlGroup = createGroup(
                PriorityThreads.wrapFactory(new DefaultThreadFactory("control-io", true)),
                1,
                NioIoHandler.newFactory());
        // A catch-up must not run ahead of live writes.
        sharedGroup = createGroup(
                new DefaultThreadFactory("io", true),
                Math.clamp(settings.get(NodeSettings.NODE_PROCESSORS), 1, 16),
                NioIoHandler.newFactory());
        // Few threads, because waking one costs more than the work per batch. See journal/040-shard-threads.md.
        int dataLoopCount = Math.clamp(settings.get(NodeSettings.NODE_PROCESSORS) / 4, 1, 16);
        busyPolling = new BusyPolling(settings.get(NodeSettings.NODE_PROCESSORS), dataLoopCount);
        // Loops with a large share must be unable to take more than a quarter of the processors.
        boolean largeShare = settings.get(NodeSettings.NODE_PROCESSORS) >= 4 * dataLoopCount;
        dataGroup = BlockableEventLoop.createGroup(
                "data-io", dataLoopCount, largeShare, busyPolling.createIoHandlerFactory());
        localDeliveryLoop = sharedGroup.next();
        channels = new SocketChannels(tls, settings.get(NodeSettings.NODE_PROCESSORS));
        Endpoint bindEndpoint =
                new Endpoint(settings.get(NodeSettings.NETWORK_HOST), settings.get(NodeSettings.TRANSPORT_PORT));
        ChannelFuture bound = channels.bindServer(this, controlGroup, bindEndpoint);
        if (!bound.isSuccess()) {
            close();
            throw new IOException(
                    "cannot listen on " + bindEndpoint + " (transport.port): " + bound.cause(), bound.cause());
        }
        localAddress = new NodeAddress(
                nodeName,
                new Endpoint(publishHost, ((InetSocketAddress) bound.channel().localAddress()).getPort()));
        bound.channel().config().setAutoRead(true);
    }

    /** Listens on {@code network.host} and {@code transport.port}. A request for an unregistered type fails with 503. */
    public static Transport start(Settings settings, @Nullable TransportTls tls) throws IOException {
        return new Transport(settings, tls, Release.CURRENT);
    }

    /** Returns the address at which other nodes reach this one. Messages to it use no socket. */
    public NodeAddress getLocalAddress() {
        return localAddress;
    }

    public Endpoint getLocalEndpoint() {
        return localAddress.endpoint();
    }

    /** Returns the I/O threads of the DATA lane. */
    public List<BlockableEventLoop> getDataLoops() {
        return StreamSupport.stream(dataGroup.spliterator(), false)
                .map(BlockableEventLoop.class::cast)
                .toList();
    }

    /** Returns what makes the threads of the DATA lane poll. */
    public BusyPolling getBusyPolling() {
        return busyPolling;
    }

    /** From now on, new connections with a node of another cluster uuid are refused, and its open ones close at their next frame. */
    public void setClusterUuid(String uuid) {
        clusterUuid = uuid;
    }

    /** From now on, new connections between this node and one that cannot run at {@code level} are refused. */
    public void setFeatureLevel(int level) {
        featureLevel = level;
    }

    /** Sets the source of the releases of other nodes, which decide whether they may get a type above this node's feature level. */
    public void setMetadataSupplier(Supplier<ClusterMetadata> supplier) {
        metadataSupplier = supplier;
    }

    /** Registers the handler of one of the {@link MessageTypes}. */
    public void registerHandler(int messageType, MessageHandler handler) {
        if (MessageTypes.getFeatureLevel(messageType) == 0) {
            throw new IllegalArgumentException("messageType=" + messageType + " is not declared in MessageTypes");
        }
        if (handlers.getAndSet(messageType, handler) != null) {
            throw new IllegalStateException("messageType=" + messageType + " already has a handler");
        }
    }

    public void addDisconnectListener(Consumer<Disconnection> listener) {
        disconnectListeners.add(listener);
    }

    /** Calls {@code listener} every second while a request or ping is pending on a connection on which the peer has answered nothing for 500 ms, and once if a connection is not open after a second. */
    public void addSilenceListener(BiConsumer<NodeAddress, Lane> listener) {
        silenceListeners.add(listener);
    }

    /** Returns whether {@code destination} has answered on any open connection of this node since the {@link System#nanoTime} {@code nanos}. */
    public boolean hasAnsweredSince(NodeAddress destination, long nanos) {
        return Stream.of(Lane.values()).anyMatch(lane -> hasAnsweredSince(destination, lane, nanos));
    }

    /** The same for the open connection of one lane. */
    public boolean hasAnsweredSince(NodeAddress destination, Lane lane, long nanos) {
        OutboundConnection connection = connections.get(new Route(destination, lane));
        return connection != null && connection.hasReadSince(nanos);
    }

    /** Fails the pending requests of one connection, which stays open. Those that were queued may still be delivered. */
    public void failRequests(NodeAddress destination, Lane lane, String reason) {
        OutboundConnection connection = connections.get(new Route(destination, lane));
        if (connection != null) {
            connection.failRequests(destination, reason);
        }
    }

    /** Sends a one-way message and takes ownership of {@code payload}. Returns false if it was discarded: the queue is full, or {@code destination} lacks its feature level. */
    public boolean send(NodeAddress destination, Lane lane, int messageType, WireWriter payload) {
        try {
            return findLevelRefusal(destination, messageType) == null
                    && sendFrame(destination, lane, new Frame(Frame.Kind.MESSAGE, messageType, 0, payload), null);
        } catch (RejectedExecutionException e) {
            return false;
        }
    }

    /**
     * Sends a request and takes ownership of {@code payload}. The future fails with the peer's {@link StoreException}, or
     * with {@link TransportException} on a timeout, a closed connection, a full queue or a missing feature level.
     */
    public CompletableFuture<WireReader> request(
            NodeAddress destination, Lane lane, int messageType, WireWriter payload, Duration timeout) {
        TransportException refusal = findLevelRefusal(destination, messageType);
        if (refusal != null) {
            return CompletableFuture.failedFuture(refusal);
        }
        CompletableFuture<WireReader> response = new CompletableFuture<>();
        Frame frame = new Frame(Frame.Kind.REQUEST, messageType, nextCorrelationId.incrementAndGet(), payload);
        try {
            scheduleTimeout(destination, lane, response, timeout);
            if (!sendFrame(destination, lane, frame, response)) {
                response.completeExceptionally(
                        new TransportException("the send queue to " + destination + " is full", false));
            }
        } catch (RejectedExecutionException e) {
            response.completeExceptionally(new TransportException("node [" + nodeName + "] is shutting down", false));
        }
        return response;
    }

    /**
     * As {@link #request}, for bulk data to another node, which must not delay the other traffic of its lane. The request waits until
     * the connection has nothing else to write, and only then runs {@code encoder}, on an I/O thread. The caller bounds the
     * number of such requests. Cancelling the future withdraws a request that still waits.
     *
     * @param maxQueueTime after this long, a saturated link fails the unsent request with status 429
     */
    public CompletableFuture<WireReader> requestWithLowPriority(
            NodeAddress destination,
            Lane lane,
            int messageType,
            Supplier<WireWriter> encoder,
            Duration maxQueueTime,
            Duration timeout) {
        TransportException refusal = findLevelRefusal(destination, messageType);
        if (refusal != null) {
            return CompletableFuture.failedFuture(refusal);
        }
        CompletableFuture<WireReader> response = new CompletableFuture<>();
        long correlationId = nextCorrelationId.incrementAndGet();
        try {
            scheduleTimeout(destination, lane, response, timeout);
            OutboundConnection connection = getConnection(new Route(destination, lane));
            connection.getPendingRequests().addRequest(correlationId, response);
            if (!shouldDropFrame(destination, lane, messageType)) {
                connection.deferRequest(new DeferredRequest(
                        () -> new Frame(Frame.Kind.REQUEST, messageType, correlationId, encoder.get()),
                        System.nanoTime() + maxQueueTime.toNanos(),
                        response));
            }
            connection.failRequestsIfClosed(destination);
        } catch (RejectedExecutionException e) {
            response.completeExceptionally(new TransportException("node [" + nodeName + "] is shutting down", false));
        }
        return response;
    }

    /** Returns null if {@code destination} knows {@code messageType}, and otherwise logs and returns the failure of sending it. */
    private @Nullable TransportException findLevelRefusal(NodeAddress destination, int messageType) {
        int requiredLevel = MessageTypes.getFeatureLevel(messageType);
        if (requiredLevel <= Math.max(featureLevel, Release.CURRENT.minFeatureLevel())
                || destination.equals(localAddress)) {
            return null;
        }
        ClusterMetadata metadata = metadataSupplier.get();
        if (FeatureLevels.hasLevel(metadata, requiredLevel)
                || FeatureLevels.isSupportedByNode(metadata, destination.name(), requiredLevel)) {
            return null;
        }
        String reason = "messageType=" + messageType + " needs feature level " + requiredLevel + ", which node ["
                + destination.name() + "] does not support";
        refusalLog.logRefusal(reason);
        return new TransportException(reason, false);
    }

    private void scheduleTimeout(
            NodeAddress destination, Lane lane, CompletableFuture<WireReader> response, Duration timeout) {
        Future<?> timer = selectTimerLoop(lane)
                .schedule(
                        () -> response.completeExceptionally(new TransportException(
                                "no response from " + destination + " within " + timeout.toMillis() + " ms", true)),
                        timeout.toNanos(),
                        TimeUnit.NANOSECONDS);
        response.whenComplete((result, failure) -> timer.cancel(false));
    }

    /** Pings on each open connection to {@code destination}, so that a dead one closes before a request needs it. */
    public void probeConnections(NodeAddress destination) {
        for (Lane lane : Lane.values()) {
            OutboundConnection connection = connections.get(new Route(destination, lane));
            if (connection != null) {
                connection.enqueueFrame(Frame.PING);
            }
        }
    }

    /** Returns whether the link to {@code destination} works, but carries less than is sent on {@code lane}. */
    public boolean isSaturated(NodeAddress destination, Lane lane) {
        OutboundConnection connection = connections.get(new Route(destination, lane));
        return connection != null && connection.isSaturated();
    }

    public long countCongestedLinks(Lane lane) {
        return connections.entrySet().stream()
                .filter(entry -> entry.getKey().lane == lane && entry.getValue().isCongested())
                .count();
    }

    /** Returns the bytes that wait to be written to {@code destination} on {@code lane}. */
    public long getQueuedBytes(NodeAddress destination, Lane lane) {
        OutboundConnection connection = connections.get(new Route(destination, lane));
        return connection == null ? 0 : connection.getQueuedBytes();
    }

    @Override
    public void close() {
        closed = true;
        var controlTermination = controlGroup.shutdownGracefully(0, 2, TimeUnit.SECONDS);
        var dataTermination = dataGroup.shutdownGracefully(0, 2, TimeUnit.SECONDS);
        sharedGroup.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
        controlTermination.awaitUninterruptibly();
        dataTermination.awaitUninterruptibly();
        channels.close();
        TransportException failure = new TransportException("node [" + nodeName + "] is shutting down", true);
        localRequests.failAll(failure);
        connections
                .values()
                .forEach(connection -> connection.getPendingRequests().failAll(failure));
    }

    static boolean shouldDropFrame(NodeAddress destination, Lane lane, int messageType) {
        return FaultPoints.shouldDrop("transport.send", new MessageRoute(destination, lane, messageType));
    }

    Handshake createHandshake(String receiverName, Lane lane) {
        return new Handshake(clusterName, clusterUuid, release, featureLevel, localAddress, receiverName, lane);
    }

    boolean isForeign(Handshake peer) {
        return peer.hasOtherClusterUuid(clusterUuid);
    }

    RefusalLog getRefusalLog() {
        return refusalLog;
    }

    void dispatchMessage(InboundMessage message) {
        MessageHandler handler = handlers.get(message.getMessageType());
        if (handler == null) {
            message.respondWithFailure(new TransportException(
                    "node [" + nodeName + "] does not serve messageType=" + message.getMessageType(), false));
            return;
        }
        try {
            handler.handleMessage(message);
        } catch (RuntimeException | Error e) {
            if (StoreException.from(e).getStatus() == 500) {
                LOG.error(
                        "handler of messageType={} from [{}] failed", message.getMessageType(), message.getSender(), e);
            }
            message.respondWithFailure(e);
        }
    }

    void reportDisconnection(Disconnection disconnection) {
        if (!closed) {
            disconnectListeners.forEach(listener -> listener.accept(disconnection));
        }
    }

    private boolean sendFrame(
            NodeAddress destination, Lane lane, Frame frame, @Nullable CompletableFuture<WireReader> response) {
        OutboundConnection connection =
                destination.equals(localAddress) ? null : getConnection(new Route(destination, lane));
        if (response != null) {
            (connection == null ? localRequests : connection.getPendingRequests())
                    .addRequest(frame.correlationId(), response);
        }
        if (connection == null) {
            InboundMessage message = new InboundMessage(localAddress, frame, localRequests::completeRequest);
            (lane == Lane.CONTROL ? controlGroup : localDeliveryLoop).execute(() -> dispatchMessage(message));
            return true;
        }
        boolean accepted = shouldDropFrame(destination, lane, frame.messageType()) || connection.enqueueFrame(frame);
        connection.failRequestsIfClosed(destination);
        return accepted;
    }

    /** Prefers the calling thread, on which scheduling and cancelling need no wake-up. */
    private EventExecutor selectTimerLoop(Lane lane) {
        for (EventExecutor eventLoop : getLaneGroup(lane)) {
            if (eventLoop.inEventLoop()) {
                return eventLoop;
            }
        }
        return selectEventLoop(lane);
    }

    private EventLoop selectEventLoop(Lane lane) {
        return getLaneGroup(lane).next();
    }

    EventLoopGroup getLaneGroup(Lane lane) {
        return switch (lane) {
            case CONTROL -> controlGroup;
            case DATA -> dataGroup;
            default -> sharedGroup;
        };
    }

    private OutboundConnection getConnection(Route route) {
        OutboundConnection existing = connections.get(route);
        return existing != null ? existing : connections.computeIfAbsent(route, this::scheduleConnection);
    }

    private OutboundConnection scheduleConnection(Route route) {
        OutboundConnection connection = new OutboundConnection(
                refusalLog,
                () -> silenceListeners.forEach(listener -> listener.accept(route.destination, route.lane)),
                frame -> dispatchMessage(new InboundMessage(route.destination, frame, _ -> {})));
        connection.enqueueFrame(
                createHandshake(route.destination.name(), route.lane).toFrame());
        long nowNanos = System.nanoTime();
        long intervalNanos = route.lane == Lane.CONTROL ? 0 : RECONNECT_INTERVAL_NANOS;
        long connectNanos =
                connectTimesNanos.merge(route, nowNanos, (previous, now) -> Math.max(now, previous + intervalNanos));
        EventLoop eventLoop = selectEventLoop(route.lane);
        eventLoop.schedule(connection::reportIfSilent, 1, TimeUnit.SECONDS);
        eventLoop.schedule(
                () -> channels.openChannel(
                        route.destination.endpoint(), connection, eventLoop, () -> removeConnection(route, connection)),
                connectNanos - nowNanos,
                TimeUnit.NANOSECONDS);
        return connection;
    }

    private void removeConnection(Route route, OutboundConnection connection) {
        connections.remove(route, connection);
        connection.markClosed();
        connection.failRequestsIfClosed(route.destination);
        reportDisconnection(new Disconnection(route.destination, route.lane, false));
    }

    private static EventLoopGroup createGroup(
            ThreadFactory threadFactory, int threadCount, IoHandlerFactory ioHandlerFactory) {
        return new MultiThreadIoEventLoopGroup(threadCount, threadFactory, ioHandlerFactory);
    }
}
