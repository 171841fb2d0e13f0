package io.seqstore.rest.monitoring;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.node.Node;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Samples the cluster on demand, at most once a second however many status pages are open. */
final class OverviewSampler {
    private static final long MIN_INTERVAL_MILLIS = 900;
    private static final long MAX_INTERVAL_MILLIS = 15_000;

    private final Node node;
    private @Nullable ClusterSample latestSample;
    private ObjectNode latestOverview = Json.MAPPER.createObjectNode();

    OverviewSampler(Node node) {
        this.node = node;
    }

    synchronized JsonNode getOverview() {
        ClusterSample previous = latestSample;
        if (previous == null || getNowMillis() - previous.getTimeMillis() > MAX_INTERVAL_MILLIS) {
            previous = takeSample();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(MIN_INTERVAL_MILLIS / 2));
        } else if (getNowMillis() - previous.getTimeMillis() < MIN_INTERVAL_MILLIS) {
            return latestOverview;
        }
        latestSample = takeSample();
        latestOverview = latestSample
                .renderOverview(previous)
                .put("cluster_name", node.getSettings().get(NodeSettings.CLUSTER_NAME));
        return latestOverview;
    }

    private ClusterSample takeSample() {
        ClusterMetadata metadata = node.getMetadata();
        if (metadata.getClusterUuid().isEmpty()) {
            throw new StoreException(
                    503, "master_not_discovered_exception", "node [" + node.getName() + "] has not joined a cluster");
        }
        return new ClusterSample(
                metadata,
                node.getAdminService().getCopyStatistics(metadata.getIndices()).join(),
                getNowMillis());
    }

    private static long getNowMillis() {
        return System.nanoTime() / 1_000_000;
    }
}
