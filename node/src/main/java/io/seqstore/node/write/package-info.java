/** The write path: grouping by shard and retries on the coordinator, admission on the primary. */
package io.seqstore.node.write;
