package io.seqstore.simulator.cluster;

import static io.seqstore.simulator.check.InvariantViolation.checkRule;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.common.settings.Settings;
import io.seqstore.controller.ControllerClient;
import io.seqstore.controller.client.WitnessStore;
import io.seqstore.controller.port.RuntimeRecord;
import io.seqstore.controller.protocol.ClusterWitness;
import io.seqstore.controller.state.DivergedStateException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** The production {@link ControllerClient} of one process, with the checks of everything that it returns. */
final class CheckedClient {
    private final SimulatedController controller;
    private final Scheduler scheduler;
    private final SimulatedPorts ports;
    private final String nodeName;
    private final WitnessStore witnessStore;
    private final ControllerClient client;

    CheckedClient(SimulatedCluster cluster, SimulatedPorts ports, String roles, RuntimeRecord witnessRecord)
            throws IOException {
        controller = cluster.getController();
        scheduler = cluster.getScheduler();
        this.ports = ports;
        nodeName = ports.getLocalAddress().name();
        witnessStore = new WitnessStore(ports.getDisk(), ports.getDataDirectory(), witnessRecord);
        Settings settings = new Settings(Map.of(
                NodeSettings.NODE_NAME.key(),
                nodeName,
                NodeSettings.NODE_RACK.key(),
                nodeName,
                NodeSettings.NODE_HOST_ID.key(),
                nodeName,
                NodeSettings.NODE_ROLES.key(),
                roles,
                NodeSettings.CLUSTER_CONTROLLERS.key(),
                controller.getAddresses().stream().map(NodeAddress::toString).collect(Collectors.joining(","))));
        client = new ControllerClient(settings, ports, witnessStore);
    }

    ControllerClient getClient() {
        return client;
    }

    ClusterWitness getWitness() {
        return witnessStore.getWitness();
    }

    /**
     * Registers the process. The callbacks run as events of their own, because a future would swallow a violation.
     *
     * @param exit ends the process, as the server does when its registration fails or it is evicted
     */
    void joinCluster(
            String diskId,
            LongSupplier logPosition,
            LongFunction<List<Long>> processRecorder,
            LongConsumer onRegistered,
            Consumer<ClusterMetadata> onMetadata,
            Runnable exit) {
        client.addListener((metadata, _) -> scheduler.scheduleEvent(0, () -> {
            controller.getLog().checkMetadata(nodeName, metadata);
            onMetadata.accept(metadata);
        }));
        client.registerNode(ports.getLocalAddress().endpoint(), diskId, logPosition, processRecorder)
                .whenComplete((incarnation, failure) ->
                        scheduler.scheduleEvent(0, failure == null ? () -> onRegistered.accept(incarnation) : exit));
        client.getEviction().thenAccept(failure -> {
            if (failure.getCause() instanceof DivergedStateException divergence) {
                controller.handleDivergence(nodeName, divergence);
            } else {
                scheduler.scheduleEvent(0, exit);
            }
        });
    }

    /** Calls {@code callback} unless the read fails. */
    void fetchLatestMetadata(Consumer<ClusterMetadata> callback) {
        long committedVersion = controller.getMetadata().getVersion();
        client.fetchLatestMetadata()
                .thenAccept(metadata -> scheduler.scheduleEvent(0, () -> {
                    checkRule(
                            metadata.getVersion() >= committedVersion,
                            "a read of the metadata missed a committed version",
                            nodeName,
                            committedVersion);
                    callback.accept(metadata);
                }));
    }
}
