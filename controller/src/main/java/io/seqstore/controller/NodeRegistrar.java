package io.seqstore.controller;

import io.seqstore.common.Endpoint;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.common.settings.Settings;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.ControllerClient.Committed;
import io.seqstore.controller.client.IncarnationFile;
import io.seqstore.controller.client.LeaderRequests;
import io.seqstore.controller.client.MetadataSubscription;
import io.seqstore.controller.client.MonitoredLoop;
import io.seqstore.controller.client.PositionQuery;
import io.seqstore.controller.port.ControllerPorts;
import io.seqstore.controller.port.EventLoop;
import io.seqstore.controller.port.Network;
import io.seqstore.controller.state.Command;
import io.seqstore.transport.MessageTypes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers this process with the controllers, with the evidence that its directory is neither a copy nor outdated. Thread-safe. */
final class NodeRegistrar {
    private static final Logger LOG = LoggerFactory.getLogger(NodeRegistrar.class);
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(1);
    private static final long REGISTRATION_RETRY_MILLIS = 1_000;

    private interface RegistrationFactory {
        Command createCommand(long previousIncarnation, boolean positionQueryComplete);
    }

    private final ControllerClient client;
    private final Settings settings;
    private final ControllerPorts ports;
    private final Network network;
    private final String nodeName;
    private final MonitoredLoop loop;
    private final EventLoop diskLoop;
    private final MetadataSubscription subscription;
    private final LeaderRequests leaderRequests;
    private final IncarnationFile incarnationFile;

    /** By previous incarnation. An attempt to register that follows a committed one finds this process's own. */
    private final ConcurrentNavigableMap<Long, PositionQuery> positionQueries = new ConcurrentSkipListMap<>();

    NodeRegistrar(
            ControllerClient client,
            Settings settings,
            ControllerPorts ports,
            MonitoredLoop loop,
            EventLoop diskLoop,
            MetadataSubscription subscription,
            LeaderRequests leaderRequests,
            IncarnationFile incarnationFile) {
        this.client = client;
        this.settings = settings;
        this.ports = ports;
        this.loop = loop;
        this.diskLoop = diskLoop;
        this.subscription = subscription;
        this.leaderRequests = leaderRequests;
        this.incarnationFile = incarnationFile;
        network = ports.getNetwork();
        nodeName = network.getLocalAddress().name();
    }

    /** See {@link ControllerClient#registerNode}. {@code incarnationListener} runs once the new incarnation is on the disk. */
    CompletableFuture<Long> registerNode(
            Endpoint httpEndpoint,
            String diskId,
            LongSupplier logPosition,
            LongFunction<List<Long>> processRecorder,
            LongConsumer incarnationListener) {
        List<String> roles = settings.get(NodeSettings.NODE_ROLES);
        var descriptor = new NodeDescriptor(
                nodeName,
                settings.get(NodeSettings.NODE_RACK),
                NodeSettings.getHostId(settings),
                network.getLocalAddress().endpoint(),
                httpEndpoint,
                roles.contains("controller"),
                roles.contains("data"));
        long processId = ports.getRandom().nextLong();
        List<Long> unstartedProcessIds = processRecorder.apply(processId);
        long startPosition = logPosition.getAsLong();
        return attemptRegistration((previousIncarnation, queryComplete) -> new Command.RegisterNode(
                        descriptor,
                        previousIncarnation,
                        processId,
                        diskId,
                        incarnationFile.getIncarnation(),
                        startPosition,
                        unstartedProcessIds,
                        queryComplete,
                        incarnationFile.followsOrderlyStop(startPosition)))
                .thenApplyAsync(
                        committed -> {
                            incarnationFile.recordIncarnation(committed.value());
                            incarnationListener.accept(committed.value());
                            completePositionQuery(committed.value(), startPosition);
                            return committed.value();
                        },
                        diskLoop);
    }

    /** See {@link IncarnationFile#recordStop}. */
    void recordStop(long incarnation, long logPosition) {
        incarnationFile.recordStop(incarnation, logPosition);
    }

