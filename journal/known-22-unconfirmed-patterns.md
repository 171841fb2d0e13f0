# known-22: Without a quorum, a partial search or a listing could omit an index

Found by a review of the documented limits. With all its data nodes cut off from the controllers, a node answered a pattern with
`allow_partial_search_results=true` from its own metadata, and reported `_shards.failed: 0`.

**Cause.** The other data nodes confirmed the metadata, and they can all be stale together.

**Fix.** Such a search reports the unknown remainder as one failed shard, which is how every client recognizes a partial result.

**Remains.** `_cat` listings and other reports still use that metadata. No exact answer exists: the node receives the same
messages whether the controllers are down or run behind a partition, where they can register a node and create an index on it.
A 503 would remove the listings that an operator needs during the loss of a quorum. [200](200-stale-names.md) has the rejected
alternative, in which the controllers wait for an older data node.

**Test.** `MetadataChangeIT.resolvesNoPatternOrAliasFromStaleMetadata`, in which the listing is expected to fail.
