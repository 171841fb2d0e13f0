package io.seqstore.replication.port;

import io.seqstore.replication.message.ShardMessage;

/** Sends messages to the host of the same shard on another node. Any message may be lost, delayed or duplicated. */
public interface Outbox {
    /** Never calls back into the host. Messages for which {@code isRecoveryTraffic} holds must not delay the others. */
    void sendMessage(String nodeName, ShardMessage message);
}
