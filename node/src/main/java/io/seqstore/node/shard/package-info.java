/** The event loops that run this node's shard copies, and the drivers of the replication ports. */
package io.seqstore.node.shard;
