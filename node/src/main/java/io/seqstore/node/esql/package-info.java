/**
 * ES|QL. {@link io.seqstore.node.esql.EsqlQuery} turns a query into one search: the index applies the filters that it can,
 * shards run the steps up to the first that needs all rows, and the coordinator merges their results and runs the rest.
 */
package io.seqstore.node.esql;
