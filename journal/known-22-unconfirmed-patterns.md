# known-22: Without a quorum, a partial search or a listing could omit an index

Found by a review of the documented limits. With all its data nodes cut off from the controllers, a node answered a pattern with
`allow_partial_search_results=true` from its own metadata, and reported `_shards.failed: 0`.

**Cause.** The other data nodes confirmed the metadata, and they can all be stale together.

**Fix.** Such a search reports the unknown remainder as one failed shard, which is how every client recognizes a partial result.

**Remains.** `_cat` listings and other reports still use that metadata. No exact answer exists: the node receives the same
messages whether the controllers are down or run behind a partition, where they can register a node and create an index on it.
The node must answer alike in both cases, so one of three promises has to go: that listings are served without a quorum, that a quorum
can create an index on a new node while all old data nodes are away, or that a listing is current. The manual has given up the last since
0.2.0, because no document depends on it. [200](200-stale-names.md) rejected giving up the second.

**Test.** `MetadataChangeIT.resolvesNoPatternOrAliasFromStaleMetadata`, in which the listing is expected to fail.
