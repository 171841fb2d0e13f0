package io.seqstore.client.bench;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seqstore.client.ClientResponse;
import io.seqstore.client.RestClient;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Chooses the node of each request. With {@code --node-timeout} it also checks the health of the nodes, which tells a request
 * to an unreachable node from a slow request to a running one. Thread-safe.
 */
final class LoadBalancer implements AutoCloseable {
    private static final Duration HEALTH_CHECK_INTERVAL = Duration.ofMillis(500);

    /** The node dropped the request's connection, or stopped answering health checks. The outcome is unknown. */
    static final class NodeUnreachableException extends IOException {
        private static final long serialVersionUID = 1;

        NodeUnreachableException(Throwable cause) {
            super(cause.getMessage(), cause);
        }
    }

    /** One node, with the requests that it has not answered. */
    final class Endpoint {
        private final RestClient client;
        private final Map<Long, CompletableFuture<ClientResponse>> pendingResponses = new ConcurrentHashMap<>();
        private final AtomicLong nextRequestId = new AtomicLong();
        private volatile boolean ready = true;

        private Endpoint(RestClient client) {
            this.client = client;
        }

        String getAddress() {
            return client.getUrl().getAuthority();
        }

        /** As {@link RestClient#startRequest}. With health checks, it can also fail with {@link NodeUnreachableException}. */
        CompletableFuture<ClientResponse> startRequest(
                String method, String path, ByteBuf body, boolean gzipped, Duration timeout) {
            CompletableFuture<ClientResponse> response = client.startRequest(method, path, body, gzipped, timeout);
            if (nodeTimeout.isZero()) {
                return response;
            }
            long requestId = nextRequestId.getAndIncrement();
            pendingResponses.put(requestId, response);
            CompletableFuture<ClientResponse> result = new CompletableFuture<>();
            response.whenComplete((received, failure) -> {
                pendingResponses.remove(requestId);
                if (failure == null) {
                    result.complete(received);
                } else if (failure instanceof SocketTimeoutException) {
                    result.completeExceptionally(failure);
                } else {
                    ready = false;
                    result.completeExceptionally(
                            failure instanceof ConnectException ? failure : new NodeUnreachableException(failure));
                }
            });
            return result;
        }

        /** Throws unless the status is 2xx. */
        ClientResponse requestSuccess(String method, String path, Object body, Duration timeout) throws IOException {
            ByteBuf content = Unpooled.copiedBuffer(body.toString(), StandardCharsets.UTF_8);
            return RestClient.awaitResult(startRequest(method, path, content, false, timeout))
                    .requireSuccess(method, path);
        }

        private Void runHealthChecks(String path) throws InterruptedException {
            long lastAnswerNanos = System.nanoTime();
            while (true) {
                try {
                    ready = client.sendRequest("GET", path, Unpooled.EMPTY_BUFFER, false, nodeTimeout)
                            .isSuccessful();
                    lastAnswerNanos = System.nanoTime();
                } catch (IOException e) {
                    ready = false;
                    client.closeIdleConnections();
                    if (System.nanoTime() - lastAnswerNanos >= nodeTimeout.toNanos()) {
                        pendingResponses
                                .values()
                                .forEach(response -> response.completeExceptionally(
                                        new IOException("health check failed: " + e.getMessage(), e)));
                    }
                }
                TimeUnit.MILLISECONDS.sleep(HEALTH_CHECK_INTERVAL.toMillis());
            }
        }
    }

    private final List<Endpoint> endpoints;
    private final Duration nodeTimeout;
    private final AtomicInteger nextEndpointIndex = new AtomicInteger();
    private final ExecutorService healthChecks = Executors.newVirtualThreadPerTaskExecutor();

    LoadBalancer(List<RestClient> clients, BenchOptions options) {
        endpoints = clients.stream().map(Endpoint::new).toList();
        nodeTimeout = Duration.ofMillis(Math.round(options.nodeTimeoutSeconds * 1000));
        if (!nodeTimeout.isZero()) {
            endpoints.forEach(endpoint -> healthChecks.submit(() -> endpoint.runHealthChecks(options.healthPath)));
        }
    }

    int getEndpointCount() {
        return endpoints.size();
    }

    /** Returns the next ready node in round-robin order, or the next of all nodes if none is ready. */
    Endpoint selectEndpoint() {
        return selectEndpointExcept(Set.of());
    }

    /** As {@link #selectEndpoint()}, among the nodes that are not in {@code excludedEndpoints}. At least one must remain. */
    Endpoint selectEndpointExcept(Set<Endpoint> excludedEndpoints) {
        List<Endpoint> candidates = new ArrayList<>(endpoints);
        candidates.removeAll(excludedEndpoints);
        List<Endpoint> readyCandidates = new ArrayList<>(candidates);
        readyCandidates.removeIf(endpoint -> !endpoint.ready);
        List<Endpoint> choices = readyCandidates.isEmpty() ? candidates : readyCandidates;
        return choices.get(Math.floorMod(nextEndpointIndex.getAndIncrement(), choices.size()));
    }

    /** With health checks a writer stays with one node while that is ready, so an unreachable node blocks only its own writers. */
    Endpoint selectEndpoint(int writerIndex) {
        Endpoint assigned = endpoints.get(writerIndex % endpoints.size());
        return !nodeTimeout.isZero() && assigned.ready ? assigned : selectEndpoint();
    }

    @Override
    public void close() {
        healthChecks.shutdownNow();
    }
}
