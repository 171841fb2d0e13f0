package io.seqstore.search.query;

import org.apache.lucene.search.Query;

/** A parsed query. It becomes a Lucene query per shard, because field types can differ between shards. */
@FunctionalInterface
public interface QueryDefinition {
    Query toQuery(QueryContext context);
}
