/** Sort keys and the collection of the best hits of a shard. */
package io.seqstore.search.query.sort;
