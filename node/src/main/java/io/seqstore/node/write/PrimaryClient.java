package io.seqstore.node.write;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.shard.ShardLoop;
import io.seqstore.replication.retry.AttemptResult;
import io.seqstore.replication.retry.WriteAttempt;
import io.seqstore.transport.InboundMessage;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import io.seqstore.transport.TransportException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Delivers write attempts to primaries, directly or over the transport, and receives those of other coordinators. */
final class PrimaryClient implements AttemptSender {
    /** Covers a lost message. A closed connection or a new primary ends an attempt sooner. */
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);

    /** Room for all but the sources of a request with a few items. */
    private static final int FIXED_PAYLOAD_BYTES = 256;

    private final Peers peers;
    private final WriteAdmission admission;

    PrimaryClient(Peers peers, WriteAdmission admission) {
        this.peers = peers;
        this.admission = admission;
        peers.getTransport().registerHandler(MessageTypes.WRITE, this::handleAttempt);
    }

    @Override
    public Runnable sendAttempt(
            String nodeName,
            ShardId shardId,
            WriteRequest request,
            WriteAttempt attempt,
            long remainingMillis,
            Consumer<AttemptResult> onResult) {
        long timeoutMillis = Math.clamp(remainingMillis, 0, ATTEMPT_TIMEOUT.toMillis());
        if (nodeName.equals(peers.getLocalNodeName())) {
            admission.submitAttempt(shardId, request, attempt, timeoutMillis, onResult);
            return () -> {};
        }
        long startMillis = ShardLoop.getMonotonicMillis();
        Supplier<WireWriter> encoder = () -> {
            WireWriter payload =
                    new WireWriter(FIXED_PAYLOAD_BYTES + request.getSources().getStoredBytes()).writeShardId(shardId);
            request.writeTo(payload);
            attempt.writeTo(payload);
            // The send queue and the primary's admission share one half of timeoutMillis.
            return payload.writeVarLong(Math.max(0, timeoutMillis - 2 * (ShardLoop.getMonotonicMillis() - startMillis)))
                    .writeSignedVarLong(request.getMappingVersion());
        };
        Duration maxQueueTime =
                attempt.followsUncertainAttempt() ? ATTEMPT_TIMEOUT : Duration.ofMillis(timeoutMillis / 2);
        // Replication precedes new writes, or else a backlog of these would make healthy copies look silent.
        CompletableFuture<WireReader> response = peers.sendRequestWithLowPriority(
                nodeName, Lane.DATA, MessageTypes.WRITE, encoder, maxQueueTime, ATTEMPT_TIMEOUT);
        response.whenComplete(
                (reader, failure) -> onResult.accept(failure == null ? readResult(reader) : classifyFailure(failure)));
        return () -> response.cancel(false);
    }

    private static AttemptResult readResult(WireReader reader) {
        try {
            return AttemptResult.readFrom(reader);
        } catch (RuntimeException e) {
            return classifyFailure(e);
        }
    }

    private static AttemptResult classifyFailure(Throwable failure) {
        StoreException cause = StoreException.from(failure);
        return cause instanceof TransportException transportFailure && !transportFailure.isPossiblyDelivered()
                ? new AttemptResult.Rejected(cause)
                : new AttemptResult.Uncertain(cause);
    }

    private void handleAttempt(InboundMessage message) {
        WireReader reader = message.getPayload();
        ShardId shardId = reader.readShardId();
        WriteRequest request = WriteRequest.readFrom(reader);
        WriteAttempt attempt = WriteAttempt.readFrom(reader);
        long timeoutMillis = reader.readVarLong();
        admission.submitAttempt(
                shardId,
                reader.hasRemaining() ? request.withMappingVersion((int) reader.readSignedVarLong()) : request,
                attempt,
                timeoutMillis,
                result -> {
                    WireWriter response = new WireWriter();
                    result.writeTo(response);
                    message.respond(response);
                });
    }
}
