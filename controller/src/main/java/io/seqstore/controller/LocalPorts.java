package io.seqstore.controller;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.PriorityThreads;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.common.settings.Settings;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.client.NodeNameFile;
import io.seqstore.controller.port.ControllerPorts;
import io.seqstore.controller.port.EventLoop;
import io.seqstore.controller.port.Network;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.LocalDisk;
import io.seqstore.transport.Lane;
import io.seqstore.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The ports of a server process: platform threads, the system clocks, the local disk and the CONTROL lane. */
final class LocalPorts implements ControllerPorts, Network {
    private static final Logger LOG = LoggerFactory.getLogger(LocalPorts.class);
    private static final long CLOSE_TIMEOUT_SECONDS = 5;

    private final List<ScheduledExecutorService> executors = new ArrayList<>();
    private final Disk disk = new LocalDisk();
    private final Transport transport;
    private final Path dataDirectory;

    LocalPorts(Settings settings, Transport transport) throws IOException {
        this.transport = transport;
        dataDirectory = settings.get(NodeSettings.PATH_DATA);
        disk.createDirectories(dataDirectory);
        NodeNameFile.verifyName(disk, dataDirectory, settings.get(NodeSettings.NODE_NAME));
    }

    @Override
    public synchronized EventLoop createEventLoop(String name) {
        var executor = new ScheduledThreadPoolExecutor(
                1,
                PriorityThreads.wrapFactory(
                        Thread.ofPlatform().name(name).daemon().factory()),
                new ThreadPoolExecutor.DiscardPolicy());
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        executors.add(executor);
        return new EventLoop() {
            @Override
            public void execute(Runnable task) {
                schedule(0, task);
            }

            @Override
            public void schedule(long delayMillis, Runnable task) {
                executor.schedule(() -> runLogged(task), delayMillis, TimeUnit.MILLISECONDS);
            }
        };
    }

    @Override
    public long getMonotonicMillis() {
        return System.nanoTime() / 1_000_000;
    }

    @Override
    public long getWallClockMillis() {
        return FaultPoints.getWallClockMillis();
    }

    @Override
    public RandomGenerator getRandom() {
        return () -> ThreadLocalRandom.current().nextLong();
    }

    @Override
    public Network getNetwork() {
        return this;
    }

    @Override
    public Disk getDisk() {
        return disk;
    }

    @Override
    public Path getDataDirectory() {
        return dataDirectory;
    }

    @Override
    public double readDiskUsedFraction() throws IOException {
        var fileStore = Files.getFileStore(dataDirectory);
        return 1 - (double) fileStore.getUsableSpace() / Math.max(1, fileStore.getTotalSpace());
    }

    @Override
    public NodeAddress getLocalAddress() {
        return transport.getLocalAddress();
    }

    @Override
    public void registerHandler(int messageType, Handler handler) {
        transport.registerHandler(
                messageType,
                message -> message.respondWhenComplete(handler.handleMessage(
                        new NodeAddress(message.getSender(), message.getSenderEndpoint()), message.getPayload())));
    }

    @Override
    public void send(NodeAddress destination, int messageType, WireWriter payload) {
        transport.send(destination, Lane.CONTROL, messageType, payload);
    }

    @Override
    public CompletableFuture<WireReader> request(
            NodeAddress destination, int messageType, WireWriter payload, Duration timeout) {
        return transport.request(destination, Lane.CONTROL, messageType, payload, timeout);
    }

    @Override
    public void addDisconnectListener(Consumer<NodeAddress> listener) {
        transport.addDisconnectListener(disconnection -> {
            if (disconnection.inbound() && disconnection.lane() == Lane.CONTROL) {
                listener.accept(disconnection.peer());
            }
        });
    }

    @Override
    public void probeConnections(NodeAddress peer) {
        transport.probeConnections(peer);
    }

    @Override
    public void setClusterUuid(String clusterUuid) {
        transport.setClusterUuid(clusterUuid);
    }

    @Override
    public synchronized void close() {
        executors.forEach(ScheduledExecutorService::shutdown);
        try {
            for (ScheduledExecutorService executor : executors) {
                if (!executor.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
                    executor.shutdownNow();
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static void runLogged(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            LOG.error("task failed on thread [{}]", Thread.currentThread().getName(), e);
        }
    }
}
