package io.seqstore.controller;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.settings.Settings;
import io.seqstore.controller.allocation.PlacementRule;
import io.seqstore.controller.raft.MicroRaftMember;
import io.seqstore.controller.raft.RaftDirectory;
import io.seqstore.controller.raft.RaftPorts;
import io.seqstore.controller.raft.RaftSettings;
import io.seqstore.controller.server.ControllerCore;
import io.seqstore.controller.server.ControllerOptions;
import io.seqstore.transport.Transport;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link ControllerCore} in a server process. */
public final class ControllerServer implements AutoCloseable {
    private final LocalPorts ports;
    private final ControllerCore core;
    private final CompletableFuture<?> started;

    private ControllerServer(Settings settings, Transport transport, int snapshotInterval) throws IOException {
        ports = new LocalPorts(settings, transport);
        NodeAddress address = transport.getLocalAddress();
        var raftSettings = new RaftSettings(
                address,
                ControllerSettings.getControllers(settings, address),
                settings.get(ControllerSettings.REJOIN_TIMEOUT),
                snapshotInterval);
        RaftDirectory directory = RaftDirectory.createLocal(
                address.name(), ports.getDataDirectory(), settings.get(ControllerSettings.PATH_RUNTIME));
        var raftPorts = new RaftPorts(
                ports.createEventLoop("raft"), ports, directory, ports.getRandom(), ports::getMonotonicMillis);
        var options = new ControllerOptions(
                settings.get(ControllerSettings.NODE_TIMEOUT),
                settings.get(ControllerSettings.LOW_WATERMARK_PERCENT),
                settings.get(ControllerSettings.HIGH_WATERMARK_PERCENT),
                settings.get(ControllerSettings.REBALANCE_DELAY),
                PlacementRule.DEFAULT);
        core = new ControllerCore(
                options, ports, stateMachine -> new MicroRaftMember(raftSettings, raftPorts, stateMachine));
        started = core.start(ControllerSettings.openWitnessStore(settings).getWitness());
        // The log may be the only file that names the cluster, and the node must join no other.
        started.handle((_, _) -> true).join();
    }

    /** Starts the controller, and waits only until its log is read. The caller must hold the lock of {@code path.data}. */
    public static ControllerServer start(Settings settings, Transport transport) throws IOException {
        return start(settings, transport, RaftSettings.DEFAULT_SNAPSHOT_INTERVAL);
    }

    static ControllerServer start(Settings settings, Transport transport, int snapshotInterval) throws IOException {
        return new ControllerServer(settings, transport, snapshotInterval);
    }

    /** Completes when the Raft log is open. It fails if the directory is unusable, and the process must then exit. */
    public CompletableFuture<?> getStartup() {
        return started;
    }

    /** Fails if this controller cannot reproduce the committed state. The process must then exit. */
    public CompletableFuture<?> getFailure() {
        return core.getFailure();
    }

    /** Transfers the leadership, if this controller has it, and stops. Call it before closing the transport. */
    @Override
    public void close() {
        core.getRaft().stop().join();
        ports.close();
    }

    ControllerCore getCore() {
        return core;
    }
}
