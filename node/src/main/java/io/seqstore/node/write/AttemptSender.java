package io.seqstore.node.write;

import io.seqstore.common.ShardId;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.replication.retry.AttemptResult;
import io.seqstore.replication.retry.WriteAttempt;
import java.util.function.Consumer;

/** Delivers one attempt of a write to a primary. */
interface AttemptSender {
    /**
     * {@code onResult} runs once, on any thread. {@code remainingMillis} is what is left of the client's timeout.
     *
     * @return an action that withdraws the attempt if it has not left this node's send queue
     */
    Runnable sendAttempt(
            String nodeName,
            ShardId shardId,
            WriteRequest request,
            WriteAttempt attempt,
            long remainingMillis,
            Consumer<AttemptResult> onResult);
}
