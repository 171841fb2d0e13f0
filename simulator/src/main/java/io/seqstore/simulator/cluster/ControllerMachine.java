package io.seqstore.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.allocation.NodeSelector;
import io.seqstore.controller.allocation.PlacementRule;
import io.seqstore.controller.port.EventLoop;
import io.seqstore.controller.port.MemoryRuntimeRecord;
import io.seqstore.controller.port.RuntimeRecord;
import io.seqstore.controller.raft.DirectoryState;
import io.seqstore.controller.raft.MemberStatus;
import io.seqstore.controller.raft.MicroRaftMember;
import io.seqstore.controller.raft.Raft;
import io.seqstore.controller.raft.RaftDirectory;
import io.seqstore.controller.raft.RaftPorts;
import io.seqstore.controller.raft.RaftSettings;
import io.seqstore.controller.server.ControllerCore;
import io.seqstore.controller.state.Command;
import io.seqstore.controller.state.CommandResult;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.storage.io.MemoryDisk;
import io.seqstore.transport.MessageTypes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The machine of one controller of a {@link ControllerGroup}. Each of its processes may be another build. */
public final class ControllerMachine {
    private static final long STATUS_INTERVAL_MILLIS = 200;

    /** Placement rules that disagree with each other on nearly every copy. */
    private static final List<PlacementRule> BUILDS = List.of(
            PlacementRule.DEFAULT,
            createNameRule(Comparator.naturalOrder()),
            createNameRule(Comparator.reverseOrder()));

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final ControllerSpec spec;
    private final String name;
    private MemoryDisk disk = new MemoryDisk();
    private @Nullable MemoryDisk diskImage;
    private RuntimeRecord progressRecord = new MemoryRuntimeRecord();
    private RuntimeRecord witnessRecord = new MemoryRuntimeRecord();
    private @Nullable RunningProcess process;
    private boolean diskReplaced;
    private long clockOffsetMillis;
    private UnaryOperator<byte[]> entryDecoder = UnaryOperator.identity();

    private record RunningProcess(SimulatedPorts ports, ControllerCore core, EventLoop raftLoop) {}

    ControllerMachine(SimulatedCluster cluster, ControllerSpec spec, String name) {
        this.cluster = cluster;
        this.spec = spec;
        this.name = name;
        scheduler = cluster.getScheduler();
    }

    public String getName() {
        return name;
    }

    public boolean isRunning() {
        return process != null;
    }

    /** Returns whether the disk was erased or restored, and the controller has not caught up since. */
    public boolean isDiskReplaced() {
        return diskReplaced;
    }

