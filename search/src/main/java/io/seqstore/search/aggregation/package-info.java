/** Aggregations: collected per shard in batches, merged per node and on the coordinator, then rendered. */
package io.seqstore.search.aggregation;
