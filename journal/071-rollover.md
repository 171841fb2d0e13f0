# Rolling over without stalling ingest

A rollover creates the new index in one transaction and switches to it in a second, once its shards accept writes; writes during a rollover were no slower than usual.

## Options

1. **One transaction** creates the index and makes it the write index. Every write then waits for allocation, and fails
   if allocation does. The first write to a new data stream waits in the same way, and stands in for this design below.
2. **One transaction, and writers use the old index until the new one is ready.** Not built: the write index of an alias
   would depend on shard health, and could move backwards.
3. **Two transactions** (chosen). A failure between them leaves an index that belongs to nothing, so it carries the id
   of its predecessor, and the next rollover adopts it.

Three nodes, 12 shards, one client sending bulks of 100 documents; milliseconds in three rounds:

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| First write to a new data stream, twice | 110, 87 | 98, 68 | 81, 88 |
| Slowest of 200 writes, no rollover | 19 | 20 | 29 |
| Slowest of about 200 writes across two rollovers | 15 | 27 | 27 |

## Stale metadata

A node that has not yet seen a rollover would search a data stream without its newest index, and silently miss
acknowledged writes. Making a change wait until all nodes have it does not cover a paused node. So a search on anything but
one known index name confirms the metadata with the controller, and compares versions with peers when there is no quorum.

The first version waited for all nodes after every change, and even when an automatic creation found its index already there.
With 400 coordinators and a new daily index that would be 160,000 requests. A plain creation now notifies nobody, since a
node that lacks an index asks the controller anyway.

Review found two more faults: the loser of two concurrent rollovers retried an impossible creation for 30 s, and a template
that listed the rollover alias left that alias without a write index between the two transactions. Both are now refused.
