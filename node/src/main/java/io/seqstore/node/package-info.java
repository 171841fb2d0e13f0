/** Shard event loops, request routing and recovery scheduling. */
package io.seqstore.node;
