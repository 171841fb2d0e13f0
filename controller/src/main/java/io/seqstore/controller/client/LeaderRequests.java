package io.seqstore.controller.client;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.protocol.MessageTypes;
import io.seqstore.controller.state.Command;
import io.seqstore.transport.Lane;
import io.seqstore.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Sends idempotent requests to the controller leader, and repeats them after status 503 and after a leader change. */
public final class LeaderRequests {
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);
    private static final long RETRY_DELAY_MILLIS = 100;
    private static final int MAX_PENDING_REQUESTS = 4_096;

    private record Request(int messageType, byte[] payload, CompletableFuture<WireReader> response) {}

    private final Transport transport;
    private final ScheduledExecutorService executor;
    private final Set<Request> pendingRequests = ConcurrentHashMap.newKeySet();
    private volatile @Nullable NodeAddress leader;
    private long leaderTerm;

    public LeaderRequests(Transport transport, ScheduledExecutorService executor) {
        this.transport = transport;
        this.executor = executor;
    }

    public @Nullable NodeAddress getLeader() {
        return leader;
    }

    public CompletableFuture<WireReader> sendRequest(int messageType, WireWriter payload, Duration timeout) {
        if (pendingRequests.size() >= MAX_PENDING_REQUESTS) {
            return CompletableFuture.failedFuture(
                    StoreException.ofOverload(MAX_PENDING_REQUESTS + " requests already wait for the controller"));
        }
        Request request = new Request(messageType, payload.toByteArray(), new CompletableFuture<>());
        pendingRequests.add(request);
        executor.execute(() -> sendAttempt(request, leaderTerm));
        return request.response
                .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                .handle((response, failure) -> {
                    pendingRequests.remove(request);
                    if (failure instanceof TimeoutException) {
                        throw new StoreException(
                                503,
                                "master_not_discovered_exception",
                                "no controller leader answered within " + timeout.toMillis() + " ms");
                    } else if (failure != null) {
                        throw StoreException.from(failure);
                    }
                    return response;
                });
    }

    /** The response holds the metadata version after the commands, then their {@link CommandResult}s. */
    public CompletableFuture<WireReader> sendCommands(List<Command> commands, Duration timeout) {
        return sendRequest(
                MessageTypes.SUBMIT_COMMANDS, new WireWriter().writeCollection(commands, Command::writeTo), timeout);
    }

    long getLeaderTerm() {
        return leaderTerm;
    }

    void setLeader(NodeAddress controller, long term) {
        if (term != leaderTerm || !controller.equals(leader)) {
            leader = controller;
            leaderTerm = term;
            pendingRequests.forEach(request -> sendAttempt(request, term));
        }
    }

    private void sendAttempt(Request request, long term) {
        NodeAddress destination = leader;
        if (destination == null || term != leaderTerm || request.response.isDone()) {
            return;
        }
        WireWriter payload =
                new WireWriter(request.payload.length).writeRawBytes(request.payload, 0, request.payload.length);
        transport
                .request(destination, Lane.CONTROL, request.messageType, payload, ATTEMPT_TIMEOUT)
                .whenCompleteAsync(
                        (response, failure) -> {
                            if (failure == null) {
                                request.response.complete(response);
                            } else if (StoreException.from(failure).getStatus() == 503) {
                                executor.schedule(
                                        () -> sendAttempt(request, term), RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
                            } else {
                                request.response.completeExceptionally(failure);
                            }
                        },
                        executor);
    }
}
