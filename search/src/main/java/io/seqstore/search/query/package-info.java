/** Parses the query DSL, binds it to the fields of a shard, and reads matches and their values in batches. */
package io.seqstore.search.query;
