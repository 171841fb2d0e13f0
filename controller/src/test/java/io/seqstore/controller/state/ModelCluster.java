package io.seqstore.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.RangeSet;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.CopyContent;
import io.seqstore.common.metadata.CopyReport;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.InSyncRequest;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.allocation.PlacementRule;
import io.seqstore.controller.allocation.Rebalancer;
import io.seqstore.controller.server.RebalanceScheduler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A state machine with idealized nodes, which answer every metadata change at once and as the protocol requires. */
final class ModelCluster {
    /** The nodes whose search indices do not catch up. */
    final Set<String> indexingNodes = new HashSet<>();

    private final Set<Command> sentReports = new HashSet<>();
    private final Set<String> failedDiskNodes = new HashSet<>();
    private final Planner planner = new Planner(PlacementRule.DEFAULT);
    private ControllerState state = ControllerState.EMPTY;
    private BiConsumer<Long, List<? extends Command>> entryListener = (timeMillis, commands) -> {};
    private long nowMillis = 1_000_000;
    private long lastUniqueId;
    private int entryCount;
    private long deltaBytes;
    private long applyNanos;

    /** Registers nodes {@code n0}, {@code n1}, ... in racks by round robin. */
    ModelCluster(int nodeCount, int rackCount) {
        applyCommands(IntStream.range(0, nodeCount)
                .mapToObj(number -> createRegistration("n" + number, "rack-" + number % rackCount, "disk", 0))
                .toList());
    }

    ControllerState getState() {
        return state;
    }

    void setEntryListener(BiConsumer<Long, List<? extends Command>> listener) {
        entryListener = listener;
    }

    ClusterMetadata getMetadata() {
        return state.getMetadata();
    }

    int getEntryCount() {
        return entryCount;
    }

    long getDeltaBytes() {
        return deltaBytes;
    }

    /** Prints the cost of the entries since the last call, and resets the counters. */
    void reportCost(String phase) {
        System.out.printf(
                "%s: entries=%d deltaBytes=%d applyMillis=%d%n", phase, entryCount, deltaBytes, applyNanos / 1_000_000);
        entryCount = 0;
        deltaBytes = 0;
        applyNanos = 0;
    }

    List<CommandResult> applyCommands(List<? extends Command> commands) {
        long startNanos = System.nanoTime();
        Planner.Plan plan = planner.planChange(state, nowMillis, commands);
        state = state.applyChange(plan.change());
        applyNanos += System.nanoTime() - startNanos;
        entryCount++;
        if (plan.change().delta() != null) {
            WireWriter writer = new WireWriter();
            plan.change().delta().writeTo(writer);
            deltaBytes += writer.getLength();
        }
        entryListener.accept(nowMillis, commands);
        return plan.results();
    }

    long applyCommand(Command command) {
        CommandResult result = applyCommands(List.of(command)).getFirst();
        if (result.failure() != null) {
            throw result.failure();
        }
        return result.value();
    }

    /** Like the leader, it appends an entry at each deadline of the state machine. */
    void advanceTime(long millis) {
        long endMillis = nowMillis + millis;
        for (long dueMillis = planner.computeNextDeadlineMillis(state);
                dueMillis < endMillis && dueMillis > nowMillis;
                dueMillis = planner.computeNextDeadlineMillis(state)) {
            moveClock(dueMillis - nowMillis);
        }
        moveClock(endMillis - nowMillis);
    }

    /** Changes the time in one step, as after a wrong clock or an outage of the controllers. */
    void moveClock(long millis) {
        nowMillis += millis;
        if (planner.computeNextDeadlineMillis(state) <= nowMillis || millis < 0) {
            applyCommand(new Command.Tick());
        }
    }

    void executeTransaction(MetadataChange... changes) {
        applyCommand(new Command.Transaction(++lastUniqueId, List.of(changes)));
    }

    void createIndex(String name, int shardCount) {
        executeTransaction(
                new MetadataChange.CreateIndex(name, Map.of("number_of_shards", String.valueOf(shardCount)), "{}"));
    }

    Command.RegisterNode createRegistration(String name, String rack, String diskId, long logPosition) {
        NodeMetadata node = getMetadata().findNode(name);
        var descriptor =
                new NodeDescriptor(name, rack, name, new Endpoint(name, 9300), new Endpoint(name, 9200), false, true);
        long previousIncarnation = node == null ? 0 : node.incarnation();
        return new Command.RegisterNode(
                descriptor, previousIncarnation, ++lastUniqueId, diskId, previousIncarnation, logPosition);
    }

