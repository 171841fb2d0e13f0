package io.seqstore.replication.message;

/** The content of a {@link ShardMessage}. */
public sealed interface Payload permits ToReplica, ToPrimary {}
