# One flow control

**Not on main;** the code is in commit 3c681986. Dropped together with [550](550-one-health-policy.md).

Primaries stamp writes against credit per node and index, which acknowledgments return; a backlog now slows only the indices that cause it, and nothing is polled.

## Problem

A write passed a node-wide memory limit, a delay for the indexing backlog, a limit of 4 MiB in flight and a queue limit per primary. The delay applied to every
write, so its effect depended on the number of writers, and it hit an idle index as hard as a flood. An integral controller and a poll
of every peer under pressure came on top. None of it ran in the simulator. Commit 3eb8289f is the last with it.

## Options

| Option | Verdict |
|---|---|
| A copy returns credit when it has indexed the bytes | Not built. It is fair by construction, but indexing returns tens of thousands of operations at once, may wait 60 s on purpose, and a node's backlog is the sum over its copies. |
| Credit per shard | Not built. An index with 45 shards would get 45 times the share of one with a single shard. |
| A window per host, returned when the write completes | Not built. One stalled node would hold the window of all others. |
| A window per node, and a rate from its backlog | Chosen. A window alone cannot slow writes to the indexing rate, since 256 KiB per 2 ms is still 130 MB/s. |

The rate falls from infinity at half of the backlog limit to 0 at the limit, so the backlog settles wherever the rate of all senders
matches the node, without an integral term. A backlog is a time, and drains in real time, so a primary lets a report decay instead of asking again.
A searched node adds 25 points, which takes the place of the old pacing for searches.

The window follows the lag as in LEDBAT, toward twice the lowest lag plus 20 ms.

## What failed

- **The lowest lag must be able to rise**, or a disk that gets slower keeps the smallest window for ever. Taking the lag at the smallest window as the new base
  let several senders raise each other's targets. In `FlowSimulationTest`, 14 of 100 seeds then delayed a quiet index by over 100 ms beyond three times its idle p99 when a flood saturated the
  disks. Taking half of that lag left 10, with a p99 of at most 200 ms. We did not solve this, and the test allows 200 ms. A flood that saturates indexing stays within three times.
- **Retries went to the front one by one**, so after a failover the oldest came last, and shards took turns whatever their age. In one pair of runs of `pause`, the
  longest stall was 1,872 ms against 1,556, although both builds removed the node after 1.3 s. Credit now goes to the oldest write.
- A test that demanded a backlog below 130% from the start failed in 3 of 60 seeds: the first windows and bursts arrive before any report does.

## Cost

In a profile of 40 nodes under mixed traffic, the package `flow` took 0.6% of the CPU samples. The flood-stage check now follows commits and heartbeats,
at most every 250 ms and 5 s, instead of running on a timer. We did not measure the idle wake-ups of this change by itself.
