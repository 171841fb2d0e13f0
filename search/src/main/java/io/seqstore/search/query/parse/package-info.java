/** Parses the query DSL, query strings and full-text queries into definitions that are independent of a shard. */
package io.seqstore.search.query.parse;