    private CompletableFuture<Committed> attemptRegistration(RegistrationFactory commandFactory) {
        return subscription
                .waitUntil(metadata -> metadata.getVersion() > 0)
                .thenCompose(this::verifyDirectoryIsNoCopy)
                .thenCompose(metadata -> commitRegistration(metadata, commandFactory));
    }

    /**
     * Fails if the process that last used this directory still runs in this cluster. The copy lacks that process's later
     * writes, so it is never trusted again. The leadership tells this cluster from a copy of all its nodes.
     */
    private CompletableFuture<ClusterMetadata> verifyDirectoryIsNoCopy(ClusterMetadata metadata) {
        NodeMetadata node = metadata.findNode(nodeName);
        long diskIncarnation = incarnationFile.getIncarnation();
        if (node == null
                || (diskIncarnation != 0 && diskIncarnation != node.incarnation())
                || node.getAddress().equals(network.getLocalAddress())) {
            return CompletableFuture.completedFuture(metadata);
        }
        return network.request(node.getAddress(), MessageTypes.PING, new WireWriter(0), PING_TIMEOUT)
                .handleAsync(
                        (response, failure) -> {
                            // Release 0.2.0 sends an empty response.
                            if (failure == null
                                    && response.hasRemaining()
                                    && response.readVarLong() == node.incarnation()
                                    && response.readString().equals(leaderRequests.getLeadershipId())) {
                                incarnationFile.recordIncarnation(0);
                                throw StoreException.ofIllegalArgument(
                                        "path.data is a copy of the directory of node [" + nodeName
                                                + "], which is running at " + node.transportEndpoint()
                                                + "; start with an empty path.data and another node.name, or stop that node and copy its directory again");
                            }
                            return metadata;
                        },
                        diskLoop);
    }

    private CompletableFuture<Committed> commitRegistration(
            ClusterMetadata metadata, RegistrationFactory commandFactory) {
        NodeMetadata previous = metadata.findNode(nodeName);
        PositionQuery query = positionQueries.computeIfAbsent(
                previous == null ? 0 : previous.incarnation(),
                previousIncarnation -> new PositionQuery(network, previousIncarnation));
        return OlderReleaseProbe.requireOlderNodesStopped(network, metadata)
                .thenCompose(_ -> query.askControllers(metadata))
                .thenCompose(complete -> commitPreviousPosition(query)
                        .thenCompose(_ -> client.commitCommand(
                                commandFactory.createCommand(query.getPreviousIncarnation(), complete))))
                .exceptionallyCompose(failure -> {
                    LOG.warn(
                            "registration failed and is retried: {}",
                            StoreException.from(failure).getReason());
                    return CompletableFuture.completedFuture(commandFactory)
                            .thenComposeAsync(
                                    this::attemptRegistration,
                                    retry -> loop.schedule(REGISTRATION_RETRY_MILLIS, retry));
                });
    }

    /** Commits the position with which the registration compares the disk. */
    private CompletableFuture<?> commitPreviousPosition(PositionQuery query) {
        long position = query.getHighestPosition();
        return position == 0
                ? CompletableFuture.completedFuture(true)
                : client.commitCommand(
                        new Command.RecordLogPosition(nodeName, query.getPreviousIncarnation(), position));
    }

    /** Asks the controllers that were silent at the registration until they answer, since a sole candidate waits for them. */
    private void completePositionQuery(long incarnation, long startPosition) {
        NodeMetadata node = client.getMetadata().findNode(nodeName);
        if (node == null
                || node.incarnation() != incarnation
                || !node.diskConfirmation().pending()) {
            return;
        }
        PositionQuery query = positionQueries.lowerEntry(incarnation).getValue();
        query.askControllers(client.getMetadata())
                .thenCompose(complete -> complete
                        ? client.executeCommand(new Command.CompletePositionQuery(
                                nodeName, incarnation, query.getHighestPosition() <= startPosition))
                        : CompletableFuture.completedFuture(client.getMetadata()))
                .whenComplete((_, _) -> loop.schedule(
                        REGISTRATION_RETRY_MILLIS, () -> completePositionQuery(incarnation, startPosition)));
    }
}
