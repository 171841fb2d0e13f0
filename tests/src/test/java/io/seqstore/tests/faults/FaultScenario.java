package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.retryUntilSuccess;
import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.cli.cluster.LocalNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.checker.HistoryChecker;
import io.seqstore.tests.checker.Violations;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.history.RecordedHistory;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.injection.Fault;
import io.seqstore.tests.injection.FaultAgent;
import io.seqstore.tests.injection.ProxyNetwork;
import io.seqstore.tests.workload.ClientWorkload;
import io.seqstore.tests.workload.FinalReader;
import io.seqstore.tests.workload.WorkloadOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/**
 * A cluster behind a {@link ProxyNetwork}, with a {@link FaultAgent} in each node and a recorded workload. The history
 * and the list of faults, {@code faults.log}, stay beside the node logs; the history is deleted if it passes.
 */
final class FaultScenario implements AutoCloseable {
    static final String LOGS = "check-logs";
    static final String REGISTERS = "check-registers";
    static final String MODEL = "check-model";

    /** {@code -Dfaults.rounds=N} runs every variant of each test's fault N times. */
    static final int ROUND_COUNT = Integer.getInteger("faults.rounds", 1);

    static final long SEED = Long.getLong("faults.seed", 1);

    /** Longer than the controller waits for absent in-sync copies before it promotes a restarted one. */
    static final long PROMOTION_WAIT_MILLIS = 8_000;

    /** Longer than the interval at which the controller persists each node's durable log position. */
    static final long POSITION_REPORT_WAIT_MILLIS = 3_000;

    /** Far above the expected failover time, so that only a stall fails on a busy machine. */
    private static final Duration AVAILABILITY_TIMEOUT = Duration.ofSeconds(60);

    final TestCluster cluster;

    private final Path directory = Files.createTempDirectory("seqstore-faults-");
    private final ProxyNetwork network;
    private final Path historyFile;
    private ClientWorkload workload;

    private FaultScenario(TestCluster.Builder builder) throws IOException {
        FaultAgent.writeJar(directory.resolve("agent.jar"));
        cluster = builder.withSetting("network.publish_host", "{node}" + ProxyNetwork.HOST_SUFFIX)
                .withJvmOption("-Djdk.net.hosts.file=" + directory.resolve("{node}.hosts"))
                .withJvmOption("-javaagent:" + directory.resolve("agent.jar") + "=" + getFaultFile("{node}"))
                .create();
        network = new ProxyNetwork(cluster.getNodes(), directory);
        historyFile = cluster.getOutputDirectory().resolve("history.ndjson");
    }

    /** Returns every variant once per round. */
    static <T> List<T> selectVariants(List<T> variants) {
        return IntStream.range(0, ROUND_COUNT * variants.size())
                .mapToObj(index -> variants.get(index % variants.size()))
                .toList();
    }

    /** Three nodes, each both a controller and a data node. */
    static FaultScenario start() throws Exception {
        return start(TestCluster.builder(3), new WorkloadOptions());
    }

    /** Three data nodes and three controllers, so that the quorum survives the loss of data nodes. */
    static FaultScenario startWithDedicatedControllers() throws Exception {
        return start(TestCluster.builder(3).withDedicatedControllers(), new WorkloadOptions());
    }

    static FaultScenario start(TestCluster.Builder builder, WorkloadOptions options) throws Exception {
        FaultScenario scenario = new FaultScenario(builder);
        try {
            scenario.cluster.startAllNodes();
            scenario.workload = new ClientWorkload(scenario.getUrls(), options, scenario.historyFile);
            scenario.waitForWrites();
        } catch (Exception | AssertionError failure) {
            scenario.close();
            throw failure;
        }
        return scenario;
    }

    void logStep(String text) throws IOException {
        workload.recordNote(text);
        Files.writeString(
                historyFile.resolveSibling("faults.log"),
                Instant.now() + " " + text + "\n",
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND);
    }

    /** Lets the workload run for this long, whether or not it is being answered. */
    void runWorkload(long millis) {
        Polling.sleepMillis(millis);
    }

    void stopWorkload() throws IOException {
        runWorkload(500);
        logStep("stop the workload");
        workload.close();
    }