    /** Starts a process unless one is running. */
    public void startProcess() {
        if (process != null) {
            return;
        }
        int build = scheduler.getRandom().nextInt(BUILDS.size());
        scheduler.traceEvent(name, "starts build", build);
        disk.setFaultHook((_, _) -> {});
        var ports = new SimulatedPorts(
                cluster, name, disk, () -> scheduler.getWallClockMillis() + clockOffsetMillis, this::cutPower);
        var settings = new RaftSettings(
                ports.getLocalAddress(),
                cluster.getController().getAddresses(),
                Duration.ofMillis(-1),
                spec.snapshotInterval());
        var directory = new RaftDirectory(disk, ports.getDataDirectory(), progressRecord, _ -> "");
        var raftPorts = new RaftPorts(
                ports.createEventLoop("raft"), ports, directory, ports.getRandom(), ports::getMonotonicMillis);
        var core = new ControllerCore(
                spec.createOptions(BUILDS.get(build)),
                ports,
                stateMachine -> new MicroRaftMember(settings, raftPorts, new CheckedStateMachine(stateMachine)));
        RunningProcess started = new RunningProcess(ports, core, raftPorts.eventLoop());
        process = started;
        try {
            disk.createDirectories(ports.getDataDirectory());
            CheckedClient client = new CheckedClient(cluster, ports, "controller", witnessRecord);
            core.start(client.getWitness()).whenComplete((_, failure) -> {
                if (failure != null) {
                    scheduleRestart(started);
                }
            });
            client.joinCluster(name, () -> 0, _ -> List.of(), _ -> {}, _ -> {}, () -> scheduleRestart(started));
            ports.createEventLoop("checks").scheduleRepeated(STATUS_INTERVAL_MILLIS, () -> {
                client.fetchLatestMetadata(_ -> {});
                updateDiskState(started);
            });
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    public void killProcess() {
        if (process != null) {
            scheduler.traceEvent(name, "is killed");
            process.ports.close();
            process = null;
        }
    }

    /** Transfers the leadership and exits, as on SIGTERM. Then {@code onExit} runs. */
    public void stopGracefully(Runnable onExit) {
        RunningProcess stopping = requireNonNull(process);
        stopping.core
                .getRaft()
                .stop()
                .thenRun(() -> scheduler.scheduleEvent(0, () -> {
                    if (stopping.equals(process)) {
                        killProcess();
                        onExit.run();
                    }
                }));
    }

    public void cutPower() {
        scheduler.traceEvent(name, "loses power");
        if (process != null) {
            process.ports.cutPower();
            process = null;
        }
        disk = disk.copyAfterPowerLoss(scheduler.getRandom());
        progressRecord = new MemoryRuntimeRecord();
        witnessRecord = new MemoryRuntimeRecord();
    }

    public void setPaused(boolean paused) {
        if (process != null) {
            process.ports.setPaused(paused);
        }
    }

    public void stallRandomThread(long durationMillis) {
        requireNonNull(process).ports.stallRandomLoop(durationMillis);
    }

    /** The controller's other threads continue in the term that they last heard of. */
    public void stallRaftThread(long durationMillis) {
        RunningProcess running = requireNonNull(process);
        running.ports.stallLoop(running.raftLoop, durationMillis);
    }

    public void saveDiskImage() {
        diskImage = disk.copyAfterPowerLoss(scheduler.getRandom());
    }

    /** Ends the process and replaces the disk with the saved block-level image, or with an empty one. */
    public void replaceDisk(boolean fromImage) {
        killProcess();
        scheduler.traceEvent(name, fromImage ? "has an old disk" : "has an empty disk");
        disk = fromImage && diskImage != null ? diskImage.copyAfterPowerLoss(scheduler.getRandom()) : new MemoryDisk();
        diskReplaced = true;
    }

    /** Fails one file operation of the running process, after {@code operationCount} others. */
    public void failFileOperation(int operationCount) {
        AtomicInteger remainingCount = new AtomicInteger(operationCount);
        disk.setFaultHook((operation, path) -> {
            if (remainingCount.getAndDecrement() == 0) {
                throw new IOException("injected failure of " + operation + " on " + path);
            }
        });
    }

    /** Makes this controller a defective build, which reads each entry as {@code decoder} rewrites it. */
    public void setEntryDecoder(UnaryOperator<byte[]> decoder) {
        entryDecoder = decoder;
    }

    void setClockOffsetMillis(long millis) {
        clockOffsetMillis = millis;
    }

    void repairMachine() {
        disk.setFaultHook((_, _) -> {});
        if (process != null && process.core.getFailure().isDone()) {
            killProcess();
        }
        startProcess();
        setPaused(false);
    }

    ControllerCore getCore() {
        return requireNonNull(process).core;
    }

    public long getLeaderTerm() {
        return process == null ? 0 : process.core.getLeaderTerm();
    }

    CompletableFuture<CommandResult> submitCommand(Command command) {
        return requireNonNull(process)
                .ports
                .requestLocally(
                        MessageTypes.SUBMIT_COMMANDS,
                        new WireWriter().writeCollection(List.of(command), Command::writeTo))
                .thenApply(response -> {
                    response.readVarLong();
                    return response.readList(CommandResult::readFrom).getFirst();
                });
    }

    /** Acts as the service manager of a process that exits. */
    private void scheduleRestart(RunningProcess failed) {
        scheduler.scheduleEvent(1, () -> {
            if (failed.equals(process)) {
                killProcess();
                startProcess();
            }
        });
    }

    private void updateDiskState(RunningProcess running) {
        if (diskReplaced) {
            running.core.getRaft().fetchStatuses().thenAccept(statuses -> {
                MemberStatus status = statuses.get(name);
                if (running.equals(process) && status != null && status.directoryState() == DirectoryState.CURRENT) {
                    diskReplaced = false;
                    cluster.getCoverage().countState(Coverage.State.CONTROLLER_REJOINED);
                }
            });
        }
    }

    private static PlacementRule createNameRule(Comparator<String> order) {
        return (placement, shard) -> placement.getNodes().stream()
                .filter(node -> NodeSelector.findObstacle(node, shard) == null)
                .map(NodeMetadata::name)
                .min(order)
                .orElse(null);
    }

    /** Raft stops when its state machine throws, and passes the failure to {@link #handleFailure}. */
    private final class CheckedStateMachine implements Raft.StateMachine {
        private final CommittedLog log = cluster.getController().getLog();
        private final Raft.StateMachine target;

        CheckedStateMachine(Raft.StateMachine target) {
            this.target = target;
        }

        @Override
        public void applyEntry(long index, byte[] payload) {
            scheduler.runCheck(() -> log.recordEntry(index, payload));
            target.applyEntry(index, entryDecoder.apply(payload));
            scheduler.runCheck(() -> log.checkSnapshot(name, index, target.takeSnapshot()));
        }

        @Override
        public byte[] takeSnapshot() {
            return target.takeSnapshot();
        }

        @Override
        public void restoreSnapshot(long index, byte[] snapshot) {
            target.restoreSnapshot(index, snapshot);
            scheduler.runCheck(() -> log.checkSnapshot(name, index, target.takeSnapshot()));
            if (index > 0) {
                cluster.getCoverage().countState(Coverage.State.CONTROLLER_SNAPSHOT_RESTORED);
            }
        }

        @Override
        public void changeLeaderTerm(long term) {
            scheduler.traceEvent(name, "has leader term", term);
            if (term > 0 && cluster.hasIndex()) {
                cluster.getCoverage().countState(Coverage.State.CONTROLLER_FAILOVER);
            }
            target.changeLeaderTerm(term);
        }

        @Override
        public void handleFailure(RuntimeException failure) {
            cluster.getController().handleDivergence(name, failure);
            target.handleFailure(failure);
        }
    }
}
