# One health policy

**Not on main;** the code is in commit 3c681986. Dropped: on 400 nodes it removed 278 healthy copies, and it deletes several fixes of 0.3.0.

A copy is now judged by one measurement, the age of its oldest unacknowledged batch, against a tolerance and a budget per node; the overload mode and the samplers are gone, but a signal of load from the node itself, and the pings, had to come back as evidence.

## Problem

Slow copies were judged from eight inputs: fsync times, collector pauses, run-queue time, indexing backlog, pings and three kinds of lag.
Each had been added for one failed run (entries 140, 230, 232). One starved peer switched a whole node to 8 s limits, which happened 4,942
times in ten minutes of the target load. The samplers ran on timers, outside the simulator. Commit 3eb8289f is the last with them.

## Design

Entry 140 gave up on lag because it includes queueing. Now [flow control](551-one-flow-control.md) shrinks the window of a node
that lags, so the lag that remains is service time, whether of the disk, the link or the processor.

| Option | Verdict |
|---|---|
| A tolerance from the node's own past latency | Not built. It absorbs a slow disk, and admits a copy that returns on one. |
| A budget per copy | Not built. At the target load a shard gets a bulk every 4 s, so each shard would learn the same fact separately. |
| One deadline for stalls and for slowness | Not built. A slow disk needs 1 s, and a collector pause of 1.1 s would then remove copies. One pause counts for half of the budget, and a stall has 1.8 s as before. |
| A tolerance from the wait for credit | Chosen. Under overload the queue exists before a slow episode, and with a fault only after it. A wait behind a copy that is slow counts as 0, so the tolerance decays, and a disk that fails under overload is removed within 20 s, as before. |

## What failed

| Version | Found by | Failure | Fix |
|---|---|---|---|
| One average of the wait per host | `FlowSimulationTest`, 3 of 60 seeds | Writes to other nodes diluted it, and overload elsewhere kept a slow disk in sync. | One average per node |
| Only a shard's own batches count | `slow-disk`: removals 1.4 to 2.2 s after the fault, 300 ms apart | A shard that waits for the window has nothing in flight, so shards were removed one windowful at a time. After a stall, each would have taken 1.8 s. | A waiting shard takes the lag of the node. Removals came after 1.0 to 1.4 s. |
| No signal from the lagging node | Six cold JVMs on eight cores, at 15,000 documents/s | 81 removals in the first 17 s. We had expected the wait for credit to explain starvation too, but at this rate no window fills. | Each acknowledgment carries how late the node's shard thread has run. 0 removals in three later runs, with lags of seconds. |
| Lag alone detects slow links | `ImpairedLinkIT`, 2 of 3 runs | A primary behind slow links never resigned. We first blamed a tolerance raised by load. A trace showed that the proxy's delay varies from 0 to 250 ms, and each faster acknowledgment cancelled two slow ones. | A lag above half the tolerance restores little, which still failed 1 of 2 runs. So all lag also counts once two pings, 5 s apart, were slow. Two later runs passed, both before the pings counted. |

The scheduling delay is the difference between a pass's planned and actual time, so it needs no timer and no `/proc`. Unlike the old mode it
is continuous and concerns one node. It cannot see a pause that falls inside a planned sleep, so two pauses of 600 ms that begin on an idle node
remove its copies. It does not count toward admission: a cold node keeps what it has, and gets no more while it lags.

The simulation also showed a limit that remains. If only disks are saturated, a host whose own writes do not wait takes a slow
episode of the weakest disk for a fault (7 of 100 seeds). Release 0.1.0 had no evidence of that overload either.

## Changed behavior

- A replica whose batches are delayed by 500 ms for seconds is removed, even with a fast disk. Before, only pings could show that.
- A returning copy that lags is no longer admitted after 2 s regardless.
- A shard with one replica, 175 ms or more away, removes it. Before, it kept both ends of such a link.
- Pings are sent once per usage report instead of four times a second. Allocation needs them too: after a node's copies have moved away, nothing else shows that it is still cut off.

## Results

`scripts/compare` on an 8-core virtual machine with two cores per node. Each value is one run of a development build with many other changes, and
0.1.0's peak varied from 152,000 to 313,000 documents/s between runs. The stall scenarios therefore ran at a fixed 150,000.

| Scenario | Now | 0.1.0 |
|---|---|---|
| `pause`, longest stall, ms | 1,872 (before the fix of entry 551); 1,514 | 1,556; 1,934 |
| `kill` | 163; 551; 103 | 283; 269 |
| `sigterm` | 110 | 134 |
| `slow-disk` | 1,368; 1,567 (946 at the fault itself) | 2,275; 1,215 at 106,000 documents/s |
| `overload`: copies removed; share of the peak stored | 0, 0; 97%, 96% | 0, 0; 72%, 94% |
| `70-percent`: peak; p99 in ms | 204,000; **617** | 313,000; 96 |
| `catch-up` at 45,000 documents/s: in sync, s; slowest bulk until then and until search-ready, ms | 2.6; 202; **424** | 2.0; 133; 49 |

In a second run at 140,000 documents/s, with a p99 of 347 ms, no write of the measured interval waited for credit. Three of its five slowest seconds had a young
collection of 240 to 306 ms. We did not trace the other two, the lower peak, or the slow bulk after the catch-up.
