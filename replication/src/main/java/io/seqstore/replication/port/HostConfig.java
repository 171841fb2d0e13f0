package io.seqstore.replication.port;

import io.seqstore.common.ShardId;
import java.util.function.Predicate;

/**
 * The identity and limits of a shard host.
 *
 * @param ownsShard selects the shards of this host among those of the node
 */
public record HostConfig(String nodeName, long incarnation, Predicate<ShardId> ownsShard, ReplicationLimits limits) {}
