package io.seqstore.replication.primary;

import static java.util.Objects.requireNonNullElse;

import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.replication.copy.CopyContext;
import io.seqstore.replication.copy.Timeouts;
import io.seqstore.replication.flow.FlowControl;
import io.seqstore.replication.flow.ShardFlow;
import io.seqstore.replication.flow.WriteRejection;
import io.seqstore.replication.retry.AttemptResult;
import io.seqstore.replication.retry.WriteAttempt;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The writes that a primary has not stamped yet. They wait for credit, the window, a promotion or a handoff. */
final class WriteQueue {
    /** What an item is assumed to cost besides its stored bytes, in the heap and in the credit. */
    static final int ITEM_OVERHEAD_BYTES = 64;

    private static final int REQUEST_OVERHEAD_BYTES = 1024;

    private final CopyContext copy;
    private final ShardFlow flow;
    private final FlowControl flowControl;
    private final long indexId;
    private final ArrayDeque<QueuedWrite> writes = new ArrayDeque<>(0);

    /** The writes that follow an attempt with an unknown outcome. They precede all others. */
    private final ArrayDeque<QueuedWrite> retries = new ArrayDeque<>(0);

    /** The first write was refused credit since the queue was last empty. */
    private boolean waitingForCredit;

    /** {@code maxWaitMillis} is how long the write may wait for credit. */
    record QueuedWrite(
            WriteRequest request,
            WriteAttempt attempt,
            Consumer<AttemptResult> callback,
            long memoryBytes,
            long arrivalMillis,
            long maxWaitMillis) {}

    WriteQueue(CopyContext copy, ShardFlow flow) {
        this.copy = copy;
        this.flow = flow;
        flowControl = copy.getHost().getFlowControl();
        indexId = copy.getShardId().indexId();
    }

    static long estimateMemoryBytes(WriteRequest request) {
        long byteCount = REQUEST_OVERHEAD_BYTES
                + (long) ITEM_OVERHEAD_BYTES * request.getItemCount()
                + request.getSources().getStoredBytes();
        if (!request.hasOnlyGeneratedIds() || request.hasRouting()) {
            for (int itemIndex = 0; itemIndex < request.getItemCount(); itemIndex++) {
                WriteItem item = request.getItem(itemIndex);
                byteCount += requireNonNullElse(item.id(), "").length()
                        + requireNonNullElse(item.routing(), "").length();
            }
        }
        return byteCount;
    }

    /**
     * A write that gets no credit in half of {@code timeoutMillis} is refused, so that a queue never turns into an unknown
     * outcome. One that may already have taken effect cannot be refused usefully, so it goes first.
     */
    void addWrite(WriteRequest request, WriteAttempt attempt, long timeoutMillis, Consumer<AttemptResult> callback) {
        long memoryBytes = estimateMemoryBytes(request);
        boolean priority = attempt.followsUncertainAttempt();
        if (!flowControl.tryReserveMemory(indexId, memoryBytes, priority)) {
            callback.accept(new AttemptResult.Rejected(createRejection(
                    WriteRejection.Kind.MEMORY,
                    "has reached its memory limit, with queued_bytes=" + flowControl.getQueuedBytes())));
        } else if (priority) {
            retries.addLast(
                    new QueuedWrite(request, attempt, callback, memoryBytes, copy.getNowMillis(), Long.MAX_VALUE));
        } else {
            writes.addLast(
                    new QueuedWrite(request, attempt, callback, memoryBytes, copy.getNowMillis(), timeoutMillis / 2));
        }
    }

    boolean isEmpty() {
        return writes.isEmpty() && retries.isEmpty();
    }

    QueuedWrite getFirst() {
        return selectQueue().getFirst();
    }

    /** Returns whether the first write may be stamped now. If not, the primary is flushed again once it may. */
    boolean tryStartFirst() {
        long nowMillis = copy.getNowMillis();
        if (!flow.tryStartWrite(retries.isEmpty() ? getFirst().arrivalMillis() : 0, nowMillis)) {
            waitingForCredit = true;
            return false;
        }
        long waitMillis = waitingForCredit ? nowMillis - getFirst().arrivalMillis() : 0;
        flow.recordCreditWait(waitMillis, nowMillis);
        if (waitMillis > 0) {
            copy.getHost().getPorts().load().onWriteDelayed(waitMillis);
        }
        return true;
    }

    QueuedWrite removeFirst() {
        QueuedWrite write = selectQueue().removeFirst();
        releaseWrite(write);
        return write;
    }

    void rejectWritesWithoutCredit() {
        if (waitingForCredit) {
            long nowMillis = copy.getNowMillis();
            rejectWrites(
                    write -> nowMillis - write.arrivalMillis() >= write.maxWaitMillis(),
                    () -> flow.isPaced(nowMillis)
                            ? createRejection(
                                    WriteRejection.Kind.INDEXING_BACKLOG,
                                    "could not start the write in time, because a node of the shard has an indexing backlog")
                            : createRejection(WriteRejection.Kind.QUEUE_TIMEOUT, "could not start the write in time"));
        }
    }

    /** Rejects the writes that have waited for {@link Timeouts#WRITE_MILLIS} at {@code millis}. */
    void rejectWritesDueBy(long millis, Supplier<StoreException> failure) {
        rejectWrites(write -> write.arrivalMillis() + Timeouts.WRITE_MILLIS <= millis, failure);
    }

    private void rejectWrites(Predicate<QueuedWrite> condition, Supplier<StoreException> failure) {
        if (isEmpty()) {
            return;
        }
        List<QueuedWrite> rejectedWrites = new ArrayList<>();
        retries.removeIf(write -> condition.test(write) && rejectedWrites.add(write));
        writes.removeIf(write -> condition.test(write) && rejectedWrites.add(write));
        for (QueuedWrite write : rejectedWrites) {
            releaseWrite(write);
            write.callback().accept(new AttemptResult.Rejected(failure.get()));
        }
    }

    private ArrayDeque<QueuedWrite> selectQueue() {
        return retries.isEmpty() ? writes : retries;
    }

    private void releaseWrite(QueuedWrite write) {
        flowControl.releaseMemory(indexId, write.memoryBytes());
        waitingForCredit &= !isEmpty();
    }

    private WriteRejection createRejection(WriteRejection.Kind kind, String reason) {
        return new WriteRejection(
                kind,
                StoreException.ofOverload(
                        "the primary of shard " + copy.getShardId() + " " + reason + "; retry later"));
    }
}
