# The CPU of the fan-out

**Not on main;** the code is in commit 3c681986. [A later profile](#setting-up-once-per-node-and-index) found no measurable gain in its first change.

Two changes removed work that grew with shards and nodes, but gain only a few percent of a search. The fixed cost of a search is mostly thread wake-ups and cold code, and remains.

## Problem

In a warm profile of `dashboards` (870bb61b), searches had 9,852 of 62,872 samples. Merging shard results took 735 of them, opening views 487, parsing on the data nodes 383,
and the coordinator 775. Each node already merged its shards' aggregations, and passed its last hit to later shards as a bound.

## Changes

| Change | Gain by itself |
|---|---|
| A shard's hits go to the node's result without encoding, and sorted lists are merged linearly. The coordinator decodes a node's hits only while they can win, and each is encoded as a difference. | Merging hits was about 470 samples, 5% of searches. In a later profile, sorting and merging them is about 370 of 15,000. The profiles are of different builds, so this is no exact comparison. Consecutive log lines take under 4 bytes instead of about 21, which matters for 330 shards of 500 hits. |
| The coordinator's thread wakes for the last response, a failure or every eighth, instead of for each. | Parking and its timer fell from 6.5% to 4.9% of the write loop's samples, which served as the reference on a busy machine: about 0.2 ms per search on three nodes, in one run each. |

## Not done

| Idea | Reason |
|---|---|
| Render more hits in the query phase, to save the second round trip | It was slower [before](161-search-latency.md), and a hit from a sealed range now costs about 1 ms. |
| Visit a node's newest shard first | Collecting sorted hits is 2% of searches. |
| Let unused contexts expire instead of releasing them | They count against the limit of open searches, and a slow search would lose its views. |
| A two-level fan-out | On 24 cold nodes the coordinator sent for 1.4 ms and merged for 1 to 7 ms, which suggests 25 to 85 ms for 230 nodes. But the nodes themselves took 13 to 54 ms, and on 40 nodes `indexing` dominated. A relay would also have to merge `terms` without truncating them again. It is the next design for a median of 30 ms on 400 nodes. |

## What remains

Three nodes, 45 shards, 40 searches a second during ingest; milliseconds of CPU per search, from one profile on a busy machine.

| Work | ms |
|---|---|
| The shards: queries, views, aggregations, rendering | 11 |
| Coordinator's thread | 2.3 |
| I/O threads, half of it in the kernel | 2.1 |
| Confirming the index pattern with the controller, at most | 1.8 |
| Parking search threads | 1.2 |
| Parsing on three nodes | 0.6 |

## Setting up once per node and index

The aim was to halve the CPU of searches by doing per node and index what is done per shard. **It was missed:** the profile has no such half.

Three nodes of one core, 45 shards, 3,000 documents/s in bulks of 100, and 20 searches a second of the six default kinds. The index had a small segment per refresh, not yet an open tail.
Samples of the search threads and the coordinator's thread over 45 s, 2,065 in all:

| Work | Samples | Done per |
|---|---|---|
| Collecting matches, hits and buckets | 726 | Segment |
| Term statistics, and rewriting ranges by each segment's bounds | 284 | Segment |
| Coordinator, with 47 for ordering copies | 264 | Search |
| Opening views | 156 | Shard |
| Encoding and merging shard results | 118 | Shard |
| Rendering hits | 108 | Hit |
| Building queries | 95 | Shard |
| Creating sort columns and aggregators | 93 | Shard |
| Parsing | 48 | Node |
| Futures and parking | about 45 | Shard |

Parsing, the task and the response were per node already, and barriers are shared by the searches of a second. A query depends on its view's fields and bounds, and sharing it would save under 5%.
Across those rows, 252 samples verify pages, which every search does again for [indexing-8](indexing-8-damaged-page.md), and 117 look up a field in a segment. The rest is spread thinly over cold objects of each segment.

| Change | Result |
|---|---|
| Merge a shard's hits, field types and errors without encoding them | Encoding and merging were 4.4% of the search threads' samples before and 4.7% after, side by side on a busy machine. Dropped. |
| Order copies without streams, in `CopyChooser` | From 18% of the coordinator's samples to 7%, in separate runs. Kept. |

What remains, by estimated gain: fewer segments per shard; each segment's bounds and column headers on the heap, so that ranges and sorts verify no page for a segment that they skip;
one view per shard and barrier instead of per search; and whether a field has ignored values, per view.
