# Hedged searches

**Not on main;** the code is in commit 3c681986. Dropped: hedges gave no measured gain in p99.

A search asks another copy when a node makes no progress. That rescues a request that is lost or stuck, but no measurement shows a lower p99 from it, and it cannot hide a paused machine.
The first version made overload worse.

## Problem

A search waited for the slowest of up to 330 primaries, also for one that had just returned, and tried a replica only after 3 s. A get waited 4 s for a silent node.

## Design

| Question | Options | Chosen |
|---|---|---|
| Which copy first? | Spreading searches makes all three copies index their recent operations. Ranking by measured latency has no data: each of 400 coordinators sees a search every 16 s. | The same search-ready copy everywhere, normally the primary. A coordinator remembers a hedge's winner for 5 s, per shard, because only that copy is now warm. |
| When is a node late? | A fixed delay repeats every heavy search. A percentile needs history. | Against the other nodes of the same search, after a probe that tells executing from waiting. |
| A response merges a node's shards. | Per-shard results would undo that merge. Accepting the first hedge would cancel an original that may still win. | Hedges form a tree, and replace their parent only when they cover all its shards. |
| The fetch phase | Fetching by sequence number needs it in every hit, and a view on the other copy for doc values. | The search is run again without the late node, beside the first. |

## Why a pause cannot be hidden

A read barrier needs the primary and every required copy, so while any copy is silent, no other copy can get a new one. A standby that renewed barriers without indexing was considered and not built:
it would double barrier traffic, help only for the rest of its second, and then still have to index. The time to remove a copy or replace a primary therefore bounds the slowest search.

## What went wrong

1. **A majority rule was no bound.** The first version (5eb8165a) hedged unless most requests were late, and counted hedges as requests. On 60 nodes that overloaded eight cores, 210 searches sent
   14,262 hedges for 11,974 requests. On 40 busy nodes a quarter of all requests were hedges. A search now has a budget of a tenth of its requests, and sends no probe until half have answered, or 1 s has passed.
2. **A replica is not cheap.** One that nobody searches has up to a minute of operations to index, and the 40-node traces were dominated by that. The receiver now refuses until the search has waited twice as long as it would index.
3. **Heavy searches looked late** while they shared the threads: 26 to 38 hedges in each run with 25 heavy searches, of which at most 2 won. Executed time now extends the delay tenfold.
4. **The fetch hedge ran once.** If a busy node refused it, the search waited for five minutes. `HedgedReadIT` found that.

## Measurements

Three nodes with two cores each, 5,000 documents and 20 searches a second, 399 searches per run; p99 in ms.

| Situation | Hedging | Without |
|---|---|---|
| The first 20 s of new JVMs, which overload all three | 2,429, 2,179, 2,694 | 1,713, 3,206, 3,388 |
| The next 20 s | 97, 121, 182 | 103, 143, 136 |
| 96 busy loops on one node's cores | 911, 43, 137 | 65, 53, 71 |
| A node is paused for 400 ms every 3 s | 408, 377 (before the second correction) | 386, 385 (870bb61b) |
| A node ignores queries, fetches or gets (`HedgedReadIT`) | Answered | A search waits for its timeout of five minutes. |

The first three rows alternate one build with hedging on and off. The differences are noise: the 911 ms was a wait for a read barrier. The busy loops were a wrong guess, because the median stayed at 11 ms
and that phase sent at most five hedges, so it did not produce the slow node that hedging is for. Many traces had only two requests: that node was no longer asked first. In the three runs 46 to 139 hedges were sent for 1,197 searches, nearly all while the JVMs were new, and 0 to 17 won.
Commit 870bb61b took 477 and 488 ms in the first row and 28 and 35 in the second, so something other than hedging has made new JVMs slower.

Hedging stays on for the last row, and because it is now bounded. Whether it lowers p99 on hundreds of machines is not measured.
