# Steering generated ids away from busy nodes

New turns avoid the primaries of a node whose threads wait for processors much more than those of the median node.

## Problem

With generated ids alone, 20 machines were 29% idle on average, but between 8% and 47% each. Five had 1.4 to 3 waiting threads per core, and were the slowest node of three quarters of the slowest bulks, and one of two thirds of
the slowest searches. A turn left a shard only at four times the usual latency.

## Options

| Option | Verdict |
|---|---|
| Avoid the nodes that report a shortage of processor time, while they are at most a third | Built first. The flag is set from one waiting thread per core, which eight of those machines had, and under overload all. It would have steered nothing. |
| The latency of each primary's node, as the coordinator sees it | Not built. It is mostly the fsync of the slowest replica. |
| Nodes report their waiting threads, and coordinators compare them with the median | Chosen (`BusyNodes`). It adds a field to the pressure record, which older releases skip. |

A running turn ends only on a starved primary, and a third of them each second: ending a turn makes a smaller segment, and 20 coordinators that leave together would empty the node.
The price is that a slower machine's shards stay smaller. A coordinator knows the load only of its replication peers.

**Its gain was not measured by itself.** `ShardSelectorTest` checks the choice. Three nodes that share their cores show no difference beyond the noise ([925](925-admission-by-queue-time.md#measurements)).
