package io.seqstore.rest.monitoring;

import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.seqstore.controller.allocation.NodeReadiness;
import io.seqstore.node.Node;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.rest.http.HttpStatistics;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.rest.security.CertificateMonitor;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Prometheus metrics, liveness and readiness probes, and the web pages, which hold no data themselves. */
public final class MonitoringHandlers {
    private static final List<String> LOG_FORM_FIELDS = List.of("index", "query", "from", "to", "time_field", "follow");

    /** Leaves a part of the second within which the readiness probe answers. */
    private static final Duration QUORUM_WAIT = Duration.ofMillis(700);

    private MonitoringHandlers() {}

    public static void register(
            Router router,
            Node node,
            MetadataAccess metadataAccess,
            HttpStatistics statistics,
            CertificateMonitor certificates,
            StallDetector stallDetector,
            BooleanSupplier isWarmingUp) {
        CounterWithCallback.builder()
                .name("seqstore_http_rejections_total")
                .help("HTTP responses with status 429")
                .callback(callback -> callback.call(statistics.rejections.doubleValue()))
                .register(node.getMetricsRegistry());
        node.getMetricsRegistry().register(new ClusterMetrics(metadataAccess));
        registerHeapGauge(node);
        OverviewSampler sampler = new OverviewSampler(node, metadataAccess);
        router.addRoute(Privilege.CLUSTER_MONITOR, "GET", "/metrics")
                .handleBlocking(request -> renderMetrics(request, node));
        router.addRoute(Privilege.CLUSTER_MONITOR, "GET", "/_cluster/overview")
                .handleBlocking(request -> LargeResponses.ofJson(request, 200, sampler.getOverview()));
        // The probes run on the event loop, because virtual threads queue behind searches under overload.
        router.addRoute(Privilege.ANONYMOUS, "GET", "/_health/live")
                .handleAsync(_ -> CompletableFuture.completedFuture(
                        stallDetector.detectStall()
                                ? RestResponse.ofText(503, "not live: an HTTP thread is stalled\n")
                                : RestResponse.ofText(200, "live\n")));
        router.addRoute(Privilege.ANONYMOUS, "GET", "/_health/ready")
                .handleAsync(request -> stallDetector.detectStall()
                        ? CompletableFuture.completedFuture(
                                RestResponse.ofText(503, "not ready: an HTTP thread is stalled\n"))
                        : checkReadiness(request, node, metadataAccess, certificates, isWarmingUp));
        addResource(router, "/_ui", "status.html", "text/html");
        addResource(router, "/_ui/logs", "logs.html", "text/html");
        addResource(router, "/_ui/page.css", "page.css", "text/css");
        for (String script : List.of("page.js", "status.js", "logs.js")) {
            addResource(router, "/_ui/" + script, script, "text/javascript");
        }
    }

    private static CompletableFuture<RestResponse> checkReadiness(
            RestRequest request,
            Node node,
            MetadataAccess metadataAccess,
            CertificateMonitor certificates,
            BooleanSupplier isWarmingUp) {
        String localRefusal = findLocalRefusal(node, metadataAccess, certificates);
        if (localRefusal != null) {
            return CompletableFuture.completedFuture(RestResponse.ofText(503, localRefusal + "\n"));
        }
        return metadataAccess
                .estimateQuorum(QUORUM_WAIT)
                .thenApplyAsync(
                        hasQuorum -> {
                            String obstacle = hasQuorum
                                    ? NodeReadiness.findObstacle(
                                            metadataAccess.getMetadata(),
                                            node.getName(),
                                            node.getPeers().getRoutes().getUnreachablePeers(),
                                            System.currentTimeMillis())
                                    : "no controller quorum";
                            if (obstacle == null && isWarmingUp.getAsBoolean()) {
                                obstacle = "it is warming up";
                            }
                            return obstacle == null
                                    ? RestResponse.ofText(200, "ready\n")
                                    : RestResponse.ofText(503, "not ready: " + obstacle + "\n");
                        },
                        request.getEventLoop());
    }

    private static @Nullable String findLocalRefusal(
            Node node, MetadataAccess metadataAccess, CertificateMonitor certificates) {
        if (certificates.isExpired()) {
            return "not ready: the certificate has expired";
        }
        if (!node.isReady()) {
            return "not ready";
        }
        if (node.getController().isStalled()) {
            return "not ready: a thread is stalled";
        }
        if (node.isPausedAlone()
                && !NodeReadiness.leavesOnlyUnreadyNodes(
                        metadataAccess.getMetadata(), Set.of(node.getName()), System.currentTimeMillis())) {
            return "not ready: its process keeps being paused";
        }
        return null;
    }

    private static void registerHeapGauge(Node node) {
        GaugeWithCallback.builder()
                .name("seqstore_heap_used_bytes")
                .help("Java heap in use, garbage included")
                .callback(
                        callback -> callback.call((double) (Runtime.getRuntime().totalMemory()
                                - Runtime.getRuntime().freeMemory())))
                .register(node.getMetricsRegistry());
    }

    private static RestResponse renderMetrics(RestRequest request, Node node) {
        MetricSnapshots metrics = node.getMetricsRegistry().scrape();
        return LargeResponses.generateBody(
                request,
                200,
                PrometheusTextFormatWriter.CONTENT_TYPE,
                output -> PrometheusTextFormatWriter.create().write(output, metrics));
    }

    private static void addResource(Router router, String path, String resourceName, String mediaType) {
        try (InputStream input =
                requireNonNull(MonitoringHandlers.class.getResourceAsStream(resourceName), resourceName)) {
            RestResponse response = RestResponse.ofBytes(200, mediaType + "; charset=UTF-8", input.readAllBytes())
                    .withHeader("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
            router.addRoute(Privilege.AUTHENTICATED, "GET", path)
                    .acceptParameters(LOG_FORM_FIELDS)
                    .handleBlocking(request -> response);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
