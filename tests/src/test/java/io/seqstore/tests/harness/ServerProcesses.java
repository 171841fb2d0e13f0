package io.seqstore.tests.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.cli.cluster.PortReservation;
import io.seqstore.tests.http.JsonClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Servers {@code node-1}, {@code node-2} and so on, whose settings may differ and change at each start, which
 * {@link TestCluster} does not allow. Closing it, or the exit of this JVM, kills them.
 */
public final class ServerProcesses implements AutoCloseable {
    private final Path directory;
    private final PortReservation ports;
    private final Map<Integer, Process> processes = new HashMap<>();

    public ServerProcesses(Path directory, int nodeCount) throws IOException {
        this.directory = directory;
        ports = PortReservation.reserve(2 * nodeCount);
        Runtime.getRuntime().addShutdownHook(new Thread(this::killAllNodes));
    }

    public int getTransportPort(int nodeNumber) {
        return getHttpPort(nodeNumber) + 1;
    }

    public JsonClient getClient(int nodeNumber) {
        return new JsonClient("http://127.0.0.1:" + getHttpPort(nodeNumber));
    }

    public Path getDataDirectory(int nodeNumber) {
        return directory.resolve("data-" + nodeNumber);
    }

    /** Starts the node and returns at once. */
    public synchronized Process launchNode(int nodeNumber, Map<String, Object> overrides, String... jvmOptions)
            throws IOException {
        Map<String, Object> settings = new HashMap<>(Map.of(
                "node.name", "node-" + nodeNumber,
                "node.processors", 2,
                "path.data", getDataDirectory(nodeNumber),
                "path.runtime", directory.resolve("runtime-" + nodeNumber),
                "http.port", getHttpPort(nodeNumber),
                "transport.port", getTransportPort(nodeNumber)));
        settings.putAll(overrides);
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + Path.of(System.getProperty("seqstore.home"), "config", "jvm-server.options"),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-XX:ActiveProcessorCount=2"));
        command.addAll(List.of(jvmOptions));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), "io.seqstore.cli.Main", "server"));
        settings.forEach((key, value) -> command.addAll(List.of("--setting", key + "=" + value)));
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(getLogFile(nodeNumber).toFile())
                .start();
        processes.put(nodeNumber, process);
        return process;
    }

    public synchronized void killNode(int nodeNumber) {
        processes.remove(nodeNumber).destroyForcibly().onExit().join();
    }

    /** Returns the output of the node's latest process. */
    public String readLog(int nodeNumber) {
        try {
            return new String(Files.readAllBytes(getLogFile(nodeNumber)), UTF_8);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public void close() throws IOException {
        killAllNodes();
        ports.close();
    }

    private synchronized void killAllNodes() {
        List.copyOf(processes.keySet()).forEach(this::killNode);
    }

    private int getHttpPort(int nodeNumber) {
        return ports.getBasePort() + 2 * (nodeNumber - 1);
    }

    private Path getLogFile(int nodeNumber) {
        return directory.resolve("node-" + nodeNumber + ".log");
    }
}
