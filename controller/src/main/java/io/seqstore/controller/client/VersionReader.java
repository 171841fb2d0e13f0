package io.seqstore.controller.client;

import io.seqstore.common.wire.WireWriter;
import io.seqstore.transport.MessageTypes;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the committed metadata version with one request in flight. Callers that arrive meanwhile share the next one. */
public final class VersionReader {
    private final LeaderRequests leaderRequests;
    private final Duration timeout;
    private @Nullable CompletableFuture<Long> nextResult;
    private boolean inFlight;

    public VersionReader(LeaderRequests leaderRequests, Duration timeout) {
        this.leaderRequests = leaderRequests;
        this.timeout = timeout;
    }

    /** Returns a version that includes every change that was visible anywhere before this call. */
    public synchronized CompletableFuture<Long> readVersion() {
        if (nextResult == null) {
            nextResult = new CompletableFuture<>();
        }
        CompletableFuture<Long> result = nextResult;
        if (!inFlight) {
            sendNextRequest();
        }
        return result;
    }

    private synchronized void sendNextRequest() {
        CompletableFuture<Long> result = nextResult;
        nextResult = null;
        inFlight = result != null;
        if (result != null) {
            leaderRequests
                    .sendRequest(MessageTypes.READ_VERSION, new WireWriter(0), timeout)
                    .whenComplete((response, failure) -> {
                        sendNextRequest();
                        if (failure == null) {
                            result.complete(response.readVarLong());
                        } else {
                            result.completeExceptionally(failure);
                        }
                    });
        }
    }
}
