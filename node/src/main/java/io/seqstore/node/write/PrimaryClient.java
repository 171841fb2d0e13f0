package io.seqstore.node.write;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.shard.MessageTypes;
import io.seqstore.node.shard.Peers;
import io.seqstore.replication.retry.AttemptResult;
import io.seqstore.replication.retry.WriteAttempt;
import io.seqstore.transport.InboundMessage;
import io.seqstore.transport.Lane;
import io.seqstore.transport.TransportException;
import java.time.Duration;
import java.util.function.ObjLongConsumer;

/** Delivers write attempts to primaries, directly or over the transport, and receives those of other coordinators. */
final class PrimaryClient {
    /** Covers a lost message. A closed connection or a new primary ends an attempt sooner. */
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);

    private record TimedResult(long primaryNanos, AttemptResult result) {}

    private final Peers peers;
    private final WriteAdmission admission;

    PrimaryClient(Peers peers, WriteAdmission admission) {
        this.peers = peers;
        this.admission = admission;
        peers.getTransport().registerHandler(MessageTypes.WRITE, this::handleAttempt);
    }

    /** {@code onResult} runs once, on any thread, and also gets the nanoseconds on the primary. {@code remainingMillis} is what is left of the client's timeout. */
    void sendAttempt(
            String nodeName,
            ShardId shardId,
            WriteRequest request,
            WriteAttempt attempt,
            long remainingMillis,
            ObjLongConsumer<AttemptResult> onResult) {
        long timeoutMillis = Math.clamp(remainingMillis, 0, ATTEMPT_TIMEOUT.toMillis());
        if (nodeName.equals(peers.getLocalNodeName())) {
            long startNanos = System.nanoTime();
            admission.submitAttempt(
                    shardId,
                    request,
                    attempt,
                    timeoutMillis,
                    result -> onResult.accept(result, System.nanoTime() - startNanos));
            return;
        }
        WireWriter payload = new WireWriter().writeShardId(shardId);
        request.writeTo(payload);
        attempt.writeTo(payload);
        payload.writeVarLong(timeoutMillis);
        peers.sendRequest(nodeName, Lane.DATA, MessageTypes.WRITE, payload, ATTEMPT_TIMEOUT)
                .thenApply(reader -> new TimedResult(reader.readVarLong(), AttemptResult.readFrom(reader)))
                .exceptionally(failure -> new TimedResult(0, classifyFailure(failure)))
                .thenAccept(timed -> onResult.accept(timed.result, timed.primaryNanos));
    }

    private static AttemptResult classifyFailure(Throwable failure) {
        StoreException cause = StoreException.from(failure);
        return cause instanceof TransportException transportFailure && !transportFailure.isPossiblyDelivered()
                ? new AttemptResult.Rejected(cause)
                : new AttemptResult.Uncertain(cause);
    }

    private void handleAttempt(InboundMessage message) {
        long startNanos = System.nanoTime();
        WireReader reader = message.getPayload();
        admission.submitAttempt(
                reader.readShardId(),
                WriteRequest.readFrom(reader),
                WriteAttempt.readFrom(reader),
                reader.readVarLong(),
                result -> {
                    WireWriter response = new WireWriter().writeVarLong(System.nanoTime() - startNanos);
                    result.writeTo(response);
                    message.respond(response);
                });
    }
}
