# known-22: Without a quorum, a partial search or a listing could omit an index

Found by a review of the documented limits. With all its data nodes cut off from the controllers, a node answered a pattern with
`allow_partial_search_results=true` from its own metadata, and reported `_shards.failed: 0`.

**Cause.** The other data nodes confirmed the metadata, and they can all be stale together.

**Fix.** Such a search reports the unknown remainder as one failed shard, which is how every client recognizes a partial result.

**Wrong guess.** The listings were first left alone, as having no exact answer. But tests showed three stale ones where a reachable node knew better. Each now gets 503:

- Only data nodes were asked, although a dedicated controller had the newer version.
- A restarted node answered with version 0, although its witness had the newer one.
- `_cat/indices/NAME` and `_cat/shards/NAME` asked no other node.

**Cost.** Without a quorum, a listing waits up to 500 ms longer for a silent controller, and one that names an index needs every data node.

**Remains.** A listing is stale if all data nodes are cut off together from every node that has seen the change. They receive the same
messages whether the controllers are down or run behind a partition, so they answer alike, and the manual promises an answer in the first case.
In the second, the metadata changes without any request: the leader must mark them absent, or its health would stay green after they had all failed.
`_cat/nodes` and `_cat/shards` therefore cannot be both available and current.

**Test.** `StaleMetadataIT.listsNothingIf*`; `MetadataChangeIT.resolvesNoPatternOrAliasFromStaleMetadata`, in which the listing is expected to fail.
