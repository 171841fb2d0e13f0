package io.seqstore.tests.harness;

import static io.seqstore.tests.Polling.retryUntilSuccess;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.cli.cluster.ClusterOptions;
import io.seqstore.cli.cluster.LocalCluster;
import io.seqstore.cli.cluster.LocalNode;
import io.seqstore.cli.cluster.PortReservation;
import io.seqstore.tests.Polling;
import io.seqstore.tests.http.JsonClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.io.FileUtils;

/**
 * A temporary cluster of real processes named {@code node-1}, {@code node-2} and so on. Closing it, or the exit of
 * this JVM, kills the processes, deletes their data and moves their logs to {@code tests/target/cluster-logs}.
 * Closing a cluster that has had no fault first runs the {@link LeakCheck}.
 */
public final class TestCluster implements AutoCloseable {
    private static final Duration STATUS_REQUEST_TIMEOUT = Duration.ofSeconds(15);

    private final PortReservation ports;
    private final LocalCluster processes;
    private final Set<String> pausedNodeNames = ConcurrentHashMap.newKeySet();
    private boolean closed;

    /** False after any fault, since the contexts of a lost coordinator rightly stay until they expire. */
    private volatile boolean isLeakCheckEnabled;

    /** Options of a cluster; <code>{node}</code> in a setting value or JVM option stands for the node's name. */
    public static final class Builder {
        private final int nodeCount;
        private final Map<String, String> settings = new LinkedHashMap<>(Map.of("node.processors", "2"));
        // Short-lived processes never recover the cost of the optimizing compiler.
        private final List<String> jvmOptions = new ArrayList<>(
                List.of("-ea", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2", "-XX:+PerfDisableSharedMem"));
        private int rackCount;
        private boolean dedicatedControllers;
        private String heap = "384m";
        private String classPath = System.getProperty("java.class.path");

        private Builder(int nodeCount) {
            this.nodeCount = nodeCount;
            this.rackCount = nodeCount;
            // Placement must not depend on how full the host's disk is.
            settings.put("cluster.disk.low_watermark_percent", "100");
            settings.put("cluster.disk.high_watermark_percent", "100");
        }

        public Builder withRackCount(int count) {
            rackCount = count;
            return this;
        }

        /** Adds the processes {@code controller-1} to {@code controller-3}. */
        public Builder withDedicatedControllers() {
            dedicatedControllers = true;
            return this;
        }

        public Builder withClassPath(String build) {
            classPath = build;
            return this;
        }

        public Builder withHeap(String size) {
            heap = size;
            return this;
        }

        public Builder withSetting(String key, String value) {
            settings.put(key, value);
            return this;
        }

        public Builder withJvmOption(String option) {
            jvmOptions.add(option);
            return this;
        }

        /** An agent or a hosts file injects faults, and metrics behind TLS need credentials. */
        private boolean supportsLeakCheck() {
            return classPath.equals(System.getProperty("java.class.path"))
                    && !settings.containsKey("security.directory")
                    && jvmOptions.stream()
                            .noneMatch(option ->
                                    option.startsWith("-javaagent:") || option.startsWith("-Djdk.net.hosts.file="));
        }

        /** Reserves ports and a directory without starting any process. */
        public TestCluster create() throws IOException {
            return new TestCluster(this);
        }

        /** Starts every node and returns when all have joined. */
        public TestCluster start() throws IOException, InterruptedException {
            TestCluster cluster = create();
            try {
                cluster.startAllNodes();
            } catch (IOException | InterruptedException | RuntimeException exception) {
                cluster.destroyCluster();
                throw exception;
            }
            return cluster;
        }
    }

    public static Builder builder(int nodeCount) {
        return new Builder(nodeCount);
    }

    public static TestCluster start(int nodeCount) throws IOException, InterruptedException {
        return builder(nodeCount).start();
    }

    private TestCluster(Builder builder) throws IOException {
        ports = PortReservation.reserve(ClusterOptions.getPortCount(builder.nodeCount, builder.dedicatedControllers));
        Path directory = Files.createTempDirectory("seqstore-" + findTestName() + "-");
        Map<String, String> settings = new LinkedHashMap<>(builder.settings);
        // Tests delete it to simulate a reboot, and it is deleted with the cluster.
        settings.putIfAbsent("path.runtime", directory + "/{node}/runtime");
        isLeakCheckEnabled = builder.supportsLeakCheck();
        List<String> jvmOptions = new ArrayList<>(isLeakCheckEnabled ? LeakCheck.JVM_OPTIONS : List.of());
        jvmOptions.addAll(builder.jvmOptions);
        ClusterOptions options = new ClusterOptions(
                builder.nodeCount,
                builder.rackCount,
                ports.getBasePort(),
                builder.dedicatedControllers,
                builder.heap,
                settings,
                jvmOptions,
                List.of());
        processes = LocalCluster.create(directory, options);
        processes.getNodes().forEach(node -> processes.setClassPath(node, builder.classPath));
        Runtime.getRuntime().addShutdownHook(new Thread(this::destroyCluster));
    }

    private static String findTestName() {
        return StackWalker.getInstance()
                .walk(frames -> frames.filter(frame -> frame.getClassName().endsWith("IT"))
                        .reduce((inner, outer) -> outer))
                .map(frame -> frame.getClassName().replaceAll(".*\\.", "") + "." + frame.getMethodName())
                .orElse("test");
    }

    public Path getDirectory() {
        return processes.getDirectory();
    }

    /** Returns the directory that keeps logs and other evidence after the cluster is closed. */
    public Path getOutputDirectory() throws IOException {
        Path parent = Path.of(System.getProperty("seqstore.home"), "tests", "target", "cluster-logs");
        return Files.createDirectories(parent.resolve(getDirectory().getFileName()));
    }

    public List<LocalNode> getNodes() {
        return processes.getNodes();
    }

    public LocalNode getNode(String name) {
        return processes.getNode(name);
    }

    public List<String> getDataNodeNames() {
        return getNodes().stream()
                .filter(LocalNode::isDataNode)
                .map(LocalNode::name)
                .toList();
    }

    public boolean isRunning(String name) {
        return processes.findProcess(getNode(name)).isPresent();
    }

    public JsonClient getClient(String name) {
        return new JsonClient(getNode(name).getHttpUrl());
    }

    /** Returns a client of the first data node that is running and not paused. */
    public JsonClient getClient() {
        return getClient(getDataNodeNames().stream()
                .filter(name -> isRunning(name) && !pausedNodeNames.contains(name))
                .findFirst()
                .orElseThrow(() -> new AssertionError("no data node is running")));
    }

    /** Returns the output of every process that the node has had. */
    public String readLog(String name) throws IOException {
        return new String(Files.readAllBytes(getNode(name).getLogFile()), UTF_8);
    }

    /** Selects the build that the node runs from its next start. */
    public void setClassPath(String name, String classPath) {
        isLeakCheckEnabled = false;
        processes.setClassPath(getNode(name), classPath);
    }

    /** Starts the nodes that are not running and returns when all have joined. */
    public void startAllNodes() throws IOException, InterruptedException {
        processes.start();
    }

    /** Starts the nodes and returns when they listen for HTTP. */
    public void startNodes(String... names) throws IOException, InterruptedException {
        processes.startNodes(resolveNames(names));
    }

    /** Starts the nodes and returns at once. */
    public void launchNodes(String... names) throws IOException {
        processes.launchNodes(resolveNames(names));
    }

    /** Sends SIGTERM and waits for the processes to exit. */
    public void stopNodes(String... names) throws IOException, InterruptedException {
        isLeakCheckEnabled = false;
        List<LocalNode> killedNodes = processes.stopNodes(resolveNames(names));
        if (!killedNodes.isEmpty()) {
            throw new AssertionError(killedNodes.getFirst().name() + " did not exit after SIGTERM");
        }
    }

    /** Sends SIGKILL and waits for the processes to exit. */
    public void killNodes(String... names) throws IOException, InterruptedException {
        isLeakCheckEnabled = false;
        processes.killNodes(resolveNames(names));
        List.of(names).forEach(pausedNodeNames::remove);
    }

    public void pauseNode(String name) throws IOException, InterruptedException {
        isLeakCheckEnabled = false;
        pausedNodeNames.add(name);
        sendSignal(name, "STOP");
    }

    public void resumeNode(String name) throws IOException, InterruptedException {
        sendSignal(name, "CONT");
        pausedNodeNames.remove(name);
    }

    /** Deletes the data directory of a node that is not running. */
    public void eraseDisk(String name) throws IOException {
        if (isRunning(name)) {
            throw new IllegalArgumentException(name + " must be stopped before its disk is erased");
        }
        FileUtils.deleteDirectory(getNode(name).getDataDirectory().toFile());
    }

    /** Waits until the running data nodes have joined and every copy is in sync. */
    public void waitForGreen() {
        retryUntilSuccess("cluster health is green", () -> {
            long expectedNodeCount =
                    getDataNodeNames().stream().filter(this::isRunning).count();
            JsonNode health = getStatus("/_cluster/health");
            if (!health.path("status").asText().equals("green")
                    || health.path("number_of_data_nodes").asInt() != expectedNodeCount) {
                throw new IllegalStateException("health is " + health);
            }
            return health;
        });
    }

    /** Waits until the shard has a started primary on a running node, and returns that node's name. */
    public String findPrimaryNode(String index, int shardNumber) {
        return retryUntilSuccess(index + "[" + shardNumber + "] has a primary", () -> {
            JsonNode copies = getStatus("/_cat/shards?format=json&h=index,shard,prirep,state,node");
            return copies.valueStream()
                    .filter(copy -> copy.path("index").asText().equals(index)
                            && copy.path("shard").asInt() == shardNumber
                            && copy.path("prirep").asText().equals("p")
                            && copy.path("state").asText().equals("STARTED"))
                    .map(copy -> copy.path("node").asText())
                    .filter(this::isRunning)
                    .findFirst()
                    .orElseThrow(() -> new IllegalStateException("the copies are " + copies));
        });
    }

    private JsonNode getStatus(String path) {
        return getClient().withTimeout(STATUS_REQUEST_TIMEOUT).get(path).requireSuccess();
    }

    public long getProcessId(String name) {
        return processes.findProcess(getNode(name)).orElseThrow().pid();
    }

    /** Writes the stacks and locks of every thread, virtual ones included, of each running node to the output directory. */
    public void saveThreadDumps() throws IOException, InterruptedException {
        for (LocalNode node : getNodes()) {
            if (isRunning(node.name()) && !pausedNodeNames.contains(node.name())) {
                Path file = getOutputDirectory()
                        .resolve(node.name() + ".threads.txt")
                        .toAbsolutePath();
                Process process = startDiagnosticCommand(node.name(), "Thread.dump_to_file " + file);
                process.waitFor(STATUS_REQUEST_TIMEOUT);
                process.destroyForcibly();
            }
        }
    }

    /** Waits until some thread of the node, virtual or not, has {@code frame} in its stack, or with {@code isExpected=false} until none has. */
    public void waitForStackFrame(String name, String frame, boolean isExpected) {
        Path file = getNode(name).directory().resolve("threads.txt").toAbsolutePath();
        Polling.waitUntil(name + " runs " + frame + ": " + isExpected, () -> {
            try {
                Files.deleteIfExists(file);
                Process process = startDiagnosticCommand(name, "Thread.dump_to_file " + file);
                return process.onExit().join().exitValue() == 0
                        && Files.readString(file).contains(frame) == isExpected;
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        });
    }

    /** Returns the directories of the node's copies. One disappears only after its copy is closed. */
    public List<String> listCopyDirectories(String name) {
        String[] names =
                getNode(name).getDataDirectory().resolve("copies").toFile().list();
        return List.of(Objects.requireNonNull(names));
    }

    Process startDiagnosticCommand(String name, String command) throws IOException {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        return new ProcessBuilder(jcmd, "-J-XX:TieredStopAtLevel=1", Long.toString(getProcessId(name)), command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    private void sendSignal(String name, String signal) throws IOException, InterruptedException {
        long pid = getProcessId(name);
        int exitCode = new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid)
                .start()
                .waitFor();
        if (exitCode != 0) {
            throw new IOException("kill -" + signal + " " + pid + " returned exitCode=" + exitCode);
        }
    }

    private List<LocalNode> resolveNames(String... names) {
        return Arrays.stream(names).map(this::getNode).toList();
    }

    @Override
    public void close() {
        try {
            if (isLeakCheckEnabled
                    && !Thread.currentThread().isInterrupted()
                    && getNodes().stream().allMatch(node -> isRunning(node.name()))) {
                LeakCheck.checkCluster(this);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        } finally {
            destroyCluster();
        }
    }

    private synchronized void destroyCluster() {
        if (closed) {
            return;
        }
        closed = true;
        isLeakCheckEnabled = false;
        // A JUnit timeout interrupts the test thread, which must still wait for the processes to exit.
        boolean interrupted = Thread.interrupted();
        try (ports) {
            processes.killNodes(getNodes());
            for (LocalNode node : getNodes()) {
                if (Files.exists(node.getLogFile())) {
                    Files.move(node.getLogFile(), getOutputDirectory().resolve(node.name() + ".log"));
                }
            }
            FileUtils.deleteDirectory(getDirectory().toFile());
        } catch (IOException | InterruptedException exception) {
            throw new AssertionError("cannot clean up the cluster in " + getDirectory(), exception);
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
