package io.seqstore.rest.monitoring;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.node.Node;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Samples the cluster on demand, at most once a second or per change of health, however many status pages are open. */
final class OverviewSampler {
    private static final long MIN_INTERVAL_MILLIS = 900;
    private static final long MAX_INTERVAL_MILLIS = 15_000;

    private final Node node;
    private final MetadataAccess metadataAccess;
    private @Nullable ClusterSample latestSample;
    private ObjectNode latestOverview = Json.MAPPER.createObjectNode();

    OverviewSampler(Node node, MetadataAccess metadataAccess) {
        this.node = node;
        this.metadataAccess = metadataAccess;
    }

    /** Fails with status 503 unless a controller confirms the metadata, because local metadata can show dead nodes as in sync. */
    JsonNode getOverview() {
        if (!node.isReady() || !metadataAccess.checkQuorum()) {
            String problem = node.isReady()
                    ? "has lost the controller quorum, and gets no answer from the nodes "
                            + metadataAccess.listSilentNodes()
                            + "; GET /_cat/shards?v&local=true shows the last known shards"
                    : "is not a member of its cluster";
            throw new StoreException(
                    503, "master_not_discovered_exception", "node [" + node.getName() + "] " + problem);
        }
        return sampleIfOutdated(metadataAccess.getMetadata());
    }

    private synchronized JsonNode sampleIfOutdated(ClusterMetadata metadata) {
        String status =
                ClusterSample.formatConstant(ClusterHealth.ofCluster(metadata).status());
        ClusterSample previous = latestSample;
        if (previous == null || getNowMillis() - previous.getTimeMillis() > MAX_INTERVAL_MILLIS) {
            previous = takeSample(metadata);
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(MIN_INTERVAL_MILLIS / 2));
        } else if (getNowMillis() - previous.getTimeMillis() < MIN_INTERVAL_MILLIS
                && latestOverview.path("status").asText().equals(status)) {
            return latestOverview;
        }
        latestSample = takeSample(metadata);
        latestOverview = latestSample
                .renderOverview(previous)
                .put("cluster_name", node.getSettings().get(NodeSettings.CLUSTER_NAME));
        return latestOverview;
    }

    private ClusterSample takeSample(ClusterMetadata metadata) {
        return new ClusterSample(
                metadata,
                node.getAdminService().getCopyStatistics(metadata.getIndices()).join(),
                getNowMillis());
    }

    private static long getNowMillis() {
        return System.nanoTime() / 1_000_000;
    }
}
