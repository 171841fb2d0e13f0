package io.seqstore.node.write;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.node.shard.FullDisks;
import io.seqstore.node.shard.ShardLoop;
import io.seqstore.node.shard.ShardLoops;
import io.seqstore.replication.ShardHost;
import io.seqstore.replication.flow.WriteRejection;
import io.seqstore.replication.retry.AttemptResult;
import io.seqstore.replication.retry.WriteAttempt;
import java.util.function.Consumer;

/** Hands write attempts to this node's primaries, unless a disk of the shard is at its flood stage. Thread-safe. */
final class WriteAdmission {
    /** How often a write checks whether the copies at the flood stage have left the in-sync set. */
    private static final long FLOOD_STAGE_RETRY_MILLIS = 50;

    private final ShardLoops loops;
    private final FullDisks fullDisks;
    private final WriteMetrics metrics;

    WriteAdmission(ShardLoops loops, FullDisks fullDisks, WriteMetrics metrics) {
        this.loops = loops;
        this.fullDisks = fullDisks;
        this.metrics = metrics;
    }

    /** {@code onResult} runs once, on the shard's loop. The coordinator waits {@code timeoutMillis} for it. */
    void submitAttempt(
            ShardId shardId,
            WriteRequest request,
            WriteAttempt attempt,
            long timeoutMillis,
            Consumer<AttemptResult> onResult) {
        PendingAttempt pending = new PendingAttempt(shardId, request, attempt, timeoutMillis, onResult);
        pending.loop.execute(pending);
    }

    private final class PendingAttempt implements Runnable {
        private final ShardId shardId;
        private final WriteRequest request;
        private final WriteAttempt attempt;
        private final long timeoutMillis;
        private final Consumer<AttemptResult> onResult;
        private final ShardLoop loop;
        private long waitedMillis;

        PendingAttempt(
                ShardId shardId,
                WriteRequest request,
                WriteAttempt attempt,
                long timeoutMillis,
                Consumer<AttemptResult> onResult) {
            this.shardId = shardId;
            this.request = request;
            this.attempt = attempt;
            this.timeoutMillis = timeoutMillis;
            this.onResult = onResult;
            loop = loops.getLoop(shardId);
        }

        @Override
        public void run() {
            FullDisks.Block block = fullDisks.findBlock(shardId);
            if (block == null) {
                startWrite();
            } else if (block.temporary() && waitedMillis + FLOOD_STAGE_RETRY_MILLIS < timeoutMillis / 2) {
                waitedMillis += FLOOD_STAGE_RETRY_MILLIS;
                loop.scheduleTask(this, FLOOD_STAGE_RETRY_MILLIS);
            } else {
                sendResult(new AttemptResult.Rejected(new WriteRejection(
                        WriteRejection.Kind.FLOOD_STAGE,
                        new StoreException(429, "cluster_block_exception", block.reason()))));
            }
        }

        private void startWrite() {
            ShardHost host;
            try {
                host = loop.getHost();
            } catch (StoreException e) {
                sendResult(new AttemptResult.Rejected(e));
                return;
            }
            host.write(shardId, request, attempt, timeoutMillis - 2 * waitedMillis, this::sendResult);
        }

        private void sendResult(AttemptResult result) {
            if (result instanceof AttemptResult.Rejected(WriteRejection rejection)) {
                metrics.recordRejection(rejection.getKind());
            }
            onResult.accept(result);
        }
    }
}
