package io.seqstore.replication.port;

import io.seqstore.replication.message.ShardMessage;

/** Sends messages to the host of the same shard on another node. Any message may be lost, delayed or duplicated. */
public interface Outbox {
    /** Never calls back into the host. Messages for which {@code isRecoveryTraffic} holds must not delay the others. */
    void sendMessage(String nodeName, ShardMessage message);

    /**
     * Sends a message that no request waits for. It may be held back until the next other message to the node, for at most
     * {@code Timeouts.LAZY_SEND_MILLIS}.
     */
    default void sendMessageLazily(String nodeName, ShardMessage message) {
        sendMessage(nodeName, message);
    }
}
