/** Measures the stalls, overload and free disk space of this node, and shares its pressure with its peers. */
package io.seqstore.node.shard.health;
