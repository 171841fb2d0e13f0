package io.seqstore.tests.faults;

import io.seqstore.cli.cluster.LocalNode;
import io.seqstore.tests.injection.Fault;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Overlapping faults on data nodes and controllers. Beyond {@link RandomFaults}, they include I/O errors, reboots,
 * crashes at a stage or during start-up, connection resets, and relocations. None destroys synced data.
 */
final class SoakFaults {
    private static final List<String> STAGES = Stream.of(
                    CrashStageIT.PROMOTION_STAGES,
                    CrashStageIT.CATCH_UP_STAGES,
                    CrashStageIT.FILE_COPY_STAGES,
                    CrashStageIT.STORAGE_STAGES)
            .flatMap(List::stream)
            .toList();
    private static final List<String> PATH_PATTERNS =
            List.of(".*/wal/.*", ".*/copies/.*", ".*/raft/.*", "(?!.*/(wal|raft)\\b).*/data/.*");

    private final FaultScenario scenario;
    private final RandomGenerator random;
    private final int shardCount;
    private final List<String> nodeNames;
    private final Set<String> pausedNodes = new HashSet<>();

    /** Nodes with a fault that can end the process at any time. */
    private final Set<String> unstableNodes = new HashSet<>();

    SoakFaults(FaultScenario scenario, RandomGenerator random, int shardCount) {
        this.scenario = scenario;
        this.random = random;
        this.shardCount = shardCount;
        nodeNames = scenario.cluster.getNodes().stream().map(LocalNode::name).toList();
    }

    /** Injects three to ten faults, repairs them, and returns when every copy is in sync. */
    void runRound() throws Exception {
        for (int faultCount = random.nextInt(3, 11); faultCount > 0; faultCount--) {
            injectRandomFault(selectNode());
            scenario.runWorkload(random.nextInt(random.nextInt(3) == 0 ? 3_000 : 300));
        }
        for (String node : pausedNodes) {
            scenario.resumeNode(node);
        }
        pausedNodes.clear();
        scenario.injectFault(new Fault.None(), getNodesExcept());
        // An I/O error during start-up ends the process a little later.
        for (String node : unstableNodes) {
            scenario.waitUntilListeningOrExited(node);
        }
        unstableNodes.clear();
        scenario.recoverCluster();
    }

    String selectNode() {
        return selectRandom(nodeNames);
    }

    String[] getNodesExcept(String... excludedNames) {
        return nodeNames.stream()
                .filter(name -> !List.of(excludedNames).contains(name))
                .toArray(String[]::new);
    }

    private void injectRandomFault(String node) throws Exception {
        if (pausedNodes.remove(node)) {
            scenario.sendExtraReads(node);
            scenario.resumeNode(node);
        } else if (!scenario.cluster.isRunning(node)) {
            injectProcessFault(random.nextBoolean() ? generateCrash() : new Fault.None(), node);
            scenario.launchNodes(node);
        } else {
            switch (random.nextInt(22)) {
                case 0 -> scenario.killNodes(node);
                case 1 -> scenario.rebootHosts(node);
                case 2 -> scenario.stopNode(node);
                case 3, 4 -> pauseIfStable(node);
                case 5 -> scenario.requestCompaction(node);
                case 6, 7, 8 -> requestMove(node);
                case 9, 10 -> injectProcessFault(generateCrash(), node);
                case 11, 12, 13 -> injectProcessFault(generateIoFault(), node);
                case 14, 15 -> injectCorrelatedFault(random.nextBoolean() ? generateCrash() : generateIoFault());
                default -> injectNetworkFault(node, selectRandom(List.of(getNodesExcept(node))));
            }
        }
    }

    private void pauseIfStable(String node) throws Exception {
        if (!unstableNodes.contains(node)) {
            scenario.pauseNode(node);
            pausedNodes.add(node);
        }
    }

    private void injectProcessFault(Fault fault, String node) throws IOException {
        unstableNodes.add(node);
        scenario.injectFault(fault, node);
    }

    /** If the fault damages a file, no peer has an intact one that would hide the damage. */
    private void injectCorrelatedFault(Fault fault) throws IOException {
        for (String node : getNodesExcept(pausedNodes.toArray(String[]::new))) {
            injectProcessFault(fault, node);
        }
    }

    private Fault generateCrash() {
        return random.nextBoolean()
                ? new Fault.PowerLossAtStage(selectRandom(STAGES))
                : new Fault.PowerLossAtFsync(selectRandom(PATH_PATTERNS), random.nextInt(10));
    }

    private Fault generateIoFault() {
        return switch (random.nextInt(4)) {
            case 0 -> new Fault.SlowDisk(selectRandom(List.of(30, 200, 1_500)));
            case 1 -> new Fault.MessageLoss(selectRandom(List.of(0.02, 0.3)), Integer.MAX_VALUE);
            case 2 -> new Fault.FullDisk();
            default -> new Fault.FailedFsync(selectRandom(PATH_PATTERNS));
        };
    }

    private void injectNetworkFault(String node, String peer) throws IOException {
        switch (random.nextInt(8)) {
            case 0 -> scenario.isolateNode(node);
            case 1 -> scenario.blockBothWays(node, peer);
            case 2 -> scenario.blockOneWay(node, peer);
            case 3 -> {
                scenario.blockBothWays(node, getNodesExcept(node, peer));
                scenario.blockBothWays(peer, getNodesExcept(node, peer));
            }
            case 4 -> scenario.healNetwork();
            case 5 -> scenario.delayOneWay(node, random.nextInt(20, 800), getNodesExcept(node));
            default -> scenario.resetConnections(node);
        }
    }

    /** The nodes are random, so the server refuses many of these commands. */
    private void requestMove(String coordinator) throws IOException {
        List<String> dataNodes = scenario.cluster.getDataNodeNames();
        String index = selectRandom(List.of(FaultScenario.LOGS, FaultScenario.REGISTERS, FaultScenario.MODEL));
        int shardNumber = random.nextInt(shardCount);
        String source = selectRandom(dataNodes);
        String target = selectRandom(dataNodes);
        Map<String, ?> command = random.nextInt(3) == 0
                ? Map.of("move", Map.of("index", index, "shard", shardNumber, "from_node", source, "to_node", target))
                : Map.of("move_primary", Map.of("index", index, "shard", shardNumber, "to_node", target));
        try {
            int status = scenario.cluster
                    .getClient(coordinator)
                    .withTimeout(Duration.ofSeconds(1))
                    .post("/_cluster/reroute", Map.of("commands", List.of(command)))
                    .status();
            scenario.logStep(command + " returned status=" + status);
        } catch (UncheckedIOException exception) {
            scenario.logStep(command + ": " + exception.getMessage());
        }
    }

    private <T> T selectRandom(List<T> candidates) {
        return candidates.get(random.nextInt(candidates.size()));
    }
}
