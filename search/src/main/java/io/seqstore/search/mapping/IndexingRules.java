package io.seqstore.search.mapping;

/**
 * How the operations of one mapping version are indexed.
 *
 * @param fieldLimit the most dynamic fields that a shard may have
 * @param singleShard whether the shard's first value of a path is also the first of the index, so that it may decide the
 *     type as in Elasticsearch. Otherwise a number is never truncated or indexed as text only.
 */
public record IndexingRules(Mapping mapping, int fieldLimit, boolean singleShard) {}
