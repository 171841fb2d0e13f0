# Search latency on equal indices

The five largest gaps to OpenSearch shrank 3.7 to 74 times, numeric filters take half the CPU and index patterns save 1.6 ms, but the six reference searches did not get measurably faster.

## The fixed cost

`scripts/compare --scenarios search`: 5,000,000 documents, 10,000 more per second, 60 searches per second, 20 s of warm-up. One run each, of 15 to 20 s; p50 / p99 in ms.

| Search | Before, with a profiler | After | After, with 20 times the C2 thresholds |
|---|---|---|---|
| Rare term | 6.0 / 10 | 5.6 / 17 | 7.7 / 15 |
| Common term | 8.2 / 19 | 8.8 / 20 | 12.2 / 31 |
| Phrase | 21.7 / 46 | 23.8 / 47 | 26.7 / 49 |
| Newest 500 | 10.0 / 19 | 10.3 / 24 | 14.6 / 26 |
| Histogram | 7.6 / 15 | 7.6 / 18 | 10.0 / 18 |
| Terms | 8.6 / 14 | 9.3 / 15 | 11.3 / 19 |

In the profile the JIT compiler took as much CPU as the search threads, and phrases were half of the latter. At 20 searches per second and node, code that runs once per
request needs minutes to reach C2, so cold code is the likely rest of the fixed cost. No run was long enough to confirm that.

Two changes were timed alone, by interleaving common-term searches on 200,000 documents on a busy machine. The values are medians of three consecutive periods, in ms.

| Change | Without | With | Kept |
|---|---|---|---|
| Search while the controller confirms an index pattern, and repeat if it differs: time above that for an index name | 2.04, 1.70, 1.68 | 0.16, 0.16, 0.18 | Yes |
| Each of three nodes renders its ten hits in the query phase, which saves the fetch round trip | 6.46, 5.14, 4.63 | 7.11, 5.96, 5.44 | No |

The second was a wrong guess: on loopback, rendering twenty needless hits costs more than a round trip.

## Other searches

One node of four cores per system, four shards, the same 4,000,000 documents, no ingest, one request at a time for 1.5 s per row, mostly on a time range of 3,000,000.
Medians in ms. Both seqstore runs and the first OpenSearch run had little warm-up, so small differences mean nothing.

| Search | OpenSearch, two runs | Before | After | Change |
|---|---|---|---|---|
| Sort by an unmapped field | 29, 46 | 405 | 5.5 | Documents that lose the tie are skipped. |
| Sort by keyword, then time | 17, 16 | 132 | 19 | Ties are decided by ranks, without creating a hit. |
| Newest hits of `message:*ab12*` | 138, 148 | 1,328 | 246 | Each window of the sort had expanded the pattern again. |
| Newest hits of a keyword wildcard | 9.6, 6.2 | 52 | 14 | The same. |
| `max` of the timestamp | 1.3, 1.0 | 7.0 | 1.7 | Segment bounds. |
| Date histogram | 7.7, 5.1 | 6.1 | 6.3 | A block in two buckets is counted without keys. No gain shown. |
| Terms on a number | 36, 38 | 32 | 34 | A direct-mapped cache. No gain shown. |
| Rare term | 2.6, 1.2 | 1.7 | 1.6 | |
| Common term | 4.0, 2.3 | 4.1 | 4.1 | |
| Phrase | 40, 39 | 24 | 21 | |
| Newest 500 | 16, 18 | 4.9 | 5.3 | |
| Filtered terms | 13, 6.2 | 5.3 | 6.0 | |
| Log panel with highlighting | 128, 40 | 22 | 26 | |
| Log volume | 84, 76 | 33 | 37 | |
| Count of two numeric ranges | 7.0, 5.1 | 9.3 | 9.9 | |
| Newest hits of one number | 3.9, 2.5 | 5.9 | 7.2 | |
| `search_after` on an unsorted number | 9.6, 9.3 | 13 | 17 | |
| Terms on 100,000 values | 121, 108 | 41 | 41 | |
| Terms on a unique field | 914, 955 | 922 | 1,096 | |
| Cardinality | 40, 36 | 31 | 31 | |
| Percentiles | 158, 159 | 133 | 640 | Unchanged code. A later 5 s run in the same process gave 152. |
| Filters with a histogram | 78, 61 | 65 | 73 | |
| Terms, histogram and average, nested | 136, 131 | 74 | 85 | |
| Scroll page of 1,000 | 20, 15 | 13 | 11 | |

Numbers have no inverted index, and the term dictionary has no intersection with an automaton, which are the likely causes of the remaining gaps.

## Numeric filters and `search_after`

One node on four shared cores, eight shards, 3,200,000 documents, no ingest, one request at a time. The builds ran alternately, each in a new process,
with 2 s of warm-up and 2 s of measurement per search. Each change lies in the path of only one of the first two rows.

| Search | Change | Median ms before | After | Search thread CPU ms before | After |
|---|---|---|---|---|---|
| Count of two numeric ranges | All packed values of a word are compared at once. | 16.4, 12.8, 13.2 | 8.2, 7.8, 8.0 | 30, 22, 24 | 11, 11, 11 |
| `search_after` on an unsorted number | A loop of its own skips ranks with one unsigned comparison. | 35, 29, 36 | 19, 29, 14 | 74, 71, 73 | 36, 46, 25 |
| Newest 500 | Control | 8.0, 6.3, 6.3 | 6.5, 7.2, 6.4 | 7.5, 8.3, 5.2 | 6.2, 6.7, 5.4 |
| Common term | Control | 4.7, 3.3, 3.4 | 3.4, 4.2, 3.4 | 7.3, 7.2, 6.4 | 7.6, 7.1, 7.3 |
| Histogram | Control | 4.4, 2.8, 3.0 | 3.9, 3.4, 3.2 | 5.2, 3.9, 4.0 | 4.7, 4.1, 4.2 |

The gain for `search_after` is uncertain: with 3 s of warm-up, four other runs of the old code took 17 to 30 ms, and 35 to 78 ms of CPU.

Two more ideas were timed but not kept, because their searches were already faster than in OpenSearch:

- A histogram that finds the buckets of a full block from its bounds, with consecutive matches recorded as one bit range, took 2.5 to 3.4 ms of CPU instead of 4.6 to 4.9.
- A postings cursor that reuses the block header of its impacts took 7.5 and 6.5 ms of CPU for a common term, against 7.1: no gain shown.