    /** The node stays live, but none of its copies reports or catches up. */
    void failDisk(String name) {
        failedDiskNodes.add(name);
    }

    void restartNode(String name, String diskId, long logPosition) {
        applyCommand(createRegistration(name, getMetadata().getNode(name).rack(), diskId, logPosition));
    }

    void recordFinalPosition(String name, long logPosition) {
        applyCommand(new Command.RecordFinalPosition(
                name, getMetadata().getNode(name).incarnation(), "disk", logPosition));
    }

    void setNodeState(NodeState state, List<String> names) {
        applyCommands(names.stream()
                .map(name -> new Command.SetNodeState(
                        name, getMetadata().getNode(name).incarnation(), state))
                .toList());
    }

    Command createReport(ShardMetadata shard, String nodeName, boolean usable, long maxSeqNo) {
        return new Command.ReportCopy(new CopyReport(
                shard.shardId(),
                nodeName,
                getMetadata().getNode(nodeName).incarnation(),
                shard.inSyncVersion(),
                maxSeqNo + 1,
                usable ? CopyReport.Condition.USABLE : CopyReport.Condition.LOST,
                shard.primaryTerm(),
                new CopyContent(shard.primaryTerm(), maxSeqNo, -1, RangeSet.of(0, maxSeqNo))));
    }

    /** Lets the nodes respond until none has anything left to request. */
    void settleShards() {
        for (int round = 0; applyNodeResponses(shard -> true); round++) {
            assertThat(round).isLessThan(20);
        }
    }

    boolean applyNodeResponses(Predicate<ShardMetadata> shardFilter) {
        List<Command> commands = getMetadata().getShards().stream()
                .filter(shardFilter)
                .flatMap(shard -> Stream.concat(computeResponses(shard), reportSearchReadyCopies(shard)))
                .toList();
        return !commands.isEmpty() && !applyCommands(commands).isEmpty();
    }

    /** Runs the rebalancer until it plans nothing, and returns all its commands. */
    List<Command> rebalanceShards(Map<ShardId, Double> writeRates) {
        List<Command> allCommands = new ArrayList<>();
        for (int round = 0; ; round++) {
            List<Command> commands =
                    RebalanceScheduler.toCommands(Rebalancer.planMoves(getMetadata(), writeRates, node -> true));
            if (commands.isEmpty()) {
                return allCommands;
            }
            assertThat(round).isLessThan(200);
            assertThat(applyCommands(commands)).allMatch(result -> result.failure() == null);
            allCommands.addAll(commands);
            settleShards();
        }
    }

    private Stream<Command> reportSearchReadyCopies(ShardMetadata shard) {
        return shard.inSyncCopies().stream()
                .filter(copy -> !indexingNodes.contains(copy.nodeName())
                        && getMetadata().isCopyStarted(shard, copy.nodeName())
                        && shard.findAssignedCopy(copy.nodeName()).indexBehind())
                .map(copy -> new Command.MarkSearchReady(shard.shardId(), copy.nodeName(), copy.incarnation()));
    }

    private Stream<Command> computeResponses(ShardMetadata shard) {
        ClusterMetadata metadata = getMetadata();
        Stream<AssignedCopy> copies = shard.assignedCopies().stream()
                .filter(copy -> metadata.getNode(copy.nodeName()).isLive()
                        && !copy.failed()
                        && !failedDiskNodes.contains(copy.nodeName()));
        if (shard.primaryNode() == null) {
            return copies.map(copy -> createReport(shard, copy.nodeName(), true, -1))
                    .filter(sentReports::add);
        }
        List<InSyncCopy> members = copies.filter(copy -> !copy.retiring())
                .map(copy -> new InSyncCopy(
                        copy.copyId(),
                        copy.nodeName(),
                        metadata.getNode(copy.nodeName()).incarnation()))
                .toList();
        boolean unchanged = shard.handoffNode() == null
                && (Set.copyOf(members).equals(Set.copyOf(shard.inSyncCopies()))
                        || !members.contains(shard.findPrimary()));
        return unchanged || !metadata.hasStartedPrimary(shard)
                ? Stream.empty()
                : Stream.of(new Command.ChangeInSyncSet(new InSyncRequest(
                        shard.shardId(), shard.primaryTerm(), shard.inSyncVersion(), members, shard.handoffNode())));
    }
}
