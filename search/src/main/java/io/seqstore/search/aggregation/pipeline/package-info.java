/** Aggregations that compute from the rendered results of others, on the coordinator. */
package io.seqstore.search.aggregation.pipeline;
