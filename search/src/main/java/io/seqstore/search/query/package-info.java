/** Binds a parsed query to one shard, and iterates its matches. */
package io.seqstore.search.query;
