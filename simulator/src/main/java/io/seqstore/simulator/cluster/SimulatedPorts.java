package io.seqstore.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.Endpoint;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.port.ControllerPorts;
import io.seqstore.controller.port.EventLoop;
import io.seqstore.controller.port.Network;
import io.seqstore.controller.server.MetadataPublisher;
import io.seqstore.storage.io.Disk;
import io.seqstore.transport.Handshake;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The ports of one process's controller and controller client. Like the transport, they fail a request whose connection
 * breaks. Unlike it, they also reorder messages.
 */
final class SimulatedPorts implements ControllerPorts, Network {
    static final Path DATA_DIRECTORY = Path.of("/data");

    /** The longest time until a sender notices that a connection is dead. */
    private static final long MAX_CONNECTION_TIMEOUT_MILLIS = 2_000;

    private final Scheduler scheduler;
    private final SimulatedNetwork network;
    private final NodeAddress address;
    private final Disk disk;
    private final LongSupplier wallClock;
    private final Runnable crashListener;
    private final List<SimulatedLoop> loops = new ArrayList<>();
    private final EventLoop ioLoop = createEventLoop("io");
    private final Map<Integer, Handler> handlers = new HashMap<>();
    private final List<Consumer<NodeAddress>> disconnectListeners = new ArrayList<>();
    private final Set<Request> unansweredRequests = new LinkedHashSet<>();
    private double diskUsedFraction;
    private UnaryOperator<byte[]> pollDecoder = UnaryOperator.identity();
    private boolean paused;
    private boolean closed;
    private boolean poweredOff;

    private record Request(SimulatedPorts sender, CompletableFuture<WireReader> response) {
        void failAfter(long delayMillis, String reason) {
            sender.ioLoop.schedule(delayMillis, () -> {
                if (!response.isDone()) {
                    response.completeExceptionally(new StoreException(503, "node_not_connected_exception", reason));
                }
            });
        }
    }

    /** {@code crashListener} runs when a task reaches a file operation in which the machine loses power. */
    SimulatedPorts(SimulatedCluster cluster, String name, Disk disk, LongSupplier wallClock, Runnable crashListener) {
        scheduler = cluster.getScheduler();
        network = cluster.getNetwork();
        address = createAddress(name);
        this.disk = disk;
        this.wallClock = wallClock;
        this.crashListener = crashListener;
        network.attachPorts(name, this);
    }

    static NodeAddress createAddress(String name) {
        return new NodeAddress(name, new Endpoint(name + ".invalid", 1));
    }

    void setPaused(boolean newPaused) {
        paused = newPaused;
        if (!paused) {
            loops.forEach(loop -> loop.execute(() -> {}));
        }
    }

    void setDiskUsedFraction(double fraction) {
        diskUsedFraction = fraction;
    }

    void setPollDecoder(UnaryOperator<byte[]> decoder) {
        pollDecoder = decoder;
    }

    /** Delays one thread, while the others of the process continue. */
    void stallRandomLoop(long durationMillis) {
        stallLoop(scheduler.drawElement(loops), durationMillis);
    }

    void stallLoop(EventLoop target, long durationMillis) {
        var loop = (SimulatedLoop) target;
        loop.stallEndMillis = scheduler.getNowMillis() + durationMillis;
        loop.schedule(durationMillis, () -> {});
    }

    /** Ends the process without closing its connections. */
    void cutPower() {
        poweredOff = !closed;
        closed = true;
        unansweredRequests.forEach(this::breakConnection);
        unansweredRequests.clear();
    }

    /** Ends the process, whose peers see their connections close. */
    @Override
    public void close() {
        closed = true;
        unansweredRequests.forEach(request -> respond(request, null, null));
        unansweredRequests.clear();
        for (SimulatedPorts peer : network.getPorts()) {
            if (!peer.disconnectListeners.isEmpty()) {
                network.sendAtMostOnce(
                        address.name(),
                        peer.address.name(),
                        () -> peer.ioLoop.execute(
                                () -> peer.disconnectListeners.forEach(listener -> listener.accept(address))));
            }
        }
    }

    /** Runs the handler of {@code messageType} as if this process had sent the request itself. */
    CompletableFuture<WireReader> requestLocally(int messageType, WireWriter payload) {
        return requireNonNull(handlers.get(messageType))
                .handleMessage(address, payload.toReader())
                .thenApply(WireWriter::toReader);
    }

    @Override
    public void send(NodeAddress destination, int messageType, WireWriter payload) {
        network.sendAtMostOnce(
                address.name(), destination.name(), () -> deliverMessage(destination, messageType, payload, null));
    }

    @Override
    public CompletableFuture<WireReader> request(
            NodeAddress destination, int messageType, WireWriter payload, Duration timeout) {
        var request = new Request(this, new CompletableFuture<>());
        request.failAfter(timeout.toMillis(), "the request timed out");
        // A poll depends only on the link to the node, so that a node can have metadata although its commands are lost.
        boolean poll = messageType == MessageTypes.POLL_METADATA;
        if (!network.sendAtMostOnce(
                (poll ? destination : address).name(),
                (poll ? address : destination).name(),
                () -> deliverMessage(destination, messageType, payload, request))) {
            breakConnection(request);
        }
        if (messageType == MessageTypes.SUBMIT_COMMANDS) {
            // An attempt that has timed out can still arrive.
            network.sendDuplicateSometimes(
                    address.name(), destination.name(), () -> deliverMessage(destination, messageType, payload, null));
        }
        return poll
                ? request.response.thenApply(response -> new WireReader(pollDecoder.apply(response.getBuffer())))
                : request.response;
    }

