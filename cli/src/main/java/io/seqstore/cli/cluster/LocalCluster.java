package io.seqstore.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.client.RestClient;
import io.seqstore.common.FileLookups;
import io.seqstore.common.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * One detached process per node on loopback, described by {@code cluster.json} in the cluster's directory. The
 * processes outlive this JVM, so the owner of a temporary cluster calls {@link #killNodes} from a shutdown hook.
 * Thread-safe.
 */
public final class LocalCluster {
    private static final String STATE_FILE_NAME = "cluster.json";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final int LOG_TAIL_BYTES = 3_000;

    private final Path directory;
    private final ClusterOptions options;
    private final List<LocalNode> nodes;
    private final Map<String, Long> recordedPids = new ConcurrentHashMap<>();
    private final Map<String, Path> startLogFiles = new ConcurrentHashMap<>();
    private final Map<String, Process> childProcesses = new ConcurrentHashMap<>();
    private final Map<String, String> classPaths = new ConcurrentHashMap<>();

    private LocalCluster(Path directory, ClusterOptions options) {
        this.directory = directory;
        this.options = options;
        this.nodes = LocalNode.createLayout(directory, options);
    }

    /** Describes a cluster in a new or existing directory, without starting any process. */
    public static LocalCluster create(Path directory, ClusterOptions options) throws IOException {
        LocalCluster cluster =
                new LocalCluster(Files.createDirectories(directory).toRealPath(), options);
        cluster.readPids();
        return cluster;
    }

    /** Opens the cluster that was started in {@code directory}. */
    public static LocalCluster open(Path directory) throws IOException {
        if (!existsIn(directory)) {
            throw new IOException("--data-dir=" + directory + " has no " + STATE_FILE_NAME
                    + ": create the cluster with \"seqstore cluster start\"");
        }
        return create(
                directory, Json.MAPPER.treeToValue(readState(directory).required("options"), ClusterOptions.class));
    }

    public static boolean existsIn(Path directory) throws IOException {
        return FileLookups.exists(directory.resolve(STATE_FILE_NAME));
    }

    public Path getDirectory() {
        return directory;
    }

    public ClusterOptions getOptions() {
        return options;
    }

    public List<LocalNode> getNodes() {
        return nodes;
    }

    public LocalNode getNode(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no node is named \"" + name + "\"; the nodes are "
                        + nodes.stream().map(LocalNode::name).toList()));
    }

    /** Selects the build that the node runs from its next start. */
    public void setClassPath(LocalNode node, String classPath) {
        classPaths.put(node.name(), classPath);
    }

    /** Returns the node's process, or nothing if it is not running. */
    public Optional<ProcessHandle> findProcess(LocalNode node) {
        Process child = childProcesses.get(node.name());
        if (child != null && child.isAlive()) {
            return Optional.of(child.toHandle());
        }
        // The directory may have been renamed since the process started.
        String marker = ServerCommandLine.getMarkerArgument(getStartLogFile(node));
        return Optional.ofNullable(recordedPids.get(node.name()))
                .flatMap(ProcessHandle::of)
                .filter(process -> process.info().commandLine().orElse("").contains(marker));
    }

    /** Starts the nodes that are not running, and returns when the cluster is ready. */
    public void start() throws IOException, InterruptedException {
        startNodes(nodes);
        // The launcher has no credentials for the health request of a secured cluster.
        if (!options.usesTls()) {
            try (HttpClient client =
                    HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
                List<LocalNode> dataNodes =
                        nodes.stream().filter(LocalNode::isDataNode).toList();
                waitForNodes(dataNodes, "join the cluster", node -> reportsAllDataNodes(client, node));
            }
        }
    }

    /** Returns when the node of {@code client} reports that all data nodes have joined and all copies are in sync. */
    public void waitForGreen(RestClient client) throws IOException {
        client.getJson("/_cluster/health?wait_for_status=green&timeout=120s&wait_for_nodes=" + nodes.size());
    }

    /** Starts those of {@code targets} that are not running, and returns when all of them listen for HTTP. */
    public void startNodes(Collection<LocalNode> targets) throws IOException, InterruptedException {
        launchNodes(targets);
        waitForNodes(targets, "listen for HTTP", node -> acceptsConnections(node.httpPort()));
    }

    /** Starts those of {@code targets} that are not running, and returns at once. */
    public synchronized void launchNodes(Collection<LocalNode> targets) throws IOException {
        // The lock serializes concurrent "start-node" commands, each of which rewrites cluster.json.
        try (FileChannel lockFile = FileChannel.open(
                directory.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            lockFile.lock();
            readPids();
            List<LocalNode> stoppedNodes =
                    targets.stream().filter(node -> findProcess(node).isEmpty()).toList();
            for (LocalNode node : stoppedNodes) {
                PortReservation.requireFreePort(node.httpPort());
            }
            try {
                for (LocalNode node : stoppedNodes) {
                    launchNode(node);
                }
            } finally {
                writeState();
            }
        }
    }

    private void launchNode(LocalNode node) throws IOException {
        Files.createDirectories(node.getDataDirectory());
        String classPath = classPaths.getOrDefault(node.name(), ServerCommandLine.CURRENT_CLASS_PATH);
        Process process = new ProcessBuilder(ServerCommandLine.build(node, nodes, options, classPath))
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(node.getLogFile().toFile()))
                .start();
        process.getOutputStream().close();
        childProcesses.put(node.name(), process);
        recordedPids.put(node.name(), process.pid());
        startLogFiles.remove(node.name());
    }

    private Path getStartLogFile(LocalNode node) {
        return startLogFiles.getOrDefault(node.name(), node.getLogFile());
    }

    /** Sends SIGTERM and waits for the processes to exit. Returns the nodes that needed SIGKILL after a minute. */
    public List<LocalNode> stopNodes(Collection<LocalNode> targets) throws IOException, InterruptedException {
        targets.forEach(node -> findProcess(node).ifPresent(ProcessHandle::destroy));
        List<LocalNode> remainingNodes = waitForExit(targets);
        killNodes(remainingNodes);
        return remainingNodes;
    }

    /** Sends SIGKILL and waits for the processes to exit. */
    public void killNodes(Collection<LocalNode> targets) throws IOException, InterruptedException {
        targets.forEach(node -> findProcess(node).ifPresent(ProcessHandle::destroyForcibly));
        List<LocalNode> remainingNodes = waitForExit(targets);
        if (!remainingNodes.isEmpty()) {
            throw new IOException(remainingNodes.getFirst().name() + " is still running after SIGKILL");
        }
    }

    private List<LocalNode> waitForExit(Collection<LocalNode> targets) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
        while (true) {
            List<LocalNode> runningNodes = targets.stream()
                    .filter(node -> findProcess(node).isPresent())
                    .toList();
            if (runningNodes.isEmpty() || System.nanoTime() - deadlineNanos > 0) {
                return runningNodes;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private void waitForNodes(Collection<LocalNode> targets, String expectedAction, Predicate<LocalNode> condition)
            throws IOException, InterruptedException {
        for (LocalNode node : targets) {
            long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
            while (!condition.test(node)) {
                for (LocalNode target : targets) {
                    if (findProcess(target).isEmpty()) {
                        throw describeFailure(target, "exited before it could " + expectedAction);
                    }
                }
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw describeFailure(
                            node, "did not " + expectedAction + " in " + START_TIMEOUT.toSeconds() + " s");
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    private static IOException describeFailure(LocalNode node, String problem) throws IOException {
        try (InputStream log = Files.newInputStream(node.getLogFile())) {
            log.skipNBytes(Math.max(0, Files.size(node.getLogFile()) - LOG_TAIL_BYTES));
            return new IOException(node.name() + " " + problem + ". The end of " + node.getLogFile() + ":\n"
                    + new String(log.readAllBytes(), UTF_8).stripTrailing());
        }
    }

    static boolean acceptsConnections(int port) {
        // With the node's address as its source, the probe of a closed port in the ephemeral range can connect to
        // itself.
        try (Socket socket = new Socket(LocalNode.HOST, port, InetAddress.ofLiteral("127.0.0.2"), 0)) {
            return socket.isConnected();
        } catch (IOException exception) {
            return false;
        }
    }

    private boolean reportsAllDataNodes(HttpClient client, LocalNode node) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(node.getHttpUrl() + "/_cluster/health"))
                .timeout(Duration.ofSeconds(5))
                .build();
        try {
            JsonNode health = Json.MAPPER.readTree(
                    client.send(request, HttpResponse.BodyHandlers.ofString()).body());
            return health.path("number_of_data_nodes").asInt() >= options.nodeCount();
        } catch (IOException exception) {
            return false;
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private static JsonNode readState(Path directory) throws IOException {
        return Json.MAPPER.readTree(directory.resolve(STATE_FILE_NAME).toFile());
    }

    private void readPids() throws IOException {
        if (existsIn(directory)) {
            for (JsonNode node : readState(directory).path("nodes")) {
                if (node.hasNonNull("pid")) {
                    recordedPids.put(
                            node.path("name").asText(), node.path("pid").asLong());
                    startLogFiles.put(
                            node.path("name").asText(),
                            Path.of(node.path("log_file").asText()));
                }
            }
        }
    }

    private void writeState() throws IOException {
        ObjectNode state = Json.MAPPER.createObjectNode();
        ArrayNode entries = state.putArray("nodes");
        for (LocalNode node : nodes) {
            entries.addObject()
                    .put("name", node.name())
                    .putPOJO("roles", node.roles())
                    .put("rack", node.rack())
                    .put("http_url", node.getHttpUrl())
                    .put("pid", recordedPids.get(node.name()))
                    .put("data_directory", node.getDataDirectory().toString())
                    .put("log_file", getStartLogFile(node).toString());
        }
        state.putPOJO("options", options);
        Path temporaryFile = directory.resolve(STATE_FILE_NAME + ".tmp");
        Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(temporaryFile.toFile(), state);
        Files.move(temporaryFile, directory.resolve(STATE_FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
    }

    /** Deletes {@code cluster.json}, so that the next start in this directory takes new options. Data stays. */
    void deleteState() throws IOException {
        Files.deleteIfExists(directory.resolve(STATE_FILE_NAME));
    }
}
