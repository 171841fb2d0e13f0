# Choice of a copy for a search

Forty clients on one shard with three copies get 3.6 to 3.9 times the searches per second. At low load only the primary is searched.

## Problem

Every coordinator asked the primary, so two of three copies stayed idle under any load, and a slow node was asked until the controller replaced it.
A replica is not free, though: one that is searched must index its recent operations every second ([561](561-hedged-searches.md)).

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Round-robin, or the lowest response time | All copies index their recent operations at any load. |
| Hedging | No measured gain in 561, and it adds load when load is the problem. |
| The response time, or the age of the oldest unanswered request, as the signal | It includes execution, so one expensive search would make its node look slow. |
| The wait for indexing as part of the signal | The first search of an idle primary would send the second to a replica that is just as cold. |
| One wait per node | With [fair scheduling](562-fair-search-scheduling.md) a heavy index waits where a small one does not, and would push that to cold replicas. |
| A fixed order, left only for a copy with less than half the expected wait | Chosen. |

`CopyChooser` is pure, and also orders the copies for gets. It takes two waits from the timing that responses already carried, so no message changed, and nodes of 0.3.0 simply give no sample.
The network's wait is kept per node and includes pauses. The queue's wait is kept per node and share. Unanswered requests multiply both, which lets about one search probe a node whose wait has decayed.
The replicas keep the order of the metadata, so all coordinators move to the same second copy, and the shards of a slow node move to different nodes.

## Measurements

Three nodes with one core each, on a shared machine. One shard of 600,000 documents, and 40 closed-loop clients on a histogram with an average. One cluster, alternating
between a custom `preference`, which keeps the primary, and none:

| | Searches per second | p50, ms |
|---|---|---|
| Primary only | 134; 151; 146 | 300; 254; 232 |
| Chooser | 479; 560; 563 | 76; 64; 62 |

The gain exceeds three because the primary's core also coordinates a third of the searches.

One run with six shards, 5,000 documents and 20 searches a second, while one node is paused for 0.9 s of each second. Clients use the other two. The build also had
the new health policy, so the gains are not separated. The JVMs of the steady interval were still warming up.

| Seconds from the first pause | p50, ms | p99, ms |
|---|---|---|
| -8 to 0 | 15 | 34 |
| 0 to 5 | 40 | 961 |
| 5 to 10 | 13 | 336 |
| 10 to 20 | 10 | 290 |

## Limits

- The slow searches of the first seconds waited for read barriers, which need the paused copy while it is in sync. No choice of a copy avoids that.
- Waits are learned per coordinator. One of 400 that coordinates a search every 16 s has forgotten them, and asks the primary. Sharing them through heartbeats would be the next step.
- A 429 from a full queue is not retried on another copy.
