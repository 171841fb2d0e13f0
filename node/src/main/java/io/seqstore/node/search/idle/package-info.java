/** Omits idle indices from the searches of a time range, by the protocol of {@link io.seqstore.replication.idle}. */
package io.seqstore.node.search.idle;
