# Turns of generated ids

**Not on main;** the code is in commit 3c681986. It belongs to the storage and write path of that commit, which the column engine replaces or reuses.

A coordinator stays on one shard for a tenth of a shard's size, at most 16,384 documents, and prefers its smallest local primary.

## Problem

A turn was one bulk ([041](041-batch-routing.md)). Every shard therefore had a checkpoint, a probe and a little indexing to do each second. A coordinator also
refreshed its estimate of a remote shard only by writing to it, once per shard whenever the local ones had grown by an eighth. By calculation, with one local primary among 400 shards of a
million documents, three quarters of the bulks of 1,000 would leave the node.

## Design

The rule is the old one, with longer turns. A remote shard whose known size is behind gets its turn. If its first response shows that it is not behind, the local shard takes the rest. A
balanced index thus costs at most one remote request per turn, and shards on nodes without clients still get their share.

The turn is derived from the largest shard, and is the same for all. A turn in proportion to each shard's own size would make large shards grow faster.

| Turn; lead of a local shard | 24,000 documents from one node, 6 shards |
|---|---|
| 1/8; 1/8 | Uneven by over 15%, which failed `NodeTest` |
| 1/10; 1/16 | Within 15% in 20 runs with a random first shard |

`ShardSelectorTest` runs the selector against modeled shards: for 3 and 40 nodes, with clients on one, some or all, sizes stay within 15% of the mean, and with clients on all nodes under 5% of the requests are remote.

At saturation only as many shards are written at a time as there are coordinators. That was a suspect when saturation got slower, and a wrong guess: on one cluster, turns took 30.7 µs
per document, random routing then 24.4, and turns again 21.7, following the compiler.
