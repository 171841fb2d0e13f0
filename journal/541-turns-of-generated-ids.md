# Turns of generated ids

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

## Turns of 200,000 documents

The sections above describe commit 3c681986. On main a turn has to fill a segment and a sealed batch, and a stalled shard must not hold writers.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Length | The larger of 1/12 of the largest shard and 1/72 of the index | A tenth of a shard alone reaches 200,000 only at 90M documents in 45 shards. The largest shard times the shard count feeds back: with 400 shards, the sixth turn would be full. |
| End | After the coordinator's own documents, or the shard's growth by all coordinators | With its own count alone, 40 coordinators on 5 shards write 8 turns to a shard at once. |
| Order | A permutation per coordinator | In one shared order, coordinators that meet on a shard leave it together, and catch up with the others. The smallest shard for all sends every coordinator to one that was absent. |
| Sizes | From responses, and from local replicas | A size request needs a message and a feature level. A remote shard whose size was out of date gets one small batch instead. |
| A hot coordinator | A further turn whenever all have 8 pending requests | |
| Slow | Over 100 ms and 4 times the index's mean latency | A fixed limit makes every shard slow under overload, and scatters the bulks just when that costs most. |
| Shards with a copy that catches up | Avoided only when they are slow | When a rack returns all shards are such, and the first to finish would get every bulk. |

A request that a primary rejected with 503, or that never left the node, moves to another shard with its compressed sources and a new request id. One that is in flight or
uncertain stays, since it may have executed. A kill therefore still delays the requests in flight until the promotion.

**Balance is worse than with turns of 16,384.** In `ShardSelectorTest`, the worst case is 40 shards on 40 nodes with clients on 10: the largest shard leads the mean by 22% at 3M documents each, and by 14% at 12M.
The first guess was under 12%. The ten local shards are often compared with each other, and then nothing pulls them back. A reference from the last two remote shards would; it was not built.
