package io.seqstore.controller;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.seqstore.common.Endpoint;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.settings.Settings;
import io.seqstore.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Controllers with real sockets and directories in this process. Each also runs a client and is registered. */
final class EmbeddedControllers implements AutoCloseable {
    private static final int SNAPSHOT_INTERVAL = 16;

    private record Member(
            Transport transport,
            ControllerServer server,
            ControllerClient client,
            CompletableFuture<Long> registration) {}

    private final Path directory;
    private final Map<String, NodeAddress> addresses = new TreeMap<>();
    private final Map<String, Member> members = new TreeMap<>();
    private final List<Socket> portReservations = new ArrayList<>();
    private String initialVoters;
    private int snapshotInterval = SNAPSHOT_INTERVAL;
    private String rejoinTimeout;

    EmbeddedControllers(Path directory, String... voterNames) throws IOException {
        this.directory = directory;
        setControllers(voterNames);
        startMembers(voterNames);
        awaitRegistrations();
    }

    NodeAddress getAddress(String name) {
        return addresses.computeIfAbsent(
                name, ignored -> new NodeAddress(name, new Endpoint("127.0.0.1", reservePort())));
    }

    /** Sets {@code cluster.controllers} for the following starts. */
    void setControllers(String... names) {
        initialVoters =
                Arrays.stream(names).map(name -> getAddress(name).toString()).collect(Collectors.joining(","));
    }

    void setSnapshotInterval(int entryCount) {
        snapshotInterval = entryCount;
    }

    void setRejoinTimeout(String timeout) {
        rejoinTimeout = timeout;
    }

    ControllerClient getClient(String name) {
        return members.get(name).client;
    }

    ControllerServer getServer(String name) {
        return members.get(name).server;
    }

    Transport getTransport(String name) {
        return members.get(name).transport;
    }

    ControllerClient getAnyClient() {
        return members.values().iterator().next().client;
    }

    String findLeader() {
        return getAnyClient().changeVoters(null, null).join().leaderName();
    }

    List<String> findFollowers() {
        String leader = findLeader();
        return members.keySet().stream().filter(name -> !name.equals(leader)).toList();
    }

    void startMembers(String... names) throws IOException {
        for (String name : names) {
            Settings settings = createSettings(name);
            Transport transport = Transport.start(settings, null);
            ControllerServer server = ControllerServer.start(settings, transport, snapshotInterval);
            ControllerClient client = ControllerClient.start(settings, transport);
            members.put(
                    name,
                    new Member(
                            transport,
                            server,
                            client,
                            client.registerNode(transport.getLocalEndpoint(), name, () -> 0, _ -> List.of())));
        }
    }

    Settings createSettings(String name) {
        Settings settings = new Settings(
                        Map.of("node.name", name, "node.processors", "1", "cluster.controllers", initialVoters))
                .withValue("path.runtime", directory.resolve("runtime-" + name))
                .withValue("cluster.name", directory.getFileName())
                .withValue("path.data", directory.resolve(name))
                .withValue("transport.port", getAddress(name).endpoint().port());
        return rejoinTimeout == null
                ? settings
                : settings.withValue("cluster.controller_rejoin_timeout", rejoinTimeout);
    }

    /** Gives the member another port from its next start. */
    void changeAddress(String name) {
        addresses.put(name, new NodeAddress(name, new Endpoint("127.0.0.1", reservePort())));
    }

    void awaitRegistrations() {
        members.values()
                .forEach(member ->
                        member.registration.orTimeout(60, TimeUnit.SECONDS).join());
    }

    /** Closes the sockets first, so that the others see what they see when a process is killed. */
    void killMembers(String... names) {
        List<Member> killed = Arrays.stream(names).map(members::remove).toList();
        killed.forEach(member -> member.transport.close());
        for (Member member : killed) {
            member.client.close();
            member.server.close();
        }
    }

    @Override
    public void close() {
        killMembers(members.keySet().toArray(String[]::new));
        portReservations.forEach(reservation -> assertDoesNotThrow(reservation::close));
    }

    /** The bound socket keeps the kernel from assigning its port again. It does not listen, so Linux lets a server bind the port too. */
    private int reservePort() {
        try {
            Socket reservation = new Socket();
            portReservations.add(reservation);
            reservation.setReuseAddress(true);
            reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            return reservation.getLocalPort();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
