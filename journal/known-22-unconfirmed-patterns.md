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

**Remained in 0.3.0.** A listing was stale if all data nodes are cut off together from every node that has seen the change. They receive the same
messages whether the controllers are down or run behind a partition, so they answer alike, and the manual promises an answer in the first case.
In the second, the metadata changes without any request: the leader must mark them absent, or its health would stay green after they had all failed.
`_cat/nodes` and `_cat/shards` therefore cannot be both available and current.

Index names change only on request, so the controllers' side could refuse the change instead. Three runs show what that takes:

1. The controllers are down. The data nodes must list their indices.
2. The data nodes are dead, a new one joins, and a shipper writes to a new name. The manual promises that this creates the index.
3. As run 2, but the old data nodes are only cut off.

The old data nodes receive the same messages in runs 1 and 3, so they answer. The other nodes receive the same in runs 2 and 3, so they create the index,
which that answer omits. A lease does not help, since run 1 can outlast it. Waiting for the operator to remove the old nodes would refuse the writes of run 2,
and the removal gives up their data. Every fix therefore refuses a request of run 1 or run 2.

**Fix in 0.4.0.** Run 1 is refused, as in Elasticsearch: a listing needs a quorum, unless `local=true` accepts stale metadata. The confirmation by
data nodes is deleted. The 503 names the parameter, and that of the status page names the nodes that do not answer.

That confirmation had also protected partial searches. Without it, a cut-off node would search an index that an alias has left, apply an old
filter, or answer 404 for a new index, and none of those is a part of the right answer. A partial search therefore uses local metadata only for
indices that it reaches by their name, a pattern or a data stream.

**Cost.** A shipper that checks its template when it connects waits for the quorum, although its writes would not.

**Test.** `StaleMetadataIT.listsNothingIf*`; `MetadataChangeIT.resolvesNoPatternOrAliasFromStaleMetadata`; `HealthReportingIT.showsNothingAsGreenWithoutAQuorum`.
