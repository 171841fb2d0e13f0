package io.seqstore.rest.security;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.PeriodicTasks;
import io.seqstore.common.Release;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.Node;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import io.seqstore.transport.Transport;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reloads the {@link SecurityDirectory}, and reports the expiry of its certificate. Open connections outlive a certificate, so
 * nothing else shows that no new one can be made. Thread-safe.
 */
public final class CertificateMonitor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(CertificateMonitor.class);
    private static final long RELOAD_INTERVAL_SECONDS = 2;
    private static final Duration WARNING_PERIOD = Duration.ofDays(30);
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(5);

    private final @Nullable SecurityDirectory directory;
    private final Transport transport;
    private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor(
            Thread.ofVirtual().name("certificate-monitor").factory());

    /** Owned by {@link #scheduler}. */
    private long loggedRemainingDays = Long.MAX_VALUE;

    /** @param directory null on an unsecured node */
    CertificateMonitor(Node node, @Nullable SecurityDirectory directory) {
        this.directory = directory;
        transport = node.getTransport();
        if (directory != null) {
            transport.registerHandler(
                    MessageTypes.READ_CERTIFICATE_EXPIRATION,
                    message -> message.respond(new WireWriter()
                            .writeLong(directory.getIdentity().expiration().toEpochMilli())));
            GaugeWithCallback.builder()
                    .name("seqstore_certificate_remaining_seconds")
                    .help("Time until this node's certificate or that of its CA expires, and negative afterwards")
                    .callback(callback -> callback.call((double)
                            computeRemainingTime(directory.getIdentity().expiration())
                                    .toSeconds()))
                    .register(node.getMetricsRegistry());
            var _ = PeriodicTasks.scheduleTask(
                    scheduler,
                    Duration.ZERO,
                    Duration.ofSeconds(RELOAD_INTERVAL_SECONDS),
                    () -> checkDirectory(directory));
        }
    }

    public boolean isExpired() {
        return directory != null
                && computeRemainingTime(directory.getIdentity().expiration()).isNegative();
    }

    /** Returns why a restarted node may be unable to connect to the running ones. Blocks. */
    public List<String> listRejoinObstacles(ClusterMetadata metadata, Set<String> stoppingNodeNames) {
        List<NodeMetadata> nodes = metadata.getNodes().stream()
                .filter(node -> directory != null
                        && node.isReachable()
                        && FeatureLevels.isSupportedByNode(metadata, node.name(), Release.FEATURE_LEVEL_0_4_0))
                .toList();
        return Futures.collectResults(nodes, node -> findObstacle(node, stoppingNodeNames.contains(node.name())))
                .join()
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private CompletableFuture<Optional<String>> findObstacle(NodeMetadata node, boolean isStopping) {
        String subject = "the certificate of node [" + node.name() + "]";
        return transport
                .request(
                        node.getAddress(),
                        Lane.SEARCH,
                        MessageTypes.READ_CERTIFICATE_EXPIRATION,
                        new WireWriter(0),
                        PEER_TIMEOUT)
                .thenApply(reader -> Optional.of(Instant.ofEpochMilli(reader.readLong()))
                        .filter(expiration -> computeRemainingTime(expiration).isNegative())
                        .map(expiration ->
                                subject + " expired at " + expiration + ", so a restarted node cannot rejoin"))
                // The request can need a new connection, which an expired certificate prevents.
                .exceptionally(_ -> isStopping
                        ? Optional.empty()
                        : Optional.of(subject + " cannot be checked, because that node does not answer"));
    }

    /** Logs once for each remaining day. */
    private void checkDirectory(SecurityDirectory directory) {
        directory.reloadChangedFiles();
        Instant expiration = directory.getIdentity().expiration();
        Duration remainingTime = computeRemainingTime(expiration);
        long remainingDays = Math.floorDiv(remainingTime.toMillis(), TimeUnit.DAYS.toMillis(1));
        if (remainingDays != loggedRemainingDays && remainingTime.compareTo(WARNING_PERIOD) < 0) {
            if (remainingTime.isNegative()) {
                LOGGER.error(
                        "the certificate expired at {}, so no node or client can connect; replace the files in security.directory, which needs no restart",
                        expiration);
            } else {
                LOGGER.warn(
                        "the certificate expires at {}; replace the files in security.directory, which needs no restart",
                        expiration);
            }
        }
        loggedRemainingDays = remainingDays;
    }

    private static Duration computeRemainingTime(Instant expiration) {
        return Duration.ofMillis(expiration.toEpochMilli() - FaultPoints.getWallClockMillis());
    }

    @Override
    public void close() {
        scheduler.shutdown();
    }
}