    /** Waits until every shard acknowledges new writes. */
    void waitForWrites() throws IOException {
        workload.waitForWrites(AVAILABILITY_TIMEOUT);
        logStep("every shard acknowledges writes");
    }

    /** As {@link #waitForWrites} after {@link #stopWorkload}, through each data node. The history lacks these writes. */
    void waitForWritesWithoutWorkload() {
        StringBuilder items = new StringBuilder();
        for (String index : List.of(LOGS, REGISTERS)) {
            // These ids reach every shard.
            for (int number = 0; number < 100; number++) {
                items.append("{\"index\":{\"_index\":\"" + index + "\",\"_id\":\"probe-" + number + "\"}}\n{}\n");
            }
        }
        waitUntil(
                "every shard acknowledges writes through each data node",
                AVAILABILITY_TIMEOUT,
                () -> cluster.getDataNodeNames().stream()
                        .map(name -> cluster.getClient(name).post("/_bulk?timeout=5s", items.toString()))
                        .allMatch(response -> response.isSuccessful()
                                && !response.getJson().required("errors").asBoolean()));
    }

    /** Waits until at least one response of each kind has been compared with a model. */
    void waitForModelChecks(String... kinds) {
        for (String kind : kinds) {
            waitUntil("the history has model " + kind, () -> workload.hasModelCheck(kind));
        }
    }

    long getRejectedBulkCount() {
        return workload.getRejectedBulkCount();
    }

    /** Fails if a write that is sent from now on is acknowledged within {@code millis}. */
    void assertWritesRefused(long millis) throws IOException {
        logStep("expect no acknowledgment for " + millis + " ms");
        long startNanos = workload.getTimeNanos();
        sendExtraWrites(millis, 250);
        assertThat(workload.findWriteKindsAcknowledgedSince(startNanos))
                .as("acknowledged writes")
                .isEmpty();
    }