    private void deliverMessage(
            NodeAddress destination, int messageType, WireWriter payload, @Nullable Request request) {
        SimulatedPorts receiver = network.findPorts(destination.name());
        if (receiver != null && !receiver.closed && receiver.acceptsConnection(this, destination)) {
            if (request != null) {
                receiver.unansweredRequests.add(request);
            }
            receiver.ioLoop.execute(() -> receiver.handleMessage(address, messageType, payload, request));
        } else if (request != null && receiver != null && !receiver.poweredOff) {
            receiver.respond(request, null, null);
        } else if (request != null) {
            breakConnection(request);
        }
    }

    /** Applies the transport's rule to a connection that reached another process than it was meant for. */
    private boolean acceptsConnection(SimulatedPorts sender, NodeAddress destination) {
        return destination.equals(address)
                || createHandshake(sender.address).findRefusalReason(sender.createHandshake(destination)) == null;
    }

    private Handshake createHandshake(NodeAddress receiver) {
        return new Handshake(
                "simulated",
                "",
                Release.CURRENT,
                Release.CURRENT.minFeatureLevel(),
                address,
                receiver.name(),
                Lane.CONTROL);
    }

    private void handleMessage(NodeAddress sender, int messageType, WireWriter payload, @Nullable Request request) {
        Handler handler = handlers.getOrDefault(
                messageType,
                (_, _) -> CompletableFuture.failedFuture(new StoreException(
                        503, "node_not_connected_exception", "no handler for messageType=" + messageType)));
        handler.handleMessage(sender, payload.toReader()).whenComplete((response, failure) -> {
            StoreException error = failure == null ? null : StoreException.from(failure);
            if (error != null && error.getStatus() == 500) {
                scheduler.failRun("a handler of the controller threw", error);
            }
            if (request != null && !isAbandonedPoll(request, error) && unansweredRequests.remove(request)) {
                respond(request, response, error);
            }
        });
    }

    /** The failure of a replaced poll that nobody waits for has no effect, so it draws no random numbers. */
    private static boolean isAbandonedPoll(Request request, @Nullable StoreException error) {
        return error != null
                && error.getType().equals(MetadataPublisher.REPLACED_POLL_TYPE)
                && (request.sender.closed || request.response.isDone());
    }

    /** Closes the connection if there is neither a {@code response} nor an {@code error}. */
    private void respond(Request request, @Nullable WireWriter response, @Nullable StoreException error) {
        boolean sent = network.sendAtMostOnce(address.name(), request.sender.address.name(), () -> {
            if (response != null) {
                request.sender.ioLoop.execute(() -> request.response.complete(new WireReader(response.toByteArray())));
            } else if (error != null) {
                request.sender.ioLoop.execute(() -> request.response.completeExceptionally(error));
            } else {
                request.failAfter(0, "the connection was closed");
            }
        });
        if (!sent) {
            breakConnection(request);
        }
    }

    private void breakConnection(Request request) {
        request.failAfter(scheduler.drawMillis(MAX_CONNECTION_TIMEOUT_MILLIS), "the peer was silent");
    }

    @Override
    public void registerHandler(int messageType, Handler handler) {
        handlers.put(messageType, handler);
    }

    @Override
    public void addDisconnectListener(Consumer<NodeAddress> listener) {
        disconnectListeners.add(listener);
    }

    /** No connection outlives a request here. */
    @Override
    public void probeConnections(NodeAddress peer) {}

    /** There is only one cluster. */
    @Override
    public void setClusterUuid(String clusterUuid) {}

    @Override
    public NodeAddress getLocalAddress() {
        return address;
    }

    @Override
    public EventLoop createEventLoop(String name) {
        loops.add(new SimulatedLoop());
        return loops.getLast();
    }

    @Override
    public long getMonotonicMillis() {
        return scheduler.getNowMillis();
    }

    @Override
    public long getWallClockMillis() {
        return wallClock.getAsLong();
    }

    @Override
    public RandomGenerator getRandom() {
        return scheduler.getRandom();
    }

    @Override
    public Network getNetwork() {
        return this;
    }

    @Override
    public Disk getDisk() {
        return disk;
    }

    @Override
    public Path getDataDirectory() {
        return DATA_DIRECTORY;
    }

    @Override
    public double readDiskUsedFraction() {
        return diskUsedFraction;
    }

    private final class SimulatedLoop implements EventLoop {
        private final Queue<Runnable> dueTasks = new ArrayDeque<>();
        private long stallEndMillis;

        @Override
        public void execute(Runnable task) {
            schedule(0, task);
        }

        @Override
        public void schedule(long delayMillis, Runnable task) {
            scheduler.scheduleEvent(delayMillis, () -> {
                dueTasks.add(task);
                runDueTasks();
            });
        }

        private void runDueTasks() {
            try {
                while (!closed && !paused && scheduler.getNowMillis() >= stallEndMillis && !dueTasks.isEmpty()) {
                    dueTasks.remove().run();
                }
            } catch (SimulatedNode.ProcessCrash _) {
                crashListener.run();
            }
        }
    }
}
