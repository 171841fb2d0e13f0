package io.seqstore.controller.server;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.allocation.PlacementRule;
import io.seqstore.controller.raft.AppliedState;
import io.seqstore.controller.raft.Raft;
import io.seqstore.controller.state.Command;
import io.seqstore.controller.state.CommandResult;
import io.seqstore.controller.state.ControllerState;
import io.seqstore.controller.state.Planner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Keeps one Raft entry in flight, and gathers all commands that arrive meanwhile into the next. Not thread-safe. */
public final class CommandQueue {
    private static final int MAX_QUEUED_BYTES = 32 << 20;
    private static final int MAX_BATCH_BYTES = 4 << 20;

    private record Submission(List<Command> commands, int byteCount, CompletableFuture<WireWriter> response) {}

    private final Raft raft;
    private final Executor executor;
    private final Queue<Submission> queue = new ArrayDeque<>();
    private final Planner planner = new Planner(PlacementRule.DEFAULT);
    private ControllerState state = ControllerState.EMPTY;
    private long nextDeadlineMillis = Long.MAX_VALUE;
    private long leaderTerm;
    private long queuedBytes;
    private boolean appending;

    public CommandQueue(Raft raft, Executor executor) {
        this.raft = raft;
        this.executor = executor;
    }

    public void followState(AppliedState applied) {
        state = applied.state();
        planner.followState(state, applied.change());
        nextDeadlineMillis = planner.computeNextDeadlineMillis(state);
    }

    public void setLeaderTerm(long term) {
        leaderTerm = term;
    }

    public boolean isPlanDue(long nowMillis) {
        return nowMillis >= nextDeadlineMillis || nowMillis < state.getTimeMillis();
    }

    /** Completes on the executor, with the resulting metadata version and the {@link CommandResult}s. */
    public CompletableFuture<WireWriter> submitCommands(List<Command> commands) {
        WireWriter encoded = new WireWriter();
        commands.forEach(command -> command.writeTo(encoded));
        if (encoded.getLength() > MAX_BATCH_BYTES) {
            return CompletableFuture.failedFuture(StoreException.ofIllegalArgument(
                    "a metadata change of " + encoded.getLength() + " bytes exceeds the limit of " + MAX_BATCH_BYTES));
        } else if (queuedBytes + encoded.getLength() > MAX_QUEUED_BYTES) {
            return CompletableFuture.failedFuture(
                    StoreException.ofOverload("the controller has queuedBytes=" + queuedBytes));
        }
        Submission submission = new Submission(commands, encoded.getLength(), new CompletableFuture<>());
        queue.add(submission);
        queuedBytes += encoded.getLength();
        if (!appending) {
            appending = true;
            executor.execute(this::appendBatch);
        }
        return submission.response;
    }

    private void appendBatch() {
        List<Submission> batch = new ArrayList<>();
        int batchBytes = 0;
        while (!queue.isEmpty() && batchBytes + queue.element().byteCount <= MAX_BATCH_BYTES) {
            batch.add(queue.remove());
            batchBytes += batch.getLast().byteCount;
        }
        queuedBytes -= batchBytes;
        CompletableFuture.completedFuture(batch.stream()
                        .flatMap(submission -> submission.commands.stream())
                        .toList())
                .thenCompose(
                        commands -> commitPlan(planner.planChange(state, FaultPoints.getWallClockMillis(), commands)))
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
                        executor);
    }

    private CompletableFuture<List<CommandResult>> commitPlan(Planner.Plan plan) {
        // No other entry with a payload is in flight in this term, so the change applies to the state it was planned
        // on.
        return raft.appendEntry(
                        leaderTerm, plan.change().writeTo(new WireWriter()).toByteArray())
                .thenApply(_ -> plan.results());
    }

    private void completeSubmissions(List<Submission> batch, List<CommandResult> results) {
        long version = state.getMetadata().getVersion();
        int offset = 0;
        for (Submission submission : batch) {
            submission.response.complete(new WireWriter()
                    .writeVarLong(version)
                    .writeCollection(
                            results.subList(offset, offset + submission.commands.size()), CommandResult::writeTo));
            offset += submission.commands.size();
        }
    }
}
