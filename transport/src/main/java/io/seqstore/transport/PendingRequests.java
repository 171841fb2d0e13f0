package io.seqstore.transport;

import io.seqstore.common.wire.WireReader;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The requests of one connection that await a response. Thread-safe. */
final class PendingRequests {
    private final Map<Long, CompletableFuture<WireReader>> responses = new ConcurrentHashMap<>();

    void addRequest(long correlationId, CompletableFuture<WireReader> response) {
        responses.put(correlationId, response);
        response.whenComplete((result, failure) -> responses.remove(correlationId));
    }

    void completeRequest(Frame frame) {
        CompletableFuture<WireReader> response = responses.get(frame.correlationId());
        if (response == null) {
            return;
        }
        if (frame.kind() == Frame.Kind.RESPONSE) {
            response.complete(frame.openPayload());
        } else {
            response.completeExceptionally(frame.openPayload().readException());
        }
    }

    void failAll(TransportException failure) {
        responses.values().forEach(response -> response.completeExceptionally(failure));
    }

    boolean isEmpty() {
        return responses.isEmpty();
    }
}
