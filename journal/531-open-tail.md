# The open tail

**Not on main;** the code is in commit 3c681986. It belongs to the storage and write path of that commit, which the column engine replaces or reuses.

Recent operations stay in the builder of the next segment and are searched in place, which takes indexing with a refresh every 250 documents from about 11 to 7.5 µs; in single cluster runs it saves about 3 µs with client ids, and under 1 µs with generated ids, which now reach a shard in bursts.

## Problem

A searched shard built a segment of about 250 documents each second, and merged it twice before it had the size of one minute ([420](420-recent-segments.md)).

## Options

| Option | Verdict |
|---|---|
| Heap segments | The previous design; last in f1bc2f58~1. |
| Write the searched fields of the whole builder in the segment format for each view | Not built. It needs no second reader, but costs the whole tail each second: about 30 µs per document by calculation. |
| A tail of only the searched fields, and segments from a second parse | Not built: about 2 µs more. It is what a searched replica does anyway. |
| The builder's arrays, with postings for every term of a searched field | f1bc2f58. Slower than heap segments in the cluster. |
| The builder's arrays, scanned for each searched term | Chosen. |

## One thread

`IndexingComparison --designs segments --runs 3 --documents 400000 --refresh-documents N`, at f1bc2f58~1 and f1bc2f58, alternately, three times, on a busy 32-core machine.
The figures are µs per document of the second and third run of each JVM, without searches.

| Refresh every | Heap segments | Open tail |
|---|---|---|
| 250 documents | 11.4 (9.1–16.1) | 7.5 (6.1–8.8) |
| 3,750 documents | 8.7 (7.2–10.0) | 7.1 (5.2–8.4) |

## In the cluster

Three nodes with two cores and 4 GB of heap at 11,250 documents/s, in µs per document over all nodes for 60 s. These are single runs after one or two minutes of warm-up,
while compilation still took 11 to 68 µs, and the later builds have other changes too. "Indexing" is all threads of that name; it omits the transfers.

| Scenario | Build | Indexing | Search threads | Collector | Bulk p99, ms |
|---|---|---|---|---|---|
| `scattered-ids` | Heap segments | 11.2 | 3.3 | 4.3 | 46 |
| | Scanned tail, arrays reused | 7.0 | 4.9 | 2.2 | 40 |
| `steady` | Heap segments | 6.6, without timer and commits | 3.3 | 1.9 | 47 |
| | Inverted tail | 9.2, without planner and commits | 7.0 | 4.8 | 86 |
| `dashboards` | Heap segments | 10.3, without commits | 11.8 | 1.7 | 19 |
| | Inverted tail | 13.3, without commits | 18.9 | 4.9 | 119 |
| | Scanned tail | 9.4 | 12.7 | 2.7 | 44 |
| | Scanned tail, arrays reused | 8.4 | 13.2 | 2.1 | 10 |
| | The same, views renewed on demand | 8.3 | 12.9 | 2.0 | 11 |

The last run wrote 1,100 bytes per document to the three disks, all files included, against 1,935 for release 0.1.0. The goal of half is missed, and that gain comes from smaller files, not from the tail.

## Wrong guesses

- **"Inverting a field costs 0.3 µs per document."** It cost 2.5. Each shard is visited once per second, so every hash slot and list is a cache miss, and the lists are new
  garbage. Phrases took another 2 µs in Lucene's matcher, since a changing leaf cannot use the segment cache. A scan reads memory in order and only for the terms that are searched,
  and a phrase is extended like a term. The inverted form remains for patterns, sorts and aggregations, and after 256 scanned terms.
- **"A tail is alive for a minute and gets 250 documents each second."** Generated ids now stay on one shard for up to 16,000 documents, so a tail gets a burst and is then
  searched unchanged. Heap segments were already cheap at that size, and a segment is searched faster. A finished tail is therefore sealed after 3 s.
- **"The arrays are ordinary garbage."** They live for seconds, so they were copied, and the larger ones were humongous and started concurrent cycles. They are now reused.
- **"Half a batch is a good size for a tail."** At ten times the rate, the 15 tails of a node held over 300 MB, beside as much in stable batches, and collections paused for 200 ms.
  A tail is now sealed at a quarter of a batch, and all tails may take a quarter of `indexing.memory_limit` instead of half.
  The live heap of one node fell from 790 to 470 MB, but single pauses of 100 ms remain.
- Copies that opened together sealed together each minute. The first delay is now between half and all of `indexing.max_delay`.

## Heap

A tail also kept every array that it had outgrown, and a large tail without events was not sealed when the budget was exceeded. Single runs of 25 s on three nodes with two cores,
before and after fixing both and the two limits above. The live heap is that of one node after a full collection; the pauses are the young and mixed ones of all nodes.

| Load | Build | Live heap, MB | Of that `int[]` and `long[]` | Pause p90; longest, ms | Bulk p99, ms | µs per document |
|---|---|---|---|---|---|---|
| 112,500 documents/s, 4 GB | Before | 756 | 366 | 132; 883 | 484 | 33.9 |
| | After | 359 | 103 | 165; 773 | 1,067 | 34.1 |
| | After, `-XX:G1HeapRegionSize=8m` | 334 | 96 | 34; 255 | 42 | 32.6 |
| 22,500 with client ids, 1.2 GB | Before | 269 | 113 | 27; 149 | 83 | 97 |
| | After | 140 | 38 | 18; 75 | 84 | 114 |

Halving the live heap did not shorten the long pauses. In the log that was read, they mostly came while the heap was growing, and humongous allocations started a concurrent cycle every few seconds.

### Views of earlier versions

Each version of a tail kept its own ordinals, sorted terms and sorted multi-valued numbers for as long as a view had it, and no budget counted them. With a 512 MB heap and a tail of 26,000 documents,
a node ran out of memory in both runs, after 225 to 250 scrolls that each followed a write and sorted or aggregated on eight keywords. Without the writes, and on release 0.3.0, all 450 scrolls opened.

| Option | Result |
|---|---|
| Charge the arrays to the budget of the tails; not built | Sealing would stop new versions, but the open ones could still derive further fields. |
| Soft references; not built | The arrays would fill the heap before the collector clears them. |
| A superseded version refers to them weakly: chosen | All 450 scrolls open. A later page may compute the arrays again. The latest version keeps its own. |

In `OpenTailTest`, 200 views took 420 MB before, and take under 40 MB now. The arrays of running searches are still not charged to `search.memory_limit`.

## Renewing views

The renewals of a node already start together. Their timer, barriers and callbacks were 190 of 68,466 samples in `dashboards`, or 0.3 µs per document without the socket calls.

| Option | Verdict |
|---|---|
| In the background, together on each node | Kept. |
| Only on demand (`scheduleNextRenewal` returns at once) | One run, above: no gain on these threads. The p99 of the six kinds of search was 29 to 74 ms instead of 14 to 42, since one search per second waits for its barriers. |
| One fixed tick per node | Not built. It would merge at most five groups of renewals per second into one. |

## Merge levels

A document of an average shard was in segments of 1 s, 12 s, 1 min, 12 min and 2.4 h, of which the last three were written on three copies. The first two levels are gone;
the written ones remain. One level fewer needs either 64 inputs, and so 32 more segments per search on average, or a tail of five minutes, which a restart and
a first search on a replica would have to index. Neither was built.
