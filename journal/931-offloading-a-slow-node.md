# Offloading the searches of a slow node

With 60% of one node's core withheld, the median search takes 43 to 63 ms instead of 6.9 s. While all nodes are busy, no wide search moves.

## Problem

One starved machine of 20 was the slowest node of two thirds of the searches over 5 s. [The chooser](665-choice-of-a-copy.md) could not help: it keeps waits per index, of which each coordinator saw one in 20 s, and it skips nodes that serve the search anyway.

Two other rules could move searches when that only added load, since a searched replica indexes its tail. This is from reading; how often they did was not measured.

- A node whose network wait was twice another's plus 200 ms counted as paused. Under overload, waits differ that much by chance.
- A view that was not ready after 3 s sent the shard to a replica, also if it waited for the primary's barrier, which the replica needs too.

## Options

| Option | Outcome |
|---|---|
| Compare each node's wait with a replica's | Dropped in [843](843-overload-without-a-fault.md). |
| The slow node redirects, and a replica accepts only if it is idle | Not built. Under overload, each of 20 requests would become twelve. |
| Nodes publish a load figure | Not built. It needs a new field, and cannot tell an expensive query from a slow node. |
| **Compare the nodes of one search** | Chosen. They run the same query at the same time, and the timing is in the responses of 0.4.0 already. |

`SearchOffloader` keeps a fraction per node, and a hash of the shard selects which move, so all coordinators warm the same replicas. The fractions add up to at most an eighth of the nodes, which bounds the added indexing.
They fall over a minute, so the returning shards are the probe. A search with primaries on over two thirds of the nodes no longer uses the older comparison, and a search stays with a primary whose barrier is pending.

## Measurements

Three nodes of one core, 144 shards, 24,000 documents/s and 16 searches/s for 60 s. From second 5 on, a process of higher priority takes 60% of one node's core. No search failed.

| Build, one run each | Search p50; p90; p99, ms | Bulk p50; p99 |
|---|---|---|
| Before | 6,922; 13,757; 18,760 | 23; 356 |
| With this change and the first design of [930](930-refusing-searches.md), which refused nothing | 43; 156; 658 | 13; 175 |
| 0b07ed7e, with other changes too, on a busier machine | 63; 246; 1,271 | 24; 565 |

The slowest searches are those before the first step, and later ones, probably while shards return.

## Limits

- A coordinator needs two slow searches a second apart, so one that searches once a minute learns little.
- A barrier passes the slow node whichever copy is searched.

**Tests.** `SearchOffloaderTest`, `CopyChooserTest`, `ShardFanOutTest`.