    /** Sends new writes to every node, since the regular clients may all be waiting for responses. */
    void sendExtraWrites(long durationMillis, long intervalMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += intervalMillis) {
            workload.sendExtraWrites();
            runWorkload(intervalMillis);
        }
    }

    /** Sends new reads to a node whose regular clients may all be waiting for responses. */
    void sendExtraReads(String name) {
        workload.sendExtraReads(cluster.getNode(name).getHttpUrl());
        runWorkload(300);
    }

    /** Applies a fault at once if the node runs, and otherwise from its next start. */
    void injectFault(Fault fault, String... names) throws IOException {
        logStep("inject " + fault + " on " + List.of(names));
        // A starting agent that is still reading the previous fault would delete the new file unread.
        waitUntilApplied("its previous fault", names);
        for (String name : names) {
            FaultAgent.writeFault(getFaultFile(name), fault);
        }
        waitUntilApplied(fault.toString(), names);
    }

    private void waitUntilApplied(String description, String... names) {
        for (String name : names) {
            waitUntil(
                    name + " applies " + description,
                    () -> !cluster.isRunning(name) || !Files.exists(getFaultFile(name)));
        }
    }

    long countTriggeredFaults(String name) {
        try {
            return cluster.readLog(name)
                    .lines()
                    .filter(line -> line.contains(Fault.TRIGGERED_MESSAGE))
                    .count();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Injects a fault that depends on an event, and waits for that event. */
    void triggerFault(Fault fault, String name) throws IOException {
        triggerFault(fault, name, () -> {});
    }

    /** Also repeats {@code cause} until the event occurs. */
    void triggerFault(Fault fault, String name, Runnable cause) throws IOException {
        long previousCount = countTriggeredFaults(name);
        injectFault(fault, name);
        waitUntil(fault + " triggers on " + name, () -> {
            cause.run();
            return countTriggeredFaults(name) > previousCount;
        });
    }

    /** Asks the node to flush and compact the workload's indices on all copies, which may fail during a fault. */
    void requestCompaction(String name) {
        JsonClient client = cluster.getClient(name).withTimeout(Duration.ofSeconds(3));
        try {
            for (String action : List.of("_flush", "_forcemerge")) {
                workload.recordNote(action + " returned "
                        + client.post("/check-*/" + action).text());
            }
        } catch (UncheckedIOException exception) {
            workload.recordNote(exception.getMessage());
        }
    }

    long getMaxRegisterSeqNo(String observer) {
        return getTableRows(observer, "shards/" + REGISTERS, "shard,seq_no.max").stream()
                .filter(row -> row.path("shard").asInt() == 0)
                .mapToLong(row -> row.path("seq_no.max").asLong())
                .max()
                .orElseThrow();
    }

    /** Compacts until the node's copy of the first register shard can no longer replay from {@code seqNo}. */
    void compactHistoryPast(long seqNo, String name) {
        String path = "/" + REGISTERS + "/_operations?shard=0&size=1&from_seq_no=" + seqNo + "&preference=_only_nodes:"
                + name;
        waitUntil(path + " returns 410", () -> {
            requestCompaction(name);
            return cluster.getClient(name).get(path).status() == 410;
        });
    }

    void stopNode(String name) throws Exception {
        logStep("stop " + name);
        cluster.stopNodes(name);
    }

    void pauseNode(String name) throws Exception {
        logStep("pause " + name);
        cluster.pauseNode(name);
    }

    void resumeNode(String name) throws Exception {
        logStep("resume " + name);
        cluster.resumeNode(name);
    }

    void eraseDisk(String name) throws IOException {
        logStep("erase the disk of " + name);
        cluster.eraseDisk(name);
    }

    void cutPower(String... names) throws IOException {
        injectFault(
                new Fault.PowerLoss(),
                Stream.of(names).filter(cluster::isRunning).toArray(String[]::new));
        for (String name : names) {
            waitForExit(name);
        }
    }

    /** A power loss that also empties {@code path.runtime}. The nodes stay stopped. */
    void rebootHosts(String... names) throws IOException {
        cutPower(names);
        logStep("empty path.runtime of " + List.of(names));
        for (String name : names) {
            FileUtils.deleteDirectory(
                    cluster.getNode(name).directory().resolve("runtime").toFile());
        }
    }

    /** Copies the data directory of a running node. */
    Path takeImage(String name) throws Exception {
        pauseNode(name);
        runWorkload(100);
        Path image = copyDataDirectory(name);
        resumeNode(name);
        return image;
    }

    Path copyDataDirectory(String name) throws IOException {
        LocalNode node = cluster.getNode(name);
        Path image = node.directory().resolve("image");
        FileUtils.copyDirectory(node.getDataDirectory().toFile(), image.toFile());
        return image;
    }

    void restoreImage(String name, Path image) throws IOException {
        eraseDisk(name);
        logStep("restore the old image of " + name);
        Files.move(image, cluster.getNode(name).getDataDirectory());
    }

    void waitUntilListeningOrExited(String name) {
        waitUntil(
                name + " listens or exits",
                () -> !cluster.isRunning(name)
                        || cluster.getClient(name).get("/_health/live").isSuccessful());
    }

    void waitForExit(String name) throws IOException {
        waitUntil(name + " exits", () -> !cluster.isRunning(name));
        logStep(name + " exited");
    }

    void killNodes(String... names) throws Exception {
        logStep("kill " + List.of(names));
        cluster.killNodes(names);
    }

    void launchNodes(String... names) throws IOException {
        logStep("start " + List.of(names));
        cluster.launchNodes(names);
    }

    void blockOneWay(String source, String... destinations) throws IOException {
        logStep("block " + source + " -> " + List.of(destinations));
        for (String destination : destinations) {
            network.blockOneWay(source, destination);
        }
    }

    void blockConnections(String source, String... destinations) throws IOException {
        logStep("block the connections of " + source + " to " + List.of(destinations));
        for (String destination : destinations) {
            network.blockConnections(source, destination);
        }
    }

    void dropLargePackets(String source, String... destinations) throws IOException {
        logStep("drop the large packets of " + source + " -> " + List.of(destinations));
        for (String destination : destinations) {
            network.dropLargePackets(source, destination);
        }
    }

    void blockBothWays(String name, String... peers) throws IOException {
        logStep("block " + name + " <-> " + List.of(peers));
        for (String peer : peers) {
            network.blockOneWay(name, peer);
            network.blockOneWay(peer, name);
        }
    }

    void delayOneWay(String source, long delayMillis, String... destinations) throws IOException {
        logStep("delay " + source + " -> " + List.of(destinations) + " by " + delayMillis + " ms");
        for (String destination : destinations) {
            network.delayOneWay(source, destination, delayMillis);
        }
    }

    /** Clients still reach the node. */
    void isolateNode(String name) throws IOException {
        blockBothWays(
                name,
                cluster.getNodes().stream()
                        .map(LocalNode::name)
                        .filter(peer -> !peer.equals(name))
                        .toArray(String[]::new));
    }

    void resetConnections(String name) throws IOException {
        logStep("reset the connections of " + name);
        network.resetConnections(name);
    }

    void refuseConnections(String name) throws IOException {
        logStep("refuse the connections of " + name);
        network.refuseConnections(name);
    }

    void healNetwork() throws IOException {
        logStep("heal the network");
        network.unblockAll();
    }

    /** Heals the network, starts every stopped node, and waits until all copies are in sync under load. */
    void recoverCluster() throws Exception {
        healNetwork();
        cluster.startAllNodes();
        waitForWrites();
        cluster.waitForGreen();
        logStep("green");
    }

    String findPrimaryNode() {
        return cluster.findPrimaryNode(REGISTERS, 0);
    }

    String findControllerLeader(String observer) {
        return retryUntilSuccess("a controller leads", () -> {
            String name = cluster.getClient(observer)
                    .get("/_cat/master?format=json")
                    .requireSuccess()
                    .path(0)
                    .path("node")
                    .asText();
            if (cluster.getNodes().stream().noneMatch(node -> node.name().equals(name) && cluster.isRunning(name))) {
                throw new IllegalStateException("the reported leader is \"" + name + "\"");
            }
            return name;
        });
    }

    String[] getDataNodesExcept(String... excludedNames) {
        return cluster.getDataNodeNames().stream()
                .filter(name -> !List.of(excludedNames).contains(name))
                .toArray(String[]::new);
    }

    /** Returns the rows of {@code _cat/shards} or {@code _cat/recovery} as {@code observer} reports them. */
    List<JsonNode> getTableRows(String observer, String table, String columns) {
        String path = "/_cat/" + table + "?format=json&bytes=b&h=" + columns;
        return retryUntilSuccess(
                path + " succeeds",
                () -> cluster.getClient(observer)
                        .get(path)
                        .requireSuccess()
                        .valueStream()
                        .toList());
    }

    void waitUntilOutOfSync(String name, String observer) throws IOException {
        waitUntil(
                "no copy on " + name + " is in sync",
                AVAILABILITY_TIMEOUT,
                () -> getTableRows(observer, "shards", "node,state").stream()
                        .noneMatch(copy -> copy.path("node").asText().equals(name)
                                && copy.path("state").asText().equals("STARTED")));
        logStep("no copy on " + name + " is in sync");
    }

    /** Ends the workload, checks its history and returns the number of requests by category. */
    Map<String, Long> checkPromises() throws Exception {
        return checkHistory(false);
    }

    Map<String, Long> checkPromisesAllowingFileCopy() throws Exception {
        return checkHistory(true);
    }

    private Map<String, Long> checkHistory(boolean fileCopyAllowed) throws Exception {
        stopWorkload();
        assertThat(cluster.getNodes()).as("nodes that exited").allMatch(node -> cluster.isRunning(node.name()));
        RecordedHistory history;
        try {
            history = FinalReader.appendFinalReads(RecordedHistory.read(historyFile), getUrls());
        } catch (RuntimeException | AssertionError failure) {
            // A deadlocked node logs nothing.
            cluster.saveThreadDumps();
            throw failure;
        }
        Violations violations = HistoryChecker.checkHistory(history, fileCopyAllowed);
        Map<String, Long> counts = HistoryChecker.countEvents(history);
        String report = counts + "\n" + violations;
        Files.writeString(historyFile.resolveSibling("report.txt"), report + "\n");
        assertThat(violations.getViolatedRules())
                .withFailMessage("%s: %s", historyFile, report)
                .isEmpty();
        Files.delete(historyFile);
        return counts;
    }

    private List<String> getUrls() {
        return cluster.getDataNodeNames().stream()
                .map(name -> cluster.getNode(name).getHttpUrl())
                .toList();
    }

    private Path getFaultFile(String name) {
        return directory.resolve(name + ".fault");
    }

    @Override
    public void close() throws IOException {
        cluster.close();
        network.close();
        if (workload != null) {
            workload.close();
        }
        FileUtils.deleteDirectory(directory.toFile());
    }
}
