# Backpressure on those who cause it

A write is delayed for a node's indexing backlog only if its index holds that backlog, and the parser threads serve indices equally.
Beside 160 flooding writers, a small index's median fell from 960 to 300 ms on two cores. **The target, three times its p99 alone plus 20 ms, is not shown.**

| Option | Outcome |
|---|---|
| Credit per index, as in [551](551-one-flow-control.md) | Dropped with its health policy ([550](550-one-health-policy.md)). |
| A primary exempts the indices with a low write rate on its own node | Rejected. It cannot see a flood that shares only a replica's node with the small index. |
| Exempt every index below the mean backlog | Rejected. Among equal writers half are always exempt, so nothing bounds the backlog. |
| Put the charged indices into every replication frame | Rejected. With thousands of streams the list is larger than the frame. |
| Ask the nodes of the shard while a write would be delayed | Chosen (`BacklogCharges`). It costs nothing without pressure, and an unanswered request delays as before. |

A quarter of the backlog is exempt, smallest first. A writer without any backlog is always in that quarter, so the exemption ends at 150% of the limit.

`FairWorkers` is from [552](552-fairness-between-indices.md), without its thread priorities and its share of the request memory.
A compressed bulk without an index in its path is decompressed as one common tenant.

## Measurement

`scripts/compare --scenarios beside-large-flood`, 15 s, with three nodes and both generators on the same two cores. The gains of the two changes were not measured apart.

| Build | Alone: p50; p99, ms | Beside the flood | Flood, documents/s |
|---|---|---|---|
| Before | 11; 20 | 960; 2,316 | 85,000 |
| After, two runs | 12; 30, and 12; 35 | 306; 1,162, and 296; 1,206 | 91,000; 94,000 |

The medians of `Server-Timing` on a third index fell from 41 to 10 ms for parsing, and from 608 to 121 ms on the primary. Five saturated processes on two cores
probably explain much of the rest, so the target needs a run with cores for each node. If it fails there, look at the shard loops and the write-ahead log, which are first come, first served.
