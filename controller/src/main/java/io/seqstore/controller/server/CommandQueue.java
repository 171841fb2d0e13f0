package io.seqstore.controller.server;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.raft.RaftNode;
import io.seqstore.controller.raft.RaftOptions;
import io.seqstore.controller.state.Command;
import io.seqstore.controller.state.CommandResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Keeps one Raft entry in flight, and gathers all commands that arrive meanwhile into the next. Not thread-safe. */
public final class CommandQueue {
    private static final int MAX_QUEUED_BYTES = 32 << 20;
    private static final int MAX_BATCH_BYTES = RaftOptions.MAX_ENTRY_BYTES - 64;

    private record Submission(int commandCount, WireWriter encoded, CompletableFuture<WireWriter> response) {}

    private final RaftNode raft;
    private final Executor executor;
    private final Queue<Submission> queue = new ArrayDeque<>();
    private long queuedBytes;
    private boolean appending;

    public CommandQueue(RaftNode raft, Executor executor) {
        this.raft = raft;
        this.executor = executor;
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
        Submission submission = new Submission(commands.size(), encoded, new CompletableFuture<>());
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
        while (!queue.isEmpty() && batchBytes + queue.element().encoded.getLength() <= MAX_BATCH_BYTES) {
            batch.add(queue.remove());
            batchBytes += batch.getLast().encoded.getLength();
        }
        queuedBytes -= batchBytes;
        WireWriter entry = new WireWriter(batchBytes + 16)
                .writeByte(RaftOptions.ENTRY_FORMAT_VERSION)
                .writeLong(FaultPoints.getWallClockMillis());
        entry.writeVarInt(batch.stream().mapToInt(Submission::commandCount).sum());
        batch.forEach(
                submission -> entry.writeRawBytes(submission.encoded.getBuffer(), 0, submission.encoded.getLength()));
        raft.appendEntry(entry)
                .whenCompleteAsync(
                        (reply, failure) -> {
                            if (failure == null) {
                                completeSubmissions(batch, reply);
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

    private static void completeSubmissions(List<Submission> batch, WireReader reply) {
        long version = reply.readVarLong();
        List<CommandResult> results = reply.readList(CommandResult::readFrom);
        int offset = 0;
        for (Submission submission : batch) {
            submission.response.complete(new WireWriter()
                    .writeVarLong(version)
                    .writeCollection(
                            results.subList(offset, offset + submission.commandCount), CommandResult::writeTo));
            offset += submission.commandCount;
        }
    }
}
