package io.seqstore.rest.monitoring;

import io.seqstore.node.catalog.MetadataAccess;
import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.node.Node;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.stream.Collectors;

/** Prometheus metrics, liveness and readiness probes, and the status page. */
public final class MonitoringHandlers {
    private MonitoringHandlers() {}

    public static void register(Router router, Node node, MetadataAccess metadataAccess) {
        node.getMetricsRegistry().register(new ClusterMetrics(metadataAccess));
        registerHeapGauge(node);
        OverviewSampler sampler = new OverviewSampler(node);
        router.addRoute(Privilege.CLUSTER_MONITOR, "GET", "/metrics").handleBlocking(request -> renderMetrics(node));
        router.addRoute(Privilege.CLUSTER_MONITOR, "GET", "/_cluster/overview")
                .handleBlocking(request -> RestResponse.ofJson(sampler.getOverview()));
        router.addRoute(Privilege.ANONYMOUS, "GET", "/_health/live")
                .handleBlocking(request -> RestResponse.ofText(200, "live\n"));
        router.addRoute(Privilege.ANONYMOUS, "GET", "/_health/ready")
                .handleBlocking(request -> checkReadiness(node, metadataAccess));
        addResource(router, "/_ui", "status.html", "text/html");
        addResource(router, "/_ui/status.css", "status.css", "text/css");
        addResource(router, "/_ui/status.js", "status.js", "text/javascript");
    }

    private static RestResponse checkReadiness(Node node, MetadataAccess metadataAccess) {
        if (!node.isReady()) {
            return RestResponse.ofText(503, "not ready\n");
        }
        return metadataAccess.checkQuorum()
                ? RestResponse.ofText(200, "ready\n")
                : RestResponse.ofText(503, "not ready: no controller quorum\n");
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

    private static RestResponse renderMetrics(Node node) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create()
                    .write(output, node.getMetricsRegistry().scrape());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return RestResponse.ofBytes(200, PrometheusTextFormatWriter.CONTENT_TYPE, output.toByteArray());
    }

    private static void addResource(Router router, String path, String resourceName, String mediaType) {
        try (InputStream input =
                requireNonNull(MonitoringHandlers.class.getResourceAsStream(resourceName), resourceName)) {
            RestResponse response = RestResponse.ofBytes(200, mediaType + "; charset=UTF-8", input.readAllBytes())
                    .withHeader("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
            router.addRoute(Privilege.CLUSTER_MONITOR, "GET", path).handleBlocking(request -> response);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
