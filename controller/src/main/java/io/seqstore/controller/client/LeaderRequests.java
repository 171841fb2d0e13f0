package io.seqstore.controller.client;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.port.EventLoop;
import io.seqstore.controller.port.Messenger;
import io.seqstore.controller.state.Command;
import io.seqstore.transport.MessageTypes;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends idempotent requests to the controller leader, and repeats them after status 503 and after a leader change. Thread-safe. */
public final class LeaderRequests {
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);
    private static final long RETRY_DELAY_MILLIS = 100;
    private static final int MAX_PENDING_REQUESTS = 4_096;

    private record Request(int messageType, byte[] payload, CompletableFuture<WireReader> response) {}

    private final Messenger messenger;
    private final EventLoop loop;
    private final Set<Request> pendingRequests = new LinkedHashSet<>();
    private volatile @Nullable NodeAddress leader;
    private volatile long leaderTerm;

    public LeaderRequests(Messenger messenger, EventLoop loop) {
        this.messenger = messenger;
        this.loop = loop;
    }

    public @Nullable NodeAddress getLeader() {
        return leader;
    }

    /** Returns the leader's name and term, which a copy of the cluster does not share, since it holds an election of its own. */
    public String getLeadershipId() {
        NodeAddress current = leader;
        return current == null ? "" : current.name() + " " + leaderTerm;
    }

    public CompletableFuture<WireReader> sendRequest(int messageType, WireWriter payload, Duration timeout) {
        CompletableFuture<WireReader> response = new CompletableFuture<>();
        Request request = new Request(messageType, payload.toByteArray(), response);
        loop.execute(() -> {
            if (pendingRequests.size() >= MAX_PENDING_REQUESTS) {
                response.completeExceptionally(
                        StoreException.ofOverload(MAX_PENDING_REQUESTS + " requests already wait for the controller"));
                return;
            }
            pendingRequests.add(request);
            response.whenComplete((_, _) -> pendingRequests.remove(request));
            failAfter(response, timeout, "no controller leader answered");
            sendAttempt(request, leaderTerm);
        });
        // A caller that completes its future must not run the removal on its own thread.
        return response.copy();
    }

    /** Fails {@code future} with status 503 unless it completes within {@code timeout}. */
    public void failAfter(CompletableFuture<?> future, Duration timeout, String problem) {
        loop.schedule(timeout.toMillis(), () -> {
            if (!future.isDone()) {
                future.completeExceptionally(new StoreException(
                        503, "master_not_discovered_exception", problem + " within " + timeout.toMillis() + " ms"));
            }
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
            List.copyOf(pendingRequests).forEach(request -> sendAttempt(request, term));
        }
    }

    private void sendAttempt(Request request, long term) {
        NodeAddress destination = leader;
        if (destination == null || term != leaderTerm || request.response.isDone()) {
            return;
        }
        WireWriter payload =
                new WireWriter(request.payload.length).writeRawBytes(request.payload, 0, request.payload.length);
        messenger
                .request(destination, request.messageType, payload, ATTEMPT_TIMEOUT)
                .whenCompleteAsync(
                        (response, failure) -> {
                            if (failure == null) {
                                request.response.complete(response);
                            } else if (StoreException.from(failure).getStatus() == 503) {
                                loop.schedule(RETRY_DELAY_MILLIS, () -> sendAttempt(request, term));
                            } else {
                                request.response.completeExceptionally(failure);
                            }
                        },
                        loop);
    }
}
