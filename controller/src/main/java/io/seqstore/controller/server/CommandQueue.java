package io.seqstore.controller.server;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.port.EventLoop;
import io.seqstore.controller.raft.Raft;
import io.seqstore.controller.state.AppliedState;
import io.seqstore.controller.state.Command;
import io.seqstore.controller.state.CommandResult;
import io.seqstore.controller.state.ControllerState;
import io.seqstore.controller.state.Planner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Plans and commits one log entry at a time, and gathers all commands that arrive meanwhile into the next. Every plan
 * therefore starts from committed state. Confined to its event loop.
 */
final class CommandQueue {
    private static final int MAX_QUEUED_BYTES = 32 << 20;
    private static final int MAX_BATCH_BYTES = MetadataChange.MAX_TRANSACTION_BYTES;

    private record Submission(List<Command> commands, int byteCount, CompletableFuture<WireWriter> response) {}

    private final String nodeName;
    private final Raft raft;
    private final EventLoop loop;
    private final Planner planner;
    private final LongSupplier wallClock;
    private final Queue<Submission> queue = new ArrayDeque<>();
    private ControllerState state = ControllerState.EMPTY;
    private long nextDeadlineMillis = Long.MAX_VALUE;
    private long leaderTerm;
    private long queuedBytes;
    private boolean appending;

    CommandQueue(String nodeName, Raft raft, EventLoop loop, Planner planner, LongSupplier wallClock) {
        this.nodeName = nodeName;
        this.raft = raft;
        this.loop = loop;
        this.planner = planner;
        this.wallClock = wallClock;
    }

    void followState(AppliedState applied) {
        if (applied.state().getChecksum() != state.getChecksum()) {
            state = applied.state();
            planner.followState(state, applied.change());
            nextDeadlineMillis = planner.computeNextDeadlineMillis(state);
        }
    }

    /** Raft refuses the entries of any other term. */
    void setLeaderTerm(long term) {
        leaderTerm = term;
    }

    /** Returns whether a timeout has passed, or the clock has moved back. */
    boolean isPlanDue() {
        long nowMillis = wallClock.getAsLong();
        return nowMillis >= nextDeadlineMillis || nowMillis < state.getTimeMillis();
    }

    /** Completes on the event loop, with the resulting metadata version and the {@link CommandResult}s. */
    CompletableFuture<WireWriter> submitCommands(List<Command> commands) {
        int byteCount =
                new WireWriter().writeCollection(commands, Command::writeTo).getLength();
        if (byteCount > MAX_BATCH_BYTES) {
            return CompletableFuture.failedFuture(StoreException.ofIllegalArgument(
                    "a metadata change of " + byteCount + " bytes exceeds the limit of " + MAX_BATCH_BYTES));
        } else if (queuedBytes + byteCount > MAX_QUEUED_BYTES) {
            return CompletableFuture.failedFuture(
                    StoreException.ofOverload("the controller has queuedBytes=" + queuedBytes));
        }
        Submission submission = new Submission(commands, byteCount, new CompletableFuture<>());
        queue.add(submission);
        queuedBytes += byteCount;
        if (!appending) {
            appending = true;
            loop.execute(this::appendBatch);
        }
        return submission.response;
    }

    private void appendBatch() {
        List<Submission> batch = new ArrayList<>();
        List<Command> commands = new ArrayList<>();
        int batchBytes = 0;
        while (!queue.isEmpty() && batchBytes + queue.element().byteCount <= MAX_BATCH_BYTES) {
            batch.add(queue.remove());
            commands.addAll(batch.getLast().commands);
            batchBytes += batch.getLast().byteCount;
        }
        queuedBytes -= batchBytes;
        CompletableFuture.completedFuture(commands)
                .thenCompose(this::commitCommands)
                .whenCompleteAsync(
                        (results, failure) -> {
                            if (failure == null) {
                                completeSubmissions(batch, results);
                            } else {
                                batch.forEach(submission -> submission.response.completeExceptionally(failure));
                            }
                            appending = !queue.isEmpty();
                            if (appending) {
                                appendBatch();
                            }
                        },
                        loop);
    }

    private CompletableFuture<List<CommandResult>> commitCommands(List<Command> commands) {
        if (leaderTerm == 0) {
            throw Raft.createUnavailableError(nodeName, "it is not the leader");
        }
        Planner.Plan plan = planChange(commands);
        return raft.appendEntry(
                        leaderTerm, plan.change().writeTo(new WireWriter()).toByteArray())
                .thenApplyAsync(
                        _ -> {
                            if (state.getChecksum() != plan.change().checksum()) {
                                throw Raft.createUnavailableError(
                                        nodeName, "another entry was committed before the planned one");
                            }
                            return plan.results();
                        },
                        loop);
    }

    private Planner.Plan planChange(List<Command> commands) {
        try {
            return planner.planChange(state, wallClock.getAsLong(), commands);
        } catch (RuntimeException e) {
            // Nobody waits for the result of the leader's own commands, so only the log can show this.
            loop.execute(() -> {
                throw e;
            });
            throw e;
        }
    }

    private void completeSubmissions(List<Submission> batch, List<CommandResult> results) {
        int offset = 0;
        for (Submission submission : batch) {
            int endOffset = offset + submission.commands.size();
            submission.response.complete(new WireWriter()
                    .writeVarLong(state.getMetadata().getVersion())
                    .writeCollection(results.subList(offset, endOffset), CommandResult::writeTo));
            offset = endOffset;
        }
    }
}
