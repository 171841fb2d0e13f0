package io.seqstore.tests.injection;

import io.seqstore.cli.cluster.LocalNode;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Partitions nodes without privileges, Raft traffic included. Each node gets a hosts file that resolves every peer to
 * the loopback address {@code 127.SOURCE.DESTINATION.1}, where a TCP proxy listens. A blocked direction holds its bytes
 * and its connection closes, and delivers them late when it is unblocked, as TCP retransmission does.
 */
public final class ProxyNetwork implements Closeable {
    public static final String HOST_SUFFIX = ".test";

    private static final int MAX_SMALL_PACKET_BYTES = 8_000;

    private record Direction(String source, String destination) {}

    private final Set<Direction> blockedDirections = ConcurrentHashMap.newKeySet();
    private final Set<Direction> blockedConnections = ConcurrentHashMap.newKeySet();
    private final Set<Direction> smallPacketDirections = ConcurrentHashMap.newKeySet();
    private final Set<String> refusedNames = ConcurrentHashMap.newKeySet();
    private final Map<Direction, Long> delayMillisByDirection = new ConcurrentHashMap<>();
    private final Map<Socket, Direction> directionsBySocket = new ConcurrentHashMap<>();
    private final List<ServerSocket> listeners = new ArrayList<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    /** Starts the proxies and writes the hosts file {@code NAME.hosts} of each node into {@code directory}. */
    public ProxyNetwork(List<LocalNode> nodes, Path directory) throws IOException {
        for (LocalNode source : nodes) {
            List<String> hosts = new ArrayList<>();
            hosts.add(LocalNode.HOST + " localhost " + source.name() + HOST_SUFFIX + " "
                    + Files.readString(Path.of("/proc/sys/kernel/hostname")).strip());
            for (LocalNode destination : nodes) {
                if (destination.equals(source)) {
                    continue;
                }
                String address = "127." + (nodes.indexOf(source) + 1) + "." + (nodes.indexOf(destination) + 1) + ".1";
                hosts.add(address + " " + destination.name() + HOST_SUFFIX);
                Direction direction = new Direction(source.name(), destination.name());
                startListener(direction, address, destination.transportPort());
            }
            Files.write(directory.resolve(source.name() + ".hosts"), hosts);
        }
    }

    public void blockOneWay(String source, String destination) {
        blockedDirections.add(new Direction(source, destination));
    }

    /** Blocks both directions of the connections that {@code source} opens, as a stateful firewall does. Those of {@code destination} work. */
    public void blockConnections(String source, String destination) {
        blockedConnections.add(new Direction(source, destination));
    }

    /** Holds a large read of one direction and all that follows it on its connection, as TCP does with a wrong MTU. */
    public void dropLargePackets(String source, String destination) {
        smallPacketDirections.add(new Direction(source, destination));
    }

    /** Holds the bytes of one direction for {@code delayMillis} after the first arrives, then forwards them together. */
    public void delayOneWay(String source, String destination, long delayMillis) {
        delayMillisByDirection.put(new Direction(source, destination), delayMillis);
    }

    /** Resets the connections of the node, and closes each new one at once, as a firewall that rejects packets does. */
    public void refuseConnections(String name) throws IOException {
        refusedNames.add(name);
        resetConnections(name);
    }

    public void unblockAll() {
        refusedNames.clear();
        delayMillisByDirection.clear();
        blockedDirections.clear();
        blockedConnections.clear();
        smallPacketDirections.clear();
    }

    /** Closes both ends of each connection of the node, and discards the bytes that a blocked direction holds. */
    public void resetConnections(String name) throws IOException {
        for (Map.Entry<Socket, Direction> entry : directionsBySocket.entrySet()) {
            if (entry.getValue().source.equals(name)
                    || entry.getValue().destination.equals(name)) {
                entry.getKey().close();
            }
        }
    }

    private void startListener(Direction direction, String address, int port) throws IOException {
        ServerSocket listener = new ServerSocket(port, 128, InetAddress.getByName(address));
        listeners.add(listener);
        // Each task ends with an exception when its socket is closed.
        threads.submit(() -> {
            while (true) {
                Socket accepted = listener.accept();
                threads.submit(() -> serveConnection(direction, accepted, port));
            }
        });
    }

    private Void serveConnection(Direction direction, Socket accepted, int port)
            throws IOException, InterruptedException {
        Direction reverse = new Direction(/* source= */ direction.destination, /* destination= */ direction.source);
        try (accepted;
                Socket upstream = new Socket()) {
            // The TCP handshake needs both directions.
            waitUntilUnblocked(direction, direction);
            waitUntilUnblocked(direction, reverse);
            upstream.connect(new InetSocketAddress(LocalNode.HOST, port));
            directionsBySocket.putAll(Map.of(accepted, direction, upstream, reverse));
            if (refusedNames.contains(direction.source) || refusedNames.contains(direction.destination)) {
                return null;
            }
            threads.submit(() -> forwardBytes(direction, reverse, upstream, accepted));
            forwardBytes(direction, direction, accepted, upstream);
            waitUntilUnblocked(direction, reverse);
            return null;
        } finally {
            directionsBySocket.keySet().removeIf(Socket::isClosed);
        }
    }

    private Void forwardBytes(Direction connection, Direction direction, Socket input, Socket output)
            throws IOException, InterruptedException {
        byte[] buffer = new byte[32 << 10];
        try {
            output.setTcpNoDelay(true);
            for (int length; (length = input.getInputStream().read(buffer)) >= 0; ) {
                waitUntilUnblocked(connection, direction);
                while (length > MAX_SMALL_PACKET_BYTES && smallPacketDirections.contains(direction)) {
                    Thread.sleep(10);
                }
                long delayMillis = delayMillisByDirection.getOrDefault(direction, 0L);
                TimeUnit.MILLISECONDS.sleep(delayMillis);
                output.getOutputStream().write(buffer, 0, length);
                if (delayMillis > 0) {
                    output.getOutputStream()
                            .write(input.getInputStream()
                                    .readNBytes(input.getInputStream().available()));
                }
            }
        } catch (IOException exception) {
            // A reset is forwarded like a close.
        }
        try (output) {
            waitUntilUnblocked(connection, direction);
        }
        return null;
    }

    /** {@code connection} is the direction in which the connection was opened. */
    private void waitUntilUnblocked(Direction connection, Direction direction) throws InterruptedException {
        while (blockedDirections.contains(direction) || blockedConnections.contains(connection)) {
            Thread.sleep(10);
        }
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket listener : listeners) {
            listener.close();
        }
        threads.shutdownNow();
    }
}
