package io.seqstore.client.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.client.ResponseException;
import io.seqstore.client.RestClient;
import io.seqstore.client.generator.LogGenerator;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/** The nodes under test, with the administrative requests of a run. */
final class BenchCluster {
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(15);
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    /** Totals over all nodes. CPU time is by node, so that a restart is noticed. */
    record Usage(Map<String, Long> cpuMillisByNode, long pendingWork, long storeBytes) {}

    private final LoadBalancer loadBalancer;
    private final BenchOptions options;

    /** Until then, a failed connection most likely means a wrong URL or certificate. */
    private volatile boolean hasReachedCluster;

    BenchCluster(LoadBalancer loadBalancer, BenchOptions options) {
        this.loadBalancer = loadBalancer;
        this.options = options;
    }

    /** Returns the path of all indices of the run. */
    String getIndicesPath() {
        return "/" + options.indexPrefix + "-*";
    }

    /** Repeats the request after a broken connection or status 503, so that a failing node does not discard the run's report. */
    JsonNode requestJson(String method, String path, Object body) throws IOException {
        long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        while (true) {
            try {
                JsonNode response = sendToAnyNode(method, path, body);
                hasReachedCluster = true;
                return response;
            } catch (IOException e) {
                boolean isTransient =
                        e instanceof ResponseException response ? response.getStatus() == 503 : hasReachedCluster;
                if (!isTransient || Thread.currentThread().isInterrupted() || System.nanoTime() - deadlineNanos > 0) {
                    throw e;
                }
                LockSupport.parkNanos(RETRY_DELAY.toNanos());
            }
        }
    }

    /** Sends the request to the first node that accepts a connection. Throws unless its status is 2xx. */
    private JsonNode sendToAnyNode(String method, String path, Object body) throws IOException {
        Set<LoadBalancer.Endpoint> triedEndpoints = new HashSet<>();
        while (true) {
            LoadBalancer.Endpoint endpoint = loadBalancer.selectEndpointExcept(triedEndpoints);
            triedEndpoints.add(endpoint);
            try {
                return endpoint.requestSuccess(method, path, body, IDLE_TIMEOUT).parseJson();
            } catch (ConnectException e) {
                if (triedEndpoints.size() == loadBalancer.getEndpointCount()) {
                    throw e;
                }
            }
        }
    }

    void createIndices(LogGenerator generator) throws IOException {
        if (!requestJson("GET", getIndicesPath() + "/_settings", "").isEmpty()) {
            throw new IllegalArgumentException(
                    "indices that match [" + options.indexPrefix + "-*] exist; choose another --index");
        }
        ObjectNode body = RestClient.MAPPER.createObjectNode();
        ObjectNode settings = body.putObject("settings")
                .put("index.number_of_shards", options.shardCount)
                .put("index.number_of_replicas", options.replicaCount)
                .put("index.refresh_interval", "1s");
        options.indexSettings.forEach(settings::put);
        switch (options.mapping) {
            case EXPLICIT -> body.putObject("mappings").set("properties", generator.createMappingProperties());
            case DISABLED -> body.putObject("mappings").put("enabled", false);
            case DYNAMIC -> {}
        }
        int dataNodeCount = requestJson("GET", "/_cluster/health", "")
                .path("number_of_data_nodes")
                .asInt();
        if (options.replicaCount >= dataNodeCount) {
            throw new IllegalArgumentException("--replicas " + options.replicaCount + " needs more than the "
                    + dataNodeCount + " data nodes of this cluster");
        }
        for (int indexNumber = 0; indexNumber < options.indexCount; indexNumber++) {
            requestJson("PUT", "/" + options.getIndexName(indexNumber), body);
        }
        requestJson("GET", "/_cluster/health" + getIndicesPath() + "?wait_for_status=green&timeout=120s", "");
    }

    void deleteIndices() throws IOException {
        for (int indexNumber = 0; indexNumber < options.indexCount; indexNumber++) {
            requestJson("DELETE", "/" + options.getIndexName(indexNumber) + "?ignore_unavailable=true", "");
        }
    }

    long countDocuments(String query) throws IOException {
        return requestJson("POST", getIndicesPath() + "/_count", "{\"query\":" + query + "}")
                .required("count")
                .asLong();
    }

    /** Refreshes, flushes, and waits until no copy has indexing or merges left, so that no work escapes the measurement. */
    Usage waitUntilIdle() throws IOException, InterruptedException {
        requestJson("POST", getIndicesPath() + "/_refresh", "");
        if (options.sharedCluster) {
            return new Usage(Map.of(), 0, 0);
        }
        requestJson("POST", getIndicesPath() + "/_flush", "");
        long deadlineNanos = System.nanoTime() + IDLE_TIMEOUT.toNanos();
        for (int idleCheckCount = 0; idleCheckCount < 3; ) {
            Thread.sleep(200);
            long pendingWork = getUsage().pendingWork;
            idleCheckCount = pendingWork == 0 ? idleCheckCount + 1 : 0;
            if (System.nanoTime() > deadlineNanos) {
                throw new IOException(pendingWork + " merges and unindexed operations remain after "
                        + IDLE_TIMEOUT.toSeconds() + " s");
            }
        }
        // This releases the files that the last merges replaced.
        requestJson("POST", getIndicesPath() + "/_flush", "");
        requestJson("POST", getIndicesPath() + "/_refresh", "");
        return getUsage();
    }

    private Usage getUsage() throws IOException {
        Map<String, Long> cpuMillisByNode = new HashMap<>();
        long pendingWork = 0;
        long storeBytes = 0;
        for (JsonNode node :
                requestJson("GET", "/_nodes/stats/process,indices", "").required("nodes")) {
            cpuMillisByNode.put(
                    node.path("name").asText(),
                    node.requiredAt("/process/cpu/total_in_millis").asLong());
            pendingWork += node.at("/indices/merges/current").asLong()
                    + node.at("/indices/indexing/backlog_operations").asLong();
            storeBytes += node.at("/indices/store/size_in_bytes").asLong();
        }
        return new Usage(cpuMillisByNode, pendingWork, storeBytes);
    }
}
